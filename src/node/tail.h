#pragma once

#include "node/packet_queue.h"
#include "sctp/standby.h"

namespace hitless::node {

// The peers' latest packets, which a standby keeps in case the primary never logs them.
//
// Nearly all of them are in the log a moment later, and are thrown away then. So a takeover finds only those that it
// must replay. Each of the others would also draw a SACK ahead of the packets that matter.
class Tail {
 public:
  explicit Tail(const sctp::Store& store) : store_(store) {}

  void Keep(AwakeTime awake, const sctp::Datagram& datagram) { fresh_.Push(awake, datagram, sctp::Arrival::kReplayed); }

  // Compares those that arrived before `time` with the store, once.
  void Sift(AwakeTime time) {
    for (size_t count = 0; !fresh_.empty() && fresh_.front().arrived_at < time; ++count) {
      if (count % sctp::kLookAhead == 0) sctp::ExpectComparison(store_, fresh_.Upcoming());
      IsLogged(fresh_.front()) ? fresh_.Pop() : fresh_.MoveFrontTo(unlogged_);
    }
  }

  // In place of Sift, if they are many and all are relayed. The primary takes them in order, so one whose DATA is in
  // the log speaks for those before it. If that is wrong, a peer resends after a takeover, as it does whatever the
  // primary had heard for itself. Those that arrived before `time`, and that none speaks for, are sifted.
  void SiftBySamples(AwakeTime time) {
    constexpr ptrdiff_t kPerSample = 32;
    const auto has_data = [](const PacketQueue::Entry& entry) { return sctp::HasData({entry.route, entry.packet}); };
    while (std::ssize(fresh_) >= 2 * kPerSample) {
      const auto end = fresh_.begin() + 2 * kPerSample;
      const auto sample = std::find_if(fresh_.begin() + kPerSample, end, has_data);
      if (sample == end || !IsLogged(*sample)) break;
      for (ptrdiff_t left = sample - fresh_.begin(); left >= 0; --left) fresh_.Pop();
    }
    Sift(time);
  }

  // Of those that have been sifted.
  void Expire(AwakeTime time, auto&& on_expired) {
    for (; !unlogged_.empty() && unlogged_.front().arrived_at < time; unlogged_.Pop()) {
      on_expired(sctp::Datagram{unlogged_.front().route, unlogged_.front().packet});
    }
  }

  void ForEachUntil(AwakeTime time, auto&& visit) const {
    for (const PacketQueue* queue : {&unlogged_, &fresh_}) {
      for (const PacketQueue::Entry& entry : *queue) {
        if (entry.arrived_at > time) return;
        visit(sctp::Datagram{entry.route, entry.packet});
      }
    }
  }

  // What a successor must replay. A packet that arrived after `log_ended_at` cannot be in the log. A heartbeat leaves
  // no fact, but those before `answered_until` have had their answer, and a second would pass for a long round trip.
  PacketQueue Take(AwakeTime log_ended_at, AwakeTime answered_until) {
    while (!fresh_.empty()) fresh_.MoveFrontTo(unlogged_);
    unlogged_.DropIf([&](const PacketQueue::Entry& entry) {
      return (entry.arrived_at < answered_until && sctp::IsLoneHeartbeat({entry.route, entry.packet})) ||
             (entry.arrived_at <= log_ended_at && IsLogged(entry));
    });
    return std::move(unlogged_);
  }

 private:
  bool IsLogged(const PacketQueue::Entry& entry) const { return sctp::IsStale(store_, {entry.route, entry.packet}); }

  const sctp::Store& store_;
  PacketQueue unlogged_;  // when they were sifted
  PacketQueue fresh_;     // all later than those
};

}  // namespace hitless::node
