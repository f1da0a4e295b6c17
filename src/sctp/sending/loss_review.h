#pragma once

#include <algorithm>
#include <vector>

#include "sctp/sending/congestion_window.h"
#include "wire/sack.h"

namespace hitless::sctp {

// Finds out whether a fast recovery was needless (RFC 3708, 3). If the peer reports each chunk that we resent as a
// duplicate, then the network only reordered them, and the window need not have been halved.
class LossReview {
 public:
  LossReview(size_t destination, const CongestionWindow& window) : destination_(destination), window_(window) {}

  size_t destination() const { return destination_; }
  const CongestionWindow& window_before() const { return window_; }

  // Returns false if the review cannot go on: a chunk that is sent thrice can be both lost and a duplicate.
  bool OnResent(wire::Tsn tsn) {
    if (suspects_.size() == kMostSuspects || std::ranges::find(suspects_, tsn) != suspects_.end()) return false;
    suspects_.push_back(tsn);
    return true;
  }

  // Returns whether this SACK has cleared the last of them.
  bool OnSack(const wire::Sack& sack) {
    size_t cleared = 0;
    for (const wire::Tsn duplicate : sack.duplicates) cleared += std::erase(suspects_, duplicate);
    return cleared > 0 && suspects_.empty();
  }

 private:
  static constexpr size_t kMostSuspects = 64;

  size_t destination_;
  CongestionWindow window_;
  std::vector<wire::Tsn> suspects_;
};

}  // namespace hitless::sctp
