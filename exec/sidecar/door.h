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

  void OnKnock(int listener);
  void OnRequest(int connection);

 private:
  struct Silent {
    Descriptor connection;
    uid_t user = 0;
    uint64_t number = 0;  // in the order of arrival
  };

  void OpenPrivately();
  void OpenLine();
  Descriptor Accept(int listener);
  bool Hear(Descriptor& connection);
  void MakeRoom();

  Poller& poller_;
  Handler handler_;
  std::string address_;
  std::string token_;
  Descriptor listener_;
  Descriptor private_listener_;
  Descriptor private_name_;          // It is in no folder, so only /proc leads there.
  Descriptor line_, programs_line_;  // its two ends
  uint64_t line_cookie_ = 0;
  Descriptor spare_;  // so that a caller can be told when we are out of descriptors
  std::map<int, Silent> silent_;
  uint64_t arrivals_ = 0;
  std::set<uid_t> users_{geteuid()};  // ours, and those who have shown the token
};

}  // namespace hitless::exec
