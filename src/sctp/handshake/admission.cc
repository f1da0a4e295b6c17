#include "sctp/handshake/admission.h"

namespace hitless::sctp {

PeerAccount* AccountOf(const Context& context, const IpAddress& address) {
  const NamedPeer* const named = FindNamedPeer(context.config, address);
  return named ? context.store.accounts().Find(named->name) : context.store.accounts().Find(address);
}

bool IsPeerFull(const Context& context, const IpAddress& address, bool is_backend) {
  const Config& config = context.config;
  const NamedPeer* const named = FindNamedPeer(config, address);
  const PeerAccount* const account = AccountOf(context, address);
  const size_t free = config.max_associations - std::min(config.max_associations, context.store.table().size());
  const size_t limit = (named ? named->limits : config.peer_limits).max_associations.value_or(free);
  return (named || !is_backend) && account && account->associations >= limit;
}

Admission Admit(const Context& context, std::span<const IpAddress> addresses, uint16_t peer_port, uint16_t local_port,
                bool replaces, bool is_backend) {
  const Store& store = context.store;
  const NamedPeer* const named = FindNamedPeer(context.config, addresses.front());
  PeerAccount* const account = AccountOf(context, addresses.front());

  Admission admission = Admission::kGranted;
  if (store.directives().blocks.Match({named ? named->name : std::string_view(), addresses, peer_port, local_port})) {
    admission = Admission::kBlocked;
  } else if (!replaces && IsPeerFull(context, addresses.front(), is_backend)) {
    admission = Admission::kPeerIsFull;
  }
  if (account && admission != Admission::kGranted) ++account->counters.refused_handshakes;
  return admission;
}

}  // namespace hitless::sctp
