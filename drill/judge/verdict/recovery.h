// How the pair recovered: when the primary changed, and when a machine that came back was a standby again.
#pragma once

#include "judge/evidence/terms.h"

namespace hitless::judge {

struct Takeover {
  Term term;
  const Fault* cause;  // Null if no fault explains it.
  Time first_packet;   // kNever if the new primary sent no DATA or SACK.

  std::optional<Duration> Took() const;
};

struct Rejoin {
  const Fault* fault;
  Time timed_from;     // Its end; or its beginning, if a spare is to take the machine's place.
  Time redundant;      // kNever if it was not, by `watched_until`.
  Time watched_until;  // The next fault, or the end of the run.
};

// For how long the record named no standby that was running.
struct Exposure {
  Duration in_all{0};
  Duration without_fault{0};  // While no fault was in force.
};

std::vector<Takeover> FindTakeovers(const Run& run, const std::vector<Time>& first_output);
std::vector<Rejoin> FindRejoins(const Run& run);
Exposure FindExposure(const Run& run);

// When a primary dropped its standby though no fault had lately struck the pair.
std::vector<Time> FindNeedlessDrops(const Run& run);

// The faults that ended a primary with a standby at its side, and that no takeover followed.
std::vector<const Fault*> FindUnansweredFaults(const Run& run, const std::vector<Takeover>& takeovers);

}  // namespace hitless::judge
