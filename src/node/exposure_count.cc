#include "node/exposure_count.h"

#include "node/outlook.h"

namespace hitless::node {

void ExposureCount::Step(Describe describe) {
  constexpr size_t kAtOnce = 32;
  constexpr Duration kBetweenSteps = 4ms;
  constexpr Duration kBetweenWalks = 700ms;
  constexpr Duration kBetweenWalksIfExposed = 200ms;  // Most exposure is over soon, as after a standby's return.
  if (context_.watch.awake() < next_step_at_) return;
  const Config& config = context_.config;
  const Duration now = config.sctp.clock_origin + context_.watch.now().time_since_epoch();
  const std::vector<sctp::AssociationStatus> associations = describe(walk_.last, kAtOnce);
  for (const sctp::AssociationStatus& association : associations) {
    walk_.last = association.id;
    if (association.state < sctp::State::kEstablished) continue;
    if (OutlookAt(now, association, config.pair, context_.mate.node_status().settings, context_.verdict).exposed())
      ++walk_.exposed;
  }
  next_step_at_ = context_.watch.awake() + kBetweenSteps;
  if (associations.size() == kAtOnce) return;
  counted_ = std::exchange(walk_, {}).exposed;
  next_step_at_ = context_.watch.awake() + (counted_ > 0 ? kBetweenWalksIfExposed : kBetweenWalks);
}

void ExposureCount::Assume(size_t count) {
  counted_ = static_cast<uint32_t>(count);
  walk_ = {};
  next_step_at_ = kLongAgoAwake;
}

}  // namespace hitless::node
