#include "sidecar/stack.h"

namespace hitless::exec {
namespace {

using Style = Socket::Style;

constexpr size_t kMostAddresses = 8;
// Linux's ip_local_port_range.
constexpr uint16_t kFirstEphemeral = 32768, kLastEphemeral = 60999;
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

}  // namespace

void Stack::OnVisit(Visit visit) {
  last_activity_ = now_ = Now();
  const Request& request = visit.request;
  Caller& caller = visit.caller;
  if (request.call == Call::kAttach) return caller.Give({}, {}, commons_file_);
  if (request.call == Call::kSocket) return OnSocket(visit);
  if (request.call == Call::kComplain) {
    complaints_.Add({visit.argument.begin(), visit.argument.end()});
    return caller.Finish();
  }
  Socket* const socket = request.socket < sockets_.size() ? sockets_[request.socket].get() : nullptr;
  if (!socket || socket->slot.cookie != request.cookie) return caller.Finish(EBADF);
  socket->last_caller = visit.process;
  switch (request.call) {
    case Call::kBind:
      return caller.Finish(Bind(*socket, Unpack(visit.argument), request.first));
    case Call::kListen:
      return OnListen(*socket, visit);
    case Call::kAccept:
      return OnAccept(*socket, visit);
    case Call::kConnect:
      return caller.Give(Connect(*socket, Unpack(visit.argument), {}, /*for_work=*/request.second != 0));
    case Call::kResolve:
      return caller.Give(Resolve(*socket, visit));
    case Call::kAwaitTurn:
      return OnAwaitTurn(visit);
    case Call::kAwait:
      return OnAwait(*socket, visit);
    case Call::kEnd:
      OnEnding(*socket, static_cast<uint16_t>(request.first), request.second);
      return caller.Finish();
    case Call::kPeelOff:
      return OnPeelOff(*socket, visit);
    case Call::kName:
      return OnName(*socket, visit);
    case Call::kShutdown:
      return caller.Finish(Shutdown(*socket, request.first));
    case Call::kClosed:
      return OnClosed(*socket, visit);
    case Call::kGetOption:
    case Call::kSetOption:
      return OnOption(*socket, visit);
    default:
      return caller.Finish(EOPNOTSUPP);
  }
}

// The caller is answered in any case. On success it still waits until the slot is ready.
Socket* Stack::NewSocket(Visit& visit, int family, Style style, const Options& options, ByteView answer) {
  if (free_slots_.empty() && sockets_.size() < Commons::kSlots) {
    free_slots_.push_back(sockets_.size());
    sockets_.emplace_back();
    commons_.sockets_used = sockets_.size();
  }
  const bool plugged = style == Style::kOneToOne;
  // If we are short of descriptors, the last of those that were enclosed is missing.
  const bool whole = visit.request.call == Call::kSocket || visit.enclosure;
  if (!whole || free_slots_.empty() ||
      !Pipe::Prepare(commons_.sockets[free_slots_.back()], !plugged, visit.programs_end.get())) {
    visit.caller.Finish(ENFILE);
    return nullptr;
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Pipe pipe(commons_.sockets[index], visit.caller.GiveAndKeep({.value = static_cast<int>(index)}, answer));
  sockets_[index].reset(new Socket{index, commons_.sockets[index], std::move(pipe), family, style, options});
  Socket& socket = *sockets_[index];
  socket.last_caller = visit.process;
  socket.plugged = plugged;
  socket.slot.idle = true;
  socket.Publish();
  poller_.Watch(socket.pipe.descriptor(), Poller::Source::kPipe, index, Pipe::kEvents);
  return &socket;
}

Socket* Stack::NewChild(Visit& visit, const Socket& parent, Style style, ByteView answer) {
  Socket* const child = NewSocket(visit, parent.family, style, parent.options, answer);
  if (child) {
    child->bound = parent.bound;
    child->port = child->port_in_use = parent.port;
    child->port_is_chosen = true;
  }
  return child;
}

void Stack::OnSocket(Visit& visit) {
  const int type = visit.request.second;
  if (type != SOCK_STREAM && type != SOCK_SEQPACKET) return visit.caller.Finish(EPROTONOSUPPORT);
  const Style style = type == SOCK_STREAM ? Style::kOneToOne : Style::kOneToMany;
  const Socket* const socket = NewSocket(visit, visit.request.first, style, {}, {});
  if (socket) socket->slot.ready.Answer(0);
}

// RFC 6458, 3.1.2 and 9.1. The addresses are only remembered: the program's machine need not have the pair's.
int Stack::Bind(Socket& socket, const std::vector<Endpoint>& addresses, int change) {
  if (addresses.empty() || (change == 0 && socket.port != 0)) return EINVAL;
  for (const Endpoint& each : addresses) {
    const IpAddress ip = IpOf(each);
    if (!socket.CanReach(ip) || (each.port != 0 && socket.port != 0 && each.port != socket.port)) return EINVAL;
    const bool has_it = std::ranges::find(socket.bound, ip) != socket.bound.end();
    if (change == SCTP_BINDX_REM_ADDR) {
      if (socket.bound.size() <= 1 || !has_it) return socket.bound.size() <= 1 ? EBUSY : EINVAL;
      std::erase(socket.bound, ip);
      continue;
    }
    if (has_it) return EINVAL;
    if (socket.port == 0) {
      const uint16_t port = each.port != 0 ? each.port : DrawPort();
      if (port == 0 || IsPortTaken(socket, port, ip)) return EADDRINUSE;
      socket.port = socket.port_in_use = port;
      socket.port_is_chosen = each.port != 0;
      by_port_.emplace(port, &socket);
    }
    if (!IsWildcard(ip)) complaints_.Add("A socket's own addresses are not honoured: associations use the pair's.");
    socket.bound.push_back(ip);
  }
  return 0;
}

int Stack::BindIfNeeded(Socket& socket) {
  if (socket.port != 0) return 0;
  SocketAddress any{.v6 = {.sin6_family = static_cast<sa_family_t>(socket.family)}};
  return Bind(socket, {Endpoint::Of(any)}, 0);
}

uint16_t Stack::DrawPort() {
  constexpr int kTries = 1000;
  for (int tries = 0; tries < kTries; ++tries) {
    const auto port = std::uniform_int_distribution<uint16_t>(kFirstEphemeral, kLastEphemeral)(random_);
    if (!by_port_.contains(port)) return port;
  }
  return 0;
}

bool Stack::IsPortTaken(const Socket& socket, uint16_t port, const IpAddress& ip) const {
  const auto [first, last] = by_port_.equal_range(port);
  return std::any_of(first, last, [&](const auto& entry) {
    const Socket& other = *entry.second;
    const bool shared = socket.options.reuses_address && other.options.reuses_address;
    if (&other == &socket || other.dropped_at != kNever || (shared && other.state != Socket::State::kListening)) {
      return false;
    }
    return std::ranges::any_of(other.bound, [&](const IpAddress& theirs) {
      return theirs == ip || (IsWildcard(theirs) && other.CanReach(ip)) || (IsWildcard(ip) && socket.CanReach(theirs));
    });
  });
}

void Stack::OnListen(Socket& socket, Visit& visit) {
  const bool listens = socket.state == Socket::State::kListening;
  if (socket.style == Style::kPeeledOff || (!listens && socket.state != Socket::State::kFresh)) {
    return visit.caller.Finish(EINVAL);
  }
  if (visit.request.first == 0 && listens) StopListening(socket);  // RFC 6458, 3.1.3
  if (visit.request.first == 0 || listens) return visit.caller.Finish();
  if (const int error = BindIfNeeded(socket)) return visit.caller.Finish(error);
  if (IsPortTaken(socket, socket.port, socket.bound.front())) return visit.caller.Finish(EADDRINUSE);

  socket.state = Socket::State::kListening;
  socket.asked_at = now_;
  socket.Publish();
  const Instant deadline = is_owner() ? now_ + kAnswerWithin : started_ + kOwnerWithin;
  if (deadline <= now_) return visit.caller.Finish();
  waiters_.push_back({Waiter::For::kListening, std::move(visit.caller), deadline, &socket});
  OrderListening(socket);
}

void Stack::OrderListening(Socket& socket) {
  if (!is_owner()) return;
  const uint64_t context = random_() | 1;
  if (!uplink_->client().Listen(socket.port, context, socket.options.tuning)) return;
  listening_.emplace(context, &socket);
  if (std::ranges::find(will_.ports, socket.port) == will_.ports.end()) will_.ports.push_back(socket.port);
}

void Stack::OnListening(Socket& socket, int error) {
  if (error != 0) {
    Log("The gateway will not listen on port {}: {}.", socket.port, strerror(error));
    StopListening(socket);
  }
  Wake([&](const Waiter& waiter) { return waiter.socket == &socket; }, error);
  for (const auto& [id, association] : std::map(unclaimed_)) OfferToListener(*association);
}

void Stack::StopListening(Socket& socket) {
  socket.state = Socket::State::kFresh;
  socket.Publish();
  absl::erase_if(listening_, [&](const auto& entry) { return entry.second == &socket; });
  for (const AssociationRef& arrival : std::exchange(socket.arrivals, {})) {
    Abandon(*arrival, arrival->waiting.empty() ? Ending::kShutdown : Ending::kAbort);
  }
  ReleasePort(socket.port);
}

void Stack::OnAccept(Socket& socket, Visit& visit) {
  if (socket.arrivals.size() <= 1) socket.pipe.Retract(visit.enclosure.get());
  if (socket.arrivals.empty()) return visit.caller.Finish(EAGAIN);
  const AssociationRef association = socket.arrivals.front();
  const SocketAddress peer = socket.Name(association->peers.front(), association->up.peer_port);
  Socket* const child = NewChild(visit, socket, Style::kOneToOne, ViewOf(peer));
  if (!child) return socket.pipe.Announce();
  socket.arrivals.pop_front();
  Attach(*association, *child);
  Open(*association, SCTP_COMM_UP);
  Drain(*child);  // of its plug
  FeedPipes();
  child->slot.ready.Answer(0);
}

Reply Stack::Connect(Socket& socket, const std::vector<Endpoint>& peer, const sctp_initmsg& init, bool for_work) {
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
  if (many && std::ranges::any_of(associations_, is_peeled_off)) return {.error = EADDRNOTAVAIL};
  if (IsFull()) return {.error = ENOBUFS};
  if (phase_ == Phase::kLeft) return {.error = ENETDOWN};
  const bool any_port = socket.port == 0 && !many;
  if (const int error = BindIfNeeded(socket)) return {.error = error};

  const auto connecting = std::make_shared<Association>();
  connecting->state = Association::State::kConnecting;
  connecting->for_work = for_work;
  connecting->up = {.peer_port = peer.front().port,
                    .local_port = any_port ? uint16_t{0} : socket.port,
                    .outbound_streams =
                        init.sinit_num_ostreams != 0 ? init.sinit_num_ostreams : socket.options.tuning.outbound_streams,
                    .context = random_() | 1};
  for (const Endpoint& each : std::span(peer).first(std::min(peer.size(), kMostAddresses))) {
    connecting->peers.push_back(IpOf(each));
  }
  const bool needs_plug = !many && !std::exchange(socket.plugged, true);
  if (!many) socket.state = Socket::State::kConnecting;
  socket.asked_at = now_;
  socket.slot.error = 0;
  Attach(*connecting, socket);
  connecting->transcript.SetRank(RankOf(*connecting));
  client::Tuning& tuning = connecting->tuning;
  tuning.outbound_streams = connecting->up.outbound_streams;
  if (init.sinit_max_instreams != 0) tuning.inbound_streams = init.sinit_max_instreams;
  if (init.sinit_max_attempts != 0) tuning.init_max_retransmissions = init.sinit_max_attempts;

  const Reply reply{.value = connecting->id, .needs_plug = needs_plug};
  connecting_.emplace(connecting->up.context, connecting);
  Order(*connecting);
  return reply;
}

Reply Stack::Resolve(Socket& socket, const Visit& visit) {
  sctp_initmsg init{};
  if (visit.argument.size() <= sizeof init) return {.error = EINVAL};
  std::memcpy(&init, visit.argument.data(), sizeof init);
  const std::vector<Endpoint> peer = Unpack(ByteView(visit.argument).subspan(sizeof init));
  if (peer.empty()) return {.error = EINVAL};
  const Association* const existing = FindByPeer(socket, peer.front());
  if (!existing && socket.style != Style::kOneToMany && socket.state != Socket::State::kFresh) {
    return {.error = socket.state == Socket::State::kEnded ? EPIPE : EADDRNOTAVAIL};
  }
  if (!existing && visit.request.first == 0) return {.error = EINVAL};
  const Reply reply =
      existing ? Reply{.value = existing->id} : Connect(socket, peer, init, /*for_work=*/visit.request.second != 0);
  if (reply.error == 0 && !(existing && existing->down)) {
    commons_.SlotOf(reply.value).peer = peer.front();
    commons_.HintFor(socket.index, peer.front()) = reply.value;
  }
  return reply;
}

void Stack::OnAwaitTurn(Visit& visit) {
  if (caught_up_ || phase_ == Phase::kLeft) return visit.caller.Finish();
  waiters_.push_back({Waiter::For::kTurn, std::move(visit.caller)});
}

void Stack::OnAwait(Socket& socket, Visit& visit) {
  const auto found = socket.associations.find(visit.request.first);
  if (found != socket.associations.end() && found->second->state == Association::State::kConnecting) {
    waiters_.push_back(
        {.what = Waiter::For::kConnection, .caller = std::move(visit.caller), .associations = {found->second}});
  } else {
    visit.caller.Finish(socket.last_failure.first == visit.request.first ? socket.last_failure.second : 0);
  }
}

void Stack::OnPeelOff(Socket& socket, Visit& visit) {
  if (socket.style != Style::kOneToMany) return visit.caller.Finish(EINVAL);
  Drain(socket);
  const auto found = socket.associations.find(visit.request.first);
  if (found == socket.associations.end()) return visit.caller.Finish(EINVAL);
  Socket* const child = NewChild(visit, socket, Style::kPeeledOff, {});
  if (!child) return;
  const AssociationRef association = socket.associations.extract(found).mapped();
  child->state = Socket::State::kConnected;
  Attach(*association, *child);

  std::deque<Record> records = socket.pipe.Recall(visit.enclosure.get());
  const auto is_its = [&](const Record& record) {
    return record.header.info.sinfo_assoc_id == association->id || record.association == association;
  };
  if (!records.empty() && is_its(records.front())) child->slot.offset = socket.slot.offset.exchange(0);
  for (Record& record : records) (is_its(record) ? *child : socket).pipe.Push(std::move(record));
  feedable_.insert({&socket, child});
  FeedPipes();
  child->slot.ready.Answer(0);
}

void Stack::OnName(const Socket& socket, Visit& visit) const {
  const Association* const association = socket.style == Style::kOneToMany ? nullptr : socket.only();
  if (visit.request.first != 0) {
    const std::optional<Endpoint>& peer = socket.last_peer;
    if (!peer) return visit.caller.Finish(ENOTCONN);
    return visit.caller.Give({}, ViewOf(socket.Name(IpOf(*peer), peer->port)));
  }
  const SocketAddress any{.v6 = {.sin6_family = static_cast<sa_family_t>(socket.family)}};
  IpAddress ip = socket.bound.empty() ? IpOf(Endpoint::Of(any)) : socket.bound.front();
  for (const IpAddress& local : association ? association->locals : std::vector<IpAddress>()) {
    if (local.family() != association->peers.front().family()) continue;
    ip = local;
    break;
  }
  visit.caller.Give({}, ViewOf(socket.Name(ip, socket.port_in_use)));
}

// It comes behind what the program has written.
void Stack::OnEnding(Socket& socket, uint16_t flags, sctp_assoc_t id) {
  if (!socket.plugged) Drain(socket);
  Route(socket, {{.sinfo_flags = flags, .sinfo_assoc_id = id}});
}

// RFC 6458, 4.1.7.
int Stack::Shutdown(Socket& socket, int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return EINVAL;
  if (socket.style != Style::kOneToOne) return socket.state == Socket::State::kFresh ? ENOTCONN : 0;
  if (socket.state == Socket::State::kFresh) return ENOTCONN;
  if (socket.state == Socket::State::kListening) {
    if (how == SHUT_WR) return 0;
    StopListening(socket);
    socket.state = Socket::State::kEnded;
  }
  if (Association* const association = socket.only(); association && how != SHUT_RD) {
    association->shut_down_here = commons_.SlotOf(association->id).closing = true;
    OnEnding(socket, SCTP_EOF, association->id);
  }
  if (how != SHUT_WR) {
    Give(socket, {Record::Role::kEnd});
    socket.discards = true;
    FeedPipes();
  }
  return 0;
}

void Stack::OnOption(Socket& socket, Visit& visit) {
  OptionCall call{socket, commons_, complaints_, visit.request.first, visit.request.second, std::move(visit.argument)};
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

void Stack::OnClosed(Socket& socket, Visit& visit) {
  --socket.slot.closers;
  if (!socket.pipe.IsHungUp() || phase_ == Phase::kSettling) return visit.caller.Finish();
  const linger lingering = socket.options.lingering;
  std::vector<AssociationRef> ending = Close(socket);
  if (lingering.l_onoff == 0 || lingering.l_linger == 0 || std::ranges::none_of(ending, &Association::is_up)) {
    return visit.caller.Finish();
  }
  waiters_.push_back(
      {Waiter::For::kEnd, std::move(visit.caller), now_ + lingering.l_linger * 1s, nullptr, std::move(ending)});
}

// RFC 6458, 3.1.5 and 8.1.4. As on Linux, to leave data unread is to abort.
std::vector<AssociationRef> Stack::Close(Socket& socket, bool bequeath) {
  Drain(socket);
  // A handover keeps messages from the program, which might have read them before it closed. While one is put off,
  // the program may have had the signal too.
  const bool stopping = phase_ == Phase::kDraining || (stop_asked_ && phase_ < Phase::kDraining);
  const auto leave = [&](Association& association, bool has_messages) {
    if (bequeath || (stopping && has_messages)) association.unread = Association::Unread::kToBeLeft;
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
    const uint64_t passed = phase_ == Phase::kDraining ? record.association->transcript.answers_read_through() : 0;
    return record.sequence == 0 || record.sequence >= passed;
  };
  const bool abort = std::ranges::any_of(unread, was_ignored) || (lingering.l_onoff != 0 && lingering.l_linger == 0);

  std::vector<AssociationRef> ending;
  for (const auto& [id, association] : socket.associations) ending.push_back(association);
  for (const AssociationRef& association : ending) {
    const bool pointless = association->state == Association::State::kConnecting && association->dues.writes.empty();
    Abandon(*association, abort || pointless ? Ending::kAbort : Ending::kShutdown);
    if (pointless && !is_owner()) connecting_.erase(association->up.context);
  }
  for (Record& record : unread) {
    if (record.is_message() && is_owner()) GiveUp(*record.association, record.payload.size());
    record.role = Record::Role::kSilent;
    OnRead(record);
  }
  Wake([&](const Waiter& waiter) { return waiter.socket == &socket; }, EBADF);
  for (auto* const set : {&readable_, &feedable_, &unread_, &backed_up_, &held_}) set->erase(&socket);
  const auto [first, last] = by_port_.equal_range(socket.port);
  const auto entry = std::find_if(first, last, [&](const auto& each) { return each.second == &socket; });
  if (entry != last) by_port_.erase(entry);
  socket.slot.cookie = 0;
  free_slots_.push_back(socket.index);
  sockets_[socket.index].reset();
  return ending;
}

void Stack::Wake(const std::function<bool(const Waiter&)>& which, int error) {
  std::erase_if(waiters_, [&](Waiter& waiter) {
    if (!which(waiter)) return false;
    waiter.caller.Finish(error);
    return true;
  });
}

}  // namespace hitless::exec
