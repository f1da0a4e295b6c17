#include "sidecar/clearance.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr size_t kSmallestWindow = 8, kLargestWindow = 1024;

}  // namespace

// What is in its sockets already it may read at any time.
void Clearance::Begin() {
  if (std::exchange(is_needed_, true) || !context_.can_commit()) return;
  for (const auto& [id, association] : context_.associations.all) {
    if (association->records == 0) continue;
    const auto is_numbered = [](const client::Event& event) { return event.sequence != 0; };
    const auto next = std::ranges::find_if(association->waiting, is_numbered);
    association->reads.OnOffered(next == association->waiting.end() ? association->last_sequence : next->sequence - 1);
    context_.uplink->Note(*association);
  }
  context_.commits.Hasten();
}

bool Clearance::Admits(Association& association, const client::Event& event) {
  if (!is_needed_ || event.sequence <= association.cleared_through || !event.As<client::Message>()) return true;
  if (association.lost || !association.socket) return true;
  waiting_.insert(association.shared_from_this());
  return false;
}

bool Clearance::Ask() {
  if (!round_.empty() || !context_.can_commit() || context_.succession.is_over()) return false;
  std::erase_if(waiting_, [&](const AssociationRef& association) {
    const size_t window = std::max(association->clearance_window, kSmallestWindow);
    if (association->records > window / 2) return false;
    const size_t count = std::min(window - association->records, association->waiting.size());
    if (count < window / 4) association->clearance_window /= 2;
    uint64_t through = 0;
    for (size_t i = 0; i < count; ++i) through = std::max(through, association->waiting[i].sequence);
    if (through == 0) return true;
    association->reads.OnOffered(through);
    context_.uplink->Note(*association);
    round_.emplace_back(association, through);
    return true;
  });
  if (!round_.empty()) round_mark_ = context_.commits.Hasten();
  return !round_.empty();
}

bool Clearance::Collect() {
  if (round_.empty() || !context_.commits.IsAccepted(round_mark_)) return false;
  for (const auto& [association, through] : std::exchange(round_, {})) {
    const bool has_run_dry = association->records == 0;
    association->cleared_through = through;
    context_.inflow.Pump(*association);
    if (has_run_dry && association->waiting.size() >= kSmallestWindow) {
      association->clearance_window = std::clamp(2 * association->clearance_window, kSmallestWindow, kLargestWindow);
    }
  }
  return true;
}

void Clearance::TakeBack() {
  if (!is_needed_) return;
  Forget();
  for (const auto& [id, association] : context_.associations.all) {
    association->cleared_through = 0;
    if (association->reads.TakeBackOffer()) context_.uplink->Note(*association);
  }
}

void Clearance::Forget() {
  waiting_.clear();
  round_.clear();
}

}  // namespace hitless::exec
