#include "preload/calls.h"
#include "preload/holds.h"
#include "preload/pieces.h"

// A record is first peeked at, and removed only when the caller has had all of it. So after a short read the socket is
// still readable, for every thread and process that shares it.
namespace hitless::exec {
namespace {

constexpr useconds_t kPausedNapUs = 20'000;

// Writes ancillary data into the caller's room for it.
class Ancillary {
 public:
  explicit Ancillary(msghdr& message)
      : message_(message), room_(std::exchange(message.msg_controllen, 0) * (message.msg_control ? 1 : 0)) {}

  void Add(int type, const auto& value) {
    const size_t left = room_ - message_.msg_controllen;
    const size_t length = std::min(CMSG_LEN(sizeof value), left);
    if (length < CMSG_LEN(sizeof value)) message_.msg_flags |= MSG_CTRUNC;
    if (length < sizeof(cmsghdr)) return;
    char* const at = static_cast<char*>(message_.msg_control) + message_.msg_controllen;
    const cmsghdr header{length, IPPROTO_SCTP, type};
    std::memcpy(at, &header, sizeof header);
    std::memcpy(at + CMSG_LEN(0), &value, length - CMSG_LEN(0));
    message_.msg_controllen += std::min(CMSG_SPACE(sizeof value), left);
  }

 private:
  msghdr& message_;
  size_t room_;
};

class Sleeper {
 public:
  explicit Sleeper(const Handle& handle) : index_(handle.index) {
    ++handle.slot().sleepers;
    if_left_.emplace(Wake, index_);
  }
  Sleeper(const Sleeper&) = delete;
  ~Sleeper() {
    if_left_.reset();
    Wake(index_);
  }

 private:
  static void Wake(uint64_t index) { --TheCommons().sockets[index].sleepers; }

  uint32_t index_;
  std::optional<IfLeft> if_left_;
};

Result PeekHeader(int descriptor, Inbound& header) {
  iovec piece{&header, sizeof header};
  msghdr peek{.msg_iov = &piece, .msg_iovlen = 1};
  return RawReceive(descriptor, &peek, MSG_PEEK | MSG_DONTWAIT);
}

Result TakeRecord(const Handle& handle, msghdr& into) {
  SocketSlot& slot = handle.slot();
  --slot.records;
  const Result size = RawReceive(handle.descriptor, &into, MSG_DONTWAIT | MSG_TRUNC);
  if (size > 0 && slot.cookie == handle.cookie) TheCommons().backlogs[handle.index].Remove();
  return size;
}

void Discard(const Handle& handle) {
  msghdr nowhere{};
  TakeRecord(handle, nowhere);
}

// The first record is a message that the caller will have whole, so it needs no peek.
bool SurelyFits(const SocketSlot& slot, const msghdr& message, int flags) {
  if ((flags & MSG_PEEK) != 0 || slot.offset != 0 || message.msg_iovlen != 1 || slot.records <= 0) return false;
  return message.msg_iov->iov_base && slot.largest <= std::min(message.msg_iov->iov_len, kMaxInline);
}

void Remove(const Handle& handle, const Inbound& header, bool is_taken = false) {
  if (!is_taken) Discard(handle);
  handle.slot().last_read = header.serial;
  handle.slot().offset = 0;
  handle.slot().peeked = false;
}

void TrimIfAsked(const Handle& handle) {
  if (Trim asked = Trim::kAsked; !handle.slot().trim.compare_exchange_strong(asked, Trim::kBegun)) return;
  for (Inbound next; PeekHeader(handle.descriptor, next) > 0;) Discard(handle);
  handle.slot().trim = Trim::kDone;
}

// Copies the first record's message, from `offset` on, into the caller's buffers. Returns how much; zero at the end.
Result Peek(const Handle& handle, const msghdr& message, size_t offset, Inbound& header, bool takes) {
  const std::span<const iovec> buffers(message.msg_iov, message.msg_iovlen);
  const size_t room = Pieces::SizeOf(buffers);
  std::vector<char> had(std::min(offset, kMaxInline));
  const size_t inline_part = std::min(room, kMaxInline - had.size());
  Pieces pieces(buffers);
  pieces.Add(&header, sizeof header);
  pieces.Add(had.data(), had.size());
  pieces.AddCallers(0, inline_part);
  msghdr peek{.msg_iov = pieces.list(), .msg_iovlen = pieces.count()};
  Enclosure enclosure;
  enclosure.Expect(peek);
  const Result peeked = takes ? TakeRecord(handle, peek)
                              : RawReceive(handle.descriptor, &peek, MSG_PEEK | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (peeked <= 0) return peeked;

  const Owned file(Enclosure::Of(peek));
  const size_t size = std::min<size_t>(room, header.size - offset);
  if (size <= inline_part) return static_cast<Result>(size);
  if (file.get() < 0) return -EMFILE;
  Pieces rest(buffers);
  rest.AddCallers(inline_part, size - inline_part);
  const Result read =
      Checked(syscall(SYS_preadv, file.get(), rest.list(), rest.count(), offset + inline_part - kMaxInline, 0));
  return read < 0 ? read : static_cast<Result>(size);
}

// RFC 6458, 5.3.2, 5.3.5 and 5.3.6, in Linux's order.
void Describe(const Handle& handle, const Inbound& header, bool removed, msghdr& message) {
  const SocketSlot& slot = handle.slot();
  Ancillary ancillary(message);
  if (Inbound next; slot.wants_nxtinfo && removed && PeekHeader(handle.descriptor, next) > 0) {
    const sctp_sndrcvinfo& info = next.info;
    const int flags = info.sinfo_flags | (next.kind == Inbound::Kind::kNotification ? SCTP_NOTIFICATION : 0);
    ancillary.Add(SCTP_NXTINFO, sctp_nxtinfo{info.sinfo_stream, static_cast<uint16_t>(flags), info.sinfo_ppid,
                                             next.size, info.sinfo_assoc_id});
  }
  if (header.kind != Inbound::Kind::kMessage) return;
  const sctp_sndrcvinfo& info = header.info;
  if (slot.wants_rcvinfo) {
    ancillary.Add(SCTP_RCVINFO,
                  sctp_rcvinfo{info.sinfo_stream, info.sinfo_ssn, info.sinfo_flags, info.sinfo_ppid, info.sinfo_tsn,
                               info.sinfo_cumtsn, info.sinfo_context, info.sinfo_assoc_id});
  }
  if (slot.Wants(SCTP_DATA_IO_EVENT)) ancillary.Add(SCTP_SNDRCV, info);
}

// Returns -EAGAIN if nothing waits, and -ESHUTDOWN if nothing more will come.
Result TakeNext(const Handle& handle, msghdr& message, int flags, bool leaves_error) {
  SocketSlot& slot = handle.slot();
  const ReadingLock lock(slot);
  if (HeldCopy() >= 0 && !handle.IsCurrent()) return -EBADF;
  for (bool has_seen_end = false;;) {
    Inbound header{.serial = 0};
    const size_t offset = slot.offset;
    const bool takes = SurelyFits(slot, message, flags);
    const Result size = Peek(handle, message, offset, header, takes);
    if (size < 0) return size;
    // Linux may report an end that has just come ahead of the records before it.
    if (header.serial == 0 && !std::exchange(has_seen_end, true)) continue;
    if (header.serial == 0) return -ESHUTDOWN;
    const bool is_message = header.kind == Inbound::Kind::kMessage;
    if (offset == 0 && header.serial <= slot.withheld_through &&
        (is_message || header.ends_gracefully || TheCommons().paused)) {
      if (is_message) slot.cut_short = true;
      if (!takes) Discard(handle);
      continue;
    }
    if (header.kind == Inbound::Kind::kWake) {
      if (slot.idle && slot.sleepers != 0) return -EAGAIN;  // It must wake those too.
      if (leaves_error && slot.error != 0) return -EAGAIN;
      Remove(handle, header);
      continue;
    }
    if (is_message) BeginWork();
    const bool whole = offset + size == header.size;
    if ((flags & MSG_PEEK) == 0 && whole) {
      Remove(handle, header, takes);
      if (is_message) NoteRead(header.serial);
      TrimIfAsked(handle);
    } else {
      slot.last_begun = header.serial;
    }
    if ((flags & MSG_PEEK) == 0 && !whole) slot.offset = offset + size;
    if ((flags & MSG_PEEK) != 0) slot.peeked = true;
    if (is_message && header.serial > slot.marked_through) ++TheCommons().steps;
    message.msg_flags = (whole ? MSG_EOR : 0) | (header.kind == Inbound::Kind::kNotification ? MSG_NOTIFICATION : 0);
    CopyAddress(header.from, message.msg_name, &message.msg_namelen);
    Describe(handle, header, whole && (flags & MSG_PEEK) == 0, message);
    return size;
  }
}

}  // namespace

// The kernel does the waiting, so O_NONBLOCK, SO_RCVTIMEO, signals and cancellation all act as they should.
Result AwaitRecord(const Handle& handle, int flags) {
  const bool is_interrupted = handle.call.is_interrupted();
  const int waiting = is_interrupted ? MSG_DONTWAIT : flags & MSG_DONTWAIT;
  char first = 0;
  const Result size = Checked(HITLESS_NEXT(recv)(handle.descriptor, &first, 1, MSG_PEEK | waiting));
  return is_interrupted && size == -EAGAIN && !MustNotWait(handle.descriptor, flags) ? -EINTR : size;
}

Result Receive(const Handle& handle, msghdr& message, int flags, bool leaves_error) {
  SocketSlot& slot = handle.slot();
  if (slot.accepting) return -ENOTCONN;
  if ((flags & MSG_ERRQUEUE) != 0) return -EAGAIN;
  Join();
  slot.awaits_first_receive.store(false, std::memory_order_release);
  for (;;) {
    // These two are set once all that comes before them has been written, so they count only if we saw them first.
    const bool idle = slot.idle;
    const bool failed = slot.error != 0;
    const Result result = TakeNext(handle, message, flags, leaves_error);
    if (result != -EAGAIN && result != -ESHUTDOWN) return result;
    if ((slot.idle && !idle) || (slot.error != 0 && !failed)) continue;
    if (IsAtWork() && !MustNotWait(handle.descriptor, flags)) EndWork();
    if (TheCommons().paused && (idle || failed || result == -ESHUTDOWN)) {
      if (MustNotWait(handle.descriptor, flags)) return -EAGAIN;
      if (handle.call.is_interrupted()) return -EINTR;
      usleep(kPausedNapUs);
      if (!handle.IsCurrent()) return -EBADF;
      continue;
    }
    if (const int error = leaves_error ? slot.error.load() : slot.error.exchange(0)) return -error;
    if (idle) return MustNotWait(handle.descriptor, flags) ? -EAGAIN : -ENOTCONN;
    if (result == -ESHUTDOWN) {
      if (slot.cut_short) return -ECONNRESET;
      message.msg_flags = 0;
      message.msg_namelen = message.msg_controllen = 0;
      return 0;
    }
    const Sleeper sleeper(handle);
    if (slot.idle) continue;
    const Result woken = AwaitRecord(handle, flags);
    if (woken < 0 && woken != -EBADF) return woken;
    if (!handle.IsCurrent()) return -EBADF;
  }
}

Result NextSize(const Handle& handle) {
  if (handle.slot().accepting) return -EAGAIN;
  const ReadingLock lock(handle.slot());
  Inbound header;
  return PeekHeader(handle.descriptor, header) > 0 ? header.size - handle.slot().offset : 0;
}

}  // namespace hitless::exec
