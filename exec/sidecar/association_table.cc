#include "sidecar/association_table.h"

#include "sidecar/inspection.h"

namespace hitless::exec {
namespace {

using State = Association::State;

std::vector<IpAddress> Parse(const std::vector<std::string>& texts) {
  std::vector<IpAddress> addresses;
  addresses.reserve(texts.size());
  for (const std::string& text : texts) addresses.push_back(IpAddress::Parse(text).value());
  return addresses;
}

uint32_t ChecksumOfDialled(const Association& link) {
  uint32_t sum = 0;
  for (const IpAddress& ip : link.asked_for) sum += Crc32c(ip.bytes());
  return std::max(sum, 1U);
}

}  // namespace

// A port that was drawn for the socket is an inherited association's only by chance, unless the socket had opened that.
bool AssociationTable::IsOnPortOf(const Association& association, const Socket& socket) const {
  return association.up.local_port == socket.port &&
         (socket.port_is_chosen || !association.inherited || had_before_.contains(association.up.association));
}

void AssociationTable::BeforeDisowning() {
  had_before_.clear();
  for (const auto& [id, association] : all) {
    if (association->socket && association->up.local_port == association->socket->port) had_before_.insert(id);
    (former_[id] = {association->up, association->lost}).up.checkpoint = Bytes();
  }
  if (former_.size() > Commons::kSlots)
    std::erase_if(former_, [&](const auto& each) { return !all.contains(each.first); });
}

const AssociationTable::Former* AssociationTable::FindFormer(client::Association id) const {
  const auto found = former_.find(id);
  return found != former_.end() ? &found->second : nullptr;
}

void AssociationTable::OnStateLost() {
  for (const auto& [id, association] : all) association->lost = true;
  for (auto& [id, former] : former_) former.lost = true;
}

// One that is ending is of use only for its messages: the program reads those and the end, and connects again.
bool AssociationTable::Fits(const Association& attempt, const Association& candidate) const {
  const Socket& socket = *attempt.socket;
  const uint32_t dialled = candidate.transcript.dialled();
  const bool is_alike = candidate.is_dialled_from_any_port() && (dialled == 0 || dialled == ChecksumOfDialled(attempt));
  const bool same_port = IsOnPortOf(candidate, socket) || (!socket.port_is_chosen && is_alike);
  return same_port && candidate.SharesPeerWith(attempt) && (!candidate.is_ending() || candidate.has_messages());
}

AssociationRef AssociationTable::Add(const client::Up& up) {
  const AssociationRef association = all[up.association] = std::make_shared<Association>();
  former_.erase(up.association);
  association->up = up;
  association->peers = Parse(up.peer_addresses);
  association->locals = Parse(up.local_addresses);
  for (const IpAddress& ip : Parse(up.unreachable_addresses)) association->unreachable.insert(ip);
  association->came_at = Now();
  if (const auto ordered = connecting.find(up.context); ordered != connecting.end()) {
    association->dialled = ordered->second->peers;
  }
  address_claims.Add(association, [&](const Association& loser) {
    if (loser.socket) commons_.SlotOf(loser.id).peer = {};
  });
  association->transcript = Transcript::Restore(up.checkpoint);
  association->reads = Reads(std::exchange(association->transcript.read_mark(), {}));
  return association;
}

AssociationRef AssociationTable::Find(client::Association id) const {
  const auto found = all.find(id);
  return found == all.end() ? nullptr : found->second;
}

Association& AssociationTable::FindOrInvent(client::Association id) {
  AssociationRef& association = all[id];
  if (!association) association = aftermath.FindByGatewaysId(id);
  if (!association || association->forgotten) {
    association = std::make_shared<Association>();
    association->state = State::kDetached;
    if (const Former* const former = FindFormer(id)) association->up = former->up;
    association->up.association = id;
    association->down = true;
  }
  return *association;
}

void AssociationTable::RemoveIfSpent(const Association& association) {
  if (!association.down || association.had_through != association.last_sequence || !association.reads.empty()) return;
  if (Find(association.up.association).get() == &association) all.erase(association.up.association);
}

std::vector<AssociationRef> AssociationTable::OldestFirst() const {
  std::vector<AssociationRef> sorted;
  for (const auto& [id, association] : all) sorted.push_back(association);
  std::ranges::sort(sorted, {}, [](const AssociationRef& each) { return each->up.association; });
  return sorted;
}

void AssociationTable::Attach(Association& association, Socket& socket) {
  if (association.id == 0) {
    do {
      last_id_ = last_id_ == INT32_MAX ? SCTP_ALL_ASSOC + 1 : last_id_ + 1;
    } while (commons_.SlotOf(last_id_).id != 0);
    AssociationSlot& slot = *std::construct_at(&commons_.SlotOf(association.id = last_id_));
    slot.defaults = socket.options.defaults;
    association.context = socket.options.context;
    association.tuning = socket.options.tuning;
  }
  AssociationSlot& slot = commons_.SlotOf(association.id);
  slot.socket = socket.index;
  slot.streams = association.up.outbound_streams;
  slot.connecting = association.state == State::kConnecting;
  slot.id = association.id;
  association.socket = &socket;
  association.last_socket = {socket.index, socket.slot.cookie};
  if (socket.style != Socket::Style::kOneToMany && association.state != State::kConnecting) {
    socket.last_peer = {association.peers.front().octets, association.up.peer_port};
  }
  socket.associations[association.id] = association.shared_from_this();
  socket.Publish();
}

// Only its addresses say which of the program's links to that peer a connect is for. So once a program has had two at a
// time that it has dialled alike, none of them is ever given to a connect, even if the others are down. Its successors
// learn that from the marks. What a peer has listed only ties a link to the addresses at which it was dialled.
std::vector<AssociationRef> AssociationTable::MarkLinks(Association& link) {
  if (link.socket->port_is_chosen) link.transcript.SetLink(Link::kFromChosenPort);
  if (!link.is_dialled_from_any_port()) return {};
  const uint16_t port = link.up.peer_port;
  const auto has_several = [&](const IpAddress& ip) { return with_several_links_.contains({ip, port}); };
  if (std::ranges::any_of(link.asked_for, has_several)) link.transcript.SetLink(Link::kOneOfSeveral);
  std::vector<AssociationRef> marked;
  const auto mark = [&](Association& each, bool is_alike) {
    if (is_alike ? each.transcript.link() == Link::kOneOfSeveral : each.transcript.dialled() != 0) return;
    is_alike ? each.transcript.SetLink(Link::kOneOfSeveral) : each.transcript.SetDialled(ChecksumOfDialled(each));
    marked.push_back(each.shared_from_this());
  };
  const auto compare = [&](Association& other) {
    const Socket* const socket = other.socket;
    const bool is_in_use = socket && socket != link.socket && socket->dropped_at == kNever && !other.shut_down_here;
    if (!is_in_use || other.asked_for.empty() || !other.is_dialled_from_any_port() || !other.SharesPeerWith(link))
      return;
    const bool is_alike = std::ranges::find_first_of(other.asked_for, link.asked_for) != other.asked_for.end();
    mark(other, is_alike);
    mark(link, is_alike);
  };
  for (const auto& [id, each] : all) compare(*each);
  for (const auto& [context, each] : connecting) compare(*each);
  if (link.transcript.link() == Link::kOneOfSeveral) {
    for (const IpAddress& ip : link.asked_for) with_several_links_.emplace(ip, port);
  }
  return marked;
}

std::vector<AssociationRef> AssociationTable::Fitting(const Association& attempt, client::Client* gateway) {
  std::vector<AssociationRef> fitting;
  for (const auto& [id, candidate] : unclaimed) {
    if (!HasOnlyListed(gateway, *candidate, attempt) && Fits(attempt, *candidate)) fitting.push_back(candidate);
  }
  return fitting;
}

// The program asks for that link's later associations only after the end of this one, so no data may wait for them.
// They are those on the same port, or else the latest that no other link counts on.
void AssociationTable::HoldBack(std::vector<AssociationRef> later, const AssociationRef& ended) {
  const auto is_elsewhere = [&](const AssociationRef& each) { return each->up.local_port != ended->up.local_port; };
  if (std::ranges::all_of(later, is_elsewhere)) {
    std::erase_if(later, [](const AssociationRef& each) { return each->down || each->is_held_back(); });
    if (!later.empty()) later = {later.back()};
  } else {
    std::erase_if(later, is_elsewhere);
  }
  for (const AssociationRef& each : later) {
    each->behind = ended;
    awaited.erase(each.get());
  }
}

}  // namespace hitless::exec
