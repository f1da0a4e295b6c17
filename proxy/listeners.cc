#include "proxy/listeners.h"

namespace hitless::proxy {

// The contexts of dials are odd, or have the highest bit.
void Listeners::Order(uint16_t port) {
  ports_[port].context = (++orders_ << 16 | port) << 1;
  batch_.Order({sctp::Order::Kind::kListen, ports_[port].context, port});
}

bool Listeners::Step(Instant now, bool takes_peers) {
  static const std::vector<uint16_t> kNone;
  const std::vector<uint16_t>& wanted = takes_peers ? settings_.ports : kNone;
  if (now >= ask_again_at_) {
    ask_again_at_ = kNever;
    for (const auto& [port, state] : ports_) {
      if (!state.listens) Order(port);
    }
  }
  const bool is_first = !std::exchange(has_begun_, true);
  if (!is_first && wanted == ordered_) return false;
  for (const std::vector<uint16_t>* const ports : {&std::as_const(ordered_), &settings_.ports}) {
    for (const uint16_t port : *ports) {
      if (std::ranges::count(wanted, port) != 0) continue;
      ports_.erase(port);
      batch_.Order({sctp::Order::Kind::kStopListening, 0, port});
    }
  }
  for (const uint16_t port : wanted) {
    // A standing order outlasts a takeover.
    if (ports_.try_emplace(port, Port{.listens = is_first && std::ranges::count(ordered_, port) != 0}).second)
      Order(port);
  }
  if (wanted.empty() && !ordered_.empty() && !settings_.ports.empty()) {
    log_.Write(
        Severity::kAlarm, "pool_refuses",
        fmt::format("No backend of the pool '{}' takes peers, so new associations are refused.", settings_.name));
  }
  ordered_ = wanted;
  return true;
}

bool Listeners::OnAnswered(Instant now, const client::Answered& answered) {
  constexpr Duration kAskAgainAfter = 250ms, kWarnEvery = 1min;
  const auto found = ports_.find(static_cast<uint16_t>(answered.context >> 1));
  if (found == ports_.end() || found->second.context != answered.context) return false;
  found->second.listens = answered.answer == client::Answer::kDone;
  if (found->second.listens) return true;
  ask_again_at_ = std::min(ask_again_at_, now + kAskAgainAfter);
  if (now < warn_at_) return true;
  warn_at_ = now + kWarnEvery;
  log_.Write(Severity::kAlarm, "pool_refuses",
             fmt::format("The pool '{}' cannot listen on the port {}, so new associations are refused there: {}.",
                         settings_.name, found->first,
                         answered.answer == client::Answer::kInUse ? "another application has it"
                                                                   : "the gateway has declined it"));
  return true;
}

bool Listeners::accepts() const {
  return !ports_.empty() && std::ranges::all_of(ports_, [](const auto& each) { return each.second.listens; });
}

}  // namespace hitless::proxy
