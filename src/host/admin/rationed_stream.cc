#include "host/admin/rationed_stream.h"

#include <poll.h>

#include "host/system/clock.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr Duration kTimeForRequest = 1s;
constexpr Duration kTimeForReply = 5s;

bool Await(int socket, short event, Instant due) {
  const Duration left = due - Now();
  pollfd watched = {.fd = socket, .events = event};
  return left > 0s && poll(&watched, 1, static_cast<int>(left / 1ms)) > 0;
}

// A Unix socket has neither an address nor a port.
void Name(int socket, decltype(getsockname) get_name, std::string& ip, int& port) {
  SocketAddress name;
  socklen_t size = sizeof name;
  if (get_name(socket, name.raw(), &size) != 0 || name.family() == AF_UNIX) return;
  ip = name.address().ToString();
  port = name.port();
}

}  // namespace

RationedStream::RationedStream(int socket, size_t max_request_size)
    : socket_(socket), bytes_left_(max_request_size), request_due_(Now() + kTimeForRequest) {}

bool RationedStream::is_readable() const { return bytes_left_ > 0 && Await(socket_, POLLIN, request_due_); }

bool RationedStream::is_writable() const { return Await(socket_, POLLOUT, reply_due_.value_or(Now() + kTimeForReply)); }

ssize_t RationedStream::read(char* bytes, size_t size) {
  if (!is_readable()) return -1;
  const ssize_t count = recv(socket_, bytes, std::min(size, bytes_left_), MSG_DONTWAIT);
  if (count > 0) bytes_left_ -= static_cast<size_t>(count);
  return count;
}

ssize_t RationedStream::write(const char* bytes, size_t size) {
  if (!reply_due_) reply_due_ = Now() + kTimeForReply;
  // In places the library takes a short write for a whole one.
  for (size_t written = 0; written < size;) {
    const ssize_t count =
        is_writable() ? send(socket_, bytes + written, size - written, MSG_DONTWAIT | MSG_NOSIGNAL) : -1;
    if (count < 0) return -1;
    written += static_cast<size_t>(count);
  }
  return static_cast<ssize_t>(size);
}

void RationedStream::get_remote_ip_and_port(std::string& ip, int& port) const { Name(socket_, getpeername, ip, port); }

void RationedStream::get_local_ip_and_port(std::string& ip, int& port) const { Name(socket_, getsockname, ip, port); }

}  // namespace hitless::host
