#include "sidecar/socket_table.h"

namespace hitless::exec {
namespace {

using Style = Socket::Style;

// Linux's ip_local_port_range.
constexpr uint16_t kFirstEphemeral = 32768, kLastEphemeral = 60999;

}  // namespace

SocketTable::~SocketTable() {
  for (Socket& socket : all()) {
    socket.pipe.AddToBacklog();
    for (const auto& [id, association] : socket.associations) commons_.SlotOf(id).id = 0;
  }
}

Socket* SocketTable::Add(Visit& visit, int family, Style style, const Options& options, ByteView answer) {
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
  Pipe pipe(commons_, index, visit.caller.GiveAndKeep({.value = static_cast<int>(index)}, answer));
  sockets_[index].reset(new Socket{index, commons_.sockets[index], std::move(pipe), family, style, options});
  Socket& socket = *sockets_[index];
  socket.last_caller = socket.user = visit.process;
  socket.plugged = plugged;
  socket.slot.idle = true;
  socket.Publish();
  poller_.Watch(socket.pipe.descriptor(), Poller::Source::kPipe, index, Pipe::kEvents);
  return &socket;
}

Socket* SocketTable::AddChild(Visit& visit, const Socket& parent, Style style, ByteView answer) {
  Socket* const child = Add(visit, parent.family, style, parent.options, answer);
  if (child) {
    child->slot.events = parent.slot.events.load();
    child->bound = parent.bound;
    child->port = child->port_in_use = parent.port;
    child->port_is_chosen = true;
  }
  return child;
}

void SocketTable::Remove(Socket& socket) {
  for (auto* const list : {&readable, &unread, &backed_up, &held}) list->erase(&socket);
  if (socket.awaits_feeding) std::erase(to_feed_, socket.index);
  const auto [first, last] = by_port_.equal_range(socket.port);
  const auto entry = std::find_if(first, last, [&](const auto& each) { return each.second == &socket; });
  if (entry != last) by_port_.erase(entry);
  socket.slot.cookie = 0;
  socket.pipe.AddToBacklog();
  free_slots_.push_back(socket.index);
  sockets_[socket.index].reset();
}

std::vector<std::reference_wrapper<Socket>> SocketTable::all() const {
  std::vector<std::reference_wrapper<Socket>> all;
  for (const std::unique_ptr<Socket>& each : sockets_) {
    if (each) all.emplace_back(*each);
  }
  return all;
}

Socket* SocketTable::LastOf(const Association& association) const {
  if (!association.last_socket) return nullptr;
  const auto [index, cookie] = *association.last_socket;
  Socket* const socket = sockets_[index].get();
  return socket && socket->slot.cookie == cookie && !socket->has_no_more ? socket : nullptr;
}

// RFC 6458, 3.1.2 and 9.1. The addresses are only remembered: the program's machine need not have the pair's.
int SocketTable::Bind(Socket& socket, const std::vector<Endpoint>& addresses, int change) {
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

int SocketTable::BindIfNeeded(Socket& socket) {
  if (socket.port != 0) return 0;
  SocketAddress any{.v6 = {.sin6_family = static_cast<sa_family_t>(socket.family)}};
  return Bind(socket, {Endpoint::Of(any)}, 0);
}

uint16_t SocketTable::DrawPort() {
  constexpr int kTries = 1000;
  for (int tries = 0; tries < kTries; ++tries) {
    const auto port = std::uniform_int_distribution<uint16_t>(kFirstEphemeral, kLastEphemeral)(random_);
    if (!by_port_.contains(port)) return port;
  }
  return 0;
}

bool SocketTable::IsPortTaken(const Socket& socket, uint16_t port, const IpAddress& ip) const {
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

std::vector<Socket*> SocketTable::ListeningOn(uint16_t port) const {
  std::vector<Socket*> listening;
  for (auto [entry, last] = by_port_.equal_range(port); entry != last; ++entry) {
    if (entry->second->state == Socket::State::kListening) listening.push_back(entry->second);
  }
  return listening;
}

void SocketTable::Give(Socket& socket, Record record) {
  if (socket.discards && record.role != Record::Role::kEnd) record.role = Record::Role::kSilent;
  if (record.association) ++record.association->records;
  socket.pipe.Push(std::move(record));
  if (!socket.awaits_room) QueueForFeeding(socket);
}

void SocketTable::QueueForFeeding(Socket& socket, bool first) {
  if (std::exchange(socket.awaits_feeding, true)) return;
  first ? to_feed_.push_front(socket.index) : to_feed_.push_back(socket.index);
}

Socket* SocketTable::TakeNextToFeed() {
  if (to_feed_.empty()) return nullptr;
  Socket* const socket = sockets_[to_feed_.front()].get();
  to_feed_.pop_front();
  socket->awaits_feeding = false;
  return socket;
}

size_t SocketTable::Feed(Socket& socket, size_t most_messages, bool takes_suspects) {
  const Pipe::Fed fed = socket.pipe.Feed(most_messages, takes_suspects);
  WakePollers();
  if (socket.pipe.has_unread()) unread.insert(&socket);
  if (socket.pipe.next_unwritten() && !fed.is_full) QueueForFeeding(socket);
  if (fed.is_full != std::exchange(socket.awaits_room, fed.is_full)) {
    const uint32_t events = Pipe::kEvents | (fed.is_full ? +EPOLLOUT : 0);
    poller_.Watch(socket.pipe.descriptor(), Poller::Source::kPipe, socket.index, events);
  }
  return fed.messages;
}

// The events may be those of an earlier socket in this slot.
void SocketTable::OnEvents(Instant now, Socket& socket, uint32_t events) {
  if ((events & EPOLLOUT) != 0) QueueForFeeding(socket);
  if ((events & EPOLLIN) != 0) readable.insert(&socket);
  if ((events & (EPOLLRDHUP | EPOLLHUP)) == 0 || !socket.pipe.IsHungUp()) return;
  socket.pipe.AddToBacklog();  // Its number may be another file's by now.
  socket.dropped_at = std::min(socket.dropped_at, now);
  if (AnyOf([](const Socket& each) { return each.dropped_at == kNever; })) return;
  for (Socket& each : all()) each.went_with_all = true;
}

// A poll that something else has ended leaves its caller here.
void SocketTable::AwaitInput(Visit& visit) {
  constexpr size_t kMostPollers = 64;
  WakePollers();
  if (pollers_.size() == kMostPollers) pollers_.erase(pollers_.begin());
  if (static_cast<uint32_t>(visit.request.first) == feeds_polled_) pollers_.push_back(std::move(visit.caller));
}

void SocketTable::WakePollers() {
  if (const uint32_t feeds = commons_.feeds; std::exchange(feeds_polled_, feeds) != feeds) pollers_.clear();
}

void SocketTable::Unplug(Socket& socket) {
  if (std::exchange(socket.plugged, false)) readable.insert(&socket);
}

}  // namespace hitless::exec
