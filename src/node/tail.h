#pragma once

#include "node/packet_queue.h"
#include "sctp/standby.h"
#include "sctp/types/sorted_packets.h"

namespace hitless::node {

// The peers' latest packets, which a standby keeps in case the primary never logs them.
//
// Nearly all of them are in the log a moment later, and are thrown away then. So a takeover finds only those that it
// must replay. Each of the others would also draw a SACK ahead of the packets that matter.
//
// What is not in the log by then costs the loop a copy and a second look. An overloaded pair would pay that for every
// packet, and fall further behind. So the tail then waits longer before it compares them.
class Tail {
 public:
  // Some of the packets that were read together.
  struct Batch {
    AwakeTime arrived_at;
    std::unique_ptr<sctp::SortedPackets> packets;
    sctp::SortedPackets::Set kept = 0;
    size_t logged = 0;  // as sifting has found

    void ForEach(auto&& visit) const {
      sctp::SortedPackets::ForEach(kept, [&](size_t index) { visit(packets->datagrams()[index]); });
    }
  };

  explicit Tail(const sctp::Store& store) : store_(store) {}

  void Keep(Batch batch) { fresh_.push_back(std::move(batch)); }
  void Keep(AwakeTime awake, const sctp::Datagram& datagram);

  // They are compared with the store once, in three steps. The second is for the tasks of a fork.
  size_t BatchesBefore(AwakeTime time) const;  // or before an earlier time, while the log is late
  void Sift(size_t number);
  void EndSifting(size_t batches);
  size_t PacketsIn(size_t batches) const;  // in the first so many

  // Of those that have been sifted.
  void Expire(AwakeTime time, auto&& on_expired) {
    for (size_t count = 0; !unlogged_.empty() && unlogged_.front().arrived_at < time; unlogged_.Pop()) {
      if (count++ % sctp::kLookAhead == 0) sctp::Expect(store_, unlogged_.Upcoming());
      on_expired(sctp::Datagram{unlogged_.front().route, unlogged_.front().packet});
    }
  }

  void ForEachUntil(AwakeTime time, auto&& visit) const {
    for (const PacketQueue::Entry& entry : unlogged_) {
      if (entry.arrived_at <= time) visit(sctp::Datagram{entry.route, entry.packet});
    }
    for (const Batch& batch : fresh_) {
      if (batch.arrived_at <= time) batch.ForEach(visit);
    }
  }

  // What a successor must replay. A packet that arrived after `log_ended_at` cannot be in the log. A heartbeat leaves
  // no fact, but those before `answered_until` have had their answer, and a second would pass for a long round trip.
  PacketQueue Take(AwakeTime log_ended_at, AwakeTime answered_until);

 private:
  void AdjustWait(size_t logged, size_t unlogged);

  const sctp::Store& store_;
  Duration extra_wait_{};
  PacketQueue unlogged_;     // when they were sifted
  std::deque<Batch> fresh_;  // all later than those
};

}  // namespace hitless::node
