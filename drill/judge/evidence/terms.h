#pragma once

#include "judge/evidence/run.h"

namespace hitless::judge {

// A time for which the arbiter's record names one machine as primary, whatever the epochs within it.
struct Term {
  Origin machine;
  Time seen;
  Time earliest;  // No packet of this term can have left before.
  std::vector<uint64_t> epochs;
};

std::vector<Term> TermsOf(const Run& run);

// The term in whose name a machine sent DATA or a SACK at that time: its latest, if it has had one.
std::optional<size_t> FindTerm(const std::vector<Term>& terms, Origin machine, Time time);

// The same for a packet that a machine sent for its mate: the mate's latest term that had such an epoch.
std::optional<size_t> FindTermOfForwarded(const std::vector<Term>& terms, Origin machine, unsigned residue, Time time);

}  // namespace hitless::judge
