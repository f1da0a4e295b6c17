#pragma once

#include <gtest/gtest.h>

#include <numeric>

#include "support/scripted_peer.h"

namespace hitless::sctp::testing {

using enum wire::ChunkType;

inline Message Text(std::string_view text, uint16_t stream = 0) {
  return {.payload = Payload(AsBytes(text)), .stream = stream};
}

class GatewayAndPeer {
 protected:
  PeerGroup& group() { return gateway.config.listeners[0].group; }
  const Inbox& inbox() const { return gateway.inbox(); }
  AssociationStatus Status() { return gateway.engine().Describe({}, 1).at(0); }
  const IpAddress& own_address() const { return gateway.config.side == Side::kA ? kSideA : kSideB; }
  uint32_t LastWindow() const { return wire::Sack::Parse(peer.Last(kSack))->window; }
  wire::Data LastData() const { return *wire::Data::Parse(peer.Last(kData)); }
  bool EndedBy(CloseReason reason) const { return inbox().downs.size() == 1 && inbox().downs[0].reason == reason; }

  void Connect() { id = peer.Connect(); }
  // The peer answers a heartbeat from the standby's address, as it does in a protected pair.
  void ProveStandbysPaths() {
    gateway.engine().SetMateServes(gateway.now(), true);
    gateway.Flush();
    peer.AnswerEveryHeartbeat();
    gateway.engine().SetMateServes(gateway.now(), false);
  }
  // Sends `count` messages in one turn.
  void Send(size_t count, size_t size = 100) {
    for (size_t i = 0; i < count; ++i) gateway.Send(id, Text(std::string(size, 'x')));
    gateway.Flush();
  }
  void StartDialing() {
    gateway.config.dials = {{.addresses = {kPeer}, .port = peer.port, .local_port = 3000, .application = "dialer"}};
    peer.gateway_port = 3000;
    gateway.engine().Reconfigure(gateway.now());
    gateway.Flush();
  }

  Gateway gateway{ConfigForScripts()};
  ScriptedPeer peer{gateway};
  AssociationId id;
};

// Each test runs twice: on one engine, and with a handover to the standby's store wherever it allows one.
class EngineTest : public ::testing::TestWithParam<bool>, protected GatewayAndPeer {
 protected:
  // What the successor says unprompted is TakeoverTest's business, so it is waited out and discarded.
  void MaybeHandOver(Duration settle = 1200ms) {
    if (!GetParam()) return;
    gateway.HandOver();
    peer.route.local = own_address();
    const size_t untaken = gateway.sent.size();
    gateway.Advance(settle);
    gateway.sent.resize(untaken);
  }
};

inline std::string NameOfRun(const ::testing::TestParamInfo<bool>& run) {
  return run.param ? "HandedOver" : "Undisturbed";
}

}  // namespace hitless::sctp::testing
