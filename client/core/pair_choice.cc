#include "core/pair_choice.h"

namespace hitless::client {

PairChoice::PairChoice(const Options& options, const Transport& transport)
    : transport_(transport), endpoints_(options.endpoints), chosen_(options.pair), heard_(options.endpoints.size()) {
  for (size_t endpoint = 0; endpoint < heard_.size(); ++endpoint) unheard_.insert(endpoint);
}

std::optional<std::string> PairChoice::OnHeard(size_t endpoint, const frame::Role& role) {
  const std::string& pair = role.pair;
  unheard_.erase(endpoint);
  if (pair.empty()) return "it does not name its pair, so it is of a version that this library does not support";
  if (pair == chosen_) return std::nullopt;
  if (!chosen_.empty()) return "it is of the pair '" + pair + "', and not of '" + chosen_ + "'";
  heard_[endpoint] = pair;
  // Behind NAT, its addresses may be those of another pair here.
  const bool is_direct = IsLocal(endpoints_[endpoint]) || transport_.IsAmong(endpoint, role.endpoints);
  for (size_t silent = 0; is_direct && silent < heard_.size(); ++silent) {
    if (!unheard_.contains(silent) || !transport_.IsAmong(silent, role.endpoints)) continue;
    unheard_.erase(silent);
    heard_[silent] = pair;
  }
  const std::string* const other = FindOtherThan(pair);
  if (!other) return std::nullopt;
  return "it is of the pair '" + pair + "', and another endpoint is of '" + *other + "'";
}

bool PairChoice::Settle() {
  if (!chosen_.empty()) return true;
  const std::string* const pair = FindOtherThan("");
  if (!pair || !unheard_.empty() || FindOtherThan(*pair)) return false;
  chosen_ = *pair;
  return true;
}

const std::string* PairChoice::FindOtherThan(const std::string& pair) const {
  const auto other =
      std::ranges::find_if(heard_, [&](const std::string& name) { return !name.empty() && name != pair; });
  return other == heard_.end() ? nullptr : &*other;
}

}  // namespace hitless::client
