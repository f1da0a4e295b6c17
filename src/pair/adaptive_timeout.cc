#include "pair/adaptive_timeout.h"

#include <algorithm>
#include <utility>

namespace hitless::pair {
namespace {

// A network's stalls have a long tail, and the short ones are the warning; see journal/detection.md.
constexpr int kExtraTimeoutPerDelay = 8;
constexpr int kLimitPerNearMiss = 2;
constexpr int kLongestNearMiss = 2;               // times the configured limit
constexpr int kFadingTimePerExtraTimeout = 2500;  // so 240 ms last ten minutes

}  // namespace

void AdaptiveTimeout::OnSilence(Instant now, Duration loop, Duration all) {
  waited_ = loop;
  const Duration before = std::exchange(all_silent_for_, all);
  const bool survived = all < before && before <= kLongestNearMiss * config_.suspect_after;
  if (survived) RaiseTo(now, kLimitPerNearMiss * before - config_.suspect_after);
}

void AdaptiveTimeout::OnHeartbeat(Instant now, Instant sent_at) {
  // The silence that counts is the one before the last heartbeat, and this is the second to arrive after it.
  const Duration waited = last_.waited_before;
  const Instant before_silence = before_last_.sent_at;
  before_last_ = last_;
  last_ = {sent_at, waited_};
  waited_ = 0s;
  if (before_silence == kLongAgo || sent_at < before_silence || sent_at - waited >= before_silence) return;
  RaiseTo(now, kExtraTimeoutPerDelay * std::min(waited - (sent_at - before_silence), most()));
}

void AdaptiveTimeout::RaiseTo(Instant now, Duration extra_timeout) {
  gone_at_ = std::max(gone_at_, now + kFadingTimePerExtraTimeout * std::clamp<Duration>(extra_timeout, 0s, most()));
}

Duration AdaptiveTimeout::At(Instant now) const {
  return std::chrono::floor<std::chrono::milliseconds>((std::max(gone_at_, now) - now) / kFadingTimePerExtraTimeout);
}

}  // namespace hitless::pair
