#include "posix/sockets.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <cstring>

namespace hitless::client {

std::unique_ptr<Sockets> Sockets::Open(const Options& options, std::string& error) {
  auto sockets = std::make_unique<Sockets>();
  for (const std::string& text : options.endpoints) {
    const std::optional<Endpoint> endpoint = Endpoint::Resolve(text, error);
    if (!endpoint) return nullptr;
    sockets->endpoints_.push_back(*endpoint);
    if (endpoint->local() || sockets->credential_) continue;
    sockets->credential_ = Credential::Load(options, error);
    if (!sockets->credential_) return nullptr;
  }
  const size_t count = options.endpoints.size();
  sockets->streams_.resize(count);
  sockets->epoll_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
  sockets->alarm_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Each write to the alarm is an edge, so it need never be read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = count}};
  if (epoll_ctl(sockets->epoll_.get(), EPOLL_CTL_ADD, sockets->alarm_.get(), &event) == 0) return sockets;
  error = std::string("cannot watch sockets: ") + std::strerror(errno);
  return nullptr;
}

void Sockets::Dial(size_t endpoint) {
  if (auto renewed = credential_ ? credential_->Renewed() : nullptr) credential_ = std::move(renewed);
  streams_[endpoint] = std::make_shared<Stream>(endpoints_[endpoint], credential_, epoll_.get(), endpoint);
  Wake();
}

void Sockets::Push(const Streams& streams) {
  for (const auto& stream : streams) {
    if (stream && stream->has_queued()) stream->Push();
  }
}

void Sockets::HangUp(size_t endpoint) {
  streams_[endpoint].reset();
  Wake();  // The library's thread has a reference too.
}

Sockets::Found Sockets::Wait(const Streams& streams, Duration timeout) {
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(timeout, 0s, 1s));
  std::array<epoll_event, 8> events;
  int count = 0;
  // Being stopped and continued interrupts the wait, and what has arrived meanwhile must be seen before any timer.
  do {
    count = epoll_wait(epoll_.get(), events.data(), events.size(), static_cast<int>(milliseconds.count()));
  } while (count < 0 && errno == EINTR);
  Found found;
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.u64 == streams.size()) {
      found.woken = woken_.exchange(false);
    } else if (const std::shared_ptr<Stream>& stream = streams[event.data.u64]) {
      stream->FinishConnecting();
      stream->Read(buffer_);
      stream->Push();
      found.news = true;
    }
  }
  return found;
}

void Sockets::Wake() {
  if (!woken_ && !woken_.exchange(true)) eventfd_write(alarm_.get(), 1);
}

void Sockets::Serve(Instant now, Core& core) {
  for (size_t endpoint = 0; endpoint < streams_.size(); ++endpoint) {
    std::shared_ptr<Stream>& stream = streams_[endpoint];
    if (!stream) continue;
    const Stream::News news = stream->TakeNews(incoming_);
    if (news.connected) core.OnConnected(now, endpoint);
    if (!incoming_.empty()) core.OnBytes(now, endpoint, incoming_);  // which may hang up
    if (!stream || !news.ended) continue;
    const std::string refusal = stream->refusal();
    refusal.empty() ? core.OnClosed(now, endpoint) : core.OnRefused(now, endpoint, refusal);
    HangUp(endpoint);
  }
}

}  // namespace hitless::client
