#include "host/streams/carrier.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

namespace hitless::host {

bool SocketCarrier::HasFailed() {
  if (errno == ETIMEDOUT || errno == EHOSTUNREACH || errno == ENETUNREACH) has_timed_out_ = true;
  return errno != EAGAIN && errno != EINTR;
}

Carrier::Received SocketCarrier::Receive(std::span<uint8_t> space) {
  const ssize_t size = socket_.Receive(space.data(), space.size());
  if (size <= 0) return {.ended = size == 0 || HasFailed()};
  return {.bytes = space.first(static_cast<size_t>(size)), .drained = size < std::ssize(space)};
}

size_t SocketCarrier::Unread() const {
  int unread = 0;
  return ioctl(socket_.get(), FIONREAD, &unread) != 0 ? 0 : static_cast<size_t>(unread);
}

std::optional<size_t> SocketCarrier::Send(ByteView bytes) {
  const ssize_t written = bytes.empty() ? 0 : send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (written < 0 && HasFailed()) return std::nullopt;
  return static_cast<size_t>(std::max<ssize_t>(written, 0));
}

void SocketCarrier::ShutDown() { shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace hitless::host
