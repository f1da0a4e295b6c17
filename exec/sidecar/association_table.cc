#include "sidecar/association_table.h"

#include "sidecar/inspection.h"

namespace hitless::exec {
namespace {

using State = Association::State;

constexpr uint16_t kRankOfChosenPort = UINT16_MAX;

std::vector<IpAddress> Parse(const std::vector<std::string>& texts) {
  std::vector<IpAddress> addresses;
  addresses.reserve(texts.size());
  for (const std::string& text : texts) addresses.push_back(IpAddress::Parse(text).value());
  return addresses;
}

}  // namespace

// One that is ending is of use only for its messages: the program reads those and the end, and connects again.
bool Fits(const Association& attempt, const Association& candidate) {
  const Socket& socket = *attempt.socket;
  const bool same_port =
      candidate.up.local_port == socket.port || (!socket.port_is_chosen && candidate.up.context != 0);
  return same_port && candidate.SharesPeerWith(attempt) && (!candidate.is_ending() || candidate.has_messages());
}

AssociationRef AssociationTable::Add(const client::Up& up) {
  const AssociationRef association = all[up.association] = std::make_shared<Association>();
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

// Links to one peer from ports that the program has not chosen differ only in the order in which it asks for them. One
// that it opens anew takes the rank that has become free.
uint16_t AssociationTable::RankOf(const Association& attempt) const {
  if (attempt.socket->port_is_chosen) return kRankOfChosenPort;
  std::vector<bool> taken(all.size() + connecting.size() + 1);
  const auto note = [&](const Association& link) {
    const bool is_other = link.socket && link.socket != attempt.socket && link.SharesPeerWith(attempt);
    if (is_other && link.up.context != 0 && link.transcript.rank() < taken.size()) taken[link.transcript.rank()] = true;
  };
  for (const auto& [id, each] : all) note(*each);
  for (const auto& [context, each] : connecting) note(*each);
  return static_cast<uint16_t>(std::find(taken.begin(), taken.end(), false) - taken.begin());
}

// A link that was opened anew before the old one had ended has taken another rank. So ranks tell several links apart
// only if those that the program had not ended have them without a gap, and every other one's will be asked for.
bool AssociationTable::AreRanksTelling(const Association& attempt) const {
  std::multiset<size_t> up;
  std::set<size_t> wanted, ranks;
  for (const auto& [id, each] : all) {
    const uint16_t rank = each->transcript.rank();
    const bool counts = each->socket || (each->state == State::kUnclaimed && Fits(attempt, *each));
    if (!counts || each->up.context == 0 || rank == kRankOfChosenPort || !each->SharesPeerWith(attempt)) continue;
    ranks.insert(rank);
    if (each->transcript.parting() == Parting{}) wanted.insert(rank);
    if (!each->is_ending()) up.insert(rank);
  }
  return up.size() > 1 && std::set(up.begin(), up.end()).size() == up.size() && *ranks.rbegin() < wanted.size();
}

std::vector<AssociationRef> AssociationTable::ChooseFor(const Association& attempt, client::Client* gateway) {
  const Socket& socket = *attempt.socket;
  std::vector<AssociationRef> fitting;
  for (const auto& [id, candidate] : unclaimed) {
    if (!HasOnlyListed(gateway, *candidate, attempt) && Fits(attempt, *candidate)) fitting.push_back(candidate);
  }
  if (fitting.empty()) return {};
  const std::vector<AssociationRef> of_any_rank = fitting;
  const bool by_rank = fitting.size() > 1 && !socket.port_is_chosen && AreRanksTelling(attempt);
  const auto is_its_own = [&](const AssociationRef& each) {
    const uint16_t rank = each->transcript.rank();
    return by_rank ? rank == attempt.transcript.rank() : rank != kRankOfChosenPort;
  };
  if (!socket.port_is_chosen && std::ranges::any_of(fitting, is_its_own)) {
    std::erase_if(fitting, std::not_fn(is_its_own));
  }
  // Only one that has ended can be an earlier association of this socket's.
  if (const AssociationRef& chosen = fitting.front(); socket.style != Socket::Style::kOneToMany && chosen->down) {
    const std::vector<AssociationRef>& among = fitting.size() > 1 ? fitting : of_any_rank;
    HoldBack({std::ranges::find(among, chosen) + 1, among.end()}, chosen);
  }
  return fitting;
}

// Nothing in a connect says which of the program's links it is for, so such a choice cannot be checked.
bool AssociationTable::RestsOnOrder(const Association& attempt, const Association& chosen) const {
  const uint16_t rank = chosen.transcript.rank();
  if (attempt.socket->port_is_chosen || rank == kRankOfChosenPort) return false;
  const auto is_rival = [&](const auto& entry) {
    const Association& other = *entry.second;
    return &other != &chosen && !other.down && other.transcript.rank() != kRankOfChosenPort && Fits(attempt, other);
  };
  return rank != attempt.transcript.rank() || (!chosen.down && std::ranges::any_of(unclaimed, is_rival));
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
