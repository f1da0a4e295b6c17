#pragma once

#include <functional>
#include <map>
#include <set>

#include "sidecar/caller.h"
#include "sidecar/poller.h"

namespace hitless::exec {

// Where the preloaded library's requests come in, each on a connection of its own.
class Door {
 public:
  using Handler = std::function<void(Visit)>;

  Door(Poller& poller, Handler handler);
  ~Door();

  bool is_open() const { return static_cast<bool>(listener_); }
  std::map<std::string, std::string> environment() const;  // by which the library finds it

  bool OnKnock(int listener);                        // Returns whether anybody had.
  void HearAll();                                    // who have knocked so far
  void Admit(Descriptor connection, pid_t process);  // also for one that the fence has made
  void OnRequest(int connection);

 private:
  struct Silent {
    Descriptor connection;
    uid_t user = 0;
    pid_t process = 0;
    uint64_t number = 0;  // in the order of arrival
  };

  void OpenPrivately();
  bool Hear(Descriptor& connection, pid_t process);
  void MakeRoom();

  Poller& poller_;
  Handler handler_;
  std::string address_;
  std::string token_;
  Descriptor listener_;
  Descriptor private_listener_;
  Descriptor private_name_;  // It is in no folder, so only /proc leads there.
  Descriptor spare_;         // so that a caller can be told when we are out of descriptors
  std::map<int, Silent> silent_;
  uint64_t arrivals_ = 0;
  std::set<uid_t> users_{geteuid()};  // ours, and those who have shown the token
};

}  // namespace hitless::exec
