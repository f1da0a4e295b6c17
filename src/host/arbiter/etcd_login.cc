#include "host/arbiter/etcd_login.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "host/arbiter/arbiter.h"
#include "host/arbiter/etcd_reply.h"
#include "host/system/clock.h"
#include "host/system/secure_random.h"

namespace hitless::host::arbiter {
namespace {

// A member that answers within this is checking few passwords, if any.
constexpr Duration kPromptAnswer = 100ms;
// A member is slow in proportion to the logins that it has in hand, and so, roughly, to those that are yet to come.
constexpr int kSpreadPerSlowness = 40;
constexpr Duration kLongestSpread = 20s;
// An idle member needs less for a login. One that takes longer may have died, so an idle one is asked as well.
constexpr Duration kUsualLogin = 150ms;
constexpr Duration kLongestLoginPause = 8s;  // to twice that

}  // namespace

void EtcdLogin::OnAccepted() {
  accepted_at_ = Now();
  if (!failure_.ok() || !under_way_.empty()) return;  // Then this is the former token, which some member refuses.
  pause_ = 0s;
  not_before_ = kLongAgo;
}

void EtcdLogin::Renew(const std::string& url, Duration answered_in, Done done) {
  Plan(url, answered_in);
  if (!failure_.ok() && under_way_.empty() && planned_at_ > Now()) return done(failure_);
  waiting_.emplace(++last_waiter_, std::move(done));
  loop_.After(kGiveUpAfter, [this, waiter = last_waiter_] {
    if (const auto late = waiting_.extract(waiter)) late.mapped()(absl::UnavailableError("it is busy with logins"));
  });
}

void EtcdLogin::Plan(const std::string& url, Duration answered_in) {
  const bool is_busy = answered_in > kPromptAnswer;
  if (under_way_.contains(url) || (is_busy && !under_way_.empty())) return;
  const Duration spread = std::min(kSpreadPerSlowness * (answered_in - kPromptAnswer), kLongestSpread);
  const Instant at = std::max(not_before_, Now() + (is_busy ? RandomUpTo(spread) : 0s));
  if (at >= planned_at_) return;
  planned_at_ = at;
  loop_.After(at - Now(), [this, url, at] {
    if (planned_at_ == at) Begin(url);
  });
}

void EtcdLogin::Begin(const std::string& url) {
  planned_at_ = kNever;
  not_before_ = Now() + kUsualLogin;
  under_way_.insert(url);
  const nlohmann::json credentials = {{"name", user_}, {"password", password_}};
  const auto on_response = [this, url, began_at = Now(),
                            former = token_](const absl::StatusOr<HttpResponse>& response) {
    under_way_.erase(url);
    if (token_ != former) return;  // Another member was quicker.
    const absl::StatusOr<nlohmann::json> reply = InterpretReply(response);
    if (reply.ok()) token_ = TextAt(*reply, "/token");
    // etcd's own client also carries on without a token then.
    const bool needs_none = absl::EndsWith(reply.status().message(), "authentication is not enabled");
    if (needs_none) token_.clear();
    OnEnded(needs_none ? absl::OkStatus() : reply.status(), Now() - began_at);
    if (token_ != former && !former.empty()) loop_.Revoke(former);  // A restored cluster would never answer those.
  };
  loop_.Post({.url = url + "/v3/auth/authenticate",
              .body = credentials.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)},
             on_response);
}

void EtcdLogin::OnEnded(const absl::Status& status, Duration took) {
  pause_ = std::clamp(std::max(2 * pause_, took), kUsualLogin, kLongestLoginPause);
  not_before_ = Now() + pause_ + RandomUpTo(pause_);
  planned_at_ = kNever;
  failure_ = status;
  if (!status.ok() && !under_way_.empty()) return;
  for (const auto& [number, done] : std::exchange(waiting_, {})) done(status);
}

}  // namespace hitless::host::arbiter
