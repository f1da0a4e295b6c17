#pragma once

#include "pair/record.h"

// The roll follows from the records themselves, so no rule that drafts a record need think of it.
namespace hitless::pair {

// The roll of `next`, given the record before it, if that is known.
Roll RollAfter(const std::optional<Record>& before, const Record& next);
// For a record that has come without one: from a heartbeat, or from a version that keeps none. Records that came in
// between may have named any machine.
Roll RollPresumed(const std::optional<Record>& before, const Record& next);
Roll RollWithout(const Roll& roll, std::span<const Lineage> released);

}  // namespace hitless::pair
