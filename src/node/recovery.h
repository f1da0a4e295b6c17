#pragma once

#include <memory>

#include "base/event_log.h"
#include "node/replica.h"
#include "node/wal.h"
#include "pair/progress.h"
#include "replication/segment_reader.h"

namespace hitless::node {

// Rebuilds what the WAL holds, and says how far it can be trusted. Whether it is still *current* is for
// pair::Revealed to say.
class Recovery {
 public:
  struct Found {
    std::unique_ptr<Replica> replica = std::make_unique<Replica>();
    pair::Remains remains;
    uint64_t first_segment = 0;
    WalEnd end;
    bool damaged = false;    // It lacks something that was once durable, or revealed.
    bool relied_on = false;  // Something may have been revealed on the strength of it, though it is not whole.
  };

  explicit Recovery(EventLog& log) : log_(log) {}

  void Read(uint64_t segment, ByteView piece, std::optional<uint64_t> written_as = {});
  void OnUnreadable() { misfit_ = true; }  // what follows in this segment may have been confirmed
  void OnRevoked() { OnDamage(); }         // by version 1; so may what no segment has
  // Every copy that no whole, later one has replaced, in the order of their lineages. Only the last can be sound.
  std::vector<Found> Finish();

 private:
  void Take(const replication::SegmentHeader& header);
  void Take(const replication::WalBatch& batch);
  void EndSegment();
  void OnDamage();
  void PassOverUnreliedOn();

  EventLog& log_;
  uint64_t segment_ = 0;  // that is being read
  std::optional<replication::SegmentReader> reader_;
  std::optional<Found> latest_;
  std::vector<Found> earlier_;  // each followed by a gap
  bool misfit_ = false;         // the rest of this segment cannot be read or applied
};

}  // namespace hitless::node
