#include "host/daemon/arbiter_complaints.h"

#include <fmt/core.h>

#include <utility>

namespace hitless::host {
namespace {

constexpr Duration kCalmEndsSpell = 5s;
constexpr Duration kRemindAfter = 1min;

}  // namespace

void ArbiterComplaints::OnFailure(Instant now, const pair::ArbiterRequest& request, const absl::Status& why) {
  const bool continues = now < std::exchange(failed_at_, now) + kCalmEndsSpell;
  if (continues && now < logged_at_ + kRemindAfter) return;
  logged_at_ = now;
  log_.Write(Severity::kWarning, "arbiter_request_failed",
             fmt::format("This node {}cannot {} the pair's record, and keeps trying: {}", continues ? "still " : "",
                         request.replacement ? "change" : "read", std::string(why.message())));
}

}  // namespace hitless::host
