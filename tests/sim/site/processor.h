#pragma once

#include "node/counters.h"
#include "pair/processor.h"

namespace hitless::sim {

// What a gateway's work costs its machine. Unless a plan gives it a price, it costs nothing.
//
// As on a real host, heartbeats are always served. Peers' packets, the link and applications' requests are read only
// while the processor has less than a turn's work before it, and wait in their sockets meanwhile.
class Processor {
 public:
  Duration per_packet{};  // that is read or sent
  bool starved = false;
  // If set, each turn also holds up the loop, for so many times what the WorkMeter makes of it.
  int slowdown = 0;

  bool is_modelled() const { return per_packet > 0s; }
  pair::Processor state() const { return starved ? pair::Processor::kStarved : pair::Processor::kFree; }
  Instant free_at() const { return busy_until_ - kTurn; }

  // For all that `counters` have counted since `charged`.
  void Charge(Instant now, const node::Counters& counters, uint64_t& charged) {
    const sctp::Counters& sctp = counters.sctp;
    const uint64_t packets = sctp.packets_received + sctp.packets_sent + counters.packets_relayed;
    const uint64_t work = kMessagesPerPacket * packets + sctp.messages_received + sctp.messages_sent;
    const Duration cost = (work - std::exchange(charged, work)) * per_packet / kMessagesPerPacket;
    busy_until_ = std::max(busy_until_, now) + (starved ? kSlowerIfStarved : 1) * cost;
  }

 private:
  static constexpr Duration kTurn = 2ms;
  static constexpr int kMessagesPerPacket = 2;  // that cost as much
  static constexpr int kSlowerIfStarved = 8;

  Instant busy_until_ = kLongAgo;
};

}  // namespace hitless::sim
