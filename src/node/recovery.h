#pragma once

#include <memory>

#include "base/event_log.h"
#include "node/replica.h"
#include "pair/progress.h"
#include "replication/segment_reader.h"

namespace hitless::node {

// Rebuilds what the WAL holds, and says how far it can be trusted. Whether it is still *current* is for the
// arbiter's record to say.
class Recovery {
 public:
  struct Found {
    std::unique_ptr<Replica> replica = std::make_unique<Replica>();
    pair::Remains remains;
    uint64_t first_segment = 0;
  };

  explicit Recovery(EventLog& log) : log_(log) {}

  void Read(uint64_t segment, ByteView piece);
  void OnUnreadable() { misfit_ = true; }  // what follows in this segment may have been confirmed
  void OnRevoked() { damaged_ = true; }    // so may what no segment has
  // Every copy that no whole, later one has replaced, the oldest first. Only the last can be sound.
  std::vector<Found> Finish();

 private:
  void Take(const replication::SegmentHeader& header);
  void Take(const replication::WalBatch& batch);
  void EndSegment();
  void DropUnreliedOn();

  EventLog& log_;
  std::optional<replication::SegmentReader> reader_;
  std::optional<Found> latest_;
  std::vector<Found> earlier_;     // each followed by a gap
  replication::Position vouched_;  // the most that a batch of latest_ says was durable
  bool damaged_ = false;           // latest_ lacks something that was once durable, or revealed
  bool misfit_ = false;            // the rest of this segment cannot be read or applied
};

// Each association of a pair names an address of both machines. So this needs an association, and none that knows of a
// second machine.
bool ShowsSingleGateway(const Replica& replica, const sctp::Config& config);

}  // namespace hitless::node
