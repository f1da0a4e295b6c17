#include "sctp/state/store.h"

#include "wire/packet.h"

namespace hitless::sctp {
namespace {

Answer AnswerFor(CloseReason reason) {
  if (reason == CloseReason::kPeerUnreachable) return Answer::kUnreachable;
  const bool our_doing = reason == CloseReason::kApplicationAborted || reason == CloseReason::kOperatorAborted ||
                         reason == CloseReason::kGatewayFailed;
  return our_doing ? Answer::kCancelled : Answer::kRefused;
}

}  // namespace

bool Store::Apply(const Fact& fact) {
  return std::visit([this](const auto& alternative) { return On(alternative); }, fact);
}

bool Store::Apply(const Fact& fact, StorePart& part) {
  return std::visit([&](const auto& alternative) { return Apply(alternative, part); }, fact);
}

bool Store::On(const Founded& fact) {
  if (fact.next_id == AssociationId{} || (founded() && fact.secret != secret_)) return false;
  secret_ = fact.secret;
  next_id_ = std::max(next_id_, fact.next_id);
  first_since_wal_ = std::max(first_since_wal_, fact.first_since_wal);
  leftovers_.insert(fact.leftovers.begin(), fact.leftovers.end());
  return true;
}

const Tcb* Store::Put(const Image& image) {
  const Control& control = image.control;
  if (!founded() || !image.IsValid() || !table_.IsFree(control.id, control.identity, control.addresses)) return nullptr;
  next_id_ = std::max(next_id_, control.id.next());
  if (control.is_up()) ++associations_up_;
  AccountTie account = accounts_.Join(control.peer);
  if (const Tcb* const earlier = table_.Find(control.id)) {
    totals_.queues_lacking -= earlier->outbound.lacks_sends();
    totals_.stream_bytes -= earlier->stream_bytes();
    accounts_.Leave(earlier->account);
  }
  Tcb& tcb = table_.Put(image);
  tcb.account = std::move(account);
  totals_.queues_lacking += tcb.outbound.lacks_sends();
  totals_.stream_bytes += tcb.stream_bytes();
  return &tcb;
}

bool Store::On(const Opened& fact) {
  const AssociationId id = fact.image.control.id;
  const Tcb* const earlier = table_.Find(id);
  if (earlier ? earlier->is_up() : id < next_id_) return false;
  const Tcb* const tcb = Put(fact.image);
  if (!tcb) return false;
  table_.Touch(*table_.Find(id));
  tcb->account->counters.associations_opened += tcb->is_up();
  if (!tcb->is_up()) return true;
  for (const PeerAddress& address : tcb->addresses.list) {
    if (address.confirmed) leftovers_.erase(PeerEndpoint::Of(tcb->identity, address.ip));
  }
  user_.OnUp(tcb->application, InfoOf(id));
  return true;
}

bool Store::On(const ImageRestated& fact) { return table_.Find(fact.image.control.id) || Put(fact.image); }

bool Store::On(const StateChanged& fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  if (!tcb || fact.state <= tcb->state || fact.state > State::kShutdownAckSent) return false;
  tcb->state = fact.state;
  return true;
}

bool Store::On(const Closed& fact) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || fact.reason > CloseReason::kOperatorAborted) return false;
  totals_.outbound_bytes -= tcb->outbound.bytes();
  totals_.applications[totals_.PlaceOf(tcb->application)].outbound_bytes -= tcb->outbound.bytes();
  totals_.queues_lacking -= tcb->outbound.lacks_sends();
  if (tcb->is_up()) {
    const bool is_horizon_final = !fact.horizon_unknown && !fact.may_be_undone;
    if (!tcb->outbound.sends().empty())
      user_.OnSendsFailed(tcb->application, fact.id, tcb->outbound.TakeAll(is_horizon_final));
    user_.OnDown(tcb->application, fact.id, fact.reason,
                 {fact.inbound_may_be_missing, fact.horizon_unknown, fact.unconfirmed}, fact.cause);
    --associations_up_;
    tcb->account->counters.associations_failed += fact.reason != CloseReason::kShutdown;
  } else if (tcb->connect_context != 0) {
    user_.OnConnectFailed(tcb->application, fact.id, tcb->connect_context, AnswerFor(fact.reason));
  }
  const bool graceful = fact.reason == CloseReason::kShutdown;
  const bool peer_knows =
      graceful || fact.reason == CloseReason::kPeerAborted || fact.reason == CloseReason::kPeerRestarted;
  tombstones_.Add({tcb->identity.key(), tcb->cookie_stamp, graceful, tcb->is_up() && !peer_knows});
  totals_.held_bytes -= tcb->held.bytes();
  tcb->account->held_bytes -= tcb->held.bytes();
  accounts_.Bequeath(fact.id, tcb->account, tcb->unread);
  accounts_.Leave(tcb->account);
  totals_.stream_bytes -= tcb->stream_bytes();
  totals_.long_send_queues -= tcb->has_long_send_queue;
  earlier_asconfs_.erase(fact.id);
  to_abort_.erase(fact.id);
  table_.Erase(fact.id);
  return true;
}

bool Store::On(const AbortOrdered& fact) {
  if (!TouchIfUp(fact.id)) return false;
  to_abort_.insert(fact.id);
  return true;
}

bool Store::On(const AddressesChanged& fact, StorePart* part) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || !fact.addresses.IsValid()) return false;
  const auto endpoint = [](const PeerAddress& address) { return std::pair(address.ip, address.confirmed); };
  const bool keeps_endpoints = std::ranges::equal(tcb->addresses.list, fact.addresses.list, {}, endpoint, endpoint);
  if (part ? !keeps_endpoints : !table_.IsFree(fact.id, tcb->identity, fact.addresses)) return false;
  for (const PeerAddress& address : fact.addresses.list) {
    const auto before = tcb->addresses.IndexOf(address.ip);
    if (!tcb->is_up() || !before || tcb->addresses.list[*before].unreachable == address.unreachable) continue;
    SinkOf(part).OnPathChanged(tcb->application, tcb->id, address.ip, !address.unreachable);
  }
  if (keeps_endpoints) {
    tcb->addresses = fact.addresses;
  } else {
    table_.SetAddresses(*tcb, fact.addresses);
  }
  return true;
}

bool Store::On(const SteeringChanged& fact, StorePart*) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || !fact.steering.IsValid()) return false;
  tcb->steering = fact.steering;
  return true;
}

bool Store::On(const AsconfAnswered& fact) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || fact.asconf.responses.size() > kMaxKeptValue) return false;
  constexpr size_t kMostInAPacket = 32;
  if (fact.behind_another) {
    std::vector<PeerAsconf>& earlier = earlier_asconfs_[fact.id];
    if (earlier.size() == kMostInAPacket) earlier.erase(earlier.begin());
    earlier.push_back(tcb->peer_asconf);
  } else {
    earlier_asconfs_.erase(fact.id);
  }
  tcb->peer_asconf = fact.asconf;
  return true;
}

std::span<const PeerAsconf> Store::EarlierAsconfsOf(AssociationId id) const {
  const auto found = earlier_asconfs_.find(id);
  return found == earlier_asconfs_.end() ? std::span<const PeerAsconf>{} : found->second;
}

bool Store::On(const PeersCounted& fact) {
  for (const CountedPeer& peer : fact.peers) accounts_.Restate(peer);
  return true;
}

bool Store::On(const ChunkRefused& fact, StorePart*) {
  Tcb* const tcb = table_.Find(fact.id);
  if (tcb) tcb->newest_refused = fact.tsn;
  return tcb != nullptr;
}

bool Store::On(const PathMtuLowered& fact, StorePart*) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || fact.path_mtu < kMinPathMtu || fact.path_mtu >= tcb->path_mtu()) return false;
  if (!tcb->outbound.LowerFragmentSize(tcb->FragmentSizeFor(fact.path_mtu))) return false;
  tcb->lowered_mtu = fact.path_mtu;
  return true;
}

bool Store::On(const Reaffiliated& fact) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || fact.peer.origin != tcb->peer.origin) return false;
  if (fact.timers) tcb->group = tcb->group.TimedAs(*fact.timers);
  const AccountTie former = std::exchange(tcb->account, accounts_.Join(tcb->peer = fact.peer));
  const auto transfer = [](size_t amount, size_t& from, size_t& to) {
    from -= amount;
    to += amount;
  };
  transfer(tcb->held.bytes(), former->held_bytes, tcb->account->held_bytes);
  transfer(tcb->unread.bytes, former->unread.bytes, tcb->account->unread.bytes);
  transfer(tcb->unread.messages, former->unread.messages, tcb->account->unread.messages);
  accounts_.Leave(former);
  return true;
}

bool Store::On(const DirectivesChanged& fact) {
  directives_ = {fact.blocks, fact.resets};
  if (fact.blocks.in_force.empty()) {
    for (const Selector& whom : fact.blocked) directives_.blocks.in_force.push_back({.whom = whom});
  }
  return true;
}

bool Store::On(const TombstonesRestated& fact) {
  tombstones_ = {};
  tombstones_.RaiseFloor(fact.floor);
  for (const Tombstone& tombstone : fact.oldest_first) tombstones_.Add(tombstone);
  return true;
}

bool Store::On(const ListeningChanged& fact) {
  orders_.listening.erase(fact.port);
  if (fact.listening) orders_.listening.emplace(fact.port, *fact.listening);
  return true;
}

bool Store::On(const HoldChanged& fact) {
  orders_.holds.erase(fact.hold);
  if (fact.held) orders_.holds.insert(fact.hold);
  return true;
}

std::optional<Store::Sending> Store::SendingOf(AssociationId id) const {
  const Tcb* const tcb = table_.Find(id);
  if (!tcb || !tcb->is_up()) return std::nullopt;
  const OutboundPosition& position = tcb->outbound.position();
  return Sending{.application = tcb->application,
                 .streams = static_cast<uint16_t>(position.next_ssn.size()),
                 .queued = tcb->outbound.bytes(),
                 .buffer = tcb->group.send_buffer,
                 .open = IsOpen(*tcb),
                 .last_queued = position.last_queued,
                 .last_confirmed = position.last_confirmed};
}

size_t Store::OutboundBytesOf(std::string_view application) const {
  const auto found = std::ranges::find(totals_.applications, application, &Totals::Application::name);
  return found == totals_.applications.end() ? 0 : found->outbound_bytes;
}

AssociationInfo Store::InfoOf(AssociationId id) const {
  const Tcb* const tcb = table_.Find(id);
  HITLESS_ASSERT(tcb != nullptr);
  AssociationInfo info{.id = id,
                       .peer_port = tcb->identity.peer_port,
                       .local_port = tcb->identity.local_port,
                       .inbound_streams = static_cast<uint16_t>(tcb->inbound.next_ssn.size()),
                       .outbound_streams = static_cast<uint16_t>(tcb->outbound.position().next_ssn.size()),
                       .send_buffer = tcb->group.send_buffer,
                       .restart_of = tcb->restart_of,
                       .local_tag = tcb->identity.local_tag,
                       .peer_tag = tcb->identity.peer_tag,
                       .context = tcb->connect_context,
                       .local_addresses = {tcb->local_addresses.begin(), tcb->local_addresses.end()}};
  for (const PeerAddress& address : tcb->addresses.list) info.peer_addresses.push_back(address.ip);
  return info;
}

std::optional<AssociationId> Store::NextAfter(AssociationId id) const {
  for (const Tcb* tcb = table_.After(id); tcb; tcb = table_.After(tcb->id)) {
    if (tcb->is_up()) return tcb->id;
  }
  return std::nullopt;
}

void RecordLeftovers(const Store& store, std::span<const PeerEndpoint> leftovers, Recorder& recorder) {
  constexpr size_t kInOneFact = 1024;
  for (size_t at = 0; at < leftovers.size(); at += kInOneFact) {
    const auto part = leftovers.subspan(at, std::min(kInOneFact, leftovers.size() - at));
    recorder.Record(Founded{store.secret(), store.next_id(), {}, {part.begin(), part.end()}});
  }
}

const Tcb* AddresseeOf(const Store& store, const Datagram& incoming) {
  if (incoming.packet.size() < wire::CommonHeader::kSize) return nullptr;
  const wire::CommonHeader header = wire::CommonHeader::Read(incoming.packet);
  const Identity identity{incoming.route.transport, header.destination_port, header.source_port, header.tag};
  const Tcb* const tcb = store.table().FindByKey(identity.key());
  const bool fits =
      tcb && tcb->identity.transport == identity.transport && tcb->addresses.IndexOf(incoming.route.remote);
  return fits ? tcb : nullptr;
}

bool ReachesAssociation(const Store& store, const Datagram& outgoing) {
  const wire::CommonHeader header = wire::Packet::Parse(outgoing.packet).value().header;
  const Identity reflected{outgoing.route.transport, header.source_port, header.destination_port, header.tag};
  const Tcb* tcb = store.table().FindByKey(reflected.key());
  if (!tcb) tcb = store.table().FindByEndpoint(PeerEndpoint::Of(reflected, outgoing.route.remote), header.tag);
  return tcb && tcb->is_up() && (tcb->identity.peer_tag == header.tag || tcb->identity.local_tag == header.tag);
}

bool operator==(const Store& a, const Store& b) {
  const auto summary = [](const Store& store) {
    return std::tie(store.secret_, store.next_id_, store.first_since_wal_, store.leftovers_, store.tombstones_,
                    store.directives_, store.orders_, store.to_abort_, store.earlier_asconfs_, store.associations_up_,
                    store.totals_.unread_bytes, store.totals_.held_bytes, store.totals_.outbound_bytes);
  };
  if (summary(a) != summary(b) || a.table_.size() != b.table_.size()) return false;
  for (const Tcb* tcb = a.table_.After({}); tcb; tcb = a.table_.After(tcb->id)) {
    const Tcb* const twin = b.table_.Find(tcb->id);
    if (!twin || *twin != *tcb) return false;
  }
  return true;
}

}  // namespace hitless::sctp
