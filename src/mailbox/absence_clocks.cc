#include "mailbox/absence_clocks.h"

#include <fmt/core.h>

namespace hitless::mailbox {

void AbsenceClocks::Count(const std::set<std::string>& unheard, Duration step) {
  std::erase_if(unheard_for_, [&](const auto& clock) { return !unheard.contains(clock.first); });
  sctp::Absences absences;
  for (const std::string& application : unheard) {
    const auto [clock, is_new] = unheard_for_.try_emplace(application);
    const Duration unheard_for = clock->second += is_new ? 0s : step;  // It may have been there for most of that step.
    const std::optional<sctp::Absence> absence = Judge(application, unheard_for);
    if (!absence) continue;
    absences.emplace(application, *absence);
    if (!absences_.contains(application)) Announce(application, *absence, unheard_for);
  }
  absences_ = std::move(absences);
}

void AbsenceClocks::Inherit(const std::set<std::string>& finished) {
  finished_.insert(finished.begin(), finished.end());
  std::erase_if(absences_, [&](const auto& each) { return !Judge(each.first, unheard_for_.at(each.first)); });
}

void AbsenceClocks::OnHeard(const std::string& application) {
  unheard_for_.erase(application);
  absences_.erase(application);
}

std::optional<sctp::Absence> AbsenceClocks::Judge(const std::string& application, Duration unheard_for) const {
  const auto configured = config_.absent_after.find(application);
  const bool is_default = configured == config_.absent_after.end();
  const Duration limit = is_default ? kWithoutWatchdog : configured->second;
  if (limit == 0s || unheard_for < limit + (finished_.contains(application) ? kForRestart : 0s)) return std::nullopt;
  return is_default ? sctp::Absence::kThoseWithoutWatchdog : sctp::Absence::kAll;
}

void AbsenceClocks::Announce(const std::string& application, sctp::Absence absence, Duration unheard_for) {
  const bool is_for_all = absence == sctp::Absence::kAll;
  log_.Write(is_for_all ? Severity::kWarning : Severity::kInfo, "application_absent",
             fmt::format("No instance of '{}' has been heard for {} ms. Until one is, {} are shut down and refused.",
                         application, unheard_for / 1ms,
                         is_for_all ? "its associations" : "any of its associations that carry NGAP or S1AP"));
}

}  // namespace hitless::mailbox
