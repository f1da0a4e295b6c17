#include "sidecar/calls.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

using Style = Socket::Style;

constexpr size_t kMostAddresses = 8;
// A listen waits for the gateway's answer, but a twin will get none until its turn comes.
constexpr Duration kOwnerWithin = 500ms;
constexpr Duration kAnswerWithin = 3s;

// A successor's socket may still have a peer's earlier associations, for their messages. The address means the latest
// of those that the program has been shown, unless an earlier one waits for its part of a replay.
Association* FindByPeer(const Socket& socket, const Endpoint& peer) {
  if (Association* const only = socket.only(); only && socket.style != Style::kOneToMany) {
    return peer.port == only->up.peer_port && only->Lists(IpOf(peer)) ? only : nullptr;
  }
  const auto rank = [](const Association& each) {
    return std::tuple(!each.is_next, each.down && each.is_replaying(), !each.down, each.up.association);
  };
  Association* found = nullptr;
  for (const auto& [id, each] : socket.associations) {
    if (each->HasPeer(peer) && (!found || rank(*each) > rank(*found))) found = each.get();
  }
  return found;
}

int CheckPeer(const Socket& socket, const std::vector<Endpoint>& peer) {
  for (const Endpoint& each : peer) {
    if (each.port == 0) return ECONNREFUSED;
    if (each.port != peer.front().port || !socket.CanReach(IpOf(each))) return EINVAL;
    if (const Association* const existing = FindByPeer(socket, each)) {
      return existing->state == Association::State::kConnecting ? EALREADY : EISCONN;
    }
  }
  return peer.empty() ? EINVAL : 0;
}

void OnName(const Socket& socket, Visit& visit) {
  if (visit.request.first == 0) return visit.caller.Give({}, ViewOf(socket.OwnName()));
  socket.last_peer ? visit.caller.Give({}, ViewOf(socket.PeersName())) : visit.caller.Finish(ENOTCONN);
}

}  // namespace

Calls::Calls(Context& context) : context_(context), started_(context.now) {}

void Calls::OnVisit(Visit visit) {
  const Request& request = visit.request;
  switch (request.call) {
    case Call::kSocket:
      return OnSocket(visit);
    case Call::kComplain:
      context_.complaints.Add({visit.argument.begin(), visit.argument.end()});
      return visit.caller.Finish();
    case Call::kFence:
      return context_.commits.OnFence(std::move(visit.caller));
    case Call::kJoin:
      if (!context_.threads.Join(visit.process)) context_.commits.OnProcessDied();
      return;
    case Call::kDone: {
      uint64_t serial = 0;
      Decoder{visit.argument}(serial);
      context_.receipts.OnDone(serial, ++context_.commons.steps);
      return visit.caller.Finish();
    }
    case Call::kConfirmCloses:
      context_.closes.CarryOutThoseOf(visit.process);
      return visit.caller.Finish();
    case Call::kExit:
      if (request.first != 0) context_.threads.Leave(visit.process);
      context_.commits.OnExit(/*has_finished=*/request.first != 0);
      return visit.caller.Finish();
    case Call::kBind:
    case Call::kListen:
    case Call::kConnect:
      context_.closes.CarryOutAll();  // A closed socket may be in the way.
      break;
    default:
      break;
  }
  Socket* const socket = context_.sockets.Find(request.socket);
  if (!socket || socket->slot.cookie != request.cookie) return visit.caller.Finish(EBADF);
  if (socket->is_close_put_off && request.call != Call::kClosed) return visit.caller.Finish(EBADF);
  if (request.call != Call::kRoom) socket->last_caller = visit.process;
  if (request.call != Call::kClosed) {
    socket->user = visit.process;
  } else if (socket->user == visit.process) {
    socket->user = 0;
  }
  OnSocketCall(*socket, visit);
}

void Calls::OnSocketCall(Socket& socket, Visit& visit) {
  const Request& request = visit.request;
  Caller& caller = visit.caller;
  switch (request.call) {
    case Call::kBind:
      return caller.Finish(context_.sockets.Bind(socket, Unpack(visit.argument), request.first));
    case Call::kListen:
      return OnListen(socket, visit);
    case Call::kAccept:
      return OnAccept(socket, visit);
    case Call::kConnect:
      return caller.Give(Connect(socket, Unpack(visit.argument), {}, /*for_work=*/request.second != 0));
    case Call::kResolve:
      return caller.Give(Resolve(socket, visit));
    case Call::kAwaitTurn:
      return OnAwaitTurn(visit);
    case Call::kAwait:
      return OnAwait(socket, visit);
    case Call::kEnd:
      OnEnding(socket, static_cast<uint16_t>(request.first), request.second);
      return caller.Finish();
    case Call::kRoom:
      return caller.Finish(context_.outflow.MakeRoom(socket, request.first, static_cast<uint16_t>(request.second)));
    case Call::kPeelOff:
      return OnPeelOff(socket, visit);
    case Call::kName:
      return OnName(socket, visit);
    case Call::kShutdown:
      return caller.Finish(Shutdown(socket, request.first));
    case Call::kClosed:
      return OnClosed(socket, visit);
    case Call::kGetOption:
    case Call::kSetOption:
      return OnOption(socket, visit);
    default:
      return caller.Finish(EOPNOTSUPP);
  }
}

void Calls::OnSocket(Visit& visit) {
  const int type = visit.request.second;
  if (type != SOCK_STREAM && type != SOCK_SEQPACKET) return visit.caller.Finish(EPROTONOSUPPORT);
  const Style style = type == SOCK_STREAM ? Style::kOneToOne : Style::kOneToMany;
  const Socket* const socket = context_.sockets.Add(visit, visit.request.first, style, {}, {});
  if (socket) socket->slot.ready.Open();
}

void Calls::OnListen(Socket& socket, Visit& visit) {
  const bool listens = socket.state == Socket::State::kListening;
  if (socket.style == Style::kPeeledOff || (!listens && socket.state != Socket::State::kFresh)) {
    return visit.caller.Finish(EINVAL);
  }
  if (visit.request.first == 0 && listens) StopListening(socket);  // RFC 6458, 3.1.3
  if (visit.request.first == 0 || listens) return visit.caller.Finish();
  if (const int error = context_.sockets.BindIfNeeded(socket)) return visit.caller.Finish(error);
  if (context_.sockets.IsPortTaken(socket, socket.port, socket.bound.front())) return visit.caller.Finish(EADDRINUSE);

  socket.state = Socket::State::kListening;
  socket.asked_at = context_.now;
  socket.Publish();
  const Instant deadline = context_.succession.is_owner() ? context_.now + kAnswerWithin : started_ + kOwnerWithin;
  if (deadline <= context_.now) return visit.caller.Finish();
  context_.waiters.Add({Waiter::For::kListening, std::move(visit.caller), deadline, &socket});
  OrderListening(socket);
  if (!context_.ownership.has_long_backlog()) return;
  context_.waiters.WakeAll(Waiter::For::kListening, 0);
  context_.lifecycle.OfferAllToListeners();
}

void Calls::OrderAllListening() {
  for (Socket& socket : context_.sockets.all()) {
    if (socket.state == Socket::State::kListening) OrderListening(socket);
  }
}

void Calls::OrderListening(Socket& socket) {
  if (!context_.succession.is_owner()) return;
  const uint64_t context = context_.NewOrderContext();
  if (!context_.uplink->client().Listen(socket.port, context, socket.options.tuning)) return;
  listening_.emplace(context, &socket);
  std::vector<uint16_t>& ports = context_.uplink->checkpoint().ports;
  if (std::ranges::find(ports, socket.port) == ports.end()) ports.push_back(socket.port);
}

bool Calls::IsOrderingPort(uint16_t port) const {
  return std::ranges::any_of(listening_, [&](const auto& entry) { return entry.second->port == port; });
}

void Calls::OnAnswered(uint64_t order, int error) {
  const auto listener = listening_.extract(order);
  if (!listener) return;
  Socket& socket = *listener.mapped();
  if (error != 0) {
    Log("The gateway will not listen on port {}: {}.", socket.port, strerror(error));
    StopListening(socket);
  }
  context_.waiters.Wake([&](const Waiter& waiter) { return waiter.socket == &socket; }, error);
  context_.lifecycle.OfferAllToListeners();
}

void Calls::StopListening(Socket& socket) {
  socket.state = Socket::State::kFresh;
  socket.Publish();
  absl::erase_if(listening_, [&](const auto& entry) { return entry.second == &socket; });
  for (const AssociationRef& arrival : std::exchange(socket.arrivals, {})) {
    if (arrival->inherited) {
      // The program has never had it, so it waits for another socket, or for a successor.
      arrival->state = Association::State::kUnclaimed;
      arrival->deadline = context_.now + context_.settings.claim_within;
      context_.associations.unclaimed.emplace(arrival->up.association, arrival);
    } else {
      context_.lifecycle.Abandon(*arrival, arrival->waiting.empty() ? Ending::kShutdown : Ending::kAbort);
    }
  }
  ReleasePort(socket.port);
}

void Calls::ReleasePort(uint16_t port) {
  if (!context_.succession.is_owner() || !context_.sockets.ListeningOn(port).empty()) return;
  if (context_.uplink->client().StopListening(port)) std::erase(context_.uplink->checkpoint().ports, port);
}

void Calls::OnAccept(Socket& socket, Visit& visit) {
  if (socket.arrivals.size() <= 1) socket.pipe.Retract(visit.enclosure.get());
  if (socket.arrivals.empty()) return visit.caller.Finish(EAGAIN);
  const AssociationRef association = socket.arrivals.front();
  const SocketAddress peer = socket.Name(association->peers.front(), association->up.peer_port);
  Socket* const child = context_.sockets.AddChild(visit, socket, Style::kOneToOne, ViewOf(peer));
  if (!child) return socket.pipe.Announce();
  socket.arrivals.pop_front();
  context_.associations.Attach(*association, *child);
  context_.lifecycle.Open(*association, SCTP_COMM_UP);
  context_.outflow.Drain(*child);  // of its plug
  context_.inflow.FeedNow(*child, /*most_messages=*/0);
  context_.inflow.Feed();
  child->slot.ready.Open();
}

Reply Calls::Connect(Socket& socket, const std::vector<Endpoint>& peer, const sctp_initmsg& init, bool for_work) {
  const bool many = socket.style == Style::kOneToMany;
  if (!many && socket.state != Socket::State::kFresh) {
    return {.error = socket.state == Socket::State::kConnecting ? EALREADY : EISCONN};
  }
  if (const int error = CheckPeer(socket, peer)) return {.error = error};
  // As on Linux. The gateway would refuse it too, but only after a send had returned.
  const auto is_peeled_off = [&](const auto& entry) {
    const Association& other = *entry.second;
    return other.socket && other.socket->style == Style::kPeeledOff && other.socket->dropped_at == kNever &&
           other.is_up() && other.up.local_port == socket.port && other.HasPeer(peer.front());
  };
  if (many && std::ranges::any_of(context_.associations.all, is_peeled_off)) return {.error = EADDRNOTAVAIL};
  if (context_.associations.IsFull()) return {.error = ENOBUFS};
  if (context_.succession.Is<Left>()) return {.error = ENETDOWN};
  const bool any_port = socket.port == 0 && !many;
  if (const int error = context_.sockets.BindIfNeeded(socket)) return {.error = error};

  const auto connecting = std::make_shared<Association>();
  connecting->state = Association::State::kConnecting;
  connecting->for_work = for_work;
  connecting->up = {.peer_port = peer.front().port,
                    .local_port = any_port ? uint16_t{0} : socket.port,
                    .outbound_streams =
                        init.sinit_num_ostreams != 0 ? init.sinit_num_ostreams : socket.options.tuning.outbound_streams,
                    .context = context_.NewOrderContext()};
  for (const Endpoint& each : std::span(peer).first(std::min(peer.size(), kMostAddresses))) {
    connecting->peers.push_back(IpOf(each));
  }
  connecting->asked_for = connecting->peers;
  const bool needs_plug = !many && !std::exchange(socket.plugged, true);
  if (!many) socket.state = Socket::State::kConnecting;
  socket.asked_at = context_.now;
  socket.slot.error = 0;
  context_.associations.Attach(*connecting, socket);
  context_.outflow.Grant(*connecting);
  context_.lifecycle.MarkLinks(*connecting);
  client::Tuning& tuning = connecting->tuning;
  tuning.outbound_streams = connecting->up.outbound_streams;
  if (init.sinit_max_instreams != 0) tuning.inbound_streams = init.sinit_max_instreams;
  if (init.sinit_max_attempts != 0) tuning.init_max_retransmissions = init.sinit_max_attempts;

  const Reply reply{.value = connecting->id, .needs_plug = needs_plug};
  context_.associations.connecting.emplace(connecting->up.context, connecting);
  context_.lifecycle.Order(*connecting);
  return reply;
}

Reply Calls::Resolve(Socket& socket, const Visit& visit) {
  sctp_initmsg init{};
  if (visit.argument.size() <= sizeof init) return {.error = EINVAL};
  std::memcpy(&init, visit.argument.data(), sizeof init);
  const std::vector<Endpoint> peer = Unpack(ByteView(visit.argument).subspan(sizeof init));
  if (peer.empty()) return {.error = EINVAL};
  const bool many = socket.style == Style::kOneToMany;
  const bool is_in_doubt = many && MayYetBeProven(context_.gateway(), socket, peer.front());
  const Association* const existing = FindByPeer(socket, peer.front());
  const bool is_proven = existing && existing->HasProven(IpOf(peer.front()));
  if (is_in_doubt && !(is_proven && !existing->down)) return {.error = EINPROGRESS};
  if (many && existing && existing->is_up() && !is_proven) {
    context_.complaints.Add(
        fmt::format("The peer at {} lists {}, but has not answered there. A send to that address fails.",
                    existing->peers.front().ToString(), IpOf(peer.front()).ToString()));
    return {.error = EADDRNOTAVAIL};
  }
  if (!existing && !many && socket.state != Socket::State::kFresh) {
    return {.error = socket.state == Socket::State::kEnded ? EPIPE : EADDRNOTAVAIL};
  }
  if (!existing && visit.request.first == 0) return {.error = EINVAL};
  const Reply reply =
      existing ? Reply{.value = existing->id} : Connect(socket, peer, init, /*for_work=*/visit.request.second != 0);
  if (reply.error == 0 && !(existing && existing->down)) {
    context_.commons.SlotOf(reply.value).peer = peer.front();
    context_.commons.HintFor(socket.index, peer.front()) = reply.value;
  }
  return reply;
}

void Calls::OnAwaitTurn(Visit& visit) {
  if (context_.ownership.is_caught_up() || context_.succession.Is<Left>()) return visit.caller.Finish();
  context_.waiters.Add({Waiter::For::kTurn, std::move(visit.caller)});
}

void Calls::OnAwait(Socket& socket, Visit& visit) {
  const auto found = socket.associations.find(visit.request.first);
  if (found != socket.associations.end() && found->second->state == Association::State::kConnecting) {
    context_.waiters.Add(
        {.what = Waiter::For::kConnection, .caller = std::move(visit.caller), .associations = {found->second}});
  } else {
    visit.caller.Finish(socket.last_failure.first == visit.request.first ? socket.last_failure.second : 0);
  }
}

void Calls::OnPeelOff(Socket& socket, Visit& visit) {
  if (socket.style != Style::kOneToMany) return visit.caller.Finish(EINVAL);
  context_.outflow.Drain(socket);
  const auto found = socket.associations.find(visit.request.first);
  if (found == socket.associations.end()) return visit.caller.Finish(EINVAL);
  Socket* const child = context_.sockets.AddChild(visit, socket, Style::kPeeledOff, {});
  if (!child) return;
  const AssociationRef association = socket.associations.extract(found).mapped();
  child->state = Socket::State::kConnected;
  context_.associations.Attach(*association, *child);

  std::deque<Record> records = socket.pipe.Recall(visit.enclosure.get());
  const auto is_its = [&](const Record& record) {
    return record.header.info.sinfo_assoc_id == association->id || record.association == association;
  };
  if (!records.empty() && is_its(records.front())) {
    child->slot.offset = socket.slot.offset.exchange(0);
    child->slot.peeked = socket.slot.peeked.exchange(false);
  }
  for (Record& record : records) (is_its(record) ? *child : socket).pipe.Push(std::move(record));
  context_.inflow.FeedNow(socket);
  context_.inflow.FeedNow(*child);
  child->slot.ready.Open();
}

// It comes behind what the program has written.
void Calls::OnEnding(Socket& socket, uint16_t flags, sctp_assoc_t id) {
  if (!socket.plugged) context_.outflow.Drain(socket);
  context_.outflow.Route(socket,
                         {.info = {.sinfo_flags = flags, .sinfo_assoc_id = id}, .step = ++context_.commons.steps});
}

// RFC 6458, 4.1.7.
int Calls::Shutdown(Socket& socket, int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return EINVAL;
  if (socket.style != Style::kOneToOne) return socket.state == Socket::State::kFresh ? ENOTCONN : 0;
  if (socket.state == Socket::State::kFresh) return ENOTCONN;
  if (socket.state == Socket::State::kListening) {
    if (how == SHUT_WR) return 0;
    StopListening(socket);
    socket.state = Socket::State::kEnded;
  }
  if (Association* const association = socket.only(); association && how != SHUT_RD) {
    association->shut_down_here = context_.commons.SlotOf(association->id).closing = true;
    if (!context_.closes.PutOffShutdown(*association)) OnEnding(socket, SCTP_EOF, association->id);
  }
  if (how != SHUT_WR) {
    context_.sockets.Give(socket, {Record::Role::kEnd});
    socket.discards = true;
    context_.inflow.FeedNow(socket);
  }
  return 0;
}

void Calls::OnOption(Socket& socket, Visit& visit) {
  OptionCall call{socket,
                  context_.commons,
                  context_.complaints,
                  context_.gateway(),
                  visit.request.first,
                  visit.request.second,
                  std::move(visit.argument)};
  if (visit.request.call == Call::kGetOption) {
    const int error = GetOption(call);
    return error != 0 ? visit.caller.Finish(error) : visit.caller.Give({}, call.value);
  }
  const client::Tuning before = socket.options.tuning;
  const int error = SetOption(call);
  socket.Publish();
  if (socket.state == Socket::State::kListening && socket.options.tuning != before) OrderListening(socket);
  visit.caller.Finish(error);
}

void Calls::OnClosed(Socket& socket, Visit& visit) {
  --socket.slot.closers;
  if (!socket.pipe.IsHungUp() || context_.succession.Is<Settling>()) return visit.caller.Finish();
  context_.outflow.Drain(socket);
  if (context_.closes.PutOff(socket)) return visit.caller.Finish();
  const linger lingering = socket.options.lingering;
  std::vector<AssociationRef> ending = Close(socket);
  if (lingering.l_onoff == 0 || lingering.l_linger == 0 || std::ranges::none_of(ending, &Association::is_up)) {
    return visit.caller.Finish();
  }
  context_.waiters.Add(
      {Waiter::For::kEnd, std::move(visit.caller), context_.now + lingering.l_linger * 1s, nullptr, std::move(ending)});
}

// RFC 6458, 3.1.5 and 8.1.4. As on Linux, to leave data unread is to abort.
std::vector<AssociationRef> Calls::Close(Socket& socket, Closing closing) {
  ++context_.commons.steps;
  context_.outflow.Drain(socket);
  // A handover keeps messages from the program, which might have read them before it closed. While one is put off,
  // the program may have had the signal too.
  const bool stopping =
      context_.succession.Is<Draining>() || (context_.ownership.is_stop_asked() && !context_.succession.is_leaving());
  const auto leave = [&](Association& association, bool has_messages) {
    using enum Association::Unread;
    if (association.unread == kLeft) return;
    if (closing == Closing::kWithAll || (stopping && has_messages)) association.unread = kToBeLeft;
  };
  for (const AssociationRef& arrival : socket.arrivals) leave(*arrival, arrival->has_messages());
  for (const auto& [id, association] : socket.associations) leave(*association, association->has_messages());
  for (const Record& record : socket.pipe.records()) {
    if (record.is_message()) leave(*record.association, /*has_messages=*/true);  // It may have ended.
  }
  if (socket.state == Socket::State::kListening) StopListening(socket);
  socket.has_no_more = true;
  std::deque<Record> unread = socket.pipe.TakeAll();
  const linger lingering = socket.options.lingering;
  // A request that an answer has passed was never offered.
  const auto was_ignored = [&](const Record& record) {
    if (!record.is_message()) return false;
    const uint64_t passed =
        context_.succession.Is<Draining>() ? record.association->transcript.answers_read_through() : 0;
    return record.sequence == 0 || record.sequence >= passed;
  };
  const bool abort = (!socket.was_closed_empty && std::ranges::any_of(unread, was_ignored)) ||
                     (lingering.l_onoff != 0 && lingering.l_linger == 0);

  std::vector<AssociationRef> ending;
  for (const auto& [id, association] : socket.associations) ending.push_back(association);
  for (const AssociationRef& association : ending) {
    const bool pointless = association->state == Association::State::kConnecting && association->dues.writes.empty();
    context_.lifecycle.Abandon(*association, abort || pointless ? Ending::kAbort : Ending::kShutdown);
    if (closing != Closing::kByCall) context_.commits.SetUnfinishedAside(*association);
    if (pointless && !context_.succession.is_owner()) context_.associations.connecting.erase(association->up.context);
  }
  for (Record& record : unread) context_.inflow.Drop(record);
  context_.waiters.Wake([&](const Waiter& waiter) { return waiter.socket == &socket; }, EBADF);
  context_.sockets.Remove(socket);
  return ending;
}

}  // namespace hitless::exec
