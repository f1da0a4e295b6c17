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
  sockets->ready_.resize(count + 1);
  sockets->epoll_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
  sockets->alarm_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Each write to the alarm is an edge, so it need never be read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = count}};
  if (epoll_ctl(sockets->epoll_.get(), EPOLL_CTL_ADD, sockets->alarm_.get(), &event) == 0) return sockets;
  error = std::string("cannot watch sockets: ") + std::strerror(errno);
  return nullptr;
}

void Sockets::Dial(size_t endpoint) {
  if (streams_[endpoint].emplace(endpoints_[endpoint], credential_.get(), epoll_.get(), endpoint).ended()) Wake();
}

void Sockets::Write(size_t endpoint, ByteView bytes) {
  streams_[endpoint]->Write(bytes);
  if (streams_[endpoint]->ended()) Wake();
}

void Sockets::Wait(Duration timeout) {
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(timeout, 0s, 1s));
  std::array<epoll_event, 8> events;
  int count = 0;
  // Being stopped and continued interrupts the wait, and what has arrived meanwhile must be seen before any timer.
  do {
    count = epoll_wait(epoll_.get(), events.data(), events.size(), static_cast<int>(milliseconds.count()));
  } while (count < 0 && errno == EINTR);
  for (int i = 0; i < count; ++i) ready_[events[i].data.u64] = true;
}

void Sockets::Wake() {
  if (!std::exchange(woken_, true)) eventfd_write(alarm_.get(), 1);
}

void Sockets::Serve(Instant now, Core& core) {
  woken_ = false;
  for (size_t endpoint = 0; endpoint < streams_.size(); ++endpoint) {
    std::optional<Stream>& stream = streams_[endpoint];
    if (stream && ready_[endpoint]) {
      if (stream->FinishConnecting()) core.OnConnected(now, endpoint);
      const ByteView bytes = stream->Read(buffer_, plain_);
      stream->Push();
      if (!bytes.empty()) core.OnBytes(now, endpoint, bytes);  // which may hang up
    }
    ready_[endpoint] = false;
    if (!stream || !stream->ended()) continue;
    stream->refusal().empty() ? core.OnClosed(now, endpoint) : core.OnRefused(now, endpoint, stream->refusal());
    stream.reset();
  }
}

}  // namespace hitless::client
