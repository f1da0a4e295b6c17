#pragma once

#include "peer/sender.h"

namespace hitless::sim {

// The receiving half of a peer's association (RFC 9260, 6.2 and 6.5 to 6.9). What would make a real peer ABORT, or
// hand its user the wrong bytes, is a violation here.
class PeerReceiver {
 public:
  PeerReceiver(Run& run, Witness& witness, const PeerProfile& profile, Conversation conversation, PeerTsn first);

  // Returns whether a SACK is due at once.
  bool OnData(const Chunk& chunk);
  Chunk MakeSack();
  PeerTsn cumulative() const { return first_ + cumulative_count_ - 1; }

  void SetReading(bool reading);

 private:
  struct Fragment {
    uint8_t flags = 0;
    uint16_t stream = 0;
    uint16_t sequence = 0;
    uint32_t protocol = 0;
    Bytes payload;
  };
  using Fragments = std::map<size_t, Fragment>;  // by distance from the first TSN

  bool HasRoomFor(size_t index) const;
  void Keep(size_t index, Fragment fragment);
  bool DeliverFrom(Fragments::iterator first);
  size_t window() const;

  Run& run_;
  Witness& witness_;
  const PeerProfile& profile_;
  Conversation conversation_;
  PeerTsn first_;
  size_t cumulative_count_ = 0;
  std::vector<std::optional<uint32_t>> checksums_;  // of every chunk taken, up to the highest
  std::vector<uint32_t> duplicates_;
  Fragments held_;
  Instant taken_at_;  // the last new chunk
  size_t held_bytes_ = 0;
  size_t unread_bytes_ = 0;
  bool reading_ = true;
  std::map<uint16_t, uint16_t> next_sequence_;  // by stream
};

}  // namespace hitless::sim
