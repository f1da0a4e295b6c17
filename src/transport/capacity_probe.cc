#include "transport/capacity_probe.h"

#include <algorithm>

// Both kinds of datagram have the burst in `number`. Padding has the burst's length in `latest`, and how many follow it
// in `segment`. A report has the bytes that were timed in `segment`, and their time in `held_us`.
namespace hitless::transport {
namespace {

constexpr size_t kSmallestBurst = 16 * kKiB;
constexpr size_t kLargestBurst = 512 * kKiB;
constexpr uint32_t kBatchesInBurst = 4;
constexpr Duration kLongEnoughToTime = 1ms;
constexpr Duration kWhileGrowing = 500ms;
constexpr Duration kWaitForReport = 2s;
constexpr Duration kBetweenBursts = 10s;
constexpr Duration kWaitForMorePadding = 50ms;
constexpr double kFallen = 0.75;

}  // namespace

CapacityProbe::CapacityProbe(size_t datagram_size, Instant now)
    : padding_(datagram_size - sizeof(Header)), burst_size_(kSmallestBurst), next_burst_at_(now + kWhileGrowing) {}

std::optional<Datagram> CapacityProbe::Poll(Instant now) {
  if (now >= timing_.report_at) {
    timing_.report_at = kNever;
    return Datagram{{.kind = Header::Kind::kPaddingReport,
                     .held_us = static_cast<uint32_t>((timing_.ended_at - timing_.began_at) / 1us),
                     .number = timing_.burst,
                     .segment = timing_.bytes}};
  }
  if (now >= next_burst_at_) {
    ++burst_;
    left_ = count_ = static_cast<uint32_t>(std::max<size_t>(burst_size_ / padding_.size(), 4));
    next_burst_at_ = now + kWaitForReport;
  }
  if (left_ == 0) return std::nullopt;
  return Datagram{{.kind = Header::Kind::kPadding, .number = burst_, .segment = --left_, .latest = count_}, padding_};
}

bool CapacityProbe::EndsBatch(const Datagram& datagram) {
  const Header& header = datagram.header;
  return header.kind == Header::Kind::kPadding && header.segment % std::max(header.latest / kBatchesInBurst, 1u) == 0;
}

void CapacityProbe::Receive(Instant arrived_at, const Datagram& datagram) {
  if (datagram.header.kind == Header::Kind::kPadding) OnPadding(arrived_at, datagram);
  if (datagram.header.kind == Header::Kind::kPaddingReport) OnReport(arrived_at, datagram.header);
}

void CapacityProbe::OnPadding(Instant arrived_at, const Datagram& padding) {
  const Header& header = padding.header;
  if (header.number != timing_.burst) timing_ = {.burst = header.number};
  // If a queue overflows before the half, there is nothing to time, and the report says so.
  if (header.segment >= header.latest / 2 || timing_.began_at == kNever) {
    timing_.began_at = arrived_at;
    timing_.bytes = 0;
  } else if (arrived_at > timing_.began_at) {
    const bool one_lost = timing_.to_come == header.segment + 2;  // by the cable: a full queue loses more
    timing_.bytes += (one_lost ? 2 : 1) * padding.size();
  }
  timing_.to_come = header.segment;
  timing_.ended_at = std::max(arrived_at, timing_.began_at);
  timing_.report_at = arrived_at + kWaitForMorePadding;
}

void CapacityProbe::OnReport(Instant now, const Header& report) {
  if (report.number != burst_) return;
  next_burst_at_ = now + kBetweenBursts;
  const Duration took = report.held_us * 1us;
  if (took < kLongEnoughToTime && burst_size_ < kLargestBurst) {
    burst_size_ *= 2;
    next_burst_at_ = now + kWhileGrowing;
    return;
  }
  if (took > 4 * kLongEnoughToTime || took == 0s) burst_size_ = std::max(burst_size_ / 2, kSmallestBurst);
  if (took == 0s) return;
  std::shift_right(rates_.begin(), rates_.end(), 1);
  rates_.front() = report.segment * 1e6 / report.held_us;
  // A fall is confirmed soon, so that the operator hears of it.
  if (rates_.back() == 0 || rates_.front() < kFallen * capacity()) next_burst_at_ = now + kWhileGrowing;
}

// The median, because a host that is held up during a burst makes it look slower or faster.
double CapacityProbe::capacity() const {
  std::array sorted = rates_;
  std::sort(sorted.begin(), sorted.end());
  return rates_.back() == 0 ? 0 : sorted[1];
}

}  // namespace hitless::transport
