#pragma once

#include <span>

#include "sctp/containers/ring.h"
#include "sctp/state/control.h"
#include "wire/sack.h"

namespace hitless::sctp {

// What we believe about each TSN between the peer's cumulative acknowledgement and the horizon (RFC 9260, 6.2.1 and
// 7.2.4). Sizes are of DATA chunks with their headers.
class Outstanding {
 public:
  // What one SACK changed.
  struct Progress {
    std::array<uint32_t, kMaxPeerAddresses> bytes{};  // newly acknowledged out of each destination's flight
    uint8_t earliest_acknowledged = 0;                // a bit for each destination whose earliest chunk was among them
    uint8_t lost = 0;                                 // a bit for each destination on which a chunk is now found lost
    std::optional<Tsn> highest;                       // newly acknowledged
  };

  // Whatever is under the horizon already was left by a predecessor, and counts as lost until the peer says otherwise.
  Outstanding(Tsn first, Tsn horizon);

  Tsn horizon() const { return first_ + chunks_.size(); }
  size_t size() const { return chunks_.size(); }
  size_t flight(size_t destination) const { return flight_[destination]; }
  size_t flight() const { return total_flight_; }
  size_t chunks_in_flight() const { return Count(Status::kInFlight); }
  size_t chunks_lost() const { return Count(Status::kLost); }
  bool has_lost() const { return Count(Status::kLost) != 0; }
  bool has_gaps() const { return Count(Status::kGapAcknowledged) != 0; }
  bool all_in_flight() const { return chunks_in_flight() == size(); }
  bool IsAcknowledged(Tsn tsn) const {
    return tsn < first_ || chunks_[tsn - first_].status == Status::kGapAcknowledged;
  }
  // Whether we have yet to send it to any of the present destinations. It must be under the horizon.
  bool IsInherited(Tsn tsn) const { return chunks_[tsn - first_].size == 0; }

  void Prefetch() const { chunks_.Prefetch(0); }

  // The earliest lost TSN, or else the horizon.
  Tsn NextToSend();
  void OnSent(Tsn tsn, size_t size, size_t destination);

  Progress OnCumulativeAck(Tsn cumulative);
  // `count_every_miss` counts a miss for each hole, and not only for those below something newly acknowledged.
  void OnGapBlocks(std::span<const wire::GapBlock> gaps, bool count_every_miss, Progress& progress);
  // Gives up on what is in flight on one destination, or on all.
  void MarkLost(std::optional<size_t> destination = std::nullopt);
  // Returns false if it was not in flight.
  bool MarkEarliestLost();
  // The destinations have been renumbered.
  void ForgetDestinations();

 private:
  enum class Status : uint8_t { kInFlight, kLost, kGapAcknowledged };

  struct Chunk {
    uint16_t size = 0;
    uint8_t destination = 0;
    Status status = Status::kLost;
    uint8_t misses = 0;
    bool fast_retransmitted = false;
  };

  size_t Count(Status status) const { return counts_[static_cast<size_t>(status)]; }
  void Enter(const Chunk& chunk);
  void Leave(const Chunk& chunk);
  void SetStatus(size_t index, Status status);
  void Acknowledge(size_t index, Progress& progress);
  void CountMisses(size_t end, Progress& progress);

  Ring<Chunk> chunks_;
  Tsn first_;
  Tsn none_lost_before_;
  std::array<uint32_t, 3> counts_{};  // by Status
  std::array<uint32_t, kMaxPeerAddresses> flight_{};
  uint32_t total_flight_ = 0;
};

}  // namespace hitless::sctp
