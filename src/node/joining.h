#pragma once

#include "node/standby.h"

namespace hitless::node {

// The work of a node that has no place in the pair yet. It only keeps the peers' heartbeats and DATA, which it will
// pass on as a standby.
class Joining final : public Work {
 public:
  explicit Joining(Context& context, PacketQueue missed = {}) : context_(context), missed_(std::move(missed)) {}

  void OnPacket(const sctp::Datagram& datagram) override { Standby::KeepUntilLinked(context_, datagram, missed_); }
  void OnLinkOpened(ConnectionId id) override { context_.link.Close(id); }
  PacketQueue TakeMissed() override { return std::move(missed_); }

 private:
  Context& context_;
  PacketQueue missed_;
};

}  // namespace hitless::node
