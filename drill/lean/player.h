#pragma once

#include <fstream>
#include <string>
#include <unordered_map>

#include "association.h"

namespace hitless::lean {

// Plays a schedule on the associations of a table, and takes commands, as reference-peer/README.md describes.
class Player {
 public:
  // Throws std::runtime_error if the table is bad.
  Player(Host& host, std::istream& table, const std::string& schedule);

  // Until `quit`. Throws std::runtime_error at a command or an entry that it cannot carry out.
  void Run();

 private:
  struct Member {
    Association association;
    size_t place;
    bool touched = false;
  };

  void Round();
  void ExpireTimers();
  void Wait();
  void Touch(Member& member);
  void Play();
  void ReadCommands();
  void Obey(const std::string& line);
  void PrintStatus() const;

  Host& host_;
  std::deque<Member> members_;
  std::vector<Nanoseconds> timers_;  // each member's next, apart so that a look at all of them is cheap
  std::vector<Member*> by_port_ = std::vector<Member*>(1 << 16);
  std::unordered_map<uint32_t, Member*> by_index_;
  std::vector<Member*> touched_;
  size_t dialled_ = 0;
  Nanoseconds timers_at_ = 0;
  Nanoseconds busy_at_ = 0;

  std::ifstream schedule_;
  std::optional<peer::Entry> next_;
  Nanoseconds origin_ = kNever;
  std::string commands_;
  bool opening_ = false;
  bool awake_ = false;
  bool quitting_ = false;
};

}  // namespace hitless::lean
