#include "agent/agent.h"

#include <poll.h>
#include <sys/epoll.h>

#include "preload/calls.h"

namespace hitless::exec {
namespace {

bool Receives(Operation operation) { return operation == Operation::kReceive || operation == Operation::kAccept; }

// Where a rest needs proof, a goroutine that asks for the next message must be ready to wait for it.
bool EndsWork(const Handle& handle, int flags) {
  return !TheCommons().needs_proof_of_rest || !MustNotWait(handle.descriptor, flags);
}

Result WithoutWaiting(const Handle& handle, const auto& call) {
  const int flags = fcntl(handle.descriptor, F_GETFL);
  fcntl(handle.descriptor, F_SETFL, flags | O_NONBLOCK);
  const Result result = call();
  fcntl(handle.descriptor, F_SETFL, flags);
  return result;
}

Result TryConnect(const Handle& handle, std::span<const char> addresses, sctp_assoc_t& id) {
  if (id == 0) {
    const Result begun = WithoutWaiting(handle, [&] { return ConnectTo(handle, std::as_bytes(addresses), id); });
    if (begun != -EINPROGRESS) return begun;
  }
  if (pollfd watch{handle.descriptor, POLLOUT}; poll(&watch, 1, 0) <= 0) return -EAGAIN;
  const int error = handle.slot().TakeError();
  return error != 0 ? -error : id;
}

// A close that waited for its peer would hold up all other associations.
Result SetAnyOptionButLinger(const Handle& handle, int level, int name, std::span<char> value) {
  if (linger asked{}; level == SOL_SOCKET && name == SO_LINGER && value.size() == sizeof asked) {
    std::memcpy(&asked, value.data(), sizeof asked);
    if (asked.l_onoff != 0 && asked.l_linger != 0) {
      Complain("A Go program's close does not linger. The gateway completes the shutdown.");
      std::ranges::fill(value, 0);
    }
  }
  return SetOption(handle, level, name, value.data(), value.size());
}

}  // namespace

Goroutine Agent::Pending::caller() const {
  Goroutine number = Readers::kUnnamed;
  if (data.size() == sizeof number) std::memcpy(&number, data.data(), sizeof number);
  return number;
}

Agent::Agent(Owned frames, Owned descriptors)
    : frames_(std::move(frames)), descriptors_(std::move(descriptors)), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  Watch(frames_.get(), EPOLLIN);
}

void Agent::Watch(int descriptor, uint32_t events) {
  epoll_event event{events, {.fd = descriptor}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event);
}

void Agent::ServeUntil(int other) {
  Watch(other, EPOLLIN);
  std::array<epoll_event, 64> events;
  for (bool is_done = false; !is_done; WriteReplies()) {
    const auto left = deadlines_.empty() ? Clock::duration::max() : deadlines_.begin()->first - Clock::now();
    const auto wait_ms = std::clamp<int64_t>(left / std::chrono::milliseconds(1) + 1, 0, INT32_MAX);
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), static_cast<int>(wait_ms));
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      is_done |= event.data.fd == other;
      event.data.fd == frames_.get() ? ReadRequests() : Retry(event.data.fd);
    }
    while (!deadlines_.empty() && deadlines_.begin()->first <= Clock::now()) Retry(deadlines_.begin()->second);
    NameSuspects();
  }
}

// When the program has gone, its sockets go as they would with its process: none is closed on purpose.
void Agent::ReadRequests() {
  const ssize_t size = read(frames_.get(), room_.data(), room_.size());
  if (size <= 0) {
    frames_ = Owned();
    deadlines_.clear();
    for (const auto& [descriptor, socket] : std::exchange(sockets_, {})) Owned{descriptor};
    return;
  }
  requests_.insert(requests_.end(), room_.begin(), room_.begin() + size);
  auto next = requests_.begin();
  for (RequestHeader request; std::cmp_greater_equal(requests_.end() - next, sizeof request);) {
    std::memcpy(&request, &*next, sizeof request);
    const auto data = next + sizeof request;
    if (std::cmp_less(requests_.end() - data, size_t{request.data_size} + request.ancillary_size)) break;
    const auto ancillary = data + request.data_size;
    next = ancillary + request.ancillary_size;
    Begin({request, {data, ancillary}, {ancillary, next}});
  }
  requests_.erase(requests_.begin(), next);
}

void Agent::Begin(Pending call) {
  const RequestHeader& request = call.request;
  if (request.operation == Operation::kSocket) {
    const Result opened = OpenSocket(request.arguments[0], request.arguments[1]);
    const int flags = opened >= 0 && TheCommons().needs_proof_of_rest ? kWantsGoroutines : 0;
    return Finish(call, {.result = opened, .flags = flags, .is_socket = true});
  }
  if (request.operation == Operation::kEnded) return OnEnded(std::move(call));
  const auto found = sockets_.find(request.socket);
  if (found == sockets_.end()) return Finish(call, {-EBADF});
  Socket& socket = found->second;
  const bool has_flags = request.operation == Operation::kReceive || request.operation == Operation::kSend;
  const int flags = has_flags ? request.arguments[0] : 0;
  if (Receives(request.operation) && EndsWork(socket.handle, flags)) readers_.OnAsks(call.caller(), request.socket);
  const Outcome outcome = Attempt(socket, call);
  const bool waits = outcome.result == -EAGAIN && !MustNotWait(request.socket, flags);
  waits ? Wait(socket, std::move(call)) : Finish(call, outcome);
}

void Agent::Wait(Socket& socket, Pending call) {
  timeval timeout{};
  socklen_t size = sizeof timeout;
  GetOption(socket.handle, SOL_SOCKET, Receives(call.request.operation) ? SO_RCVTIMEO : SO_SNDTIMEO, &timeout, &size);
  if (timeout.tv_sec != 0 || timeout.tv_usec != 0) {
    const auto longest = std::chrono::seconds(timeout.tv_sec) + std::chrono::microseconds(timeout.tv_usec);
    call.deadline = deadlines_.emplace_hint(deadlines_.end(), Clock::now() + longest, socket.handle.descriptor);
  }
  socket.waiting.push_back(std::move(call));
}

void Agent::Retry(int descriptor) {
  const auto found = sockets_.find(descriptor);
  if (found == sockets_.end()) return;
  found->second.waiting.remove_if([&](Pending& call) {
    const Outcome outcome = Attempt(found->second, call);
    if (outcome.result == -EAGAIN && !(call.deadline && (*call.deadline)->first <= Clock::now())) return false;
    Finish(call, outcome);
    return true;
  });
}

Agent::Outcome Agent::Attempt(Socket& socket, Pending& call) {
  const Handle& handle = socket.handle;
  const auto [first, second, third] = call.request.arguments;
  switch (call.request.operation) {
    case Operation::kListen:
      return {Ask(handle, {Call::kListen, first}).result()};
    case Operation::kAccept:
      return TryAccept(handle, first);
    case Operation::kConnect:
      return {TryConnect(handle, call.data, call.connecting)};
    case Operation::kReceive:
      return TryReceive(handle, call);
    case Operation::kSend: {
      iovec piece{call.data.data(), call.data.size()};
      const msghdr message{nullptr, 0, &piece, 1, call.ancillary.data(), call.ancillary.size()};
      return {Send(handle, message, first | MSG_DONTWAIT | MSG_NOSIGNAL)};
    }
    case Operation::kSetOption:
      return {SetAnyOptionButLinger(handle, first, second, call.data)};
    case Operation::kGetOption: {
      socklen_t size = call.data.size();
      const Result result = GetOption(handle, first, second, call.data.data(), &size);
      return {result, std::span(call.data).first(size)};
    }
    case Operation::kShutdown:
      return {Ask(handle, {Call::kShutdown, first}).result()};
    case Operation::kClose:
      return {Remove(socket)};
    default:
      return {-EOPNOTSUPP};
  }
}

void Agent::OnEnded(Pending call) {
  std::vector<Goroutine> ended(call.data.size() / sizeof(Goroutine));
  std::copy_n(call.data.begin(), ended.size() * sizeof(Goroutine), reinterpret_cast<char*>(ended.data()));
  for (const Goroutine each : ended) readers_.OnEnded(each);
  asking_for_suspects_ = std::move(call);
}

void Agent::NameSuspects() {
  const std::set<Goroutine>& all = readers_.suspects();
  if (!asking_for_suspects_ || all.empty()) return;
  std::vector<Goroutine> some(std::min<size_t>(all.size(), kMostGoroutinesInReply));
  std::copy_n(all.begin(), some.size(), some.begin());
  Finish(*asking_for_suspects_,
         {.data = {reinterpret_cast<const char*>(some.data()), some.size() * sizeof(Goroutine)}});
  asking_for_suspects_.reset();
}

Agent::Outcome Agent::TryReceive(const Handle& handle, const Pending& call) {
  const auto [flags, room, ancillary_room] = call.request.arguments;
  const bool is_idle = handle.slot().idle;
  if (!is_idle && !handle.slot().accepting && TheCommons().backlogs[handle.index].IsEmpty(handle.cookie)) {
    return {-EAGAIN};
  }
  iovec piece{room_.data(), std::min<size_t>(room, room_.size())};
  msghdr message{
      nullptr, 0, &piece, 1, ancillary_room_.data(), std::min<size_t>(ancillary_room, ancillary_room_.size())};
  const Result size = Receive(handle, message, flags | MSG_DONTWAIT);
  if (IsAtWork()) readers_.OnGiven(call.caller(), handle.descriptor, PassWorkOn());
  if (size == -EAGAIN && is_idle && !TheCommons().paused && !MustNotWait(handle.descriptor, flags)) return {-ENOTCONN};
  if (size < 0) return {size};
  return {size, std::span(room_).first(size), std::span(ancillary_room_).first(message.msg_controllen),
          message.msg_flags};
}

Agent::Outcome Agent::TryAccept(const Handle& handle, int flags) {
  socklen_t size = sizeof(SocketAddress);
  auto* const peer = reinterpret_cast<sockaddr*>(room_.data());
  const Result accepted = WithoutWaiting(handle, [&] { return Accept(handle, peer, &size, flags); });
  return {.result = accepted, .data = std::span(room_).first(size), .is_socket = true};
}

Result Agent::Remove(Socket& socket) {
  const auto removed = sockets_.extract(socket.handle.descriptor);
  for (Pending& call : socket.waiting) Finish(call, {-EBADF});
  readers_.OnClosed(socket.handle.descriptor);
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket.handle.descriptor, nullptr);
  return Close(socket.handle);
}

void Agent::Finish(Pending& call, Outcome outcome) {
  if (call.deadline) deadlines_.erase(*call.deadline);
  if (outcome.result == -EAGAIN && call.connecting != 0) outcome.result = -EINPROGRESS;
  if (outcome.is_socket && outcome.result >= 0) outcome.result = Adopt(static_cast<int>(outcome.result));
  const ReplyHeader header{static_cast<uint32_t>(outcome.data.size()),
                           static_cast<uint32_t>(outcome.ancillary.size()),
                           call.request.number,
                           static_cast<int32_t>(outcome.result),
                           outcome.flags,
                           outcome.is_socket && outcome.result >= 0};
  for (const auto part : {{reinterpret_cast<const char*>(&header), sizeof header}, outcome.data, outcome.ancillary}) {
    replies_.insert(replies_.end(), part.begin(), part.end());
  }
}

// The program takes the copy when it has the reply, so no earlier reply may wait while we do.
Result Agent::Adopt(int descriptor) {
  const std::optional<Handle> handle = Find(descriptor);
  if (!handle) return Owned{descriptor}, -ENETDOWN;
  WriteReplies();
  char mark = 0;
  iovec piece{&mark, sizeof mark};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  Enclosure enclosure;
  enclosure.Enclose(message, descriptor);
  if (const Result sent = RawSend(descriptors_.get(), &message, MSG_NOSIGNAL); sent < 0) return Owned{descriptor}, sent;
  ++handle->slot().sleepers;  // Or the sidecar would not wake us for an end that is no error.
  sockets_.emplace(descriptor, Socket{*handle});
  Watch(descriptor, EPOLLIN | EPOLLOUT | EPOLLET);
  return descriptor;
}

void Agent::WriteReplies() {
  for (iovec rest{replies_.data(), replies_.size()}; rest.iov_len != 0;) {
    const msghdr message{.msg_iov = &rest, .msg_iovlen = 1};
    const Result sent = RawSend(frames_.get(), &message, MSG_NOSIGNAL);
    if (sent < 0) break;
    rest = {static_cast<char*>(rest.iov_base) + sent, rest.iov_len - sent};
  }
  replies_.clear();
}

}  // namespace hitless::exec
