#include "core/link.h"

#include "mailbox/worker_timeout.h"

namespace hitless::client {

Link::Link(const Options& options, size_t endpoint, Transport& transport, bool is_inside, mailbox::InstanceId library)
    : options_(options),
      endpoint_(endpoint),
      transport_(transport),
      local_(IsLocal(options.endpoints[endpoint])),
      is_inside_(is_inside),
      library_(library) {}

void Link::OnConnected(Instant now) {
  state_ = State::kOpen;
  last_heard_ = now;
  announced_ = {};
  claimed_ = {};
  frames_ = RecordStream(frame::kMaxSize);
  AppendRecord(output_, frame::Hello{.application = options_.application,
                                     .revision = frame::kRevision,
                                     .is_inside = is_inside_,
                                     .library = library_});
}

void Link::OnClosed(Instant now, Duration redial_after) {
  state_ = State::kClosed;
  dial_at_ = now + redial_after;
  ++generation_;
  ++closures_;
  role_ = {};
  output_.clear();
}

void Link::HangUp(Instant now, Duration redial_after) {
  if (state_ == State::kClosed) return;
  transport_.HangUp(endpoint_);
  OnClosed(now, redial_after);
}

void Link::Feed(Instant now, ByteView bytes) {
  last_heard_ = now;
  frames_.Feed(bytes);
}

void Link::OnRole(const frame::Role& role) {
  if (role.term != role_.term) ++generation_;
  role_ = role;
  refusal_.clear();
}

void Link::ReportLineageEnded(const std::deque<frame::LineageVoucher>& vouchers) {
  if (std::exchange(end_reported_in_, generation_) == generation_) return;
  const size_t before = output_.size();
  for (const frame::LineageVoucher& voucher : vouchers) {
    if (voucher.ShowsEndOf(role_.lineage)) AppendRecord(output_, frame::LineageEnded{role_.term, voucher});
  }
  if (output_.size() == before) AppendRecord(output_, frame::LineageEnded{role_.term});
}

void Link::Claim(const frame::ClaimSpool& claim) {
  if (has_answered() && std::exchange(claimed_, claim) != claim) AppendRecord(output_, claim);
}

// A worker is waited for longer, and also by a primary that has deposed it.
Instant Link::missed_after_takeover_from() const {
  if ((role_.serving && !options_.worker) || !has_answered()) return kNever;
  const Duration least = options_.worker ? mailbox::WorkerTimeout::kLeast : 0s;
  return pinged_at_ + std::max(frame::kPingsMissedAfterTakeover * role_.ping_interval, least);
}

Instant Link::Flush(Instant now, Presence presence, mailbox::DeliveryNumber outlived) {
  // If we were not running ourselves, the silence proves nothing.
  if (now > std::exchange(last_flush_, now) + options_.silence_timeout / 2) last_heard_ = now;
  if (state_ != State::kClosed && !local_ && now >= last_heard_ + options_.silence_timeout) HangUp(now, 0s);
  if (state_ == State::kClosed) {
    if (now < dial_at_) return dial_at_;
    state_ = State::kDialling;
    last_heard_ = now;
    transport_.Dial(endpoint_);
  }
  if (state_ == State::kDialling) return now + options_.silence_timeout / 4;

  // There may be hundreds of idle workers, and each may be silent for twice as long as an owner. Every Role is answered
  // too, so such a one pings once between two of those.
  if (!output_.empty()) asked_at_ = now;
  const bool is_idle_worker = options_.worker && now >= asked_at_ + 2 * frame::kRoleInterval;
  const Duration wanted = std::max(role_.ping_interval, is_idle_worker ? frame::kRoleInterval * 3 / 5 : 0s);
  const Duration interval =
      std::clamp(wanted, frame::kPingInterval, std::max<Duration>(frame::kPingInterval, options_.silence_timeout / 4));
  if (std::exchange(hurries_, false) && role_.serving) AppendRecord(output_, frame::Hurry{});
  // Among requests too, so that the gateway can tell how long those have waited.
  if (announced_ != presence || echoed_ != role_.stamp || now >= pinged_at_ + interval) {
    echoed_ = role_.stamp;
    announced_ = presence;
    pinged_at_ = now;
    AppendRecord(output_,
                 frame::Ping{presence.instance, now, echoed_, presence.occupation, outlived, presence.has_finished});
  }
  if (!output_.empty()) {
    transport_.Write(endpoint_, output_);
    output_.clear();
  }
  return pinged_at_ + interval;
}

}  // namespace hitless::client
