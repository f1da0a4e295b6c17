#include "sctp/handshake/admission.h"

namespace hitless::sctp {

Admission Admit(const Context& context, std::span<const IpAddress> addresses, uint16_t peer_port, uint16_t local_port,
                bool replaces, bool is_backend) {
  const Store& store = context.store;
  const NamedPeer* const named = FindNamedPeer(context.config, addresses.front());
  PeerAccount* const account = named ? store.accounts().Find(named->name) : store.accounts().Find(addresses.front());
  const size_t free = context.config.max_associations - std::min(context.config.max_associations, store.table().size());
  const size_t limit = (named ? named->limits : context.config.peer_limits).max_associations.value_or(free);

  Admission admission = Admission::kGranted;
  if (store.directives().blocks.Match({named ? named->name : std::string_view(), addresses, peer_port, local_port})) {
    admission = Admission::kBlocked;
  } else if (!replaces && (named || !is_backend) && account && account->associations >= limit) {
    admission = Admission::kPeerIsFull;
  }
  if (account && admission != Admission::kGranted) ++account->counters.refused_handshakes;
  return admission;
}

}  // namespace hitless::sctp
