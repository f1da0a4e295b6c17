#include "sidecar/lifecycle.h"

#include "sidecar/context.h"
#include "sidecar/replay_order.h"

namespace hitless::exec {
namespace {

using State = Association::State;

// The Up of a restart follows the Down at once, unless another application gets it.
constexpr Duration kRestartWithin = 1s;
constexpr Duration kLookForEnd = 200ms;
constexpr Duration kRivalAnswersWithin = 500ms;
constexpr Duration kShutDownWithin = 3s;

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

bool MayBeRivals(const Association& attempt, const Association& inherited) {
  return inherited.up.context == 0 && inherited.transcript.protocol() == Protocol::kDiameter &&
         std::ranges::any_of(attempt.peers, [&](const IpAddress& ip) { return inherited.HasProven(ip); });
}

}  // namespace

void Lifecycle::OnUp(const client::Up& up, uint64_t sequence, bool inherited) {
  const AssociationRef association = context_.associations.Add(up);
  association->inherited = inherited;
  association->up_sequence = association->last_sequence = sequence;
  context_.inflow.Skip(*association, sequence);
  context_.answers.Inherit(*association);
  if (inherited) context_.replays.OnInherited(association);
  const Parting parting = association->transcript.parting();
  association->dues.ending = parting.ending;  // The predecessor may have gone before it had asked for that.
  if (association->transcript.lacks_writes()) {
    Log("The predecessor has gone with writes for {} that the pair had not taken. Aborting the association.",
        association->Describe());
    association->dues.ending = Ending::kAbort;
  }
  const bool is_kept = !inherited || context_.resets.Inherit(*association);
  if (parting.closed) return Abandon(*association, parting.ending);
  if (!is_kept) return Abandon(*association, Ending::kShutdown);
  if (association->is_ending()) context_.uplink->Note(*association);
  if (inherited && !association->is_ending()) context_.associations.awaited.insert(association.get());

  const AssociationRef old = inherited ? nullptr : context_.associations.Find(up.restart_of);
  if (old) {
    context_.inflow.Pump(*old, /*at_once=*/!context_.succession.Is<Replaying>() && !old->is_replaying());
    if (old->state == State::kRestarting) return Replace(*old, *association, SCTP_RESTART);
  }
  if (const auto ordered = context_.associations.connecting.extract(up.context)) {
    return Replace(*ordered.mapped(), *association, SCTP_COMM_UP);
  }
  if (!inherited && up.context != 0 && up.restart_of == 0) {
    // A predecessor has gone while it connected, perhaps with the first writes. The stream must not begin without them.
    association->dues.ending = Ending::kAbort;
    context_.uplink->Note(*association);
  }
  association->deadline = context_.now + context_.settings.claim_within;
  context_.associations.unclaimed.emplace(up.association, association);
  if (old && old->socket && old->socket->style == Socket::Style::kOneToMany) {
    if (!context_.associations.IsFull()) Claim(*association, *old->socket);
  } else if (old && (old->socket || old->is_held_back())) {
    association->behind = old->socket ? old : old->behind;  // End lets it take that one's place.
  } else if (!inherited) {
    OfferToListener(*association);
  }
}

// What the program has not read it still gets, after the replay that it needs for that. There is nothing to write to.
// A replay that has begun goes on in any case, or its answers would reach the peer's next association.
void Lifecycle::OnDown(Association& association) {
  association.down = true;
  context_.replays.OnDown(association);
  if (association.socket) context_.commons.SlotOf(association.id).peer = {};  // The address may soon mean another.
  if (!association.has_messages() && !association.is_replaying()) association.replay.reset();
  if (!Replays::IsEndNews(association)) context_.associations.awaited.erase(&association);
  association.dues.charge = 0;
  association.dues.ending = Ending::kNone;
  for (const Write& write : std::exchange(association.dues.writes, {})) {
    association.waiting.insert(association.waiting.end() - 1, {write.AsFailure(association.up.association)});
  }
  context_.waiters.Wake(
      [](const Waiter& waiter) {
        return waiter.what == Waiter::For::kEnd && std::ranges::all_of(waiter.associations, &Association::down);
      },
      0);
}

// The answer to an order comes behind all that is in the mailbox. To release a dial that is not held changes nothing.
void Lifecycle::CatchUp(std::function<void()> then) {
  catching_up_.push_back({.then = std::move(then)});
  AskToCatchUp();
}

void Lifecycle::AskToCatchUp() {
  if (catching_up_.empty() || catching_up_.back().context != 0) return;
  const uint64_t context = context_.NewOrderContext();
  if (context_.uplink->client().HoldDial("192.0.2.0", 9, /*held=*/false, context))
    catching_up_.back().context = context;
}

void Lifecycle::GiveUpCatchingUp() {
  for (const CatchingUp& each : std::exchange(catching_up_, {})) each.then();
}

void Lifecycle::OnAnswered(const client::Answered& answered) {
  context_.uplink->NoteAnswer();
  if (const auto last = std::ranges::find(catching_up_, answered.context, &CatchingUp::context);
      last != catching_up_.end()) {
    const std::vector<CatchingUp> reached(catching_up_.begin(), last + 1);
    catching_up_.erase(catching_up_.begin(), last + 1);
    for (const CatchingUp& each : reached) each.then();
    return;
  }
  const int error = ErrorFor(answered.answer);
  if (error == EACCES)
    context_.complaints.Add("The gateway's configuration has no [[permit]] for what the program asks.");
  context_.calls.OnAnswered(answered.context, error);
  const auto ordered = context_.associations.connecting.find(answered.context);
  if (ordered == context_.associations.connecting.end()) return;
  const AssociationRef connecting = ordered->second;
  if (error != EADDRINUSE) return FailConnect(*connecting, error);
  // What our predecessor's own attempt has opened may have been in the way, and is being aborted.
  if (std::exchange(connecting->reordered, true)) return FailConnect(*connecting, EADDRNOTAVAIL);
  connecting->ordered = false;
  CatchUp([this, connecting] {
    if (context_.associations.connecting.contains(connecting->up.context)) Order(*connecting);
  });
}

void Lifecycle::Tick() {
  AskToCatchUp();
  for (const auto& [attempt, decide_at] : std::exchange(held_dials_, {})) {
    const bool is_wanted =
        context_.succession.is_owner() && context_.associations.connecting.contains(attempt->up.context);
    if (is_wanted) DialUnlessRivalled(*attempt, decide_at);
  }
  std::vector<AssociationRef> due;
  for (const auto& [id, association] : context_.associations.all) {
    if (association->transcript.overflowed()) {
      context_.complaints.Add("An opening exchange is too long to keep, so a successor will abort that association.");
    }
    const Socket* const socket = association->socket;
    if (association->deadline <= context_.now || (socket && socket->options.autoclose != 0s))
      due.push_back(association);
  }
  for (const AssociationRef& association : due) CheckDeadline(*association);
}

void Lifecycle::CheckDeadline(Association& association) {
  if (context_.succession.is_leaving()) return;
  if (association.deadline > context_.now) {  // RFC 6458, 8.1.8
    if (association.shut_down_here || context_.now < association.last_used + association.socket->options.autoclose)
      return;
    association.shut_down_here = context_.commons.SlotOf(association.id).closing = true;
    association.dues.ending = Ending::kShutdown;
    return context_.uplink->Note(association);
  }
  if (association.state == State::kUnclaimed) {
    // A listen is answered, and a connect is placed, only behind the backlog. That wait is not the program's.
    if (context_.ownership.is_caught_up() && !context_.calls.IsOrderingPort(association.up.local_port))
      OnOverdue(association);
  } else if (association.state == State::kRestarting) {
    End(association, {.reason = client::CloseReason::kPeerAborted}, 0);
  } else {
    context_.replays.OnDeadline(association);
  }
}

// Its peer must not go on sending to nobody. But what it has sent waits for a socket, of this program or the next.
void Lifecycle::OnOverdue(Association& unclaimed) {
  unclaimed.deadline = kNever;
  if (unclaimed.behind) {
    unclaimed.deadline = context_.now + context_.settings.claim_within;
    if (unclaimed.is_held_back()) return;
    unclaimed.behind.reset();
    return OfferToListener(unclaimed);
  }
  context_.associations.awaited.erase(&unclaimed);
  if (!unclaimed.is_ending()) {
    ++context_.counters.associations_unclaimed;
    Log("The program has no socket for the association from port {} to {}. Aborting it.", unclaimed.up.local_port,
        unclaimed.Describe());
    unclaimed.dues.ending = Ending::kAbort;
    context_.uplink->Note(unclaimed);
  }
  if (!unclaimed.down) {
    unclaimed.deadline = context_.now + kLookForEnd;
    return;
  }
  for (const client::Event& event : unclaimed.waiting) {
    if (const auto* const message = event.As<client::Message>())
      unclaimed.kept += sizeof event + message->payload.size();
  }
  if (unclaimed.kept == 0) return Abandon(unclaimed, Ending::kNone);
  if (unclaimed.inherited) return;
  size_t kept = 0;
  for (const auto& [id, each] : context_.associations.unclaimed)
    kept += each->kept + (each->kept != 0 ? sizeof *each : 0);
  if (kept > Inflow::kMostKept) Abandon(unclaimed, Ending::kNone);
}

void Lifecycle::OfferAllToListeners() {
  for (const AssociationRef& association : InReplayOrder(context_.associations.unclaimed))
    OfferToListener(*association);
}

// One that a predecessor had connected waits for a connect, unless a one-to-many socket stands for the whole port.
void Lifecycle::OfferToListener(Association& association) {
  if (context_.associations.IsFull() || association.state != State::kUnclaimed) return;
  for (Socket* const listening : context_.sockets.ListeningOn(association.up.local_port)) {
    Socket& socket = *listening;
    const bool many = socket.style == Socket::Style::kOneToMany;
    if (socket.dropped_at != kNever || !socket.CanReach(association.peers.front()) ||
        (association.up.context != 0 && !many) || !context_.associations.IsOnPortOf(association, socket)) {
      continue;
    }
    // The program's own attempt could only fail beside it, and with that its first writes.
    Association* const connecting = FindSibling(socket, association, State::kConnecting);
    if (!connecting || !context_.associations.Fits(*connecting, association)) {
      Claim(association, socket);
    } else if (connecting->ordered) {
      ClaimFor(*connecting);
    }
    return;
  }
}

void Lifecycle::Claim(Association& association, Socket& socket) {
  const AssociationRef keep = context_.associations.unclaimed.extract(association.up.association).mapped();
  association.deadline = kNever;
  context_.replays.NoteClaimed(socket);
  if (socket.style != Socket::Style::kOneToMany) {
    association.state = State::kArriving;
    socket.arrivals.push_back(keep);
    socket.pipe.Announce();
    context_.commits.OnStir();
  } else if (Association* const restarting = FindSibling(socket, association, State::kRestarting)) {
    Replace(*restarting, association, SCTP_RESTART);
  } else if (Association* const earlier = FindEarlier(socket, association)) {
    Chain(*earlier, association, socket);
  } else {
    context_.associations.Attach(association, socket);
    Open(association, SCTP_COMM_UP);
  }
}

// The program may know a peer only by its address, so it must not be shown two of its associations at once.
void Lifecycle::Chain(Association& earlier, Association& association, Socket& socket) {
  earlier.next = association.shared_from_this();
  context_.associations.unclaimed.erase(association.up.association);
  context_.associations.awaited.erase(&association);
  context_.associations.Attach(association, socket);
  association.state = State::kOpen;
  association.deadline = kNever;
  association.is_next = true;
  association.last_used = context_.now;
}

void Lifecycle::MarkLinks(Association& link) {
  for (const AssociationRef& each : context_.associations.MarkLinks(link)) {
    if (!each->is_up() || !context_.succession.is_owner()) continue;
    each->dues.transcript_changed = true;
    context_.uplink->Note(*each);
  }
}

// Two that are up show that there are several, even without their marks.
void Lifecycle::EndLinksInDoubt(Association& connecting, std::vector<AssociationRef>& fitting) {
  const auto is_elsewhere = [&](const AssociationRef& each) {
    return !context_.associations.IsOnPortOf(*each, *connecting.socket);
  };
  const auto is_rival = [&](const AssociationRef& each) { return is_elsewhere(each) && !each->is_ending(); };
  const auto is_marked = [&](const AssociationRef& each) {
    return is_elsewhere(each) && each->transcript.link() == Link::kOneOfSeveral;
  };
  const bool are_several = connecting.transcript.link() == Link::kOneOfSeveral ||
                           std::ranges::any_of(fitting, is_marked) || std::ranges::count_if(fitting, is_rival) > 1;
  if (!are_several) return;
  std::erase_if(fitting, [&](const AssociationRef& each) {
    if (!is_elsewhere(each)) return false;
    ++context_.counters.links_not_told_apart;
    context_.complaints.Add(
        fmt::format("The program has several links to {}, from ports that it does not bind. Nothing tells them apart, "
                    "so the inherited ones are shut down, and each is dialled anew. Bind their ports to keep them.",
                    each->Describe()));
    Abandon(*each, Ending::kShutdown);
    return true;
  });
}

// A one-to-many socket takes all that fit at once, so that its writes go to the latest.
bool Lifecycle::ClaimFor(Association& connecting) {
  Socket* const socket = connecting.socket;
  if (!socket) return false;
  std::vector<AssociationRef> fitting = context_.associations.Fitting(connecting, context_.gateway());
  EndLinksInDoubt(connecting, fitting);
  if (fitting.empty()) return false;
  // A send to an address must not vanish into an association that has ended. The socket takes those for their messages,
  // and the peer is dialled. But an opening exchange is first replayed, and the program then sees that end.
  const auto is_over = [](const AssociationRef& each) { return each->down && each->transcript.steps().empty(); };
  if (socket->style == Socket::Style::kOneToMany && std::ranges::all_of(fitting, is_over)) {
    for (const AssociationRef& each : fitting) {
      if (!context_.associations.IsFull()) Claim(*each, *socket);
    }
    return false;
  }
  if (socket->style != Socket::Style::kOneToMany) {
    // Only one that has ended can be an earlier association of this socket's.
    if (fitting.front()->down) context_.associations.HoldBack({fitting.begin() + 1, fitting.end()}, fitting.front());
  } else {
    for (auto each = fitting.begin(); (*each)->down && each + 1 != fitting.end() && !context_.associations.IsFull();
         ++each) {
      Chain(**each, *each[1], *socket);
    }
  }
  const AssociationRef keep = context_.associations.connecting.extract(connecting.up.context).mapped();
  context_.replays.NoteClaimed(*socket);
  context_.associations.unclaimed.erase(fitting.front()->up.association);
  Replace(connecting, *fitting.front(), SCTP_COMM_UP);
  return true;
}

// As the program has asked for them.
void Lifecycle::OrderAll() {
  std::vector<AssociationRef> all;
  for (const auto& [context, connecting] : context_.associations.connecting) all.push_back(connecting);
  std::ranges::sort(all, {}, &Association::id);
  for (const AssociationRef& connecting : all) Order(*connecting);
}

void Lifecycle::Order(Association& connecting) {
  const bool is_for_successor =
      context_.succession.is_leaving() && !connecting.for_work && connecting.dues.writes.empty();
  if (!context_.succession.is_owner() || is_for_successor) return;
  // Which associations have ended matters only for the choice among several.
  if (context_.ownership.has_long_backlog() && connecting.socket) {
    const auto is_with_its_peer = [&](const auto& entry) { return entry.second->SharesPeerWith(connecting); };
    if (std::ranges::count_if(context_.associations.all, is_with_its_peer) == 1) ClaimFor(connecting);
  }
  if (!context_.ownership.is_caught_up() || std::exchange(connecting.ordered, true)) return;
  if (ClaimFor(connecting)) return;
  DialUnlessRivalled(connecting, context_.now + kRivalAnswersWithin);
}

// A Diameter node that has yet to be replayed a peer's capabilities request takes that peer for absent, and may dial
// it. The election of RFC 6733, 5.6.4 could then end the inherited association. Such a node accepts that one, and
// withholds its answer until it knows how its own dial has gone. One that dials another peer on that host does not.
void Lifecycle::DialUnlessRivalled(Association& connecting, Instant decide_at) {
  // An inherited association that is being shut down still has the ports.
  const auto is_in_the_way = [&](const auto& entry) {
    const Association& each = *entry.second;
    return each.inherited && each.is_up() && each.is_ending() && each.up.local_port == connecting.up.local_port &&
           each.SharesPeerWith(connecting);
  };
  if (context_.now < decide_at + kShutDownWithin && std::ranges::any_of(context_.associations.all, is_in_the_way))
    return held_dials_.push_back({connecting.shared_from_this(), decide_at});
  for (const Association* const inherited : context_.associations.awaited) {
    if (!MayBeRivals(connecting, *inherited)) continue;
    if (context_.now < decide_at) return held_dials_.push_back({connecting.shared_from_this(), decide_at});
    if (inherited->is_replaying()) return FailConnect(connecting, ECONNREFUSED);
  }
  // The peer sees it, so it waits for the commit of what the program has done before.
  ++context_.commons.steps;
  context_.uplink->OrderAfterCommit([this, attempt = connecting.shared_from_this()] {
    if (context_.associations.connecting.contains(attempt->up.context)) Dial(*attempt);
  });
}

void Lifecycle::Dial(Association& connecting) {
  client::Peer peer{.port = connecting.up.peer_port};
  for (const IpAddress& ip : connecting.peers) peer.addresses.push_back(ip.ToString());
  const client::Result result =
      context_.uplink->client().Connect(peer, connecting.up.context, connecting.up.local_port, connecting.tuning);
  // Otherwise the event is on its way that makes us give it up.
  if (result.status == client::Status::kQueueFull) FailConnect(connecting, ENOBUFS);
}

// To the program, they are one association.
void Lifecycle::Replace(Association& old, Association& successor, sctp_sac_state announcement) {
  const AssociationRef keep = old.shared_from_this();
  Socket* const socket = std::exchange(old.socket, nullptr);
  const bool was_connecting = old.state == State::kConnecting;
  const Dues earlier = was_connecting ? std::exchange(old.dues, {}) : Dues{};
  old.state = State::kDetached;
  old.deadline = kNever;
  if (socket) {
    if (announcement == SCTP_RESTART) context_.associations.aftermath.Add(context_.now, keep);
    successor.id = old.id;
    successor.context = old.context;
    successor.tuning = old.tuning;
    successor.asked_for = old.asked_for;
    successor.dues.transcript_changed |= successor.transcript.TakeMarksOf(old.transcript);
    successor.shut_down_here = old.shut_down_here;
    if (socket->style == Socket::Style::kOneToOne) socket->port_in_use = successor.up.local_port;
    socket->slot.awaits_first_receive = was_connecting && successor.is_ending() && successor.has_messages();
    context_.associations.Attach(successor, *socket);
    if (was_connecting) MarkLinks(successor);
    Open(successor, announcement);
  }
  const bool takes_writes = successor.socket || successor.next;
  for (const Write& write : earlier.writes) {
    if (takes_writes) {
      context_.outflow.OnWrite(*socket, successor, write);
    } else if (write.info.sinfo_stream < successor.up.outbound_streams) {
      successor.dues.charge += successor.dues.writes.emplace_back(write).charge();
    }
  }
  // The program's first writes must be in the commit that consumes the Up.
  if (was_connecting && takes_writes) context_.outflow.Drain(*socket);
  successor.dues.ending = std::max(successor.dues.ending, earlier.ending);
  if (!socket) Abandon(successor, earlier.ending);
  context_.uplink->Note(successor);
  context_.inflow.Pump(old);
  context_.waiters.WakeConnectors(*keep, 0);
}

void Lifecycle::Open(Association& association, sctp_sac_state announcement) {
  Socket& socket = *association.socket;
  association.state = State::kOpen;
  association.behind.reset();
  association.is_next = false;
  association.deadline = kNever;
  association.last_used = context_.now;
  if (socket.style != Socket::Style::kOneToMany) socket.state = Socket::State::kConnected;
  context_.sockets.Give(socket, AssociationChange(socket, association, announcement));
  for (const IpAddress& ip : association.unreachable) {
    context_.sockets.Give(socket, AddressChange(socket, association, ip, SCTP_ADDR_UNREACHABLE));
  }
  context_.sockets.Unplug(socket);
  context_.outflow.Grant(association);
  context_.resets.Begin(association);
  context_.replays.Begin(association);
  context_.inflow.Pump(association);
}

// Its Down is consumed only once it has been replaced, or given up.
void Lifecycle::AwaitRestart(Association& association, const client::Down& down, uint64_t sequence) {
  association.state = State::kRestarting;
  association.deadline = context_.now + kRestartWithin;
  association.waiting.push_front({.what = down, .sequence = sequence});
  // It takes over the id, which a connect may have returned. Its own was never shown.
  if (const AssociationRef next = association.next; next && next->socket) {
    context_.commons.SlotOf(next->id).id = 0;
    next->socket->associations.erase(next->id);
    return Replace(association, *next, SCTP_RESTART);
  }
  std::vector<AssociationRef> later;
  for (const auto& [id, each] : context_.associations.unclaimed) {
    if (each->behind.get() == &association && each->up.local_port == association.up.local_port) later.push_back(each);
  }
  if (later.empty()) return;
  context_.associations.HoldBack({later.begin() + 1, later.end()}, later.front());
  context_.associations.unclaimed.erase(later.front()->up.association);
  Replace(association, *later.front(), SCTP_RESTART);
}

void Lifecycle::End(Association& association, const client::Down& down, uint64_t sequence) {
  Socket& socket = *association.socket;
  const AssociationRef keep = association.shared_from_this();
  const bool has_next = association.next && association.next->socket;
  if (down.reason == client::CloseReason::kPeerRestarted &&
      (has_next || !FindSibling(socket, association, State::kOpen))) {
    return AwaitRestart(association, down, sequence);
  }
  const bool graceful = down.reason == client::CloseReason::kShutdown;
  if (graceful && !association.shut_down_here) context_.sockets.Give(socket, ShutdownEvent(socket, association));
  Record last = graceful ? AssociationChange(socket, association, SCTP_SHUTDOWN_COMP)
                         : AssociationLost(socket, association, down);
  last.sequence = sequence;
  context_.sockets.Give(socket, std::move(last));
  if (socket.style != Socket::Style::kOneToMany) {
    socket.state = Socket::State::kEnded;
    // As on Linux, only the peer's shutdown is an end of file.
    const bool is_end_of_file = graceful && !association.shut_down_here;
    const int error = graceful ? 0 : ErrorFor(down.reason);
    socket.slot.early_error = error;
    const bool wants_failures = socket.slot.Wants(SCTP_SEND_FAILED) || socket.slot.Wants(SCTP_SEND_FAILED_EVENT);
    // Writes that were on their way come back first, unless there may be no gateway to ask.
    if (wants_failures && !socket.has_no_more && down.reason != client::CloseReason::kGatewayFailed) {
      CatchUp([this, keep, is_end_of_file, error] {
        Socket* const last = context_.sockets.LastOf(*keep);
        if (!last) return;
        context_.outflow.Drain(*last);
        GiveEnd(*last, is_end_of_file, error);
      });
    } else {
      GiveEnd(socket, is_end_of_file, error);
    }
  }
  context_.associations.aftermath.Add(context_.now, keep);
  Detach(association);
  context_.inflow.Pump(association);
}

void Lifecycle::GiveEnd(Socket& socket, bool is_end_of_file, int error) {
  if (!is_end_of_file) return context_.sockets.Give(socket, {.role = Record::Role::kFailure, .error = error});
  if (!std::exchange(socket.has_no_more, true)) context_.sockets.Give(socket, {Record::Role::kEnd});
}

void Lifecycle::FailConnect(Association& connecting, int error) {
  const AssociationRef keep = context_.associations.connecting.extract(connecting.up.context).mapped();
  if (Socket* const socket = connecting.socket) {
    socket->last_failure = {connecting.id, error};
    context_.sockets.Give(*socket, AssociationChange(*socket, connecting, SCTP_CANT_STR_ASSOC));
    for (const Write& write : std::exchange(connecting.dues, {}).writes) context_.outflow.FailWrite(connecting, write);
    context_.associations.aftermath.Add(context_.now, keep);
    Detach(connecting);
    if (socket->style != Socket::Style::kOneToMany) {
      socket->state = Socket::State::kFresh;
      context_.sockets.Give(*socket, {.role = Record::Role::kFailure, .error = error});
      context_.inflow.FeedNow(*socket);  // The error must be there before the socket turns writable.
      context_.sockets.Unplug(*socket);
    }
  }
  context_.waiters.WakeConnectors(*keep, error);
}

void Lifecycle::Detach(Association& association) {
  if (association.state != State::kConnecting) association.state = State::kDetached;
  association.deadline = kNever;
  association.replay.reset();
  context_.associations.awaited.erase(&association);
  if (Socket* const socket = std::exchange(association.socket, nullptr)) {
    context_.commons.SlotOf(association.id).id = 0;
    socket->associations.erase(association.id);
    socket->Publish();
  }
  Association* const next = association.next.get();
  if (next && next->is_next && next->socket && !next->socket->has_no_more) Open(*next, SCTP_COMM_UP);
}

void Lifecycle::Abandon(Association& association, Ending ending) {
  const AssociationRef keep = association.shared_from_this();
  context_.associations.unclaimed.erase(association.up.association);
  Detach(association);
  if (!association.down) association.dues.ending = std::max(association.dues.ending, ending);
  if (context_.succession.is_owner()) context_.uplink->Note(association);
  context_.inflow.Pump(association);
}

}  // namespace hitless::exec
