#pragma once

#include "pair/context.h"
#include "pair/furthest_copies.h"

namespace hitless::pair {

// Another store may have begun a lineage of which ours knows nothing. Applications would refuse any below that one.
Record RaisedAbove(Epoch began, Record end);

// Drafts the records that begin an epoch or a lineage. Membership decides when one is swapped in.
class Successors {
 public:
  explicit Successors(const Context& context) : context_(context) {}

  void NoteCopy(const Lineage& lineage, Epoch epoch) { furthest_.Note(lineage, epoch); }
  void SetClockOrigin(Duration origin) { clock_origin_ = origin; }

  // The record that begins the next epoch, with `self` alone in it; or, for kEnded, with nobody. `end` is where the
  // log of the present epoch ends, if that is known.
  Record Next(const Member& self, Reason reason, const std::optional<LogStamp>& end);
  bool IsRecordOutdated() const;
  Record Void();  // in place of such a record
  Epoch latest_epoch() const { return furthest_.latest_epoch(); }

 private:
  void NameLineage(Record& next, bool follows_end);
  Holders FirstHolders() const;
  const std::optional<Record>& record() const { return context_.arbiter.record(); }

  const Context context_;
  FurthestCopies furthest_;
  Duration clock_origin_{};
};

}  // namespace hitless::pair
