#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/packet_queue.h"
#include "sctp/state/store.h"

namespace hitless::node {

// Sorts the peers' packets once they wait for so long that the peers' timers fire; see journal/triage.md.
//
// No window stops an association from sending one chunk, or from repeating it. With enough associations a socket's
// queue therefore fills with copies, and overflows at random. So the node reads ahead, and keeps the queue itself:
//
// - What finishes work or shows life goes at once: SACKs, heartbeats and closes.
// - New DATA waits in order of arrival.
// - A copy of DATA that is still waiting is dropped, for the price of one look-up.
//
// Only SACKs and heartbeats overtake a packet of their own association.
class Triage {
 public:
  enum class Verdict { kGoes, kWaits, kIsCopy, kFindsNoRoom };
  // Well above what the windows aim for, and well under any peer's timeout.
  static constexpr Duration kSortsIfInputWaits = 60ms;

  explicit Triage(const sctp::Store& store) : store_(store) {}

  // In every turn, with how long packets wait before they are read.
  void OnInputWait(Duration wait);
  Verdict Sort(AwakeTime awake, const sctp::Datagram& datagram, sctp::Arrival arrival) {
    return state_ == State::kOpen ? Verdict::kGoes : Examine(awake, datagram, arrival);
  }

  bool empty() const { return waiting_.empty(); }
  const PacketQueue& waiting() const { return waiting_; }
  void Pop();

 private:
  enum class State { kOpen, kSorting };

  // Consecutive TSNs.
  struct Run {
    uint32_t first = 0;
    uint32_t count = 0;

    uint32_t end() const { return first + count; }
    bool Covers(const Run& other) const { return other.count <= count && other.first - first <= count - other.count; }
  };
  struct Contents {
    Run data;
    bool has_urgent = false;  // a SACK, a HEARTBEAT or its answer
    bool has_other = false;   // any other chunk, or DATA outside that run
  };
  // Of one association.
  struct Backlog {
    size_t packets = 0;
    Run data;  // some of those that wait
  };

  static Contents Read(ByteView packet);
  Verdict Examine(AwakeTime awake, const sctp::Datagram& datagram, sctp::Arrival arrival);

  const sctp::Store& store_;
  State state_ = State::kOpen;
  PacketQueue waiting_;
  absl::flat_hash_map<uint64_t, Backlog> backlogs_;  // by the ports and the tag
};

}  // namespace hitless::node
