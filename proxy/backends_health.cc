// Whether each backend lives. Only its check decides that. What befalls a peer's leg merely makes the check look.
#include "proxy/backends.h"

namespace hitless::proxy {

void Backends::SetHealth(Backend& backend, Health health) {
  if (std::exchange(backend.record.health, health) == health) return;
  Save(backend);
  const bool is_up = health == Health::kHealthy;
  log_.Write(is_up ? Severity::kInfo : Severity::kWarning, is_up ? "backend_up" : "backend_down",
             fmt::format("The backend '{}' of the pool '{}' {}.", backend.name(), settings_.name,
                         is_up                       ? "is healthy"
                         : health == Health::kSilent ? "does not answer"
                                                     : "refuses associations"));
}

// A full accept queue refuses just as a closed port does. So a backend that still has associations is believed to
// refuse only when it has done nothing else for a while.
Instant Backends::RefusalsCountFrom(Backend& backend) const {
  constexpr Duration kAcceptsWithin = 500ms;  // An association that has ended may still be in the queue.
  backend.refusing_since = backend.refusing_since.value_or(now_);
  const bool has_associations = backend.legs != 0 || backend.check.association() != 0;
  if (has_associations) return *backend.refusing_since + settings_.dead_after / 2;
  return std::max(now_, backend.shook_hands_at + kAcceptsWithin);
}

// A killed program's kernel keeps each leg that has unacknowledged sends, and discards what comes on it. A program that
// has only stopped listening looks the same if it is quiet, so its peers go only where another backend takes them.
bool Backends::HasOnlyOrphans(const Backend& backend) const {
  const Instant lived_at = std::max(backend.check.heard_at, *backend.refusing_since);
  return backend.legs != 0 && backend.check.association() == 0 && now_ >= lived_at + settings_.dead_after &&
         takes_peers();
}

void Backends::GiveUp(Backend& backend) {
  backend.died_at = now_;
  backend.is_given_up = has_news_ = true;
}

void Backends::OnFinding(Backend& backend, HealthCheck::Finding finding) {
  using enum HealthCheck::Finding;
  constexpr Duration kAskAgainAfter = 100ms;
  switch (finding) {
    case kNothing:
      return;
    case kListens:
      backend.shook_hands_at = now_;
      backend.refusing_since.reset();
      backend.is_given_up = false;
      return SetHealth(backend, Health::kHealthy);
    case kRefused:
      backend.refusing_since = backend.refusing_since.value_or(now_);
      if (backend.record.health == Health::kHealthy && now_ < RefusalsCountFrom(backend))
        return backend.check.Confirm(now_ + kAskAgainAfter);
      SetHealth(backend, Health::kRefusing);
      if (HasOnlyOrphans(backend)) GiveUp(backend);
      break;
    case kEnded:
      break;
    case kSilent:
      // One association can fail by bad luck. So a backend whose messages still come is not given up for dead.
      if (now_ >= backend.check.heard_at + settings_.dead_after / 2) GiveUp(backend);
      SetHealth(backend, Health::kSilent);
      break;
  }
  backend.check.NoteLoss(now_);
  has_news_ = true;
  if (backend.record.last_leg_in_doubt < backend.newest_leg) {
    backend.record.last_leg_in_doubt = backend.newest_leg;
    Save(backend);
  }
  if (backend.legs != 0 && (finding != kEnded || !backend.check.was_brief())) readers_.Doubt();
  readers_.OnDeathOf(backend.id());
}

bool Backends::Watches(Association association) const {
  return std::ranges::any_of(backends_,
                             [&](const auto& each) { return each.second.check.association() == association; });
}

bool Backends::OnUp(const client::Up& up) {
  for (auto& [id, backend] : backends_) {
    backend.pace.OnUp(now_, up.context);
    if (!backend.check.Awaits(up.context)) continue;
    if (const Association spent = backend.check.OnUp(now_, up.association)) spent_checks_.push_back(spent);
    OnFinding(backend, HealthCheck::Finding::kListens);
    return true;
  }
  return false;
}

bool Backends::OnAnswered(const client::Answered& answered) {
  for (auto& [id, backend] : backends_) {
    backend.pace.OnFailed(now_, answered.context, answered.answer == client::Answer::kRefused);
    if (!backend.check.Awaits(answered.context)) continue;
    OnFinding(backend, backend.check.OnAnswered(now_, answered.answer));
    return true;
  }
  return false;
}

bool Backends::OnDown(const client::Down& down) {
  for (auto& [id, backend] : backends_) {
    if (backend.check.association() != down.association) continue;
    if (WasForgotten(down.reason, down.abort_cause)) NoteForgotten(backend, /*opened_at=*/kLongAgo);
    OnFinding(backend, backend.check.OnDown(now_, down));
    return true;
  }
  return false;
}

// One restart shows on every older association, and is news only once.
void Backends::NoteForgotten(Backend& backend, Instant opened_at) {
  if (opened_at < backend.forgot_at && now_ < backend.forgot_at + settings_.dead_after) return;
  backend.forgot_at = now_;
  has_news_ = true;
}

void Backends::OnLegUp(Backend& backend) {
  backend.shook_hands_at = backend.took_peer_at = now_;
  backend.refusing_since.reset();
  if (backend.record.health == Health::kHealthy) backend.check.OnOthersHandshake();
}

void Backends::OnFailedDial(Backend& backend, client::Answer answer) {
  if (backend.record.health != Health::kHealthy) return;  // Its check goes on by itself.
  if (answer == client::Answer::kRefused) backend.check.Confirm(RefusalsCountFrom(backend));
  if (answer == client::Answer::kUnreachable && backend.check.association() == 0) backend.check.Confirm(now_);
}

// A backend that keeps no check shows its death in no other way, if it is back at once.
void Backends::OnLegEndedBy(Backend& backend, const client::Down& down, Instant opened_at) {
  if (WasForgotten(down.reason, down.abort_cause)) NoteForgotten(backend, opened_at);
  if (backend.check.association() != 0) return;
  readers_.OnDeathOf(backend.id());
  if (backend.record.health == Health::kHealthy) backend.check.Confirm(now_);
}

}  // namespace hitless::proxy
