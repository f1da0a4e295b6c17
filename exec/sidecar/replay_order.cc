#include "sidecar/replay_order.h"

#include <set>

namespace hitless::exec {

std::vector<AssociationRef> InReplayOrder(const std::map<client::Association, AssociationRef>& associations) {
  std::vector<AssociationRef> early, late;
  std::set<uint32_t> keys_set;
  std::set<std::pair<IpAddress, uint16_t>> late_peers;
  for (const auto& [id, association] : associations) {
    bool has_keys = false, has_new_keys = false;
    for (const Step& step : association->transcript.steps()) {
      if (step.effect != Move::Effect::kSet) continue;
      has_keys |= !step.keys.empty();
      for (const uint32_t key : step.keys) has_new_keys |= keys_set.insert(key).second;
    }
    const uint16_t port = association->up.peer_port;
    // One peer's associations keep their order. A peer that doubts a destination must be there when it is announced.
    const bool follows_late = std::ranges::any_of(association->peers, [&](const IpAddress& ip) {
      return late_peers.contains({ip, port});
    });
    if (!follows_late && (!has_keys || has_new_keys || association->transcript.leaves_doubts())) {
      early.push_back(association);
      continue;
    }
    late.push_back(association);
    for (const IpAddress& ip : association->peers) late_peers.emplace(ip, port);
  }
  early.insert(early.end(), late.begin(), late.end());
  return early;
}

}  // namespace hitless::exec
