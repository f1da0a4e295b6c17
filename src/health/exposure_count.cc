#include "health/exposure_count.h"

#include "health/outlook.h"

namespace hitless::health {

void ExposureCount::Step(Describe describe) {
  constexpr Duration kBetweenWalks = 700ms;
  constexpr Duration kBetweenWalksOfExposed = 200ms;  // Most exposure is over soon, as after a standby's return.
  const AwakeTime now = context_.watch.awake();
  if (now >= all_.next_step_at && !Advance(all_, /*hurries=*/assumed_ > 0, describe)) {
    all_ = {.next_step_at = now + kBetweenWalks};
    assumed_ = 0;
  }
  if (now < again_.next_step_at || assumed_ > 0) return;
  const auto next = exposed_.upper_bound(again_.last);
  if (next == exposed_.end()) return void(again_ = {.next_step_at = now + kBetweenWalksOfExposed});
  again_.last = {next->value - 1};
  const size_t before = exposed_.size();
  Advance(again_, is_mending_, describe);
  is_mending_ = exposed_.size() < before;
}

bool ExposureCount::Advance(Walk& walk, bool hurries, Describe describe) {
  constexpr size_t kAtOnce = 32, kAtOnceInHurry = 192;
  constexpr Duration kBetweenSteps = 4ms;
  const Context::Settings& config = context_.config;
  const Duration now = config.sctp.clock_origin + context_.watch.now().time_since_epoch();
  const size_t most = hurries && !context_.load.is_late() ? kAtOnceInHurry : kAtOnce;
  const std::vector<sctp::AssociationStatus> associations = describe(walk.last, most);
  const bool has_more = associations.size() == most;
  exposed_.erase(exposed_.upper_bound(walk.last),
                 has_more ? exposed_.upper_bound(associations.back().id) : exposed_.end());
  for (const sctp::AssociationStatus& association : associations) {
    walk.last = association.id;
    if (association.state < sctp::State::kEstablished) continue;
    if (OutlookAt(now, association, config.pair, context_.mate.node_status().settings, context_.verdict).exposed())
      exposed_.insert(association.id);
  }
  walk.next_step_at = context_.watch.awake() + kBetweenSteps;
  return has_more;
}

void ExposureCount::Assume(size_t count) {
  assumed_ = count;
  exposed_.clear();
  all_ = again_ = {};
}

}  // namespace hitless::health
