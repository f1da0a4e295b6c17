#pragma once

#include "core/link.h"

namespace hitless::client {

// Decides when to tell the application that no primary can be reached, and when that is over. A takeover is far too
// short to be told of.
class Outage {
 public:
  std::optional<Reachability> Watch(Instant now, std::span<const Link> links, const Options& options) {
    constexpr int kDialsInVain = 4;
    const auto serves = [&](const Link& link) { return link.role().serving && link.IsAlive(now); };
    if (std::ranges::any_of(links, serves)) {
      since_ = kNever;
      return std::exchange(told_, false) ? std::optional(Reachability{.reachable = true}) : std::nullopt;
    }
    since_ = std::min(since_, now);
    if (now - since_ < kDialsInVain * options.silence_timeout || std::exchange(told_, true)) return std::nullopt;
    std::string reason;
    for (size_t index = 0; index < links.size(); ++index) {
      reason += (index == 0 ? "" : "; ") + options.endpoints[index] + ": " + Trouble(now, links[index]);
    }
    return Reachability{.reason = std::move(reason)};
  }

 private:
  static std::string Trouble(Instant now, const Link& link) {
    if (link.has_answered() && link.IsAlive(now)) return "it is not the primary";
    return link.refusal().empty() ? "it does not answer" : link.refusal();
  }

  Instant since_ = kNever;
  bool told_ = false;
};

}  // namespace hitless::client
