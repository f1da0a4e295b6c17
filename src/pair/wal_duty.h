#pragma once

#include <utility>

#include "pair/context.h"
#include "pair/progress.h"

namespace hitless::pair {

// Whether a primary writes a WAL, and what the record says of it. Which disk counts is node::Durability's matter.
//
// With `wal.optional` a primary that has no working disk *waives* the disks. It first raises the record's mark above
// every log, so that nobody resumes one, and lowers it again once a disk has all that was revealed.
class WalDuty {
 public:
  explicit WalDuty(const Context& context) : context_(context) {}

  void Step(const std::optional<WalProgress>& wal, bool has_standby);
  // The node is stopping. Returns whether that is news.
  bool Insist() { return !std::exchange(indispensable_, true); }

  // One machine is about to leave, so this one's disk should be able to resume the lineage by itself.
  bool must_stand_alone() const { return indispensable_ || mate_relies_on_it(); }
  bool always() const { return context_.config.wal_always || must_stand_alone(); }
  // The id of the WAL that is to be written.
  std::optional<uint64_t> Wanted(bool has_standby) const;
  bool asks_for_waiver() const { return disks_ == Disks::kToBeWaived || waived(); }
  // Output waits for no disk.
  bool waived() const { return disks_ == Disks::kWaived; }
  // The position that the record should have.
  uint64_t Mark(const std::optional<WalProgress>& wal) const;
  // A record that names this voids the WAL that the present one names.
  uint64_t next_id() const { return next_id_; }

 private:
  enum class Disks {
    kWorking,
    kAwaited,     // None works, and output waits.
    kToBeWaived,  // The same, until the record has the waiver.
    kWaived,
  };

  Disks Judge(const std::optional<WalProgress>& wal, bool has_standby) const;
  void OnWaived();
  // One that is stopping leaves as soon as it hears that the WAL is whole.
  bool mate_relies_on_it() const { return context_.mate.node_status().stopping; }
  const WalMark& named() const { return context_.arbiter.record()->wal; }

  const Context context_;
  uint64_t id_ = named().id;
  uint64_t next_id_ = context_.random.Next();
  Disks disks_ = Disks::kWorking;
  bool indispensable_ = false;
  bool begun_ = always();  // Once it has been wanted beside a standby, the WAL is written until it is void.
  AwakeTime waived_at_ = context_.watch.awake();
  Duration rest_{};  // A waiver lasts at least so long, since each try of a bad disk stalls the traffic.
};

}  // namespace hitless::pair
