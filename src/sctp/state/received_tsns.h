#pragma once

#include <vector>

#include "sctp/types/tsn.h"

namespace hitless::sctp {

// Which of the peer's TSNs we hold or have delivered: what a SACK reports (RFC 9260, 6.2). Nothing is ever taken out.
class ReceivedTsns {
 public:
  // So few that one SACK can list them all; to leave some out would look like reneging.
  static constexpr size_t kMaxRanges = 256;
  // Bounds the work of delivering all that waited behind one hole.
  static constexpr uint64_t kMaxAhead = 8192;

  struct Range {
    Tsn first;
    Tsn last;

    friend bool operator==(const Range&, const Range&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.first, self.last); }
  };

  ReceivedTsns() = default;
  explicit ReceivedTsns(Tsn first_expected) : cumulative_(Previous(first_expected)) {}

  Tsn cumulative() const { return cumulative_; }
  Tsn highest() const { return ranges_.empty() ? cumulative_ : ranges_.back().last; }
  const std::vector<Range>& ranges() const { return ranges_; }

  bool Contains(Tsn tsn) const { return ContainsAll(tsn, tsn); }
  bool ContainsAll(Tsn first, Tsn last) const;
  // Whether `tsn` is new, and within the limits above.
  bool CanAdd(Tsn tsn) const;
  void Add(Tsn tsn);
  bool IsValid() const;

  friend bool operator==(const ReceivedTsns&, const ReceivedTsns&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.cumulative_, self.ranges_); }

 private:
  // The index of the first range that ends at `tsn` or later.
  size_t FirstReaching(Tsn tsn) const;

  Tsn cumulative_;
  std::vector<Range> ranges_;  // ascending, with a hole before each
};

}  // namespace hitless::sctp
