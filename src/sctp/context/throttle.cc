#include "sctp/context/throttle.h"

#include <algorithm>
#include <utility>

namespace hitless::sctp {
namespace {

constexpr Duration kPeriod = 20ms;
// So a steady rate comes to what is served in four periods, which is more than a round trip under pressure.
constexpr float kKeptPerPeriod = 0.75;
// Of the allowance, this is divided evenly, so that a quiet association can become a busy one.
constexpr double kEvenShare = 0.25;

// With the wait and a commit, it must stay under the peers' least timeout, which may be 100 ms.
constexpr Duration kLongestSackDelay = 50ms;
constexpr Duration kSackDelayStep = 5ms;
constexpr int kWaitPerStep = 4;  // Behind a long queue it grows faster, or the peers' repeats would get there first.

constexpr Duration kNoWait = 1ms;
constexpr double kGrowth = 0.04;
constexpr Duration kLongestLag = 60ms;
constexpr int kCalmPeriodsToEnd = 5;
constexpr size_t kMostRemembered = 256 * 1024;  // of associations or peers, with those that have closed

// Windows take effect by whole chunks, so one floor for all would double the load in one step. Instead, associations
// take turns at having a whole packet, so many that this is the mean.
size_t FloorOf(AssociationId id, uint32_t period, size_t mean) {
  constexpr uint64_t kRange = Throttle::kOnePacket - Throttle::kNarrowestWindow;
  constexpr uint64_t kStride = 769;  // near the golden section of that, which spreads neighbours evenly
  const bool has_turn = (id.value % kRange + period) * kStride % kRange < mean - Throttle::kNarrowestWindow;
  return has_turn ? Throttle::kOnePacket : Throttle::kNarrowestWindow;
}

}  // namespace

void Throttle::OnWait(Instant now, Duration wait, bool is_for_link) {
  if (state_ == State::kIdle) {
    if (wait < kTargetWait / 4) return;
    state_ = State::kMeasuring;
    period_ = {.began_at = now};
    last_least_wait_ = 0s;
    calm_periods_ = 0;
    floor_ = kOnePacket;
  }
  period_.least_wait = std::min(period_.least_wait, wait);
  period_.most_wait = std::max(period_.most_wait, wait);
  period_.is_for_link |= is_for_link;
  if (now - period_.began_at < kPeriod) return;

  // A queue that empties now and then is a burst's, and smaller windows would not shorten it.
  period_.least_wait > kTargetWait ? Tighten(now) : Loosen();
  last_least_wait_ = period_.least_wait;
  period_ = {.began_at = now};
  ++number_;
  if (state_ != State::kIdle && peers_.size() < kMostRemembered) return;
  peers_.clear();
  ++spell_;
}

void Throttle::Tighten(Instant now) {
  calm_periods_ = 0;
  bytes_when_behind_ = (bytes_when_behind_ + period_.bytes) / 2;
  // What is being read now was sent under the windows of a wait ago.
  const bool is_draining = period_.least_wait < last_least_wait_ * 9 / 10;
  if (is_draining || period_.bytes == 0 || now < tightened_at_ + std::min(period_.least_wait, kLongestLag)) return;
  tightened_at_ = now;
  const double factor = std::clamp(Milliseconds(kTargetWait) / Milliseconds(period_.least_wait), 0.4, 0.9);
  is_for_link_ = period_.is_for_link;
  if (is_for_link_) floor_ = kNarrowestWindow;
  if (period_.bytes_at_narrowest > period_.bytes * 3 / 4) {
    if (sack_delay_ == kLongestSackDelay) floor_ = std::max(static_cast<size_t>(factor * floor_), kNarrowestWindow);
    sack_delay_ =
        std::min(sack_delay_ + std::max(kSackDelayStep, period_.least_wait / kWaitPerStep), kLongestSackDelay);
    return;
  }
  // An allowance that nobody comes near would take long to make itself felt.
  const double used = 2 * period_.busiest_peer;
  allowance_ = std::max<double>(factor * (limits() ? std::min(allowance_, used) : used), kNarrowestWindow);
  state_ = State::kLimiting;
}

void Throttle::Loosen() {
  const bool is_calm = period_.most_wait < kTargetWait / 2;
  if (is_for_link_ && is_calm && sack_delay_ == 0s && calm_periods_ >= kCalmPeriodsToEnd) floor_ = kOnePacket;
  if (floor_ < kOnePacket && !is_for_link_) {
    calm_periods_ = period_.most_wait < kNoWait ? calm_periods_ + 1 : 0;
    const bool has_room = calm_periods_ >= kCalmPeriodsToEnd || (is_calm && period_.bytes < bytes_when_behind_ / 3);
    floor_ = std::min(floor_ + floor_ / (has_room ? 1 : is_calm ? 32 : 128), kOnePacket);
    if (sack_delay_ == kLongestSackDelay && !has_room) return;  // What was tightened last is loosened first.
  }
  if (sack_delay_ > 0s) {
    sack_delay_ = std::max<Duration>(sack_delay_ - (is_calm ? kSackDelayStep : kSackDelayStep / 5), 0s);
    return;
  }
  // It grows slowly near the limit that has just been found, and ever faster while there is no sign of that.
  calm_periods_ = is_calm ? calm_periods_ + 1 : 0;
  const bool is_ample = !limits() || allowance_ > 4 * period_.busiest_peer;
  if (!is_ample) allowance_ *= std::min(1 + kGrowth * (1 + calm_periods_), 2.0);
  if (is_ample && calm_periods_ >= kCalmPeriodsToEnd) state_ = State::kIdle;
}

void Throttle::Join(Part& part) {
  for (const auto& [peer, bytes, at_narrowest] : part.uncounted_) {
    period_.bytes += bytes;
    period_.bytes_at_narrowest += at_narrowest ? bytes : 0;
    period_.busiest_peer = std::max(period_.busiest_peer, Add(peers_[peer], bytes));
  }
  part.uncounted_.clear();
}

size_t Throttle::Offer(const Sack& sack, Part& part) const {
  if (is_idle()) return SIZE_MAX;
  if (std::exchange(part.spell_, spell_) != spell_ || part.associations_.size() >= kMostRemembered) {
    part.associations_.clear();
    part.saved_for_closes_ = kMostSavedForCloses;
  }
  const size_t bytes = sack.bytes;
  Flow& flow = part.associations_[sack.association];
  const auto known = peers_.find(&sack.peer);
  Served peer = known == peers_.end() ? Served{} : known->second;
  const float by_peer = Add(peer, bytes), by_association = Add(flow.served, bytes);
  part.uncounted_.push_back({&sack.peer, bytes, /*at_narrowest=*/false});
  if (!limits()) return SIZE_MAX;
  const double used = by_peer > 0 ? std::min(by_association / by_peer, 1.0f) : 1;
  const double share = kEvenShare / std::max<size_t>(sack.peer.associations, 1) + (1 - kEvenShare) * used;
  const auto window = static_cast<size_t>(allowance_ * share);
  // A window that has no room for a second chunk is as narrow as any can be.
  part.uncounted_.back().at_narrowest = window <= std::max(floor_, bytes) && bytes < 2 * kKiB;
  // Behind a long queue the peer's answer may only be waiting for us, and more room would lengthen that queue.
  if (last_least_wait_ > 2 * kTargetWait) flow.unanswered_sacks = 0;
  return std::max(
      {window, FloorOf(sack.association, number_, floor_), RoomToDrawSack(flow, sack), RoomToClose(flow, sack, part)});
}

// Closes go first, but all together they get no more than a quarter of what is served.
size_t Throttle::RoomToClose(Flow& flow, const Sack& sack, Part& part) {
  constexpr size_t kMostOfOne = kMostSavedForCloses / 8;
  size_t& saved = part.saved_for_closes_;
  saved = std::min(saved + sack.bytes / 4, kMostSavedForCloses);
  const size_t wanted = std::min(sack.room_to_close, kMostOfOne);
  const size_t left = std::min(flow.room_to_close - std::min<size_t>(flow.room_to_close, sack.bytes), wanted);
  const size_t more = std::min(wanted - left, saved);
  saved -= more;
  return flow.room_to_close = static_cast<uint32_t>(left + more);
}

// While our window holds it back, usrsctp does not send a SACK that is due at another address than its DATA goes to,
// as after a takeover with adoption. So a peer that leaves our DATA unanswered is offered more with each SACK.
size_t Throttle::RoomToDrawSack(Flow& flow, const Sack& sack) {
  constexpr uint8_t kFewestUnanswered = 3, kMostUnanswered = 7;
  constexpr size_t kFirstRoom = 8 * kKiB;
  const bool has_answered = std::exchange(flow.unanswered_after, sack.unanswered_after) != sack.unanswered_after;
  flow.unanswered_sacks =
      has_answered || !sack.unanswered_after ? 0 : std::min<uint8_t>(flow.unanswered_sacks + 1, kMostUnanswered);
  return flow.unanswered_sacks < kFewestUnanswered ? 0 : kFirstRoom << (flow.unanswered_sacks - kFewestUnanswered);
}

float Throttle::Add(Served& served, size_t bytes) const {
  constexpr uint32_t kForgottenAfter = 32;
  const uint32_t periods = number_ - served.period;
  if (periods >= kForgottenAfter) served.bytes = 0;
  for (uint32_t left = periods < kForgottenAfter ? periods : 0; left > 0; --left) served.bytes *= kKeptPerPeriod;
  served.period = number_;
  return served.bytes += static_cast<float>(bytes);
}

}  // namespace hitless::sctp
