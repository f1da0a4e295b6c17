#pragma once

#include <algorithm>

#include "sctp/state/accounts.h"

namespace hitless::node {

// How much work one sender may cause, by the prices in sctp/context/work.h. Work is paid for after it is done, so a
// costly packet leaves a debt that later ones wait out.
//
// There are two limits. A slice of each turn keeps turns short, and costs a fast sender nothing while the machine has
// time to spare. A part of each second is for when its work queues up in front of others', or serves nobody.
class Share {
 public:
  struct Rate {
    int percent;
    Duration saved_for;  // so long a pause is made up for
  };
  static constexpr Duration kSlice = 1ms;

  explicit Share(Rate rate, Duration slice = kSlice) : rate_(rate), slice_(slice) {}

  void set_rate(Rate rate) { rate_ = rate; }
  bool HasSlice(uint64_t turn) const { return slices_spent_ < slice_ * turn; }
  bool HasRate(Instant now) const { return paid_until_ <= now; }

  void Charge(Duration work, uint64_t turn, Instant now) {
    slices_spent_ = std::max<Duration>(slices_spent_, slice_ * (turn - 1)) + work;
    // Work that was done while the rate did not apply is not held against the sender.
    paid_until_ = std::clamp(paid_until_, now - rate_.saved_for, now) + work * 100 / rate_.percent;
  }

 private:
  Rate rate_;
  Duration slice_;
  Duration slices_spent_{};
  Instant paid_until_ = kLongAgo;
};

// Whether a peer's work is out of all proportion to the messages that it carries, judged over a short while.
class WasteWatch {
 public:
  bool wasteful() const { return wasteful_; }

  void Note(Duration work, const sctp::PeerAccount& account) {
    work_ += work;
    if (work_ < kSample) return;
    const sctp::PeerCounters& counters = account.counters;
    const uint64_t messages = counters.messages_received + counters.messages_sent;
    const uint64_t bytes = counters.bytes_received + counters.bytes_sent;
    wasteful_ = work_ > kPerMessage * (messages - messages_ + account.associations) + kPerByte * (bytes - bytes_);
    work_ = {};
    messages_ = messages;
    bytes_ = bytes;
  }

 private:
  static constexpr Duration kSample = 50ms;
  // Several times what an honest message can cost, even with loss. Each association is allowed as much, for its upkeep.
  static constexpr Duration kPerMessage = 50us;
  static constexpr Duration kPerByte = 30ns;

  Duration work_{};
  uint64_t messages_ = 0;  // these two when the sample began
  uint64_t bytes_ = 0;
  bool wasteful_ = false;
};

}  // namespace hitless::node
