#pragma once

#include "pair/context.h"

namespace hitless::pair {

// A follower's promise never to promote on an edition of the record. With it, a primary that has lost the arbiter can
// still go on alone. Only the standby itself can give it: a later incarnation does not know whether the standby took
// over before it died.
//
// The primary may have lost the arbiter in the middle of a renewal, which may still land. So the mode covers the next
// edition too. So may it in the middle of an admission. A follower that is not yet named promises for that edition
// alone.
class FailsafeMode {
 public:
  explicit FailsafeMode(const Context& context) : context_(context) {}

  // For the standby that the record names, or else for a follower that awaits its admission.
  void Consider(bool awaits_admission);
  void LeaveIfUnused(Incarnation standby);

  bool Holds(bool is_named_standby) const {
    const std::optional<Record>& record = context_.arbiter.record();
    if (!record || (on_ == 0 && !is_named_standby)) return false;  // It speaks for no predecessor.
    return on_ == record->edition() || through_ == record->edition();
  }
  uint64_t on() const { return on_; }
  uint64_t through() const { return through_; }

 private:
  const Context context_;
  uint64_t on_ = 0;       // the edition of the record on which we will never promote
  uint64_t through_ = 0;  // and the one that may follow it
};

}  // namespace hitless::pair
