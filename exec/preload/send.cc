#include <sys/mman.h>

#include <csignal>

#include "preload/calls.h"
#include "preload/pieces.h"

namespace hitless::exec {
namespace {

using Cell = WriteOutbox::Cell;
using Receipt = WriteOutbox::Receipt;

constexpr int kEndings = SCTP_EOF | SCTP_ABORT;
constexpr size_t kMaxDestinations = 8;

// What the caller says about a message, beside its bytes (RFC 6458, 5.3).
struct Directions {
  std::optional<sctp_sndrcvinfo> info;
  bool has_lifetime = false;
  // As Call::kResolve takes them.
  struct {
    sctp_initmsg init{};
    std::array<std::byte, kMaxDestinations * sizeof(SocketAddress)> addresses{};
  } peer;
  size_t addresses_size = 0;
  std::optional<Endpoint> destination;

  void Add(const SocketAddress& address) {
    if (addresses_size + address.size() > peer.addresses.size()) return;
    std::memcpy(&peer.addresses[addresses_size], &address, address.size());
    addresses_size += address.size();
  }
};

template <typename T>
bool Read(const cmsghdr& header, T& value) {
  if (header.cmsg_len != CMSG_LEN(sizeof value)) return false;
  std::memcpy(&value, CMSG_DATA(&header), sizeof value);
  return true;
}

bool ReadAncillary(const cmsghdr& header, Directions& directions) {
  const uint16_t port = htons(directions.destination.value_or(Endpoint{}).port);
  switch (header.cmsg_type) {
    case SCTP_INIT:
      return Read(header, directions.peer.init);
    case SCTP_SNDRCV:
      return Read(header, directions.info.emplace());
    case SCTP_SNDINFO: {
      sctp_sndinfo info{};
      if (!Read(header, info)) return false;
      directions.info = {.sinfo_stream = info.snd_sid,
                         .sinfo_flags = info.snd_flags,
                         .sinfo_ppid = info.snd_ppid,
                         .sinfo_context = info.snd_context,
                         .sinfo_assoc_id = info.snd_assoc_id};
      return true;
    }
    case SCTP_PRINFO: {
      sctp_prinfo info{};
      const bool valid = Read(header, info) && (info.pr_policy & ~SCTP_PR_SCTP_MASK) == 0;
      directions.has_lifetime = info.pr_policy != SCTP_PR_SCTP_NONE;
      return valid;
    }
    case SCTP_DSTADDRV4:
    case SCTP_DSTADDRV6: {
      SocketAddress address{.v6 = {.sin6_port = port}};
      address.any.sa_family = header.cmsg_type == SCTP_DSTADDRV4 ? AF_INET : AF_INET6;
      if (!(header.cmsg_type == SCTP_DSTADDRV4 ? Read(header, address.v4.sin_addr)
                                               : Read(header, address.v6.sin6_addr))) {
        return false;
      }
      if (directions.destination) directions.Add(address);
      return true;
    }
    default:
      return false;
  }
}

bool ReadDirections(msghdr message, Directions& directions) {
  if (message.msg_name && message.msg_namelen != 0) {
    SocketAddress address{.v6 = {}};
    std::memcpy(&address, message.msg_name, std::min<size_t>(message.msg_namelen, sizeof address));
    if (address.size() == 0 || message.msg_namelen < address.size()) return false;
    directions.destination = Endpoint::Of(address);
    directions.Add(address);
  }
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == IPPROTO_SCTP && !ReadAncillary(*header, directions)) return false;
  }
  constexpr int kKnown =
      SCTP_UNORDERED | SCTP_ADDR_OVER | SCTP_SACK_IMMEDIATELY | SCTP_SENDALL | SCTP_PR_SCTP_MASK | kEndings;
  return !directions.info || (directions.info->sinfo_flags & ~kKnown) == 0;
}

// The sidecar says EINPROGRESS while it cannot tell yet whether an address is that of the peer which has listed it.
// The thread counts as at work while it naps, or the sidecar would take the program to have finished with its reads.
Answer AskUntilKnown(const Handle& handle, const Question& question) {
  constexpr timespec kNap{0, 5'000'000};
  constexpr int kMostNaps = 600;  // longer than a takeover
  const bool was_at_work = IsAtWork();
  Answer answer = Ask(handle, question);
  for (int naps = 0; naps < kMostNaps && answer.reply.error == EINPROGRESS; ++naps) {
    if (!IsAtWork()) BeginWork();
    syscall(SYS_nanosleep, &kNap, nullptr);
    answer = Ask(handle, question);
  }
  if (!was_at_work) EndWork();
  if (answer.reply.error == EINPROGRESS) answer.reply.error = EADDRNOTAVAIL;
  return answer;
}

// Which association the message is for. One to a new address opens it (RFC 6458, 3.1.3).
Answer Aim(const Handle& handle, const Directions& directions, int send_flags) {
  const SocketSlot& slot = handle.slot();
  if (!directions.destination) {
    const sctp_assoc_t id = slot.one_to_many ? directions.info.value_or(sctp_sndrcvinfo{}).sinfo_assoc_id : +slot.only;
    return {{.error = Belongs(handle, id) ? 0 : EPIPE, .value = id}};
  }
  const sctp_assoc_t hint = TheCommons().HintFor(handle.index, *directions.destination);
  if (Belongs(handle, hint) && TheCommons().SlotOf(hint).peer == *directions.destination) return {{.value = hint}};
  if (TheCommons().muted) return {{.error = ENETDOWN}};
  const auto peer = std::as_bytes(std::span(&directions.peer, 1));
  Answer answer = AskUntilKnown(handle, {.call = Call::kResolve,
                                         .first = (send_flags & kEndings) == 0,
                                         .second = IsAtWork(),
                                         .argument = peer.first(sizeof(sctp_initmsg) + directions.addresses_size)});
  PlugIfAsked(handle, answer.reply);
  return answer;
}

Result Write(const Handle& handle, Outbound& header, std::span<const iovec> buffers, int flags) {
  Pieces pieces(buffers);
  pieces.Add(&header, sizeof header);
  pieces.AddCallers(0, kMaxInline);
  msghdr record{.msg_iov = pieces.list(), .msg_iovlen = pieces.count()};
  const auto send = [&] {
    const int sends = (flags & MSG_DONTWAIT) | MSG_NOSIGNAL;
    return CancellableSend(handle.descriptor, &record, sends) < 0 ? -errno : Result{header.size};
  };
  if (header.size <= kMaxInline) return send();

  const DeferredSignals deferred;
  const Owned file(memfd_create("sctp-message", MFD_CLOEXEC));
  Pieces rest(buffers);
  rest.AddCallers(kMaxInline, header.size - kMaxInline);
  const Result written = Checked(syscall(SYS_writev, OwnCall(file.get()), rest.list(), rest.count()));
  if (written != static_cast<Result>(header.size - kMaxInline)) return written == -EFAULT ? -EFAULT : -ENOBUFS;
  Enclosure enclosure;
  enclosure.Enclose(record, file.get());
  return deferred.AdmitDuring(send, file.get());
}

// Null for a write to all, and for an association that has gone.
std::atomic<int32_t>* CreditOf(const sctp_sndrcvinfo& info) {
  AssociationSlot& slot = TheCommons().SlotOf(info.sinfo_assoc_id);
  return (info.sinfo_flags & SCTP_SENDALL) == 0 && slot.id == info.sinfo_assoc_id ? &slot.credit : nullptr;
}

// The kernel reads a new signal mask before it looks at what is to be done with it, so an invalid order tries a page.
bool IsReadable(const iovec& buffer) {
  constexpr uintptr_t kSmallestPage = 4096;
  constexpr int kInvalidOrder = -1;
  const int saved = errno;
  const auto first = reinterpret_cast<uintptr_t>(buffer.iov_base);
  bool is_readable = first >= kSmallestPage && first + buffer.iov_len >= first;
  for (uintptr_t page = first - first % kSmallestPage; is_readable && page < first + buffer.iov_len;
       page += kSmallestPage)
    is_readable = Checked(syscall(SYS_rt_sigprocmask, kInvalidOrder, page, nullptr, _NSIG / 8)) != -EFAULT;
  errno = saved;
  return is_readable;
}

// Null if the write must go by the socket, which also reports a buffer that cannot be read.
Cell* ClaimCell(const Handle& handle, const Outbound& header, std::span<const iovec> buffers) {
  Commons& commons = TheCommons();
  const std::atomic<int32_t>* const credit = CreditOf(header.info);
  const bool fits = header.size <= WriteOutbox::kLargest && std::ranges::all_of(buffers, IsReadable);
  const bool may_pass = credit && *credit > 0 && !commons.SlotOf(header.info.sinfo_assoc_id).connecting &&
                        handle.slot().writes_in_socket == 0;
  return fits && may_pass ? commons.outbox.Claim() : nullptr;
}

Result Post(const Handle& handle, Cell& cell, const Outbound& header, std::span<const iovec> buffers, bool is_fenced) {
  cell.receipt = is_fenced ? Receipt::kAwaited : Receipt::kUnwanted;
  cell.socket = handle.index;
  cell.cookie = handle.cookie;
  cell.header = header;
  void* end = cell.bytes.data();
  for (const iovec& buffer : buffers) end = mempcpy(end, buffer.iov_base, buffer.iov_len);
  if (!TheCommons().outbox.Post(cell)) return header.size;
  Outbound nothing;
  iovec piece{&nothing, sizeof nothing};
  const msghdr record{.msg_iov = &piece, .msg_iovlen = 1};
  const bool is_hung_up =
      handle.IsCurrent() && RawSend(handle.descriptor, &record, MSG_DONTWAIT | MSG_NOSIGNAL) == -EPIPE;
  return is_hung_up ? -EPIPE : Result{header.size};
}

Result WriteToSocket(const Handle& handle, Outbound& header, std::span<const iovec> buffers, int flags) {
  ++handle.slot().writes_in_socket;
  const Result written = Write(handle, header, buffers, flags);
  if (written < 0) --handle.slot().writes_in_socket;
  if (written >= 0) TheCommons().WrittenWord(handle.index) |= Commons::WrittenBit(handle.index);
  return written;
}

Result AwaitReceipt(const Handle& handle, Cell& cell) {
  constexpr timespec kLookForSidecar{0, 100'000'000};
  ++TheCommons().waits;
  for (cell.AwaitReceipt(kLookForSidecar); cell.receipt == Receipt::kAwaited; cell.AwaitReceipt(kLookForSidecar)) {
    if (handle.IsHungUp() && cell.receipt == Receipt::kAwaited) return -ECONNRESET;
  }
  const bool is_safe = cell.receipt == Receipt::kSafe;
  TheCommons().outbox.Free(cell);
  return is_safe ? 0 : -ECONNRESET;
}

// A process that has no descriptor to ask with goes on without credit, until the sidecar says that its socket is full.
Result AwaitRoom(const Handle& handle, const sctp_sndrcvinfo& info, int flags) {
  const bool is_to_all = (info.sinfo_flags & SCTP_SENDALL) != 0;
  for (;;) {
    // The kernel does the waiting, so O_NONBLOCK, SO_SNDTIMEO, signals and cancellation act as they should.
    while (handle.slot().full) {
      if (handle.call.is_interrupted() && !MustNotWait(handle.descriptor, flags)) return -EINTR;
      if (!Plug(handle.descriptor, CancellableSend, flags & MSG_DONTWAIT)) return -errno;
      if (!handle.IsCurrent()) return -EBADF;
    }
    const std::atomic<int32_t>* const credit = CreditOf(info);
    if (credit && *credit > 0) return 0;
    const Result asked = Ask(handle, {Call::kRoom, is_to_all ? 0 : info.sinfo_assoc_id, info.sinfo_stream}).result();
    if (asked == -EINVAL) return asked;
    if (!handle.IsCurrent()) return -EBADF;
    if (!handle.slot().full && (!credit || asked < 0 || TheCommons().muted)) return 0;
  }
}

// Without a descriptor to ask with, it sleeps. The sidecar commits for a program that does.
Result AwaitSafety(const Handle& handle) {
  constexpr timespec kNap{0, 1'000'000};
  const Commons& commons = TheCommons();
  const uint64_t step = commons.steps;
  Result asked = Ask({}, {Call::kFence}).result();
  for (; asked == -EMFILE || asked == -ENFILE; syscall(SYS_nanosleep, &kNap, nullptr)) {
    if (commons.safe_steps >= step) return 0;
    if (commons.muted || handle.IsHungUp()) asked = -ECONNRESET;
  }
  return asked;
}

// The sidecar mutes the program before it takes the last writes, so a write that finds it unmuted afterwards is taken.
Result Transmit(const Handle& handle, Outbound& header, std::span<const iovec> buffers, int flags) {
  Commons& commons = TheCommons();
  const sctp_sndrcvinfo& info = header.info;
  if (commons.muted) return -ECONNRESET;
  if ((info.sinfo_flags & kEndings) != 0) {
    if (header.size != 0) Complain("The reason given with SCTP_ABORT is not sent to the peer.");
    // It must pass a full socket, since it is how a program gets rid of the peer that has filled it.
    return Ask(handle, {Call::kEnd, info.sinfo_flags, info.sinfo_assoc_id}).result();
  }
  Join();
  if (const Result failed = AwaitRoom(handle, info, flags)) return failed;
  pthread_testcancel();
  const bool is_fenced = commons.fences_sends;
  Cell* const cell = ClaimCell(handle, header, buffers);
  header.step = ++commons.steps;
  const Result written =
      cell ? Post(handle, *cell, header, buffers, is_fenced) : WriteToSocket(handle, header, buffers, flags);
  if (written < 0) return written;
  ++commons.steps;
  if (commons.muted) return -ECONNRESET;

  // A socket that polls writable must take the next write. But one full association does not fill a one-to-many one.
  std::atomic<int32_t>* const credit = CreditOf(info);
  if (credit && (*credit -= CreditFor(header.size)) <= 0 && !handle.slot().one_to_many) {
    Ask(handle, {Call::kRoom, info.sinfo_assoc_id});
    if (handle.slot().full && handle.IsCurrent()) Plug(handle.descriptor, RawSend);
  }
  const Result fenced = cell && is_fenced      ? AwaitReceipt(handle, *cell)
                        : commons.fences_sends ? AwaitSafety(handle)
                                               : 0;
  return fenced < 0 ? fenced : written;
}

// A write to a new association need not wait for its handshake. But a connect may be given an inherited one instead,
// whose stream would go on without a write that had died with this machine.
Result AwaitConnection(const Handle& handle, sctp_assoc_t id, int flags) {
  if (!TheCommons().muted) {
    if (const Result failed = Ask(handle, {.call = Call::kAwaitTurn, .interruptible = true}).result()) return failed;
  }
  // A failure is notified, and so is that of the write.
  if (!MustNotWait(handle.descriptor, flags)) Ask(handle, {.call = Call::kAwait, .first = id, .interruptible = true});
  return handle.IsCurrent() ? 0 : -EBADF;
}

Result Check(const Handle& handle, const sctp_sndrcvinfo& info, size_t size) {
  const int flags = info.sinfo_flags;
  const bool may_end = handle.slot().one_to_many;
  if ((flags & kEndings) != 0 && (!may_end || ((flags & SCTP_EOF) != 0 && size != 0))) return -EINVAL;
  if ((flags & kEndings) == 0 && size == 0) return -EINVAL;
  return size > (handle.slot().unfragmented ? kFragmentationPoint : kMaxMessage) ? -EMSGSIZE : 0;
}

Result Submit(const Handle& handle, const msghdr& message, int flags) {
  Directions directions;
  if (!ReadDirections(message, directions)) return -EINVAL;
  const std::span<const iovec> buffers(message.msg_iov, message.msg_iovlen);
  const size_t size = Pieces::SizeOf(buffers);
  Outbound header{.size = static_cast<uint32_t>(size), .info = directions.info.value_or(sctp_sndrcvinfo{})};
  sctp_sndrcvinfo& info = header.info;
  if (const Result wrong = Check(handle, info, size)) return wrong;
  if (directions.has_lifetime) info.sinfo_flags |= SCTP_PR_SCTP_TTL;
  if (!handle.slot().one_to_many) info.sinfo_flags &= ~SCTP_SENDALL;
  if ((info.sinfo_flags & SCTP_SENDALL) != 0) return Transmit(handle, header, buffers, flags);

  const Answer aim = Aim(handle, directions, info.sinfo_flags);
  if (aim.reply.error != 0) return aim.result();
  AssociationSlot& association = TheCommons().SlotOf(aim.reply.value);
  if (!directions.info) info = association.defaults;
  info.sinfo_assoc_id = aim.reply.value;
  header.by_address = directions.destination.has_value();
  const bool ends = (info.sinfo_flags & kEndings) != 0;
  if (!ends && info.sinfo_stream >= association.streams) return -EINVAL;
  if (!ends && association.closing) return -ESHUTDOWN;

  if (!ends && association.connecting) {
    if (const Result failed = AwaitConnection(handle, aim.reply.value, flags)) return failed;
  }
  const Result written = Transmit(handle, header, buffers, flags);
  if (written >= 0 && ends) association.closing = true;
  return written;
}

}  // namespace

Result Send(const Handle& handle, const msghdr& message, int flags) {
  const Result result = Submit(handle, message, flags);
  if (result != -EPIPE) return result;
  handle.slot().has_refused_send = true;
  if (const int error = handle.slot().early_error.exchange(0)) return -error;
  if (const int error = handle.slot().error.exchange(0)) return -error;
  if ((flags & MSG_NOSIGNAL) == 0) raise(SIGPIPE);
  return -EPIPE;
}

}  // namespace hitless::exec
