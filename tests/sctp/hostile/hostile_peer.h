#pragma once

#include "support/scripted_peer.h"
#include "world/dice.h"

namespace hitless::sctp::testing {

inline const IpAddress kBystander = Ip("10.1.7.7");
// On both of the gateway's networks and beyond them, and in both families.
inline const std::vector<IpAddress> kHostileAddresses = {Ip("10.1.1.1"), Ip("10.1.1.2"),   Ip("10.2.1.1"),
                                                         Ip("10.9.1.1"), Ip("fd00:1::11"), Ip("fd00:9::11")};

// Draws one of some kinds. Each seed favours others, and leaves some out, so that rare sequences become common.
class Habits {
 public:
  Habits(sim::Dice& dice, int kinds) : dice_(dice) {
    for (int kind = 0; kind < kinds; ++kind) lots_.insert(lots_.end(), dice.Percent(30) ? 0 : 1 + dice.Below(10), kind);
    if (lots_.empty()) lots_.push_back(0);
  }
  int Draw() { return lots_[dice_.Below(lots_.size())]; }

 private:
  sim::Dice& dice_;
  std::vector<int> lots_;
};

// A peer that looks into the gateway's state, so that its packets are nearly right and get far.
class HostilePeer {
 public:
  using Deliver = std::function<void(const Route&, const Bytes&)>;

  HostilePeer(Gateway& gateway, sim::Dice& dice, size_t number, Deliver deliver);

  void Move();
  // For every packet of the gateway's. `deliver` is to call it before it returns from an INIT.
  void Hear(const SentPacket& sent);
  void AnswerHeartbeats();
  const Tcb* tcb() const;

 private:
  template <typename T>
  T AnyOf(const std::vector<T>& all) {
    return all[dice_.Below(all.size())];
  }
  IpAddress AnyAddress();
  Route DrawRoute();
  void Send(VerificationTag tag, const Script& chunks) { deliver_(DrawRoute(), peer_.Build(tag, chunks)); }
  void Handshake();
  // Returns whether the chunk needs an AUTH chunk before it.
  bool WriteChunk(const Tcb& tcb, wire::Writer& writer);
  void WriteData(const Tcb& tcb, bool unordered, wire::Writer& writer);
  void WriteSack(const Tcb& tcb, size_t gaps, wire::Writer& writer);
  void WriteAsconf(const Tcb& tcb, wire::Writer& writer);
  void WriteAsconfAck(const Tcb& tcb, wire::Writer& writer);
  void WriteRareChunk(const Tcb& tcb, wire::Writer& writer);

  Gateway& gateway_;
  sim::Dice& dice_;
  const bool is_dialled_;
  const Deliver deliver_;
  ScriptedPeer peer_{gateway_};
  std::vector<IpAddress> gateways_addresses_;
  Habits chunks_{dice_, 7};
  const int percent_in_order_ = dice_.OneOf({50, 90, 99});
  const int percent_answered_ = dice_.OneOf({0, 30, 70, 100});
  std::vector<Bytes> heartbeats_;
  std::vector<std::pair<Route, Bytes>> answers_;
};

}  // namespace hitless::sctp::testing
