#pragma once

#include <hitless/types.h>

#include <utility>

#include "message.h"

namespace m3ua {

// An application server process (RFC 4666, 4.3.1) towards any number of signalling gateways. Its service is to return
// each message to the point code that it came from, with a serial number appended.
//
// All that it knows is in its checkpoint, so a twin that goes on from there is the same ASP to everyone else.
class Asp {
 public:
  using Association = hitless::client::Association;

  Asp(uint32_t routing_context, std::span<const uint8_t> checkpoint);
  Bytes Checkpoint() const;

  bool OnUp(const hitless::client::Up& up);  // false if the checkpoint has no room for another link
  void OnDown(Association association) { links_.erase(association); }
  void OnMessage(const hitless::client::Message& received);

  std::vector<hitless::client::Message> TakeOutput() { return std::exchange(output_, {}); }
  size_t active_links() const;
  uint64_t served() const { return served_; }

 private:
  enum class State : uint8_t { kDown, kInactive, kActive };
  struct Link {
    State state = State::kDown;
    uint16_t streams = 0;
  };

  void Enter(Association association, State state);
  void Serve(Association association, Message data);
  void Send(Association association, const Message& message, uint16_t stream = 0);

  Bytes routing_context_;
  std::map<Association, Link> links_;
  uint64_t served_ = 0;
  std::vector<hitless::client::Message> output_;
};

}  // namespace m3ua
