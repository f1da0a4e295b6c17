#pragma once

#include "judge/verdict/audit.h"
#include "judge/verdict/recovery.h"

namespace hitless::judge {

// All that the judge has learned about a run, and what it makes of it.
class Verdict {
 public:
  enum class Outcome { kPassed = 0, kFailed = 1, kInconclusive = 2 };  // Also the exit status.

  // Reads the whole run. Throws if a file cannot be read.
  explicit Verdict(const Run& run);

  const Ledger& sender(Direction direction) const { return direction == kInbound ? peers : application; }
  const Ledger& receiver(Direction direction) const { return direction == kInbound ? application : peers; }
  // The longest wait, in either direction, between that one of run.faults and the next.
  Duration StallAfter(size_t fault) const;

  const Run& run;
  Ledger peers{run, nullptr};
  Ledger application{run, &peers};
  Wire wire;
  Audit audit;
  std::vector<Takeover> takeovers;
  std::vector<Rejoin> rejoins;
  Exposure exposure;

  Findings findings;
  Outcome outcome = Outcome::kPassed;
  std::vector<std::string> failures;
  std::vector<std::string> notes;
  bool generator_was_the_limit = false;
  bool wire_was_the_limit = false;

 private:
  // How late the drill's own instruments were, at the time of a wait or at its quantile.
  struct Lateness {
    Duration generator;
    Duration wire;
  };

  void ExplainMissing(Direction direction);
  void CheckWaits(Direction direction);
  void CheckWait(Duration wait, double limit_ms, Lateness lateness, const std::string& sentence);
  void CheckTakeovers();
  void CheckRejoins();
  void CheckExposure();
  void Fail(std::string sentence, Outcome as = Outcome::kFailed);
};

}  // namespace hitless::judge
