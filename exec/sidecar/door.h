#pragma once

#include <functional>
#include <map>

#include "sidecar/caller.h"
#include "sidecar/poller.h"

namespace hitless::exec {

// Where the preloaded library's requests come in, each on a connection of its own.
class Door {
 public:
  using Handler = std::function<void(Visit)>;

  Door(Poller& poller, Handler handler);

  bool is_open() const { return static_cast<bool>(listener_); }
  const std::string& address() const { return address_; }
  const std::string& token() const { return token_; }

  void OnKnock();
  void OnRequest(int connection);

 private:
  bool Hear(Descriptor& connection);

  Poller& poller_;
  Handler handler_;
  std::string address_;
  std::string token_;
  Descriptor listener_;
  Descriptor spare_;  // so that a caller can be told when we are out of descriptors
  std::map<int, Descriptor> silent_;
};

}  // namespace hitless::exec
