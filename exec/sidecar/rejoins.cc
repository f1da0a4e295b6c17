#include "sidecar/rejoins.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

// A program that has read nothing of an association for so long may never do so.
constexpr Duration kReadsOnWithin = 1s;

}  // namespace

void Rejoins::OnDown(Association& association) {
  if (context_.ownership.is_caught_up() || association.peers.empty()) return;
  ended_.emplace(Origin{association.peers.front(), association.up.local_port},
                 Ended{association.shared_from_this(), Now(), association.had_through, context_.now});
}

bool Rejoins::Admits(Association& association) {
  if (ended_.empty() || association.inherited || association.lost) return true;
  const auto [first, last] = ended_.equal_range({association.peers.front(), association.up.local_port});
  if (std::none_of(first, last, [&](const auto& each) { return each.second.came_at < association.came_at; })) {
    return true;
  }
  waiting_.insert(association.shared_from_this());
  return false;
}

// An end is in its socket once all before it has been read. The program has until the next tick to see it.
void Rejoins::Tick() {
  const size_t before = ended_.size();
  for (auto each = ended_.begin(); each != ended_.end();) {
    Ended& ended = each->second;
    const Association& association = *ended.association;
    const bool was_read = ended.had_through == association.last_sequence;
    const bool has_moved = std::exchange(ended.had_through, association.had_through) != association.had_through;
    if (has_moved || context_.succession.Is<Replaying>() || waiting_.contains(ended.association)) {
      ended.progress_at = context_.now;
    }
    const bool is_over = was_read || association.forgotten || context_.now >= ended.progress_at + kReadsOnWithin;
    each = is_over ? ended_.erase(each) : std::next(each);
  }
  if (ended_.size() == before) return;
  for (const AssociationRef& association : std::exchange(waiting_, {})) context_.inflow.PumpInParts(*association);
}

}  // namespace hitless::exec
