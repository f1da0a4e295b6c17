#include "host/admin/callers.h"

#include <fmt/core.h>
#include <sys/epoll.h>

#include <map>
#include <nlohmann/json.hpp>

#include "host/admin/request.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr size_t kMostCallers = 128;
constexpr size_t kAcceptedAtOnce = kMostCallers / 8;  // so that each is read a few times before it can be the oldest
constexpr Duration kTimeForRequest = 1s;
constexpr Duration kTimeForReply = 5s;
constexpr Duration kRestAfterFailedAccept = 100ms;

std::string BadRequest(const std::string& why) {
  const std::string body = nlohmann::json{{"error", why}}.dump();
  return fmt::format(
      "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
      body.size(), body);
}

}  // namespace

Callers::Callers(FileDescriptor listener, Admit admit, Respond respond)
    : listener_(std::move(listener)),
      ready_(epoll_create1(EPOLL_CLOEXEC)),
      admit_(std::move(admit)),
      respond_(std::move(respond)),
      bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  for (size_t index = 0; index < kAnswerers; ++index) {
    answerers_[index].emplace("admin", [this, index](std::span<Caller*> one) {
      one[0]->text = respond_(one[0]->text, one[0]->source);
      answered_[index] = true;
      eventfd_write(bell_.get(), 1);
    });
  }
  poller_.emplace("admin", std::vector{ready_.get(), bell_.get()}, [this](Instant now) { return Step(now); });
}

Instant Callers::Step(Instant now) {
  eventfd_t rings;
  eventfd_read(bell_.get(), &rings);
  for (size_t index = 0; index < kAnswerers; ++index) {
    if (answered_[index].exchange(false)) BeginReply(*std::exchange(assigned_[index], nullptr), now);
  }
  std::array<epoll_event, kMostCallers> events;
  for (int left = epoll_wait(ready_.get(), events.data(), events.size(), 0); left > 0; --left) {
    auto* const caller = static_cast<Caller*>(events[left - 1].data.ptr);  // null for the listener
    if (caller) caller->stage == Stage::kReading ? Read(*caller, now) : Write(*caller);
  }
  for (auto caller = callers_.begin(); caller != callers_.end();) {
    caller = caller->stage == Stage::kDone || caller->due <= now ? HangUp(caller) : std::next(caller);
  }
  if (now >= listens_again_at_) Listen(kNever);
  if (listens_again_at_ == kNever) Accept(now);
  Assign();
  Instant due = listens_again_at_;
  for (const Caller& caller : callers_) due = std::min(due, caller.due);
  return due;
}

void Callers::Listen(Instant rests_until) {
  listens_again_at_ = rests_until;
  epoll_event event = {.events = EPOLLIN};
  epoll_ctl(ready_.get(), rests_until == kNever ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, listener_.get(), &event);
}

void Callers::Accept(Instant now) {
  for (size_t count = 0; count < kAcceptedAtOnce; ++count) {
    SocketAddress name;
    socklen_t size = sizeof name;
    FileDescriptor accepted(accept4(listener_.get(), name.raw(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!accepted.valid()) {
      // Without a descriptor or memory the caller stays in the kernel's queue, and would wake this thread for ever.
      if (errno != EAGAIN && errno != ECONNABORTED) Listen(now + kRestAfterFailedAccept);
      return;
    }
    GuardedSocket socket(std::move(accepted));
    if (!admit_(socket.get()) || (callers_.size() == kMostCallers && !MakeRoom())) continue;
    const std::string source = name.family() == AF_UNIX ? "" : name.address().ToString();
    Heed(callers_.emplace_back(Caller{std::move(socket), source, now + kTimeForRequest}), EPOLLIN);
  }
}

// Hangs up on the oldest caller of whichever source has most. One that has not even asked goes first.
bool Callers::MakeRoom() {
  std::map<std::string_view, size_t> places;
  for (const Caller& caller : callers_) ++places[caller.source];
  const auto rank = [&](const Caller& caller) {
    return std::tuple(caller.stage != Stage::kBeingAnswered, places[caller.source], caller.stage == Stage::kReading);
  };
  const auto victim = std::max_element(callers_.begin(), callers_.end(),
                                       [&](const Caller& a, const Caller& b) { return rank(a) < rank(b); });
  if (victim->stage == Stage::kBeingAnswered) return false;
  HangUp(victim);
  return true;
}

void Callers::Read(Caller& caller, Instant now) {
  std::array<char, 16 * kKiB> buffer;
  const ssize_t count = caller.socket.Receive(buffer.data(), buffer.size());
  if (count <= 0) {
    if (count == 0 || errno != EAGAIN) caller.stage = Stage::kDone;
    return;
  }
  ScreenedRequest request = ScreenedRequest::Of(caller.text.append(buffer.data(), count));
  if (request.state == ScreenedRequest::State::kIncomplete) return;
  Heed(caller, 0);
  if (request.state == ScreenedRequest::State::kRefused) {
    caller.text = BadRequest(request.text);
    return BeginReply(caller, now);
  }
  caller.text = std::move(request.text);
  caller.stage = Stage::kWaiting;
  caller.due = kNever;
}

// One answerer is always left for another source.
void Callers::Assign() {
  for (Caller& caller : callers_) {
    const auto free = std::find(assigned_.begin(), assigned_.end(), nullptr);
    if (free == assigned_.end()) return;
    const size_t occupied = std::count_if(assigned_.begin(), assigned_.end(),
                                          [&](const Caller* other) { return other && other->source == caller.source; });
    if (caller.stage != Stage::kWaiting || occupied == kAnswerers - 1) continue;
    caller.stage = Stage::kBeingAnswered;
    answerers_[free - assigned_.begin()]->Push(*free = &caller);
  }
}

void Callers::BeginReply(Caller& caller, Instant now) {
  caller.stage = Stage::kWriting;
  caller.due = now + kTimeForReply;
  Heed(caller, EPOLLOUT);
}

void Callers::Write(Caller& caller) {
  const ssize_t count = send(caller.socket.get(), caller.text.data(), caller.text.size(), MSG_NOSIGNAL);
  if (count > 0) caller.text.erase(0, count);
  if (caller.text.empty() || (count < 0 && errno != EAGAIN)) caller.stage = Stage::kDone;
}

// Closing alone would leave it in the set while a hook, between its fork and its exec, has a copy of the descriptor.
std::list<Callers::Caller>::iterator Callers::HangUp(std::list<Caller>::iterator caller) {
  Heed(*caller, 0);
  return callers_.erase(caller);
}

void Callers::Heed(const Caller& caller, uint32_t events) const {
  epoll_event event = {.events = events, .data = {.ptr = const_cast<Caller*>(&caller)}};
  epoll_ctl(ready_.get(), events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_ADD, caller.socket.get(), &event);
}

}  // namespace hitless::host
