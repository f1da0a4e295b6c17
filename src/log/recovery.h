#pragma once

#include <memory>

#include "base/event_log.h"
#include "log/replica.h"
#include "log/salvage.h"
#include "log/wal.h"
#include "pair/progress.h"
#include "replication/segment_reader.h"

namespace hitless::log {

// Rebuilds what the WAL holds, and says how far it can be trusted. Whether it is still *current* is for
// pair::Revealed to say.
class Recovery {
 public:
  struct Found {
    std::unique_ptr<Replica> replica = std::make_unique<Replica>();
    std::vector<std::unique_ptr<Replica>> salvaged;  // from behind the flaws of its segments
    pair::Remains remains;
    uint64_t first_segment = 0;
    WalEnd end;
    bool damaged = false;    // It lacks something that was once durable, or revealed.
    bool relied_on = false;  // Something may have been revealed on the strength of it, though it is not whole.
  };

  // Each of `applications` is to be told if the WAL has lost something.
  explicit Recovery(EventLog& log, std::set<std::string> applications = {})
      : log_(log), applications_(std::move(applications)) {}

  void Read(uint64_t segment, ByteView piece, std::optional<uint64_t> written_as = {});
  // What is missing of this segment may have been confirmed. With `has_end`, its last bytes are known to be there.
  // `listed` is what the host has noted of it elsewhere, since nothing of it may be left.
  void OnUnreadable(bool has_end = false, const replication::WalName& listed = {}) {
    listed_ = listed;
    misfit_ = true;
    may_lack_end_ = !has_end;
  }
  void OnRevoked() { OnDamage(); }  // by version 1; so may what no segment has
  // After the last segment. A lone primary reveals only what its own disk has, so a shorter WAL has lost something.
  void HoldAgainst(const pair::Revealed& note);
  // Every copy that no whole, later one has replaced, in the order of their lineages. Only the last can be sound.
  // A WAL that is too damaged to name its lineage is taken to be of the `presumed` one.
  std::vector<Found> Finish(const Lineage& presumed = {});
  const std::vector<uint64_t>& damaged_segments() const { return damaged_segments_; }

 private:
  void Take(const replication::SegmentHeader& header);
  void Take(const replication::WalBatch& batch);
  void BeginSalvage();
  void TakeBehindFlaw(const replication::WalBatch& batch);
  void EndSalvage(bool is_corrupt);
  void Keep(std::unique_ptr<Replica> salvaged);
  void BeginCopy(const WalEnd& end);
  void EndSegment();
  void NameFirstCopy(const Lineage& presumed);
  void OnDamage();
  void PassOverUnreliedOn();

  EventLog& log_;
  std::set<std::string> applications_;
  std::vector<uint64_t> damaged_segments_;
  uint64_t segment_ = 0;                       // that is being read
  bool has_header_ = false;                    // of that one
  std::optional<Salvage> salvage_;             // likewise
  replication::WalName behind_flaw_;           // what the batches there say of it
  std::optional<uint64_t> index_behind_flaw_;  // of the last of them
  replication::WalName listed_;
  bool may_lack_end_ = false;
  std::optional<replication::SegmentReader> reader_;
  std::optional<Found> latest_;
  std::vector<Found> earlier_;  // each followed by a gap
  bool misfit_ = false;         // the rest of this segment cannot be read or applied
};

}  // namespace hitless::log
