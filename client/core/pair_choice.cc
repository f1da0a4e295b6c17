#include "core/pair_choice.h"

namespace hitless::client {
namespace {

// A Unix socket answers sooner than a machine over TLS, and must not win by that. A dead machine delays a start by
// this.
constexpr Duration kWaitForAllEndpoints = 100ms;

}  // namespace

std::optional<std::string> PairChoice::OnHeard(size_t endpoint, const std::string& pair) {
  if (pair.empty() || pair == chosen_) return std::nullopt;
  if (!chosen_.empty()) return "it is of the pair '" + pair + "', and not of '" + chosen_ + "'";
  heard_[endpoint] = pair;
  const std::string* const other = FindOtherThan(pair);
  if (!other) return std::nullopt;
  return "it is of the pair '" + pair + "', and another endpoint is of '" + *other + "'";
}

bool PairChoice::Settle(Instant now, std::span<const Link> links) {
  if (!chosen_.empty()) return true;
  const std::string* const pair = FindOtherThan("");
  if (!pair) return true;
  if (FindOtherThan(*pair)) return false;
  first_heard_ = std::min(first_heard_, now);
  if (std::ranges::any_of(links, &Link::untried) && now < first_heard_ + kWaitForAllEndpoints) return false;
  chosen_ = *pair;
  return true;
}

const std::string* PairChoice::FindOtherThan(const std::string& pair) const {
  const auto other =
      std::ranges::find_if(heard_, [&](const std::string& name) { return !name.empty() && name != pair; });
  return other == heard_.end() ? nullptr : &*other;
}

}  // namespace hitless::client
