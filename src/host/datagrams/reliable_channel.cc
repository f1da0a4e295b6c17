#include "host/datagrams/reliable_channel.h"

#include <algorithm>

namespace hitless::host {
namespace {

// Nearly every acknowledgement finds a packet to ride on within this.
constexpr Duration kAcknowledgementDelay = 300us;
constexpr size_t kAcknowledgeEvery = 4;
constexpr Duration kSlowestProbe = 20ms;
constexpr double kMinWindow = 8;
constexpr double kBackOff = 0.7;  // RFC 9438, 4.6

}  // namespace

Instant ReliableChannel::ProbeAt() const {
  if (in_flight_ == 0) return kNever;
  const Duration timeout = round_trip_ + 4 * variation_ + kAcknowledgementDelay;  // RFC 9002, 6.2.1
  return last_transmission_ + std::max(timeout, std::min(timeout * (1 << std::min(probes_, 10)), kSlowestProbe));
}

Instant ReliableChannel::deadline() const { return MaySend() ? kLongAgo : std::min(acknowledge_at_, ProbeAt()); }

std::optional<ReliableChannel::Packet> ReliableChannel::Poll(Instant now) {
  const auto first = [&](auto state) {
    return std::find_if(sent_.begin(), sent_.end(), [&](const Segment& each) { return each.state == state; }) -
           sent_.begin();
  };
  if (MaySend()) {
    ++in_flight_;
    if (lost_ > 0) {
      --lost_;
      return Transmit(now, first(Segment::kLost));
    }
    Bytes& bytes = sent_.emplace_back().bytes;
    while (bytes.size() < segment_size_ && !unsent_.empty()) {
      const ByteView piece = unsent_.front().first(std::min(unsent_.front().size(), segment_size_ - bytes.size()));
      Append(bytes, piece);
      unsent_.Pop(piece.size());
    }
    return Transmit(now, sent_.size() - 1);
  }
  if (now >= ProbeAt()) {
    ++probes_;
    return Transmit(now, first(Segment::kInFlight));
  }
  return now >= acknowledge_at_ ? std::optional(Acknowledge()) : std::nullopt;
}

ReliableChannel::Packet ReliableChannel::Transmit(Instant now, size_t index) {
  Segment& segment = sent_[index];
  segment.state = Segment::kInFlight;
  segment.packet = ++last_packet_;
  segment.sent_at = last_transmission_ = now;
  if (ahead_.empty()) {
    unacknowledged_ = 0;
    acknowledge_at_ = kNever;
  }
  return {segment.packet, {expected_, ahead_.empty() ? latest_ : 0, first_sent_ + index}, segment.bytes};
}

ReliableChannel::Packet ReliableChannel::Acknowledge() {
  bitmap_.assign((ahead_.size() + 7) / 8, 0);
  for (size_t index = 0; index < ahead_.size(); ++index) bitmap_[index / 8] |= !ahead_[index].empty() << index % 8;
  unacknowledged_ = 0;
  acknowledge_at_ = kNever;
  return {++last_packet_, {expected_, latest_, 0}, bitmap_};
}

void ReliableChannel::Receive(Instant now, const Packet& packet, Bytes& in_order) {
  const bool is_data = packet.header.segment != 0;
  if (is_data) OnData(now, packet.header.segment, packet.body, in_order);
  // An older packet's word on gaps is out of date.
  if (packet.number <= latest_) return;
  latest_ = packet.number;
  OnAcknowledgement(now, packet.header, is_data ? ByteView() : packet.body);
}

void ReliableChannel::OnData(Instant now, uint64_t segment, ByteView bytes, Bytes& in_order) {
  const bool ordinary = segment == expected_ && ahead_.empty();
  const bool urgent = !ordinary || ++unacknowledged_ >= kAcknowledgeEvery;
  acknowledge_at_ = std::min(acknowledge_at_, urgent ? now : now + kAcknowledgementDelay);
  if (ordinary) {
    ++expected_;
    return Append(in_order, bytes);
  }
  if (segment < expected_ || segment - expected_ >= kMaxWindow) return;
  ahead_.resize(std::max<size_t>(ahead_.size(), segment - expected_ + 1));
  ahead_[segment - expected_].assign(bytes.begin(), bytes.end());
  for (; !ahead_.empty() && !ahead_.front().empty(); ahead_.pop_front(), ++expected_) Append(in_order, ahead_.front());
}

void ReliableChannel::OnAcknowledgement(Instant now, const Header& header, ByteView bitmap) {
  for (; first_sent_ < header.acknowledged && !sent_.empty(); sent_.pop_front(), ++first_sent_) {
    OnArrived(now, sent_.front(), header.latest);
  }
  if (header.latest == 0 || header.acknowledged != first_sent_) return;
  for (size_t index = 0; index < sent_.size(); ++index) {
    Segment& segment = sent_[index];
    if (index / 8 < bitmap.size() && bitmap[index / 8] >> index % 8 & 1) {
      OnArrived(now, segment, header.latest);
    } else if (segment.state == Segment::kInFlight && segment.packet < header.latest) {
      OnLost(segment);
    } else if (bitmap.empty() && lost_ == 0 && index > 0) {
      break;  // Nothing has overtaken anything, and the rest were sent later still.
    }
  }
}

void ReliableChannel::OnArrived(Instant now, Segment& segment, uint64_t latest) {
  if (segment.state == Segment::kArrived) return;
  if (segment.packet == latest) {  // RFC 6298, 2.3
    const Duration sample = now - segment.sent_at;
    variation_ += (std::chrono::abs(sample - round_trip_) - variation_) / 4;
    round_trip_ += (sample - round_trip_) / 8;
  }
  if (2 * sent_.size() >= window_)
    window_ = std::min<double>(window_ + (reduced_at_packet_ ? 1 / window_ : 1), kMaxWindow);
  --(segment.state == Segment::kLost ? lost_ : in_flight_);
  segment.state = Segment::kArrived;
  probes_ = 0;
}

void ReliableChannel::OnLost(Segment& segment) {
  if (segment.packet > reduced_at_packet_) {  // once a round trip
    window_ = std::max(window_ * kBackOff, kMinWindow);
    reduced_at_packet_ = last_packet_;
  }
  segment.state = Segment::kLost;
  --in_flight_;
  ++lost_;
}

}  // namespace hitless::host
