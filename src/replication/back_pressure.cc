#include "replication/back_pressure.h"

#include <algorithm>
#include <utility>

namespace hitless::replication {
namespace {

constexpr Duration kLongestPeriod = 240ms;
// Half of them, which is what requests get, cover a commit that waits for a loss to be mended each way.
constexpr int kRoundTripsInPeriod = 6;
constexpr int kPeriodsUntilRelieved = 4;

constexpr double kLeastLimit = 128 * kKiB;
constexpr double kGreatestLimit = 8 * kMiB;

// With less of the link than this, the applications are getting only the trickle that keeps them attached.
constexpr double kShareOfStarvedRequests = 0.1;
// It holds a few packets, so every SACK renews it, and none is needed to open it.
constexpr size_t kNarrowestWindow = 4 * kKiB;

}  // namespace

size_t BackPressure::Limit(double share) const {
  return static_cast<size_t>(std::min(share * std::max(acknowledged_per_period_, kLeastLimit), kGreatestLimit));
}

// At a steady rate this comes to that rate times the period. While the link has room, it doubles in each round trip.
void BackPressure::OnAcknowledged(AwakeTime awake, size_t bytes) {
  const Duration passed = awake - std::exchange(acknowledged_at_, awake);
  const double kept = Milliseconds(period_length_) / Milliseconds(period_length_ + passed);
  acknowledged_per_period_ = (acknowledged_per_period_ + bytes) * kept;
  period_.acknowledged_bytes += bytes;
}

Duration BackPressure::Note(AwakeTime awake, const Reading& reading) {
  // Requests get half of the period, and that half must cover the disk.
  const Duration with_disk = kShortestPeriod + 2 * reading.disk_wait;
  period_length_ = std::max(with_disk, std::min(with_disk + kRoundTripsInPeriod * reading.round_trip, kLongestPeriod));
  // One large message fills the backlog on any link. Only a slow one keeps it so.
  period_.held_requests |= HoldsRequests(reading.backlog) && reading.delay >= period_length_ / 4;
  period_.held_packets |= HoldsPackets(reading.backlog) && reading.delay >= period_length_ / 2;
  period_.gating &= reading.gating;
  if (awake - judged_at_ < period_length_) return 0s;

  const AwakeTime began_at = std::exchange(judged_at_, awake);
  JudgePackets(began_at);
  JudgeRequests(began_at, awake, reading.requests_wait);
  JudgeLink(awake - began_at, reading);
  return std::exchange(period_, {}).held_requests ? awake - began_at : 0s;
}

void BackPressure::JudgeRequests(AwakeTime began_at, AwakeTime awake, Duration requests_wait) {
  const Duration relief = kPeriodsUntilRelieved * period_length_;
  if (period_.held_requests) held_requests_at_ = awake;
  // A link that is often busy is not the limit, so long as requests get through at once in between.
  const bool caught_up = !period_.held_requests && requests_wait < period_length_ / 4;
  if (caught_up || awake - held_requests_at_ >= relief) return spell_.reset();
  if (!spell_) {
    spell_.emplace(began_at);
    spell_bytes_ = 0;
  }
  spell_->Note(awake, spell_bytes_ += period_.request_bytes, requests_wait);
  if (awake - spell_->began_at() > 2 * relief) lasted_until_ = awake;
}

void BackPressure::JudgeLink(Duration length, const Reading& reading) {
  const size_t offered = period_.acknowledged_bytes + reading.backlog;
  const size_t offered_earlier = std::min(std::exchange(judged_backlog_, reading.backlog), offered);
  const size_t carried = reading.carried - std::min(std::exchange(judged_carried_, reading.carried), reading.carried);
  if (period_.held_requests || period_.held_packets) {
    // A link that is busy with one large batch, or with the mate's packets, has not slowed down. No byte counts twice.
    const size_t counted = std::min(carried_ahead_, period_.acknowledged_bytes);
    const size_t acknowledged = period_.acknowledged_bytes - counted, moved = std::max(acknowledged, carried);
    carried_ahead_ = carried_ahead_ - counted + moved - acknowledged;
    // A standby has less to do than its primary, so no load excuses one that a free link outruns.
    shortfall_.OnPressed(length, reading.link_is_limit ? moved : 0, reading.owed);
    return;
  }
  carried_ahead_ = 0;
  if (period_.gating && !spell_ && !window_ && reading.delay < period_length_ / 4) {
    shortfall_.OnCalm(length, offered - offered_earlier + period_.packet_bytes);
  }
}

void BackPressure::JudgePackets(AwakeTime began_at) {
  // One commit may be as large as the limit, so a full backlog alone is not the peers' doing.
  requests_per_period_ += (period_.request_bytes - requests_per_period_) / 2;
  if (period_.held_packets && requests_per_period_ < kShareOfStarvedRequests * Limit(1)) {
    window_ = window_ ? std::max(*window_ / 2, kNarrowestWindow) : Limit(1);
    closed_since_ = std::min(closed_since_, began_at);
  } else if (window_ && *window_ < Limit(1)) {
    *window_ *= 2;
  } else {
    window_.reset();
    closed_since_ = kNeverAwake;
  }
}

// A peer does not say how long its messages wait. The busiest association bears nearly all of the overload.
Duration BackPressure::HeldBack(AwakeTime awake) const {
  const Duration peers_wait = (awake - std::min(closed_since_, awake)) * 4 / 5;
  return std::max(peers_wait, spell_ ? spell_->wait() : 0s);
}

}  // namespace hitless::replication
