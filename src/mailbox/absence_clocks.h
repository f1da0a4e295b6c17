#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "base/event_log.h"
#include "sctp/types/absence.h"
#include "sctp/types/config.h"

namespace hitless::mailbox {

// For how long neither gateway has heard any instance of each application. Both keep these clocks, so a change of
// primary does not reset them.
//
// The pair hides its own failures, and not the application's. So the caller counts only the time in which an
// application's silence cannot be the pair's own fault.
class AbsenceClocks {
 public:
  static constexpr Duration kWithoutWatchdog = 4s;  // the default of `absent_after_ms` for NGAP and S1AP
  // One that has finished in order is probably being restarted. It has this long before its clock begins.
  static constexpr Duration kForRestart = 60s;

  AbsenceClocks(const sctp::Config& config, EventLog& log) : config_(config), log_(log) {}

  void OnAtWork(const std::string& application) { finished_.erase(application); }
  void OnFinished(const std::string& application) { finished_.insert(application); }
  void Inherit(const std::set<std::string>& finished);  // as the log has them
  // Neither gateway hears these, and `step` counts against them. All others are present.
  void Count(const std::set<std::string>& unheard, Duration step);
  void OnHeard(const std::string& application);

  const std::set<std::string>& finished() const { return finished_; }
  const sctp::Absences& absences() const { return absences_; }

 private:
  std::optional<sctp::Absence> Judge(const std::string& application, Duration unheard_for) const;
  void Announce(const std::string& application, sctp::Absence absence, Duration unheard_for);

  const sctp::Config& config_;
  EventLog& log_;
  std::map<std::string, Duration> unheard_for_;
  std::set<std::string> finished_;  // and no instance has been at work since
  sctp::Absences absences_;
};

}  // namespace hitless::mailbox
