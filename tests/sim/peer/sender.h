#pragma once

#include <algorithm>
#include <deque>

#include "base/strong.h"
#include "peer/packet.h"
#include "peer/paths.h"
#include "peer/witness.h"
#include "world/run.h"

namespace hitless::sim {

using PeerTsn = Serial<struct PeerTsnTag, uint32_t>;

// The sending half of a peer's association (RFC 9260, 6.1 to 6.3).
class PeerSender {
 public:
  struct Outgoing {
    Chunk chunk;
    size_t path = 0;
    bool is_earliest = false;  // of those that are not acknowledged
  };

  PeerSender(Run& run, Witness& witness, const PeerProfile& profile, std::vector<PeerPath>& paths, PeerTsn first,
             uint32_t window);

  void Queue(const Letter& letter);
  void Queue(uint32_t letter, const Arrival& message);
  void OnSack(ByteView value);
  void OnCumulativeAck(PeerTsn cumulative);

  void ExpireTimers();
  std::optional<Outgoing> NextChunk();
  Instant deadline() const;
  bool HasInFlight(const auto& match) const {
    return std::ranges::any_of(fragments_, [&](const Fragment& fragment) {
      return fragment.in_flight && match(paths_[fragment.path], fragment.sent);
    });
  }
  size_t queued() const { return fragments_.size(); }

 private:
  struct Fragment {
    Chunk chunk;
    uint32_t letter = 0;
    size_t path = 0;
    Instant sent = kLongAgo;
    unsigned transmissions = 0;
    unsigned misses = 0;
    bool in_flight = false;
    bool timed_out = false;
    bool has_changed_paths = false;
    bool in_gap_block = false;
    bool ever_acknowledged = false;
  };

  void Acknowledge(Fragment& fragment);
  void ApplyGapBlocks(Reader& reader, size_t blocks);

  Run& run_;
  Witness& witness_;
  const PeerProfile& profile_;
  std::vector<PeerPath>& paths_;
  PeerTsn cumulative_;
  std::deque<Fragment> fragments_;  // from the TSN after cumulative_ on
  size_t sent_ = 0;                 // how many of those have been sent
  uint32_t window_;
  Instant last_sack_ = kLongAgo;
  std::map<uint16_t, uint16_t> next_sequence_;  // by stream
  std::map<uint32_t, size_t> unacknowledged_;   // fragments, by letter
};

}  // namespace hitless::sim
