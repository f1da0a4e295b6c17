#include "node/link_health.h"

#include <fmt/core.h>

#include <algorithm>

namespace hitless::node {
namespace {

// With less, a burst of twice the load meets back-pressure, and a returning mate gains on the log only slowly.
constexpr double kLeastSpare = 0.5;
// Half of what the link is tested to bear.
constexpr double kMostLoss = 0.01;

}  // namespace

std::optional<double> SpareShare(const transport::Quality& link) {
  if (link.capacity == 0) return std::nullopt;
  return std::max(1 - link.load / link.capacity, 0.0);
}

std::optional<std::string> WarnOfLink(const transport::Quality& link, bool was_the_limit_lately) {
  if (was_the_limit_lately) return "messages have had to wait for the link, or the standby, in the last minute";
  if (const auto spare = SpareShare(link); spare && *spare < kLeastSpare) {
    return fmt::format("the log uses {:.0f}% of the link, so a burst of twice the load would not fit",
                       100 * (1 - *spare));
  }
  if (link.loss > kMostLoss) return fmt::format("the link loses {:.1f}% of the log", 100 * link.loss);
  return std::nullopt;
}

}  // namespace hitless::node
