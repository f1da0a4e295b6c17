#pragma once

#include <vector>

#include "node/packet_queue.h"

namespace hitless::node {

// The peers' packets that wait for room in the log.
//
// An association with little waiting need not wait behind the others' bursts: a close takes several round trips, and
// a peer with carrier timers gives it 0.6 s in all. Its packets overtake, but take at most every other turn, and no
// packet ever overtakes one with the same tag.
class InputQueue {
 public:
  // Nothing overtakes these.
  explicit InputQueue(PacketQueue replay) : replay_size_(replay.size()), bulk_{std::move(replay), replay_size_} {}

  // Returns how many packets it dropped to make room.
  size_t Push(AwakeTime awake, const sctp::Datagram& datagram, sctp::Arrival arrival);
  const PacketQueue::Entry& front() const { return next().packets.front(); }
  void Pop();
  // The light ones come last, so that the others need not be copied.
  PacketQueue TakeAll() &&;

  auto Upcoming() const { return next().packets.Upcoming(); }
  AwakeTime oldest() const { return std::min(bulk_.oldest(), light_.oldest()); }
  bool empty() const { return size() == 0; }
  size_t size() const { return bulk_.packets.size() + light_.packets.size(); }

 private:
  struct Lane {
    PacketQueue packets;
    uint64_t pushed = 0;

    // Packets are numbered from one, as they are pushed.
    bool Holds(uint64_t number) const { return number > pushed - packets.size(); }
    AwakeTime oldest() const { return packets.empty() ? kNeverAwake : packets.front().arrived_at; }
  };
  // Of the associations whose tags fall on it.
  struct Slot {
    uint64_t last_in_bulk = 0;
    uint64_t last_in_light = 0;
    size_t light_bytes = 0;  // since it last had none there
  };

  bool is_lights_turn() const;
  const Lane& next() const { return is_lights_turn() ? light_ : bulk_; }

  const size_t replay_size_;
  Lane bulk_;
  Lane light_;
  std::vector<Slot> slots_;  // none until a packet has to wait
  bool light_went_last_ = false;
};

}  // namespace hitless::node
