#include "base/overloaded.h"
#include "sidecar/stack.h"

namespace hitless::exec {
namespace {

using State = Association::State;

// The Up of a restart follows the Down at once, unless another application gets it.
constexpr Duration kRestartWithin = 1s;
constexpr Duration kLookForEnd = 200ms;
constexpr uint16_t kRankOfChosenPort = UINT16_MAX;

int ErrorFor(client::Answer answer) {
  constexpr int kErrors[] = {0, EACCES, EADDRINUSE, ENOBUFS, ECONNREFUSED, ETIMEDOUT, ECONNABORTED};
  return kErrors[static_cast<size_t>(answer)];
}

int ErrorFor(client::CloseReason reason) {
  if (reason == client::CloseReason::kPeerUnreachable) return ETIMEDOUT;
  const bool ours =
      reason == client::CloseReason::kApplicationAborted || reason == client::CloseReason::kProtocolViolation;
  return ours ? ECONNABORTED : ECONNRESET;
}

std::vector<IpAddress> Parse(const std::vector<std::string>& texts) {
  std::vector<IpAddress> addresses;
  for (const std::string& text : texts) addresses.push_back(IpAddress::Parse(text).value());
  return addresses;
}

// The program connects to a peer to which there is an association already. One that is ending is of use only for its
// messages: the program reads those and the end, and connects again.
bool Fits(const Association& connecting, const Association& candidate) {
  const Socket& socket = *connecting.socket;
  const bool same_port =
      candidate.up.local_port == socket.port || (!socket.port_is_chosen && candidate.up.context != 0);
  return same_port && candidate.SharesPeerWith(connecting) && (!candidate.is_ending() || candidate.has_messages());
}

// The first of the socket's associations with the peer of that one, in the given state.
Association* FindSibling(const Socket& socket, const Association& association, State state) {
  for (const auto& [id, each] : socket.associations) {
    if (each->state == state && each.get() != &association && each->SharesPeerWith(association)) return each.get();
  }
  return nullptr;
}

// The last of the socket's associations that this one has followed on the same ports.
Association* FindEarlier(const Socket& socket, const Association& association) {
  for (const auto& [id, each] : socket.associations) {
    if (each->state == State::kOpen && !each->next && each->up.association < association.up.association &&
        each->up.local_port == association.up.local_port && each->SharesPeerWith(association)) {
      return each.get();
    }
  }
  return nullptr;
}

}  // namespace

void Stack::OnEvent(client::Event event) {
  const auto queue = [&](client::Association id) {
    const AssociationRef association = FindOrInvent(id).shared_from_this();
    const bool down = event.As<client::Down>() != nullptr;
    association->last_sequence = std::max(association->last_sequence, event.sequence);
    if (const auto* const message = event.As<client::Message>()) NoteProtocol(*association, *message);
    association->waiting.push_back(std::move(event));
    if (down) OnDown(*association);
    Pump(*association);
  };
  std::visit(
      Overloaded{[&](const client::Message& message) { queue(message.association); },
                 [&](const client::SendFailed& failed) {
                   // Those that follow Deposed are of associations which the program has lost whole.
                   if (is_owner()) queue(failed.message.association);
                 },
                 [&](const client::PathChanged& path) { queue(path.association); },
                 [&](const client::Down& down) { queue(down.association); },
                 [&](const client::Up& up) { OnUp(up, event.sequence, /*inherited=*/false); },
                 [&](const client::Answered& answered) { OnAnswered(answered); },
                 [&](const client::Writable&) { uplink_->Retry(); },
                 [&](const client::Resumed& resumed) { OnResumed(resumed); },
                 [&](const client::Deposed&) { OnDeposed(); }, [&](const client::Lost&) { OnLost(); },
                 [&](const client::Refused& refused) { Log("{} refuses us: {}.", refused.endpoint, refused.reason); },
                 [&](const client::Reachability& news) {
                   news.reachable ? Log("The gateway can be reached again.")
                                  : Log("No gateway can be reached: {}.", news.reason);
                 },
                 [&](const client::WalResumed&) {
                   Log("The gateway has restarted from its disk, which may have lacked the last moments.");
                 },
                 [&](const client::Spooled&) { Log("A spool of an ended lineage waits: see `hitless spool`."); },
                 [](const auto&) {}},
      event.what);
}

// A send may come back after its association has ended.
Association& Stack::FindOrInvent(client::Association id) {
  AssociationRef& association = associations_[id];
  if (!association) association = aftermath_.FindByGatewaysId(id);
  if (!association || association->forgotten) {
    association = std::make_shared<Association>();
    association->state = State::kDetached;
    association->up.association = id;
    association->down = true;
  }
  return *association;
}

void Stack::OnUp(const client::Up& up, uint64_t sequence, bool inherited) {
  const AssociationRef association = associations_[up.association] = std::make_shared<Association>();
  association->up = up;
  association->up.checkpoint = {};
  association->peers = Parse(up.peer_addresses);
  association->locals = Parse(up.local_addresses);
  if (const auto ordered = connecting_.find(up.context); ordered != connecting_.end()) {
    association->dialled = ordered->second->peers;
  }
  address_claims_.Add(association, [&](const Association& loser) {
    if (loser.socket) commons_.SlotOf(loser.id).peer = {};
  });
  association->inherited = inherited;
  association->transcript = Transcript::Restore(up.checkpoint);
  association->last_sequence = sequence;
  Consume(*association, sequence);
  const Parting parting = association->transcript.parting();
  association->dues.ending = parting.ending;  // The predecessor may have gone before it had asked for that.
  if (association->transcript.lacks_writes()) association->dues.ending = Ending::kAbort;
  if (parting.closed) return Abandon(*association, parting.ending);
  if (association->is_ending()) uplink_->Note(*association);
  if (inherited && !association->is_ending()) awaited_.insert(association.get());

  const auto restarted = associations_.find(up.restart_of);
  const AssociationRef old = restarted != associations_.end() && !inherited ? restarted->second : nullptr;
  if (old) {
    Pump(*old, /*at_once=*/phase_ != Phase::kReplaying && !old->is_replaying());
    if (old->state == State::kRestarting) return Replace(*old, *association, SCTP_RESTART);
  }
  if (const auto ordered = connecting_.extract(up.context)) {
    return Replace(*ordered.mapped(), *association, SCTP_COMM_UP);
  }
  if (!inherited && up.context != 0 && up.restart_of == 0) {
    // A predecessor has gone while it connected, perhaps with the first writes. The stream must not begin without them.
    association->dues.ending = Ending::kAbort;
    uplink_->Note(*association);
  }
  association->deadline = now_ + settings_.claim_within;
  unclaimed_.emplace(up.association, association);
  if (old && old->socket && old->socket->style == Socket::Style::kOneToMany) {
    if (!IsFull()) Claim(*association, *old->socket);
  } else if (old && (old->socket || old->is_held_back())) {
    association->behind = old->socket ? old : old->behind;  // End lets it take that one's place.
  } else if (!inherited) {
    OfferToListener(*association);
  }
}

// What the program has not read it still gets, after the replay that it needs for that. There is nothing to write to.
// A replay that has begun goes on in any case, or its answers would reach the peer's next association.
void Stack::OnDown(Association& association) {
  association.down = true;
  if (association.socket) commons_.SlotOf(association.id).peer = {};  // The address may soon mean another.
  if (!association.has_messages() && !association.is_replaying()) association.replay.reset();
  awaited_.erase(&association);
  association.dues.charge = 0;
  association.dues.ending = Ending::kNone;
  for (Write& write : std::exchange(association.dues.writes, {})) {
    const client::Message message{association.up.association, std::move(write.payload), write.info.sinfo_stream,
                                  ntohl(write.info.sinfo_ppid), (write.info.sinfo_flags & SCTP_UNORDERED) != 0};
    association.waiting.insert(association.waiting.end() - 1, {client::SendFailed{message, write.info.sinfo_context,
                                                                                  client::SendOutcome::kNeverSent}});
  }
  Wake(
      [](const Waiter& waiter) {
        return waiter.what == Waiter::For::kEnd && std::ranges::all_of(waiter.associations, &Association::down);
      },
      0);
}

// The answer to an order comes behind all that is in the mailbox. To release a dial that is not held changes nothing.
void Stack::CatchUp(std::function<void()> then) {
  marks_.push_back({.then = std::move(then)});
  AskForMarks();
}

void Stack::AskForMarks() {
  if (marks_.empty() || marks_.back().context != 0) return;
  const uint64_t context = random_() | 1;
  if (uplink_->client().HoldDial("192.0.2.0", 9, /*held=*/false, context)) marks_.back().context = context;
}

void Stack::OnAnswered(const client::Answered& answered) {
  uplink_->NoteAnswer();
  if (const auto mark = std::ranges::find(marks_, answered.context, &Mark::context); mark != marks_.end()) {
    const std::vector<Mark> reached(marks_.begin(), mark + 1);
    marks_.erase(marks_.begin(), mark + 1);
    for (const Mark& each : reached) each.then();
    return;
  }
  const int error = ErrorFor(answered.answer);
  if (error == EACCES) complaints_.Add("The gateway's configuration has no [[permit]] for what the program asks.");
  if (const auto listener = listening_.extract(answered.context)) OnListening(*listener.mapped(), error);
  const auto ordered = connecting_.find(answered.context);
  if (ordered == connecting_.end()) return;
  const AssociationRef connecting = ordered->second;
  if (error != EADDRINUSE) return FailConnect(*connecting, error);
  // What our predecessor's own attempt has opened may have been in the way, and is being aborted.
  if (std::exchange(connecting->reordered, true)) return FailConnect(*connecting, EADDRNOTAVAIL);
  connecting->ordered = false;
  CatchUp([this, connecting] {
    if (connecting_.contains(connecting->up.context)) Order(*connecting);
  });
}

// A listen is answered, and a connect is placed, only behind the backlog. That wait is not the program's.
bool Stack::IsAskedFor(const Association& unclaimed) const {
  const auto is_for_it = [&](const auto& entry) { return entry.second->port == unclaimed.up.local_port; };
  return !caught_up_ || std::ranges::any_of(listening_, is_for_it);
}

// Its peer must not go on sending to nobody. But what it has sent waits for a socket, of this program or the next.
void Stack::OnOverdue(Association& unclaimed) {
  if (unclaimed.behind) {
    unclaimed.deadline = now_ + settings_.claim_within;
    if (unclaimed.is_held_back()) return;
    unclaimed.behind.reset();
    return OfferToListener(unclaimed);
  }
  awaited_.erase(&unclaimed);
  if (!unclaimed.is_ending()) {
    ++counters_.associations_unclaimed;
    Log("The program has no socket for the association from port {} to {} port {}. Aborting it.",
        unclaimed.up.local_port, unclaimed.peers.front().ToString(), unclaimed.up.peer_port);
    unclaimed.dues.ending = Ending::kAbort;
    uplink_->Note(unclaimed);
  }
  if (!unclaimed.down) {
    unclaimed.deadline = now_ + kLookForEnd;
    return;
  }
  for (const client::Event& event : unclaimed.waiting) {
    if (const auto* const message = event.As<client::Message>())
      unclaimed.kept += sizeof event + message->payload.size();
  }
  if (unclaimed.kept == 0) return Abandon(unclaimed, Ending::kNone);
  if (unclaimed.inherited) return;
  size_t kept = 0;
  for (const auto& [id, each] : unclaimed_) kept += each->kept + (each->kept != 0 ? sizeof *each : 0);
  if (kept > kMostKept) Abandon(unclaimed, Ending::kNone);
}

// One that a predecessor had connected waits for a connect, unless a one-to-many socket stands for the whole port.
void Stack::OfferToListener(Association& association) {
  if (IsFull() || association.state != State::kUnclaimed) return;
  const auto [first, last] = by_port_.equal_range(association.up.local_port);
  for (auto entry = first; entry != last; ++entry) {
    Socket& socket = *entry->second;
    const bool many = socket.style == Socket::Style::kOneToMany;
    if (socket.state != Socket::State::kListening || socket.dropped_at != kNever ||
        !socket.CanReach(association.peers.front()) || (association.up.context != 0 && !many)) {
      continue;
    }
    // The program's own attempt could only fail beside it, and with that its first writes.
    Association* const connecting = FindSibling(socket, association, State::kConnecting);
    if (!connecting || !Fits(*connecting, association)) {
      Claim(association, socket);
    } else if (connecting->ordered) {
      ClaimFor(*connecting);
    }
    return;
  }
}

void Stack::Claim(Association& association, Socket& socket) {
  const AssociationRef keep = unclaimed_.extract(association.up.association).mapped();
  association.deadline = kNever;
  NoteClaimed(socket);
  if (socket.style != Socket::Style::kOneToMany) {
    association.state = State::kArriving;
    socket.arrivals.push_back(keep);
    socket.pipe.Announce();
  } else if (Association* const restarting = FindSibling(socket, association, State::kRestarting)) {
    Replace(*restarting, association, SCTP_RESTART);
  } else if (Association* const earlier = FindEarlier(socket, association)) {
    Chain(*earlier, association, socket);
  } else {
    Attach(association, socket);
    Open(association, SCTP_COMM_UP);
  }
}

// The program may know a peer only by its address, so it must not be shown two of its associations at once.
void Stack::Chain(Association& earlier, Association& association, Socket& socket) {
  earlier.next = association.shared_from_this();
  unclaimed_.erase(association.up.association);
  awaited_.erase(&association);
  Attach(association, socket);
  association.state = State::kOpen;
  association.deadline = kNever;
  association.is_next = true;
  association.last_used = now_;
}

// Links to one peer from ports that the program has not chosen differ only in the order in which it asks for them. One
// that it opens anew takes the rank that has become free.
uint16_t Stack::RankOf(const Association& connecting) const {
  if (connecting.socket->port_is_chosen) return kRankOfChosenPort;
  std::vector<bool> taken(associations_.size() + connecting_.size() + 1);
  const auto note = [&](const Association& link) {
    const bool is_other = link.socket && link.socket != connecting.socket && link.SharesPeerWith(connecting);
    if (is_other && link.up.context != 0 && link.transcript.rank() < taken.size()) taken[link.transcript.rank()] = true;
  };
  for (const auto& [id, each] : associations_) note(*each);
  for (const auto& [context, each] : connecting_) note(*each);
  return static_cast<uint16_t>(std::find(taken.begin(), taken.end(), false) - taken.begin());
}

// A link that was opened anew before the old one had ended has taken another rank. So ranks tell several links apart
// only if those that the program had not ended have them without a gap, and every other one's will be asked for.
bool Stack::AreRanksTelling(const Association& connecting) const {
  std::multiset<size_t> up;
  std::set<size_t> wanted, all;
  for (const auto& [id, each] : associations_) {
    const uint16_t rank = each->transcript.rank();
    const bool counts = each->socket || (each->state == State::kUnclaimed && Fits(connecting, *each));
    if (!counts || each->up.context == 0 || rank == kRankOfChosenPort || !each->SharesPeerWith(connecting)) continue;
    all.insert(rank);
    if (each->transcript.parting() == Parting{}) wanted.insert(rank);
    if (!each->is_ending()) up.insert(rank);
  }
  return up.size() > 1 && std::set(up.begin(), up.end()).size() == up.size() && *all.rbegin() < wanted.size();
}

// A one-to-many socket takes all that fit at once, so that its writes go to the latest.
bool Stack::ClaimFor(Association& connecting) {
  Socket* const socket = connecting.socket;
  if (!socket) return false;
  std::vector<AssociationRef> fitting;
  for (const auto& [id, candidate] : unclaimed_) {
    if (Fits(connecting, *candidate)) fitting.push_back(candidate);
  }
  if (fitting.empty()) return false;
  const std::vector<AssociationRef> of_any_rank = fitting;
  const bool by_rank = fitting.size() > 1 && !socket->port_is_chosen && AreRanksTelling(connecting);
  const auto is_its_own = [&](const AssociationRef& each) {
    const uint16_t rank = each->transcript.rank();
    return by_rank ? rank == connecting.transcript.rank() : rank != kRankOfChosenPort;
  };
  if (!socket->port_is_chosen && std::ranges::any_of(fitting, is_its_own))
    std::erase_if(fitting, std::not_fn(is_its_own));
  // Only one that has ended can be an earlier association of this socket's.
  const auto chosen = fitting.begin();
  if (socket->style == Socket::Style::kOneToMany) {
    for (auto each = chosen; (*each)->down && each + 1 != fitting.end() && !IsFull(); ++each) {
      Chain(**each, *each[1], *socket);
    }
  } else if ((*chosen)->down) {
    const std::vector<AssociationRef>& among = *chosen != fitting.back() ? fitting : of_any_rank;
    HoldBack({std::ranges::find(among, *chosen) + 1, among.end()}, *chosen);
  }
  const AssociationRef keep = connecting_.extract(connecting.up.context).mapped();
  NoteClaimed(*socket);
  unclaimed_.erase((*chosen)->up.association);
  Replace(connecting, **chosen, SCTP_COMM_UP);
  return true;
}

// The program asks for that link's later associations only after the end of this one, so no data may wait for them.
// They are those on the same port, or else the latest that no other link counts on.
void Stack::HoldBack(std::vector<AssociationRef> later, const AssociationRef& ended) {
  const auto is_elsewhere = [&](const AssociationRef& each) { return each->up.local_port != ended->up.local_port; };
  if (std::ranges::all_of(later, is_elsewhere)) {
    std::erase_if(later, [](const AssociationRef& each) { return each->down || each->is_held_back(); });
    if (!later.empty()) later = {later.back()};
  } else {
    std::erase_if(later, is_elsewhere);
  }
  for (const AssociationRef& each : later) {
    each->behind = ended;
    awaited_.erase(each.get());
  }
}

// As the program has asked for them.
void Stack::OrderAll() {
  std::vector<AssociationRef> all;
  for (const auto& [context, connecting] : connecting_) all.push_back(connecting);
  std::ranges::sort(all, {}, &Association::id);
  for (const AssociationRef& connecting : all) Order(*connecting);
}

void Stack::Order(Association& connecting) {
  const bool is_for_successor = phase_ >= Phase::kDraining && !connecting.for_work && connecting.dues.writes.empty();
  if (!is_owner() || !caught_up_ || is_for_successor || std::exchange(connecting.ordered, true)) return;
  if (ClaimFor(connecting)) return;
  client::Peer peer{.port = connecting.up.peer_port};
  for (const IpAddress& ip : connecting.peers) peer.addresses.push_back(ip.ToString());
  const client::Result result =
      uplink_->client().Connect(peer, connecting.up.context, connecting.up.local_port, connecting.tuning);
  // Otherwise the event is on its way that makes us give it up.
  if (result.status == client::Status::kQueueFull) FailConnect(connecting, ENOBUFS);
}

void Stack::Attach(Association& association, Socket& socket) {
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

// To the program, they are one association.
void Stack::Replace(Association& old, Association& successor, sctp_sac_state announcement) {
  const AssociationRef keep = old.shared_from_this();
  Socket* const socket = std::exchange(old.socket, nullptr);
  const bool was_connecting = old.state == State::kConnecting;
  const Dues earlier = was_connecting ? std::exchange(old.dues, {}) : Dues{};
  old.state = State::kDetached;
  old.deadline = kNever;
  if (socket) {
    if (announcement == SCTP_RESTART) aftermath_.Add(now_, keep);
    successor.id = old.id;
    successor.context = old.context;
    successor.tuning = old.tuning;
    successor.dues.transcript_changed |= successor.transcript.rank() != old.transcript.rank();
    successor.transcript.SetRank(old.transcript.rank());
    successor.shut_down_here = old.shut_down_here;
    if (socket->style == Socket::Style::kOneToOne) socket->port_in_use = successor.up.local_port;
    Attach(successor, *socket);
    Open(successor, announcement);
  }
  const bool takes_writes = successor.socket || successor.next;
  for (const Write& write : earlier.writes) {
    if (takes_writes) {
      OnWrite(*socket, successor, write);
    } else if (write.info.sinfo_stream < successor.up.outbound_streams) {
      successor.dues.charge += successor.dues.writes.emplace_back(write).charge();
    }
  }
  // The program's first writes must be in the commit that consumes the Up.
  if (was_connecting && takes_writes) Drain(*socket);
  successor.dues.ending = std::max(successor.dues.ending, earlier.ending);
  if (!socket) Abandon(successor, earlier.ending);
  uplink_->Note(successor);
  Pump(old);
  Wake(
      [&](const Waiter& waiter) {
        return waiter.what == Waiter::For::kConnection && waiter.associations.front() == keep;
      },
      0);
}

void Stack::Open(Association& association, sctp_sac_state announcement) {
  Socket& socket = *association.socket;
  association.state = State::kOpen;
  association.behind.reset();
  association.is_next = false;
  association.deadline = kNever;
  association.last_used = now_;
  if (socket.style != Socket::Style::kOneToMany) socket.state = Socket::State::kConnected;
  Give(socket, AssociationChange(socket, association, announcement));
  Unplug(socket);
  BeginReplay(association);
  Pump(association);
}

void Stack::Unplug(Socket& socket) {
  if (std::exchange(socket.plugged, false)) readable_.insert(&socket);
}

void Stack::End(Association& association, const client::Down& down, uint64_t sequence) {
  Socket& socket = *association.socket;
  const AssociationRef keep = association.shared_from_this();
  const AssociationRef next = association.next && association.next->socket ? association.next : nullptr;
  if (down.reason == client::CloseReason::kPeerRestarted && (next || !FindSibling(socket, association, State::kOpen))) {
    association.state = State::kRestarting;
    association.deadline = now_ + kRestartWithin;
    // Its Down is consumed only once it has been replaced, or given up.
    association.waiting.push_front({.what = down, .sequence = sequence});
    if (next) {  // It takes over the id, which a connect may have returned. Its own was never shown.
      commons_.SlotOf(next->id).id = 0;
      next->socket->associations.erase(next->id);
      return Replace(association, *next, SCTP_RESTART);
    }
    std::vector<AssociationRef> later;
    for (const auto& [id, each] : unclaimed_) {
      if (each->behind == keep && each->up.local_port == association.up.local_port) later.push_back(each);
    }
    if (later.empty()) return;
    HoldBack({later.begin() + 1, later.end()}, later.front());
    unclaimed_.erase(later.front()->up.association);
    Replace(association, *later.front(), SCTP_RESTART);
    return;
  }
  const bool graceful = down.reason == client::CloseReason::kShutdown;
  if (graceful && !association.shut_down_here) Give(socket, ShutdownEvent(socket, association));
  Record last = graceful ? AssociationChange(socket, association, SCTP_SHUTDOWN_COMP)
                         : AssociationLost(socket, association, down);
  last.sequence = sequence;
  Give(socket, std::move(last));
  if (socket.style != Socket::Style::kOneToMany) {
    socket.state = Socket::State::kEnded;
    // As on Linux, only the peer's shutdown is an end of file.
    const bool is_end_of_file = graceful && !association.shut_down_here;
    const int error = graceful ? 0 : ErrorFor(down.reason);
    socket.slot.early_error = error;
    const bool wants_failures = socket.options.Wants(SCTP_SEND_FAILED) || socket.options.Wants(SCTP_SEND_FAILED_EVENT);
    // Writes that were on their way come back first, unless there may be no gateway to ask.
    if (wants_failures && !socket.has_no_more && down.reason != client::CloseReason::kGatewayFailed) {
      CatchUp([this, keep, is_end_of_file, error] {
        Socket* const last = LastSocketOf(*keep);
        if (!last) return;
        Drain(*last);
        GiveEnd(*last, is_end_of_file, error);
      });
    } else {
      GiveEnd(socket, is_end_of_file, error);
    }
  }
  aftermath_.Add(now_, keep);
  Detach(association);
  Pump(association);
}

void Stack::GiveEnd(Socket& socket, bool is_end_of_file, int error) {
  if (!is_end_of_file) return Give(socket, {.role = Record::Role::kFailure, .error = error});
  if (!std::exchange(socket.has_no_more, true)) Give(socket, {Record::Role::kEnd});
}

void Stack::FailConnect(Association& connecting, int error) {
  const AssociationRef keep = connecting_.extract(connecting.up.context).mapped();
  if (Socket* const socket = connecting.socket) {
    socket->last_failure = {connecting.id, error};
    Give(*socket, AssociationChange(*socket, connecting, SCTP_CANT_STR_ASSOC));
    for (const Write& write : std::exchange(connecting.dues, {}).writes) FailWrite(connecting, write, /*sent=*/false);
    aftermath_.Add(now_, keep);
    Detach(connecting);
    if (socket->style != Socket::Style::kOneToMany) {
      socket->state = Socket::State::kFresh;
      Give(*socket, {.role = Record::Role::kFailure, .error = error});
      FeedPipes();  // The error must be there before the socket turns writable.
      Unplug(*socket);
    }
  }
  Wake(
      [&](const Waiter& waiter) {
        return waiter.what == Waiter::For::kConnection && waiter.associations.front() == keep;
      },
      error);
}

void Stack::Detach(Association& association) {
  if (association.state != State::kConnecting) association.state = State::kDetached;
  association.deadline = kNever;
  association.replay.reset();
  awaited_.erase(&association);
  if (Socket* const socket = std::exchange(association.socket, nullptr)) {
    commons_.SlotOf(association.id).id = 0;
    socket->associations.erase(association.id);
    socket->Publish();
  }
  Association* const next = association.next.get();
  if (next && next->is_next && next->socket && !next->socket->has_no_more) Open(*next, SCTP_COMM_UP);
}

// Ends an association of which the program will hear no more.
void Stack::Abandon(Association& association, Ending ending) {
  const AssociationRef keep = association.shared_from_this();
  unclaimed_.erase(association.up.association);
  Detach(association);
  if (!association.down) association.dues.ending = std::max(association.dues.ending, ending);
  if (is_owner()) uplink_->Note(association);
  Pump(association);
}

}  // namespace hitless::exec
