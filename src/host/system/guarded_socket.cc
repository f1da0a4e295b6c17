#include "host/system/guarded_socket.h"

#include "host/system/impatience.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr size_t kMostEnclosed = 253;  // SCM_MAX_FD

// They are put into one socket, so that one call releases them all, and one signal ends all their waits.
void CloseEnclosed(const msghdr& message) {
  const Impatience impatience;
  int ends[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends);
  const FileDescriptor way_in(ends[0]), bin(ends[1]);
  const msghdr all{.msg_control = message.msg_control, .msg_controllen = message.msg_controllen};
  sendmsg(way_in.get(), &all, MSG_NOSIGNAL);
  const cmsghdr* const rights = CMSG_FIRSTHDR(&message);
  const int* const descriptors = reinterpret_cast<const int*>(CMSG_DATA(rights));
  for (size_t index = 0; index < (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int); ++index) close(descriptors[index]);
}

}  // namespace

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

// Without room for what is enclosed, the kernel would release it in this call.
ssize_t GuardedSocket::Receive(void* space, size_t size) {
  if (!local_) return recv(get(), space, size, 0);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostEnclosed * sizeof(int))> control;
  iovec part{space, size};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t received = recvmsg(get(), &message, MSG_CMSG_CLOEXEC);
  const cmsghdr* const enclosure = received < 0 ? nullptr : CMSG_FIRSTHDR(&message);
  if (!enclosure || enclosure->cmsg_type != SCM_RIGHTS) return received;
  CloseEnclosed(message);
  errno = EPROTO;
  return -1;
}

}  // namespace hitless::host
