#pragma once

#include <set>

#include "core/link.h"

namespace hitless::client {

// Keeps the library to one pair. To follow another's primary would take that pair's messages, and end this one's
// lineage.
//
// The pair is the one that the options name. Otherwise it is the one on which all endpoints agree at the start. There
// is none while one has not answered, since that may be the only right one, unless another lists it as its pair's own.
class PairChoice {
 public:
  PairChoice(const Options& options, const Transport& transport);

  // Returns why that endpoint must not be used, if it must not.
  std::optional<std::string> OnHeard(size_t endpoint, const frame::Role& role);
  // Returns whether the library may bid.
  bool Settle();

 private:
  const std::string* FindOtherThan(const std::string& pair) const;

  const Transport& transport_;
  const std::vector<std::string> endpoints_;
  std::string chosen_;
  std::vector<std::string> heard_;  // the latest name for each endpoint, until one is chosen
  std::set<size_t> unheard_;
};

}  // namespace hitless::client
