#include "transport/sender.h"

#include <cmath>

namespace hitless::transport {
namespace {

constexpr size_t kMostUnsent = 256 * kKiB;
constexpr size_t kLongWaitingLine = 32 * kKiB;  // more than pacing keeps unsent
constexpr size_t kMostSpareBytes = 2 * kMiB;
// Probes back off only this far, because every association waits while the link is out.
constexpr Duration kSlowestProbe = 8ms;
constexpr int kBriskProbes = 3;  // before they back off: a bad cable loses some in a row
constexpr Duration kWorthDoubling = 2ms;
constexpr Duration kLeastReordering = 250us;
constexpr Duration kGreatestReordering = 16ms;
constexpr Duration kReorderingRemembered = 5s;

}  // namespace

size_t Sender::Write(ByteView bytes) {
  const size_t offered = bytes.size();
  while (!bytes.empty()) {
    if (sent_ == segments_.size() || segments_.back().bytes.size() == segment_size_) {
      if ((segments_.size() - sent_) * segment_size_ >= kMostUnsent) break;
      Bytes& fresh = segments_.emplace_back().bytes;
      if (!spares_.empty()) {
        fresh = std::move(spares_.back());
        spares_.pop_back();
        fresh.clear();
      }
      fresh.reserve(segment_size_);
    }
    Bytes& last = segments_.back().bytes;
    const size_t taken = std::min(bytes.size(), segment_size_ - last.size());
    Append(last, bytes.first(taken));
    bytes = bytes.subspan(taken);
  }
  return offered - bytes.size();
}

bool Sender::may_send() const {
  return window_.HasRoom(in_flight_) && (lost_ > 0 || sent_ < std::min(segments_.size(), kMaxSpan));
}

// If the last datagram is lost, or its acknowledgement, nothing else would show it (RFC 9002, 6.2).
Instant Sender::ProbeAt() const {
  if (in_flight_ == 0) return kNever;
  const Duration timeout = round_trip_.smoothed() + 4 * round_trip_.variation() + kAcknowledgementDelay * 3 / 2;
  // A queue that has since drained may have left the estimate far too long, and a needless probe costs one datagram.
  if (probes_ == 0) return sent_at_ + std::min(timeout, round_trip_.floor() + kSlowestProbe);
  return sent_at_ + std::min(timeout * (1 << std::clamp(probes_ - kBriskProbes, 0, 4)), kSlowestProbe);
}

Instant Sender::deadline() const { return may_send() ? window_.paced_until() : ProbeAt(); }

std::optional<Sender::Transmission> Sender::Poll(Instant now, uint64_t number) {
  if (const auto segment = std::exchange(to_double_, std::nullopt); segment >= oldest_) {
    if (segments_[*segment - oldest_].state == State::kInFlight)
      return Transmission{*segment, segments_[*segment - oldest_].bytes};
  }
  if (now < deadline()) return std::nullopt;
  if (!may_send()) {
    ++probes_;
    const size_t oldest = Find(State::kInFlight);
    segments_[oldest].sent.at = now;
    segments_[oldest].given_up = false;  // If its last copy is answered now, that one was not late.
    return Transmit(now, oldest, number);
  }
  size_t index = sent_;
  if (lost_ > 0) {
    index = Find(State::kLost, std::max(none_lost_before_, oldest_) - oldest_);
    none_lost_before_ = oldest_ + index;
    --lost_;
    // Everything waits for it, and on a long link a second loss is dear.
    if (round_trip_.floor() > kWorthDoubling && window_.IsCalm(now, round_trip_)) to_double_ = oldest_ + index;
  } else {
    ++sent_;
  }
  in_flight_ += segments_[index].bytes.size();
  segments_[index].sent = window_.OnSent(now, segments_[index].bytes.size(), in_flight_, round_trip_);
  return Transmit(now, index, number);
}

size_t Sender::Find(State state, size_t from) const {
  while (segments_.at(from).state != state) ++from;
  return from;
}

Sender::Transmission Sender::Transmit(Instant now, size_t index, uint64_t number) {
  Segment& segment = segments_[index];
  segment.repeated = std::exchange(segment.state, State::kInFlight) != State::kUnsent;
  segment.datagram = number;
  sent_at_ = now;
  tally_.Fade(now);
  tally_.bytes += sizeof(Header) + segment.bytes.size();
  ++tally_.segments;
  return {oldest_ + index, segment.bytes};
}

void Sender::OnAcknowledgement(Instant arrived_at, const Acknowledgement& acknowledgement) {
  if (acknowledgement.through < oldest_ || acknowledgement.through > oldest_ + sent_) return;
  for (; oldest_ < acknowledgement.through; ++oldest_, --sent_, segments_.pop_front()) {
    OnArrived(arrived_at, segments_.front(), acknowledgement);
    if (spares_.size() * segment_size_ < kMostSpareBytes) spares_.push_back(std::move(segments_.front().bytes));
  }
  if (arrived_at - reordered_at_ > kReorderingRemembered) reordering_ = 0s;
  if (acknowledgement.bitmap) ReadBitmap(arrived_at, acknowledgement);
}

void Sender::ReadBitmap(Instant now, const Acknowledgement& acknowledgement) {
  const ByteView bitmap = *acknowledgement.bitmap;
  const Instant overdue = reordering_ == 0s ? kNever : now - round_trip_.smoothed() - reordering_;
  for (size_t index = 0, in_a_row = 0; index < sent_; ++index) {
    Segment& segment = segments_[index];
    const bool overtaken = segment.datagram < acknowledgement.latest;
    if (index / 8 < bitmap.size() && (bitmap[index / 8] >> index % 8 & 1)) {
      OnArrived(now, segment, acknowledgement);
    } else if (segment.state == State::kInFlight && overtaken && segment.sent.at < overdue) {
      OnLost(now, index, ++in_a_row);
      continue;
    } else if (!overtaken && !segment.repeated) {
      return;  // The rest were sent later still.
    }
    in_a_row = 0;
  }
}

void Sender::OnArrived(Instant now, Segment& segment, const Acknowledgement& acknowledgement) {
  if (segment.state == State::kArrived) return;
  const Duration took = now - segment.sent.at - acknowledgement.held;
  if (segment.datagram == acknowledgement.latest && took > 0s) round_trip_.Add(now, took);

  const bool only_late =
      segment.state == State::kLost || (segment.given_up && segment.datagram > acknowledgement.latest);
  if (only_late) {
    if (now - reordered_at_ > round_trip_.smoothed()) {
      reordering_ = std::clamp<Duration>(2 * reordering_, kLeastReordering, kGreatestReordering);
      reordered_at_ = now;
    }
    tally_.losses = std::max(tally_.losses - 1, 0.0);
  }
  if (segment.state == State::kLost) {
    --lost_;
  } else {
    window_.OnArrived(now, segment.sent, segment.bytes.size(), in_flight_, round_trip_);
    in_flight_ -= segment.bytes.size();
  }
  segment.state = State::kArrived;
  if (IsLimit()) carried_at_limit_ += segment.bytes.size();
  probes_ = 0;
}

bool Sender::IsLimit() const {
  const bool has_hole = segments_.front().state != State::kArrived;
  return has_hole || round_trip_.queue_stands() || (segments_.size() - sent_) * segment_size_ >= kLongWaitingLine;
}

void Sender::OnLost(Instant now, size_t index, size_t in_a_row) {
  Segment& segment = segments_[index];
  window_.OnLost(now, segment.sent, in_a_row, round_trip_);
  segment.state = State::kLost;
  segment.given_up = true;
  in_flight_ -= segment.bytes.size();
  none_lost_before_ = std::min(none_lost_before_, oldest_ + index);
  ++lost_;
  ++tally_.losses;
}

void Sender::Tally::Fade(Instant now) {
  if (now - faded_at < kMemory / 32) return;
  const double kept = std::exp(-Milliseconds(now - std::exchange(faded_at, now)) / Milliseconds(kMemory));
  for (double* sum : {&bytes, &segments, &losses}) *sum *= kept;
}

Quality Sender::quality(Instant now) const {
  constexpr double kFewestToJudgeBy = 100;  // segments; of an idle link, one loss is not half of them
  Tally tally = tally_;
  tally.Fade(now);
  return {.round_trip = round_trip_.smoothed(),
          .least_round_trip = round_trip_.floor(),
          .loss = tally.losses / std::max(tally.segments, kFewestToJudgeBy),
          .load = tally.bytes / (Tally::kMemory / 1s),
          .carried_at_limit = carried_at_limit_};
}

}  // namespace hitless::transport
