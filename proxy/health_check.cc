#include "proxy/health_check.h"

namespace hitless::proxy {
namespace {

constexpr Duration kBetweenHandshakes = 500ms;
// Some servers close at once each association that they do not know. That says nothing of their process.
constexpr Duration kRejectedWithin = 250ms, kAfterRejection = 2s;

}  // namespace

sctp::Tuning TuningOfCheck(Duration dead_after) {
  constexpr uint16_t kTries = 10;
  const auto step = static_cast<uint32_t>(dead_after / kTries / 1ms);
  return {.outbound_streams = 2,
          .inbound_streams = 2,
          .path_max_retransmissions = kTries - 1,
          .association_max_retransmissions = kTries - 1,
          .init_max_retransmissions = kTries - 1,
          .rto_initial_ms = step,
          .rto_min_ms = step,
          .rto_max_ms = step,
          .heartbeat_interval_ms = 1};  // RFC 9260, 8.3 adds one RTO to this.
}

// A predecessor that had no association may just have seen it end.
void HealthCheck::Inherit(Instant now, Association association, Terms terms, bool is_healthy) {
  association_ = association;
  terms_ = {terms.patience_ms, terms.first != 0 ? terms.first : association};
  if (association == 0) lost_at_ = now;
  if (association != 0 && is_healthy) wanted_at_ = kNever;
}

Instant HealthCheck::Step(Instant now, const BackendSettings& backend, Duration dead_after, Random& random,
                          Batch& batch) {
  if (context_ != 0) return kNever;
  const auto patience_ms = static_cast<uint32_t>(dead_after / 1ms);
  if (association_ != 0 && terms_.patience_ms != patience_ms) Confirm(dialled_at_ + kBetweenHandshakes);
  const Instant due = std::min(wanted_at_, std::max(routine_at_, heard_at + kBetweenHandshakes));
  if (now < due) return due;
  constexpr uint32_t kPorts = UINT16_MAX + 1 - PoolSettings::kFirstCheckPort;
  context_ = random.Next() | 1;
  dialled_at_ = now;
  dialled_patience_ms_ = patience_ms;
  is_overtaken_ = false;
  wanted_at_ = routine_at_ = kNever;
  batch.Order({.kind = sctp::Order::Kind::kConnect,
               .context = context_,
               .local_port = static_cast<uint16_t>(PoolSettings::kFirstCheckPort + random.Next() % kPorts),
               .addresses = backend.addresses,
               .port = backend.port,
               .tuning = TuningOfCheck(dead_after)});
  return kNever;
}

Association HealthCheck::OnUp(Instant now, Association association) {
  context_ = 0;
  wanted_at_ = kNever;
  if (association_ != 0 && terms_.patience_ms == dialled_patience_ms_) return association;
  terms_ = {dialled_patience_ms_, association_ != 0 ? terms_.first : association};
  opened_at_ = now;
  return std::exchange(association_, association);
}

HealthCheck::Finding HealthCheck::OnAnswered(Instant now, client::Answer answer) {
  using enum client::Answer;
  context_ = 0;
  wanted_at_ = std::max(now, dialled_at_ + kBetweenHandshakes);
  if (answer == kRefused || answer == kNotPermitted) return Finding::kRefused;
  // A backend that has restarted ignores the cookie of its predecessor. Any other answer has a cause of our own.
  return answer == kUnreachable && !is_overtaken_ ? Finding::kSilent : Finding::kNothing;
}

HealthCheck::Finding HealthCheck::OnDown(Instant now, const client::Down& down) {
  association_ = 0;
  const bool was_brief = std::exchange(was_brief_, now < opened_at_ + kRejectedWithin);
  const bool is_rejected = was_brief && was_brief_;
  is_rejected ? void(routine_at_ = now + kAfterRejection) : Confirm(now);
  if (down.reason == client::CloseReason::kPeerUnreachable) return Finding::kSilent;
  return is_rejected || down.reason == client::CloseReason::kOperatorAborted ? Finding::kNothing : Finding::kEnded;
}

Association HealthCheck::Stop() { return std::exchange(*this, {}).association_; }

}  // namespace hitless::proxy
