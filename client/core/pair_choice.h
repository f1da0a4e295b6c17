#pragma once

#include "core/link.h"

namespace hitless::client {

// Keeps the library to one pair. To follow another's primary would take that pair's messages, and end this one's
// lineage.
//
// The pair is the one that the options name. Otherwise it is the one on which the endpoints agree at the start, and
// while they disagree there is none. A gateway that is too old to name its pair passes for any.
class PairChoice {
 public:
  explicit PairChoice(const Options& options) : chosen_(options.pair), heard_(options.endpoints.size()) {}

  // Returns why that endpoint must not be used, if it must not.
  std::optional<std::string> OnHeard(size_t endpoint, const std::string& pair);
  // Returns whether the library may bid.
  bool Settle(Instant now, std::span<const Link> links);

 private:
  const std::string* FindOtherThan(const std::string& pair) const;

  std::string chosen_;
  std::vector<std::string> heard_;  // the latest name from each endpoint, until one is chosen
  Instant first_heard_ = kNever;
};

}  // namespace hitless::client
