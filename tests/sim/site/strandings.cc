#include "site/strandings.h"

namespace hitless::sim {

void Strandings::OnCut(size_t network, bool inbound) {
  mended_at_[network] = kNever;
  if (!site_.circumstances.timed || !inbound) return;
  // The gateway is not to blame only if the peer has not asked since the other network was mended.
  const auto is_cut_or_shunned = [&](const PeerPath& path) {
    const size_t own = NetworkOf(path.address);
    return own == network || ((!path.confirmed || path.errors > 0) && path.last_probe < mended_at_[own]);
  };
  // Otherwise it sends its SACKs back the way that our DATA came.
  const auto is_cut_or_unconfirmed = [&](const PeerPath& path) {
    return NetworkOf(path.address) == network || !path.confirmed;
  };
  for (const Peer& peer : site_.peers) {
    if (peer.profile().rto_min < 1s || !peer.association()) continue;
    const std::vector<PeerPath>& paths = peer.association()->paths();
    if (!std::ranges::all_of(paths, is_cut_or_shunned)) continue;
    site_.run.Count("peer: was stranded between two networks' failures");
    site_.circumstances.strandings[peer.conversation()] = {kNever, std::ranges::all_of(paths, is_cut_or_unconfirmed)};
    Watch(peer, peer.conversation(), network);
  }
}

void Strandings::Watch(const Peer& peer, Conversation conversation, size_t network) {
  const auto goes_unheard = [&](const PeerPath& path, Instant sent) {
    return NetworkOf(path.address) == network && sent < mended_at_[network];
  };
  const PeerAssociation* const association = peer.conversation() == conversation ? peer.association() : nullptr;
  if (association && association->ReliesOn(goes_unheard)) {
    return site_.run.After(10ms, [=, this, &peer] { Watch(peer, conversation, network); });
  }
  site_.circumstances.strandings[conversation].until = site_.run.now();
}

}  // namespace hitless::sim
