#pragma once

#include "base/time.h"
#include "sctp/containers/split_map.h"
#include "sctp/types/datagram.h"

namespace hitless::sctp {

// What this primary has found out about the largest packet that passes between two addresses. All associations that
// use those addresses share it. MtuProbes does the finding.
class PathMtus {
 public:
  struct Search {
    Instant began_at = kLongAgo;
    uint8_t rounds = 0;             // zero once it is over
    uint16_t largest_answered = 0;  // in this search
    uint16_t limit = 0;             // what an earlier search has found; zero if `path_mtu` passes
    bool has_found = false;         // whether any has
  };

  // Zero if no limit is known.
  uint16_t LimitOf(const Route& route) const {
    if (!has_limits_) return 0;
    const Search* const search = searches_.Find({route.local, route.remote});
    return search ? search->limit : 0;
  }
  bool IsKnownToBeSound(const Route& route) const {
    const Search* const search = searches_.Find({route.local, route.remote});
    return search != nullptr && search->has_found && search->limit == 0;
  }
  Instant SearchedAt(const Route& route) const {
    const Search* const search = searches_.Find({route.local, route.remote});
    return search ? search->began_at : kLongAgo;
  }
  bool has_limits() const { return has_limits_; }

  Search& SearchOf(const Route& route) {
    const Ends ends{route.local, route.remote};
    if (!searches_.Find(ends) && ++paths_ > kMostPaths) *this = {};  // Those in use are searched again.
    return searches_[ends];
  }
  void SetLimit(Search& search, uint16_t limit) {
    search.limit = limit;
    search.has_found = true;
    has_limits_ |= limit != 0;
  }

 private:
  using Ends = std::pair<IpAddress, IpAddress>;
  static constexpr size_t kMostPaths = 1 << 19;

  SplitMap<Ends, Search> searches_;
  size_t paths_ = 0;
  bool has_limits_ = false;
};

}  // namespace hitless::sctp
