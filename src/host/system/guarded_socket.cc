#include "host/system/guarded_socket.h"

#include "host/system/impatience.h"
#include "host/system/socket.h"

namespace hitless::host {

GuardedSocket::GuardedSocket(FileDescriptor socket) : socket_(std::move(socket)) {
  int domain = AF_UNSPEC;
  socklen_t size = sizeof domain;
  getsockopt(get(), SOL_SOCKET, SO_DOMAIN, &domain, &size);
  local_ = domain == AF_UNIX;
  if (local_) SetOption(get(), SOL_SOCKET, SO_OOBINLINE, 1);  // Or a read would drop an urgent byte's enclosure.
}

GuardedSocket::~GuardedSocket() {
  if (!local_ || !socket_.valid()) return;
  const Impatience impatience;
  socket_ = FileDescriptor();
}

// What is enclosed stays in the connection until that is closed. A read would release it, with nothing to end the wait.
// Nor may it become a descriptor of ours: to close one of FUSE waits for its server, in spite of any signal.
ssize_t GuardedSocket::Receive(void* space, size_t size) {
  if (!local_) return recv(get(), space, size, 0);
  iovec part{space, size};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  const ssize_t waiting = recvmsg(get(), &message, MSG_PEEK);
  if (waiting <= 0) return waiting;
  if (!(message.msg_flags & MSG_CTRUNC)) return recv(get(), space, static_cast<size_t>(waiting), 0);
  errno = EPROTO;
  return -1;
}

}  // namespace hitless::host
