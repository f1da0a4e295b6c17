#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "replay/replay.h"

namespace hitless::exec {

// Has the registrations for one point code replayed in the order in which they were granted (see Seniority). An
// activation also waits for the links that are to withdraw from its context (see Replay::MustFollow).
//
// A Link has `begun_replay()`, which is null until its replay has begun. It is looked at only while it is awaited.
template <typename Link>
class RegistrationOrder {
 public:
  using Awaited = absl::flat_hash_set<Link*>;

  void Add(Link& link, const Transcript& transcript) {
    for (const Seniority& each : transcript.seniorities())
      owed_.insert({{each.point_code, each.moment}, {each.context, &link}});
    if (Replay replay(transcript); replay.has_yet_to_unset()) withdrawing_.emplace_back(&link, std::move(replay));
  }

  // Whether the link's replay has a step due that must follow one which an awaited link still owes.
  bool HoldsBack(const Link& link, const Transcript& transcript, const Awaited& awaited) {
    const Replay* const replay = link.begun_replay();
    if (!replay) return false;
    const std::vector<uint32_t> due = replay->ContextsDue();
    const auto is_junior = [&](const Seniority& own) {
      return std::ranges::binary_search(due, own.context) && HasSenior(link, own, awaited);
    };
    const auto goes_first = [&](const auto& each) {
      const auto& [other, at_first] = each;
      return awaited.contains(other) && replay->MustFollow(other->begun_replay() ? *other->begun_replay() : at_first);
    };
    return std::ranges::any_of(transcript.seniorities(), is_junior) || std::ranges::any_of(withdrawing_, goes_first);
  }

 private:
  bool HasSenior(const Link& link, const Seniority& own, const Awaited& awaited) {
    const auto end = owed_.lower_bound({own.point_code, own.moment});
    for (auto older = owed_.lower_bound({own.point_code, 0}); older != end;) {
      const auto [context, other] = older->second;
      if (!awaited.contains(other) || (other->begun_replay() && !other->begun_replay()->HasYetToRegister(context))) {
        older = owed_.erase(older);
      } else if (other == &link || context == own.context) {  // ASPs with one context share a route.
        ++older;
      } else {
        return true;
      }
    }
    return false;
  }

  // By point code and moment: the context, and the link that is to register it.
  std::multimap<std::pair<uint32_t, uint64_t>, std::pair<uint32_t, Link*>> owed_;
  std::vector<std::pair<Link*, Replay>> withdrawing_;  // each with its replay as it will begin
};

}  // namespace hitless::exec
