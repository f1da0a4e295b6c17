#pragma once

#include "sctp/types/ssn_by_stream.h"
#include "wire/types.h"

namespace hitless::sctp {

// A TSN widened to 64 bits, so that it never wraps and sorts like any number. Only the wire sees the low half.
using Tsn = Strong<struct UnwrappedTsnTag, uint64_t>;
using wire::Ssn;
using wire::VerificationTag;

// The consecutive TSNs of one message (RFC 9260, 6.9).
struct Extent {
  Tsn first;
  Tsn last;

  friend bool operator==(const Extent&, const Extent&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.first, self.last); }
};

// Counting starts one lap up, so that whatever lies before an initial TSN is still positive.
constexpr Tsn FirstLap(wire::Tsn initial) { return {(uint64_t{1} << 32) + initial.value}; }

constexpr wire::Tsn Wrap(Tsn tsn) { return {static_cast<uint32_t>(tsn.value)}; }

// The TSN closest to `near` that looks like `wrapped` on the wire (RFC 9260, 2.6).
constexpr Tsn Unwrap(wire::Tsn wrapped, Tsn near) { return {near.value + (wrapped - Wrap(near))}; }

constexpr Tsn Previous(Tsn tsn) { return {tsn.value - 1}; }

// Whether an association could have counted this far. Facts from a link or a disk are checked with it.
constexpr bool IsPlausible(Tsn tsn) { return tsn >= Previous(FirstLap({})) && tsn.value < uint64_t{1} << 62; }

}  // namespace hitless::sctp
