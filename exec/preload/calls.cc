#include "preload/calls.h"

#include <algorithm>

#include "preload/holds.h"
#include "preload/polls.h"

namespace hitless::exec {
namespace {

constexpr int kTimeouts[] = {SO_RCVTIMEO, SO_SNDTIMEO};

// These work on the Unix socket just as they should.
bool IsNative(int level, int name) {
  return level == SOL_SOCKET && (name == SO_RCVTIMEO || name == SO_SNDTIMEO || name == SO_COOKIE);
}

std::span<const std::byte> BytesAt(const void* data, size_t size) {
  return {static_cast<const std::byte*>(data), size};
}
std::span<std::byte> RoomOf(SocketAddress& address) { return std::as_writable_bytes(std::span(&address, 1)); }

// One address, without whatever follows it in the caller's buffer.
Result SizeOfOne(const sockaddr* address, socklen_t size) {
  if (!address) return -EFAULT;
  const socklen_t needed = size < sizeof(sockaddr) ? 0 : SocketAddress::SizeFor(address->sa_family);
  return needed == 0 || size < needed ? -EINVAL : Result{needed};
}

Result InheritTimeouts(const Handle& parent, Result child) {
  for (const int name : kTimeouts) {
    timeval timeout{};
    socklen_t size = sizeof timeout;
    if (child < 0 || HITLESS_NEXT(getsockopt)(parent.descriptor, SOL_SOCKET, name, &timeout, &size) != 0) continue;
    HITLESS_NEXT(setsockopt)(static_cast<int>(child), SOL_SOCKET, name, &timeout, size);
  }
  return child;
}

Result ConnectWithId(const Handle& handle, void* value, socklen_t* size) {
  sctp_getaddrs_old request{};
  if (*size < sizeof request) return -EINVAL;
  std::memcpy(&request, value, sizeof request);
  if (request.addr_num <= 0 || !request.addrs) return -EINVAL;
  sctp_assoc_t id = 0;
  const Result result = ConnectTo(handle, BytesAt(request.addrs, request.addr_num), id);
  if (result == 0 || result == -EINPROGRESS) {
    std::memcpy(value, &id, sizeof id);
    *size = sizeof id;
  }
  return result;
}

// RFC 6458, 9.2. The sidecar takes back what waits in the socket, to sort it, so nobody may read meanwhile.
Result PeelOff(const Handle& handle, int name, void* value, socklen_t* size) {
  sctp_peeloff_flags_arg_t request{};
  const socklen_t needed = name == SCTP_SOCKOPT_PEELOFF ? sizeof request.p_arg : sizeof request;
  if (*size < needed) return -EINVAL;
  std::memcpy(&request, value, needed);
  const ReadingLock lock(handle.slot());
  Answer answer = Ask(
      handle,
      {.call = Call::kPeelOff, .first = request.p_arg.associd, .enclosure = handle.descriptor, .brings_socket = true});
  const Result peeled = InheritTimeouts(handle, TakeSocket(std::move(answer), static_cast<int>(request.flags)));
  if (peeled < 0) return peeled;
  request.p_arg.sd = static_cast<int>(peeled);
  std::memcpy(value, &request, *size = needed);
  return peeled;
}

// A server uses the next three on each association that it accepts, and a successor accepts thousands. So they work on
// the shared memory, and return false if the sidecar must be asked.
bool SetEventsHere(const Handle& handle, std::span<const std::byte> wanted) {
  if (wanted.size() > sizeof(sctp_event_subscribe)) return false;
  uint32_t on = 0, off = 0;
  for (size_t i = 0; i < wanted.size(); ++i) (wanted[i] != std::byte{} ? on : off) |= BitOfEvent(SCTP_SN_TYPE_BASE + i);
  if ((on & kEventsThatNeverCome) != 0) return false;
  handle.slot().events |= on;
  handle.slot().events &= ~off;
  return true;
}

bool GetSendDefaultsHere(const Handle& handle, void* value, socklen_t* size) {
  const sctp_assoc_t id = handle.slot().only;
  if (*size < sizeof(sctp_sndrcvinfo) || !Belongs(handle, id)) return false;
  std::memcpy(value, &TheCommons().SlotOf(id).defaults, offsetof(sctp_sndrcvinfo, sinfo_assoc_id));
  *size = sizeof(sctp_sndrcvinfo);
  return true;
}

bool SetSendDefaultsHere(const Handle& handle, std::span<const std::byte> value) {
  const sctp_assoc_t id = handle.slot().only;
  sctp_sndrcvinfo info;
  if (value.size() != sizeof info || !Belongs(handle, id)) return false;
  std::memcpy(&info, value.data(), sizeof info);
  if ((info.sinfo_flags & ~kDefaultSendFlags) != 0) return false;
  TheCommons().SlotOf(id).defaults = info;
  return true;
}

}  // namespace

void CopyAddress(const SocketAddress& from, void* to, socklen_t* size) {
  if (!to || !size) return;
  std::memcpy(to, &from, std::min(*size, from.size()));
  *size = from.size();
}

void PlugIfAsked(const Handle& handle, const Reply& reply) {
  if (reply.needs_plug) Plug(handle.descriptor, RawSend);
}

Result OpenSocket(int family, int type) {
  constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
  return TakeSocket(Ask({}, {.call = Call::kSocket, .first = family, .second = type & ~kFlags, .brings_socket = true}),
                    type & kFlags);
}

Result Bind(const Handle& handle, const sockaddr* address, socklen_t size) {
  const Result one = SizeOfOne(address, size);
  return one < 0 ? one : Ask(handle, {.call = Call::kBind, .argument = BytesAt(address, one)}).result();
}

Result Accept(const Handle& handle, sockaddr* address, socklen_t* size, int flags) {
  if (handle.slot().one_to_many) return -EOPNOTSUPP;
  if ((flags & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) != 0) return -EINVAL;
  while (handle.slot().accepting) {
    if (IsAtWork() && !MustNotWait(handle.descriptor)) EndWork();
    const Result peeked = AwaitRecord(handle);
    if (peeked <= 0) return peeked < 0 ? peeked : -EINVAL;
    if (!handle.IsCurrent()) return -EBADF;
    // There is one record for all who wait, which the sidecar removes with the last of them.
    SocketAddress peer{};
    Answer answer = Ask(
        handle, {.call = Call::kAccept, .room = RoomOf(peer), .enclosure = handle.descriptor, .brings_socket = true});
    if (answer.reply.error == EAGAIN) continue;
    const Result accepted = InheritTimeouts(handle, TakeSocket(std::move(answer), flags));
    if (accepted >= 0) CopyAddress(peer, address, size);
    return accepted;
  }
  return -EINVAL;
}

// RFC 6458, 9.9. The association is known even if the call returns EINPROGRESS.
Result ConnectTo(const Handle& handle, std::span<const std::byte> addresses, sctp_assoc_t& id) {
  const Answer begun = Ask(handle, {.call = Call::kConnect, .second = IsAtWork(), .argument = addresses});
  if (begun.reply.error != 0) return begun.result();
  id = begun.reply.value;
  PlugIfAsked(handle, begun.reply);
  if (MustNotWait(handle.descriptor)) return -EINPROGRESS;
  const Result result = Ask(handle, {.call = Call::kAwait, .first = id, .interruptible = true}).result();
  if (result != -EAGAIN && result != -EINTR) handle.slot().TakeError();  // The caller has it now.
  return result == -EAGAIN ? -EINPROGRESS : std::min<Result>(result, 0);
}

Result Connect(const Handle& handle, const sockaddr* address, socklen_t size) {
  const Result one = SizeOfOne(address, size);
  sctp_assoc_t id = 0;
  return one < 0 ? one : ConnectTo(handle, BytesAt(address, one), id);
}

Result Name(const Handle& handle, bool peers, sockaddr* address, socklen_t* size) {
  if (!address || !size) return -EFAULT;
  SocketAddress name = handle.slot().names.Load()[peers ? 1 : 0];
  const Result result =
      name.size() != 0 ? 0 : Ask(handle, {.call = Call::kName, .first = peers, .room = RoomOf(name)}).result();
  if (result == 0) CopyAddress(name, address, size);
  return result;
}

Result GetOption(const Handle& handle, int level, int name, void* value, socklen_t* size) {
  if (IsNative(level, name)) return Checked(HITLESS_NEXT(getsockopt)(handle.descriptor, level, name, value, size));
  if (!size || (!value && *size != 0)) return -EFAULT;
  if (level == SOL_SCTP && name == SCTP_SOCKOPT_CONNECTX3) return ConnectWithId(handle, value, size);
  if (level == SOL_SCTP && (name == SCTP_SOCKOPT_PEELOFF || name == SCTP_SOCKOPT_PEELOFF_FLAGS)) {
    return PeelOff(handle, name, value, size);
  }
  if (level == SOL_SCTP && name == SCTP_DEFAULT_SEND_PARAM && GetSendDefaultsHere(handle, value, size)) return 0;
  const std::span room(static_cast<std::byte*>(value), std::min<size_t>(*size, kMaxArgument));
  const Answer answer = Ask(handle, {Call::kGetOption, level, name, room, room});
  if (answer.reply.error == 0) *size = answer.size;
  return answer.result();
}

Result SetOption(const Handle& handle, int level, int name, const void* value, socklen_t size) {
  if (IsNative(level, name)) return Checked(HITLESS_NEXT(setsockopt)(handle.descriptor, level, name, value, size));
  if (!value && size != 0) return -EFAULT;
  const std::span<const std::byte> argument = BytesAt(value, size);
  if (level == SOL_SCTP && (name == SCTP_SOCKOPT_CONNECTX || name == SCTP_SOCKOPT_CONNECTX_OLD)) {
    sctp_assoc_t id = 0;
    const Result result = ConnectTo(handle, argument, id);
    return result == 0 && name == SCTP_SOCKOPT_CONNECTX ? id : result;
  }
  if (level == SOL_SCTP && (name == SCTP_SOCKOPT_BINDX_ADD || name == SCTP_SOCKOPT_BINDX_REM)) {
    const int change = name == SCTP_SOCKOPT_BINDX_ADD ? SCTP_BINDX_ADD_ADDR : SCTP_BINDX_REM_ADDR;
    return Ask(handle, {.call = Call::kBind, .first = change, .argument = argument}).result();
  }
  if (level == SOL_SCTP && name == SCTP_EVENTS && SetEventsHere(handle, argument)) return 0;
  if (level == SOL_SCTP && name == SCTP_DEFAULT_SEND_PARAM && SetSendDefaultsHere(handle, argument)) return 0;
  return Ask(handle, {Call::kSetOption, level, name, argument}).result();
}

void BeforeClose(const Handle& handle) {
  const int saved = errno;
  CopyForHolders(handle);
  ++handle.slot().closers;
  errno = saved;
}

// The sidecar sees the last descriptor go in any case. This tells it that a call was the cause.
void AfterClose(const Handle& handle) {
  const int saved = errno;
  ForgetPolled(handle.descriptor);
  NoteClose();
  Ask(handle, {Call::kClosed});
  errno = saved;
}

Result Close(const Handle& handle) {
  BeforeClose(handle);
  const Result result = Checked(syscall(SYS_close, handle.descriptor));
  AfterClose(handle);
  return result;
}

}  // namespace hitless::exec
