#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "transport/capacity_probe.h"
#include "transport/channel.h"

namespace hitless::transport {

// One direction of a network.
struct Way {
  Duration delay = 500us;
  Duration jitter{};  // reorders
  double loss = 0;
  double loss_of_turns = 0;  // all that one turn sends, as when a batch is dropped before it is cut into frames
  double duplication = 0;
  double bytes_per_s = 1e10;
  Duration queue = 10ms;
  bool cut = false;

  Instant busy_until;
  size_t carried = 0;
  size_t overflowed = 0;
  std::multimap<Instant, Bytes> flying;
};

// A writes numbered words to B, on virtual time.
class TwoEnds : public testing::Test {
 protected:
  static constexpr size_t kDatagramSize = 1460;
  static constexpr uint64_t kToken = 7;
  static constexpr Duration kTurn = 250us;

  struct End {
    Channel channel{kDatagramSize, 1ms, Sharing::kOurs};
    std::optional<CapacityProbe> probe;
    Bytes received;
  };

  void SetBothWays(Duration round_trip, double loss) {
    for (Way* way : {&out_, &back_}) {
      way->delay = round_trip / 2;
      way->loss = loss;
    }
  }

  // Offers `bytes_per_s` for that long. Returns how long each turn's bytes took, in ascending order.
  std::vector<Duration> Run(Duration length, double bytes_per_s = 0) {
    std::vector<Duration> waits;
    for (const Instant end = now_ + length; now_ < end; now_ += kTurn) {
      if (bytes_per_s > 0) Offer(static_cast<size_t>(bytes_per_s * Milliseconds(kTurn) / 1000));
      Turn(a_, back_, out_);
      Turn(b_, out_, back_);
      CheckArrivals();
      for (; !offers_.empty() && offers_.front().second <= arrived_; offers_.pop_front()) {
        waits.push_back(now_ - offers_.front().first);
      }
    }
    std::sort(waits.begin(), waits.end());
    return waits;
  }

  void Offer(size_t bytes) { offers_.emplace_back(now_, offered_ += bytes); }

  void Turn(End& end, Way& in, Way& out) {
    for (; !in.flying.empty() && in.flying.begin()->first <= now_; in.flying.erase(in.flying.begin())) {
      const auto& [arrived_at, bytes] = *in.flying.begin();
      const Datagram datagram = Datagram::Parse(bytes, kToken).value();
      end.channel.Receive(arrived_at, datagram, end.received);
      if (end.probe) end.probe->Receive(arrived_at, datagram);
    }
    while (const auto datagram = end.probe ? end.probe->Poll(now_) : std::nullopt) Carry(*datagram, out);
    while (&end == &a_ && written_ < offered_) {
      const size_t taken = end.channel.Write(PatternAt(written_, offered_ - written_));
      if (taken == 0) break;
      written_ += taken;
    }
    const bool lost = out.loss_of_turns > 0 && Chance() < out.loss_of_turns;
    while (const auto datagram = end.channel.Poll(now_)) {
      if (!lost) Carry(*datagram, out);
    }
    EXPECT_GT(end.channel.deadline(), now_);
  }

  void Carry(const Datagram& datagram, Way& way) {
    ASSERT_LE(datagram.size(), kDatagramSize);
    way.carried += datagram.size();
    const Instant leaves_at = std::max(way.busy_until, now_) + FromSeconds(datagram.size() / way.bytes_per_s);
    way.overflowed += leaves_at > now_ + way.queue;
    if (leaves_at > now_ + way.queue) return;
    way.busy_until = leaves_at;
    if (way.cut || Chance() < way.loss) return;
    Bytes bytes;
    datagram.AppendTo(bytes, kToken);
    for (int copies = Chance() < way.duplication ? 2 : 1; copies > 0; --copies) {
      way.flying.emplace(leaves_at + way.delay + std::chrono::duration_cast<Duration>(way.jitter * Chance()), bytes);
    }
  }

  void CheckArrivals() {
    for (ByteView rest = b_.received; !rest.empty();) {
      const ByteView expected = PatternAt(arrived_, rest.size());
      ASSERT_EQ(std::memcmp(expected.data(), rest.data(), expected.size()), 0) << "after " << arrived_ << " bytes";
      rest = rest.subspan(expected.size());
      arrived_ += expected.size();
    }
    b_.received.clear();
  }

  // The stream repeats only after a prime number of bytes, so no misplaced segment fits.
  static ByteView PatternAt(size_t offset, size_t most) {
    static const Bytes kPattern = [] {
      Bytes pattern(100'003);
      std::generate(pattern.begin(), pattern.end(), std::mt19937());
      return pattern;
    }();
    const ByteView rest = ByteView(kPattern).subspan(offset % kPattern.size());
    return rest.first(std::min(rest.size(), most));
  }

  double Chance() { return random_() / 4294967296.0; }

  Instant now_{1s};
  std::mt19937 random_;
  End a_, b_;
  Way out_, back_;
  size_t offered_ = 0, written_ = 0, arrived_ = 0;
  std::deque<std::pair<Instant, size_t>> offers_;
};

}  // namespace hitless::transport
