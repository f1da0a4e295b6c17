// The functions of libc that this library stands in front of. libsctp needs no more than these.
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <climits>
#include <cstdarg>

#include "preload/calls.h"
#include "preload/effects.h"
#include "preload/holds.h"

namespace {

using namespace hitless::exec;

// Calls `ours` if the descriptor is an SCTP socket, and otherwise `theirs`.
template <typename Theirs>
auto Route(int descriptor, auto&& ours, Theirs&& theirs) -> decltype(theirs()) {
  const std::optional<Handle> handle = Find(descriptor);
  if (!handle) return theirs();
  const int saved = errno;
  const Hold hold(*handle);
  const Result result = ours(*handle);
  errno = result < 0 ? static_cast<int>(-result) : saved;
  return result < 0 ? -1 : static_cast<decltype(theirs())>(result);
}

#define HITLESS_ROUTE(name, ours, descriptor, ...)                                       \
  Route(                                                                                 \
      descriptor, [&]([[maybe_unused]] const Handle& handle) -> Result { return ours; }, \
      [&] { return HITLESS_NEXT(name)(descriptor __VA_OPT__(, ) __VA_ARGS__); })

// Likewise for a call that writes. `unfenced` is the same as a system call, for when the fence would let it pass.
#define HITLESS_ROUTE_WRITE(name, ours, unfenced, descriptor, ...)      \
  Route(                                                                \
      descriptor, [&](const Handle& handle) -> Result { return ours; }, \
      [&] { return PassesFence(descriptor) ? unfenced : HITLESS_NEXT(name)(descriptor, __VA_ARGS__); })

Result ReceiveInto(const Handle& handle, const iovec* pieces, int count, int flags = 0, sockaddr* from = nullptr,
                   socklen_t* from_size = nullptr) {
  if (count < 0 || count > IOV_MAX) return -EINVAL;
  msghdr message{from, from_size ? *from_size : 0, const_cast<iovec*>(pieces), static_cast<size_t>(count)};
  const Result result = Receive(handle, message, flags);
  if (result >= 0 && from && from_size) *from_size = message.msg_namelen;
  return result;
}

Result SendFrom(const Handle& handle, const iovec* pieces, int count, int flags = 0, const sockaddr* to = nullptr,
                socklen_t to_size = 0) {
  if (count < 0 || count > IOV_MAX) return -EINVAL;
  return Send(handle, {const_cast<sockaddr*>(to), to_size, const_cast<iovec*>(pieces), static_cast<size_t>(count)},
              flags);
}

// Stops at the first that fails, which is an error only if it is the very first.
Result EachMessage(mmsghdr* messages, unsigned count, auto&& one) {
  for (unsigned done = 0; done < count; ++done) {
    const Result result = one(messages[done].msg_hdr, done);
    if (result < 0) return done == 0 ? result : done;
    messages[done].msg_len = result;
  }
  return count;
}

Result ReceiveMany(const Handle& handle, mmsghdr* messages, unsigned count, int flags, const timespec* timeout) {
  if (timeout) Complain("The timeout of recvmmsg is not honoured: it returns once it has one message.");
  const bool for_one = timeout || (flags & MSG_WAITFORONE) != 0;
  return EachMessage(messages, count, [&](msghdr& message, unsigned done) {
    return Receive(handle, message, flags | (for_one && done > 0 ? MSG_DONTWAIT : 0), /*leaves_error=*/done > 0);
  });
}

Result SendMany(const Handle& handle, mmsghdr* messages, unsigned count, int flags) {
  return EachMessage(messages, count, [&](msghdr& message, unsigned) { return Send(handle, message, flags); });
}

ssize_t NoteEnclosures(ssize_t result, msghdr* message) {
  const int saved = errno;
  for (cmsghdr* header = result < 0 ? nullptr : CMSG_FIRSTHDR(message); header; header = CMSG_NXTHDR(message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_RIGHTS) continue;
    const auto* const descriptors = reinterpret_cast<const int*>(CMSG_DATA(header));
    for (size_t i = 0; CMSG_LEN((i + 1) * sizeof(int)) <= header->cmsg_len; ++i) NoteIfOurs(descriptors[i]);
  }
  errno = saved;
  return result;
}

int Copied(int from, int to) {
  NoteCopy(from, to);
  return to;
}

// The JDK closes a socket by putting another file in its place.
int Replace(int from, int to, const auto& copy) {
  return Closing(from != to ? to : -1, [&] { return Copied(from, copy()); });
}

// A child that is about to run another program closes thousands of inherited sockets so, and must not wait for each.
// If it did have the last descriptor of one, the sidecar sees that go.
void CloseOurs(unsigned first, unsigned last) {
  const int saved = errno;
  for (int64_t each = first; HasUsedSockets() && each <= std::min<int64_t>(last, HighestDescriptor()); ++each) {
    if (const std::optional<Handle> handle = Find(static_cast<int>(each))) Close(*handle);
  }
  errno = saved;
}

int Control(decltype(&fcntl) next, int descriptor, int command, va_list arguments) {
  const int result = next(descriptor, command, va_arg(arguments, void*));
  return command == F_DUPFD || command == F_DUPFD_CLOEXEC ? Copied(descriptor, result) : result;
}

Result CountWaiting(const Handle& handle, void* count) {
  const Result size = NextSize(handle);
  if (size >= 0) *static_cast<int*>(count) = static_cast<int>(size);
  return size < 0 ? size : 0;
}

int AsMessageFlags(int file_flags) { return (file_flags & RWF_NOWAIT) != 0 ? MSG_DONTWAIT : 0; }

Result Unsupported(const char* sentence) {
  Complain(sentence);
  return -EINVAL;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int socket(int family, int type, int protocol) noexcept {
  // Without a protocol, Linux takes a sequenced-packet socket of these families for SCTP.
  const bool sctp = protocol == IPPROTO_SCTP || (protocol == 0 && (type & 0xf) == SOCK_SEQPACKET);
  if (!sctp || (family != AF_INET && family != AF_INET6) || (type & 0xf) == SOCK_RAW || !HasSidecar()) {
    return HITLESS_NEXT(socket)(family, type, protocol);
  }
  const Result result = OpenSocket(family, type);
  if (result < 0) errno = static_cast<int>(-result);
  return result < 0 ? -1 : static_cast<int>(result);
}

int bind(int fd, const sockaddr* address, socklen_t size) noexcept {
  return HITLESS_ROUTE(bind, Bind(handle, address, size), fd, address, size);
}
int listen(int fd, int backlog) noexcept {
  return HITLESS_ROUTE(listen, Ask(handle, {Call::kListen, backlog}).result(), fd, backlog);
}
int accept(int fd, sockaddr* address, socklen_t* size) {
  return HITLESS_ROUTE(accept, Accept(handle, address, size, 0), fd, address, size);
}
int accept4(int fd, sockaddr* address, socklen_t* size, int flags) {
  return HITLESS_ROUTE(accept4, Accept(handle, address, size, flags), fd, address, size, flags);
}
int connect(int fd, const sockaddr* address, socklen_t size) {
  return HITLESS_ROUTE(connect, Connect(handle, address, size), fd, address, size);
}
int getsockname(int fd, sockaddr* address, socklen_t* size) noexcept {
  return HITLESS_ROUTE(getsockname, Name(handle, false, address, size), fd, address, size);
}
int getpeername(int fd, sockaddr* address, socklen_t* size) noexcept {
  return HITLESS_ROUTE(getpeername, Name(handle, true, address, size), fd, address, size);
}
// libsctp connects through these two. A twin's connect may wait for days, so its thread must be able to be cancelled,
// which libc's own declarations would forbid.
int CancellableGet(int fd, int level, int name, void* value, socklen_t* size) __asm__("getsockopt");
int CancellableSet(int fd, int level, int name, const void* value, socklen_t size) __asm__("setsockopt");
int CancellableGet(int fd, int level, int name, void* value, socklen_t* size) {
  return HITLESS_ROUTE(getsockopt, GetOption(handle, level, name, value, size), fd, level, name, value, size);
}
int CancellableSet(int fd, int level, int name, const void* value, socklen_t size) {
  return HITLESS_ROUTE(setsockopt, SetOption(handle, level, name, value, size), fd, level, name, value, size);
}
int shutdown(int fd, int how) noexcept {
  return HITLESS_ROUTE(shutdown, (NoteClose(), Ask(handle, {Call::kShutdown, how}).result()), fd, how);
}
int close(int fd) { return HITLESS_ROUTE(close, Close(handle), fd); }

ssize_t recvfrom(int fd, void* data, size_t size, int flags, sockaddr* from, socklen_t* from_size) {
  const iovec piece{data, size};
  return HITLESS_ROUTE(recvfrom, ReceiveInto(handle, &piece, 1, flags, from, from_size), fd, data, size, flags, from,
                       from_size);
}
ssize_t recv(int fd, void* data, size_t size, int flags) {
  const iovec piece{data, size};
  return HITLESS_ROUTE(recv, ReceiveInto(handle, &piece, 1, flags), fd, data, size, flags);
}
ssize_t read(int fd, void* data, size_t size) {
  const iovec piece{data, size};
  return HITLESS_ROUTE(read, size == 0 ? 0 : ReceiveInto(handle, &piece, 1), fd, data, size);
}
ssize_t readv(int fd, const iovec* pieces, int count) {
  return HITLESS_ROUTE(readv, ReceiveInto(handle, pieces, count), fd, pieces, count);
}
ssize_t recvmsg(int fd, msghdr* message, int flags) {
  return Route(
      fd, [&](const Handle& handle) { return Receive(handle, *message, flags); },
      [&] { return NoteEnclosures(HITLESS_NEXT(recvmsg)(fd, message, flags), message); });
}
int recvmmsg(int fd, mmsghdr* messages, unsigned count, int flags, timespec* timeout) {
  return HITLESS_ROUTE(recvmmsg, ReceiveMany(handle, messages, count, flags, timeout), fd, messages, count, flags,
                       timeout);
}

// What _FORTIFY_SOURCE makes of three of those.
[[noreturn]] void __chk_fail();
ssize_t __read_chk(int fd, void* data, size_t size, size_t room) {
  if (size > room) __chk_fail();
  return read(fd, data, size);
}
ssize_t __recv_chk(int fd, void* data, size_t size, size_t room, int flags) {
  if (size > room) __chk_fail();
  return recv(fd, data, size, flags);
}
ssize_t __recvfrom_chk(int fd, void* data, size_t size, size_t room, int flags, sockaddr* from, socklen_t* from_size) {
  if (size > room) __chk_fail();
  return recvfrom(fd, data, size, flags, from, from_size);
}

ssize_t sendto(int fd, const void* data, size_t size, int flags, const sockaddr* to, socklen_t to_size) {
  const iovec piece{const_cast<void*>(data), size};
  return HITLESS_ROUTE_WRITE(sendto, SendFrom(handle, &piece, 1, flags, to, to_size),
                             CallUnfenced(SYS_sendto, fd, data, size, flags, to, to_size), fd, data, size, flags, to,
                             to_size);
}
ssize_t send(int fd, const void* data, size_t size, int flags) {
  const iovec piece{const_cast<void*>(data), size};
  return HITLESS_ROUTE_WRITE(send, SendFrom(handle, &piece, 1, flags), CallUnfenced(SYS_sendto, fd, data, size, flags),
                             fd, data, size, flags);
}
ssize_t write(int fd, const void* data, size_t size) {
  const iovec piece{const_cast<void*>(data), size};
  if (const ssize_t posted = PostToLog(fd, &piece, 1); posted >= 0) return posted;
  return HITLESS_ROUTE_WRITE(write, SendFrom(handle, &piece, 1), CallUnfenced(SYS_write, fd, data, size), fd, data,
                             size);
}
ssize_t writev(int fd, const iovec* pieces, int count) {
  if (const ssize_t posted = PostToLog(fd, pieces, count); posted >= 0) return posted;
  return HITLESS_ROUTE_WRITE(writev, SendFrom(handle, pieces, count), CallUnfenced(SYS_writev, fd, pieces, count), fd,
                             pieces, count);
}
ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  return HITLESS_ROUTE(sendmsg, Send(handle, *message, flags), fd, message, flags);
}
int sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags) {
  return HITLESS_ROUTE(sendmmsg, SendMany(handle, messages, count, flags), fd, messages, count, flags);
}

// With an offset of -1 these are readv and writev.
ssize_t preadv2(int fd, const iovec* pieces, int count, off_t offset, int flags) {
  return HITLESS_ROUTE(preadv2, offset != -1 ? -ESPIPE : ReceiveInto(handle, pieces, count, AsMessageFlags(flags)), fd,
                       pieces, count, offset, flags);
}
ssize_t preadv64v2(int fd, const iovec* pieces, int count, off64_t offset, int flags) {
  return HITLESS_ROUTE(preadv64v2, offset != -1 ? -ESPIPE : ReceiveInto(handle, pieces, count, AsMessageFlags(flags)),
                       fd, pieces, count, offset, flags);
}
ssize_t pwritev2(int fd, const iovec* pieces, int count, off_t offset, int flags) {
  return HITLESS_ROUTE(pwritev2, offset != -1 ? -ESPIPE : SendFrom(handle, pieces, count, AsMessageFlags(flags)), fd,
                       pieces, count, offset, flags);
}
ssize_t pwritev64v2(int fd, const iovec* pieces, int count, off64_t offset, int flags) {
  return HITLESS_ROUTE(pwritev64v2, offset != -1 ? -ESPIPE : SendFrom(handle, pieces, count, AsMessageFlags(flags)), fd,
                       pieces, count, offset, flags);
}

// A program that gets EINVAL from these goes on with read and write.
ssize_t sendfile(int fd, int from, off_t* offset, size_t size) noexcept {
  return HITLESS_ROUTE(sendfile, Unsupported("sendfile fails with EINVAL."), fd, from, offset, size);
}
ssize_t sendfile64(int fd, int from, off64_t* offset, size_t size) noexcept {
  return HITLESS_ROUTE(sendfile64, Unsupported("sendfile fails with EINVAL."), fd, from, offset, size);
}
ssize_t splice(int from, off64_t* from_offset, int to, off64_t* to_offset, size_t size, unsigned flags) {
  return Route(
      Find(from) ? from : to, [](const Handle&) { return Unsupported("splice fails with EINVAL."); },
      [&] { return HITLESS_NEXT(splice)(from, from_offset, to, to_offset, size, flags); });
}

int dup(int from) noexcept { return Copied(from, HITLESS_NEXT(dup)(from)); }
int dup2(int from, int to) noexcept {
  return Replace(from, to, [&] { return HITLESS_NEXT(dup2)(from, to); });
}
int dup3(int from, int to, int flags) noexcept {
  return Replace(from, to, [&] { return HITLESS_NEXT(dup3)(from, to, flags); });
}
// With either flag, the process keeps its descriptors for now.
int close_range(unsigned first, unsigned last, int flags) noexcept {
  if (flags == 0) CloseOurs(first, last);
  return HITLESS_NEXT(close_range)(first, last, flags);
}
void closefrom(int first) noexcept {
  CloseOurs(std::max(first, 0), UINT_MAX);
  HITLESS_NEXT(closefrom)(first);
}

int fcntl(int fd, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const int result = Control(HITLESS_NEXT(fcntl), fd, command, arguments);
  va_end(arguments);
  return result;
}
int fcntl64(int fd, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const int result = Control(HITLESS_NEXT(fcntl64), fd, command, arguments);
  va_end(arguments);
  return result;
}
int ioctl(int fd, unsigned long request, ...) noexcept {
  va_list arguments;
  va_start(arguments, request);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  if (request != FIONREAD) return HITLESS_NEXT(ioctl)(fd, request, argument);
  return HITLESS_ROUTE(ioctl, CountWaiting(handle, argument), fd, request, argument);
}

}  // extern "C"
#pragma GCC visibility pop
