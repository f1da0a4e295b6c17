#include "preload/handles.h"

#include <dirent.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/un.h>

#include <cstdlib>

#include "preload/calls.h"
#include "preload/epolls.h"
#include "preload/holds.h"
#include "preload/jumps.h"
#include "preload/polls.h"

namespace hitless::exec {
namespace {

constexpr size_t kMaxDescriptors = 1 << 20;  // fs.nr_open

// For each descriptor its slot, plus one. The program can close one behind our back, so Find checks the cookie.
std::array<std::atomic<uint32_t>, kMaxDescriptors> slot_of;
std::atomic<int> highest_descriptor = -1;
std::atomic<Commons*> commons;

struct Sidecar {
  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t address_size = 0;  // zero if there is none
  sockaddr_un path{.sun_family = AF_UNIX};
  Token token{};
};

// Read at start-up, since a program may clear its environment.
const Sidecar& TheSidecar() {
  static const Sidecar sidecar = [] {
    Sidecar found;
    const char* const name = getenv(kAddressVariable);
    const char* const token = getenv(kTokenVariable);
    if (!name || !token || strlen(name) >= sizeof found.address.sun_path || strlen(token) != sizeof(Token))
      return found;
    std::memcpy(found.address.sun_path + 1, name, strlen(name));
    found.address_size = offsetof(sockaddr_un, sun_path) + 1 + strlen(name);
    if (const char* const path = getenv(kPathVariable))
      strncpy(found.path.sun_path, path, sizeof found.path.sun_path - 1);
    std::memcpy(found.token.data(), token, sizeof(Token));
    return found;
  }();
  return sidecar;
}

template <typename T>
T OptionOf(int descriptor, int name) {
  T value{};
  socklen_t size = sizeof value;
  syscall(SYS_getsockopt, descriptor, SOL_SOCKET, name, &value, &size);
  return value;
}

Result Attach() {
  if (commons) return 0;
  const Answer answer = Ask({}, {Call::kAttach});
  if (answer.reply.error != 0) return answer.result();
  void* const mapped = mmap(nullptr, sizeof(Commons), PROT_READ | PROT_WRITE, MAP_SHARED, answer.enclosure.get(), 0);
  if (mapped == MAP_FAILED) return -EMFILE;
  madvise(mapped, sizeof(Commons), MADV_DONTDUMP);
  Commons* none = nullptr;
  if (!commons.compare_exchange_strong(none, static_cast<Commons*>(mapped))) munmap(mapped, sizeof(Commons));
  if (!none) ForgetWorkBeforeExec();
  return 0;
}

bool IsListed(int descriptor) { return static_cast<size_t>(descriptor) < kMaxDescriptors; }

void List(int descriptor, uint32_t index) {
  for (int highest = highest_descriptor;
       highest < descriptor && !highest_descriptor.compare_exchange_weak(highest, descriptor);) {
  }
  slot_of[descriptor] = index + 1;
}

Result Knock(const sockaddr_un& address, socklen_t size, Owned& connection) {
  connection = Owned();
  connection = Owned(syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (connection.get() < 0) return -errno;
  Result result = -EINTR;
  while (result == -EINTR) result = Checked(syscall(SYS_connect, OwnCall(connection.get()), &address, size));
  return result < 0 ? -ENETDOWN : 0;
}

// The path is of no use to a program that has changed its user or its root, and may be a stranger's under another
// /proc. The filter is the slower way. The abstract address is for a program that could not be given one.
Result Reach(Owned& connection) {
  const Sidecar& sidecar = TheSidecar();
  if (sidecar.path.sun_path[0] != 0 && Knock(sidecar.path, sizeof sidecar.path, connection) == 0 &&
      OptionOf<ucred>(connection.get(), SO_PEERCRED).uid == geteuid()) {
    return 0;
  }
  connection = Owned();
  connection = Owned(syscall(SYS_ioctl, -1, kAskForConnection));
  if (connection.get() < 0 && errno == ENFILE) return -ENFILE;
  return connection.get() >= 0 ? 0 : Knock(sidecar.address, sidecar.address_size, connection);
}

Result HearOnce(int connection, const Handle& handle, const Question& question, msghdr& message) {
  if (question.interruptible) {
    const auto timeout = OptionOf<timeval>(handle.descriptor, SO_SNDTIMEO);
    syscall(SYS_setsockopt, connection, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    if (handle.call.is_interrupted()) return -EINTR;
    return Checked(HITLESS_NEXT(recvmsg)(connection, &message, MSG_CMSG_CLOEXEC));
  }
  Result result = -EINTR;
  while (result == -EINTR) result = RawReceive(connection, &message, MSG_CMSG_CLOEXEC);
  return result;
}

// Linux looks for a record and then for the end, so it reports the end if both come between those looks.
Result Hear(int connection, const Handle& handle, const Question& question, msghdr& message) {
  const msghdr unused = message;
  const Result size = HearOnce(connection, handle, question, message);
  return size != 0 ? size : HearOnce(connection, handle, question, message = unused);
}

[[gnu::constructor]] void FindInheritedSockets() {
  const int saved = errno;
  if (DIR* const folder = HasSidecar() ? opendir("/proc/self/fd") : nullptr) {
    while (const dirent* const entry = readdir(folder)) {
      if (entry->d_name[0] != '.') NoteIfOurs(atoi(entry->d_name));
    }
    closedir(folder);
  }
  errno = saved;
}

}  // namespace

bool HasSidecar() { return TheSidecar().address_size != 0; }
bool HasCommons() { return commons != nullptr; }
Commons& TheCommons() { return *commons; }
SocketSlot& Handle::slot() const { return TheCommons().sockets[index]; }

bool Handle::IsCurrent() const {
  const bool was_current = OptionOf<uint64_t>(descriptor, SO_COOKIE) == cookie;
  const int copy = HeldCopy();
  if (copy < 0 || OptionOf<uint64_t>(copy, SO_COOKIE) != cookie) return was_current;
  descriptor = copy;
  return true;
}

bool Handle::IsHungUp() const {
  pollfd watch{descriptor};
  const timespec at_once{};
  return syscall(SYS_ppoll, &watch, 1, &at_once, nullptr, 0) > 0 && (watch.revents & POLLHUP) != 0 && IsCurrent();
}

bool Belongs(const Handle& handle, sctp_assoc_t id) {
  const AssociationSlot& slot = TheCommons().SlotOf(id);
  return id != 0 && slot.id == id && slot.socket == handle.index;
}

std::optional<Handle> Find(int descriptor) {
  const uint32_t listed = IsListed(descriptor) ? slot_of[descriptor].load(std::memory_order_acquire) : 0;
  if (listed == 0) return std::nullopt;
  const CallStart call;
  const int saved = errno;
  Handle handle{descriptor, listed - 1, OptionOf<uint64_t>(descriptor, SO_COOKIE), call};
  if (handle.cookie != 0 && handle.slot().cookie != handle.cookie) {  // A child of vfork may have replaced the entry.
    NoteIfOurs(descriptor);
    handle.index = slot_of[descriptor] - 1;
  }
  errno = saved;
  return handle.cookie != 0 && handle.slot().cookie == handle.cookie ? std::optional(handle) : std::nullopt;
}

// It costs a system call only if the answer may be yes.
bool HasOnlyErrorLeft(int descriptor) {
  const uint32_t listed = IsListed(descriptor) ? slot_of[descriptor].load(std::memory_order_acquire) : 0;
  if (listed == 0 || TheCommons().sockets[listed - 1].error == 0 || TheCommons().paused) return false;
  const std::optional<Handle> handle = Find(descriptor);
  if (!handle || handle->slot().error == 0) return false;
  const int saved = errno;
  Inbound next;
  syscall(SYS_recvfrom, descriptor, &next, sizeof next, MSG_PEEK | MSG_DONTWAIT, nullptr, nullptr);
  errno = saved;
  return next.kind == Inbound::Kind::kWake;
}

bool HasSocket(bool inheritable) {
  for (int descriptor = 0; descriptor <= highest_descriptor; ++descriptor) {
    if (Find(descriptor) && (!inheritable || (syscall(SYS_fcntl, descriptor, F_GETFD) & FD_CLOEXEC) == 0)) return true;
  }
  return false;
}

int HighestDescriptor() { return highest_descriptor; }

// A child of vfork shares our memory but not our descriptors, so an entry is only ever replaced, and never cleared.
void NoteCopy(int from, int to) {
  ForgetPolled(to);
  ForgetEpoll(to);
  if (IsListed(from) && IsListed(to) && slot_of[from] != 0) List(to, slot_of[from] - 1);
}

void NoteIfOurs(int descriptor) {
  const bool alike = OptionOf<int>(descriptor, SO_TYPE) == SOCK_SEQPACKET;
  if (!alike || !IsListed(descriptor) || !HasSidecar() || Attach() != 0) return;
  const auto cookie = OptionOf<uint64_t>(descriptor, SO_COOKIE);
  for (uint32_t index = 0; index < TheCommons().sockets_used; ++index) {
    if (TheCommons().sockets[index].cookie == cookie) List(descriptor, index);
  }
}

Answer Ask(const Handle& handle, const Question& question) {
  const auto fail = [](Result error) { return Answer{{.error = static_cast<int>(-error)}}; };
  if (question.argument.size() > kMaxArgument) return fail(-EINVAL);
  if (const Result failed = question.brings_socket ? Attach() : 0) return fail(failed);
  const DeferredSignals deferred;
  Owned connection;
  if (const Result failed = Reach(connection)) return fail(failed);
  if (question.brings_socket && !IsListed(connection.get())) return fail(-EMFILE);

  Request request{kChannelVersion, TheSidecar().token, question.call,  handle.index,
                  handle.cookie,   question.first,     question.second};
  iovec out[] = {{&request, sizeof request},
                 {const_cast<std::byte*>(question.argument.data()), question.argument.size()}};
  msghdr asked{.msg_iov = out, .msg_iovlen = 2};
  Enclosure enclosure;
  enclosure.Enclose(asked, question.brings_socket ? connection.get() : -1, question.enclosure);
  if (const Result sent = RawSend(connection.get(), &asked, MSG_NOSIGNAL); sent < 0) return fail(sent);
  if (commons) ++TheCommons().waits;
  if (question.is_news) return {.enclosure = question.call == Call::kAwaitInput ? std::move(connection) : Owned()};

  Answer answer;
  iovec in[] = {{&answer.reply, sizeof answer.reply}, {question.room.data(), question.room.size()}};
  msghdr heard{.msg_iov = in, .msg_iovlen = 2};
  enclosure.Expect(heard);
  // A new socket may have an association already, which a close would abort. Linux, too, leaves it to such a jump.
  const Result size = deferred.AdmitDuring([&] { return Hear(connection.get(), handle, question, heard); },
                                           question.brings_socket ? -1 : connection.get());
  if (size < static_cast<Result>(sizeof(Reply))) return fail(size < 0 ? size : -ENETDOWN);
  answer.size = size - sizeof(Reply);
  answer.enclosure = question.brings_socket ? std::move(connection) : Owned(Enclosure::Of(heard));
  return answer;
}

Result TakeSocket(Answer answer, int flags) {
  if (answer.reply.error != 0) return answer.result();
  const int descriptor = answer.enclosure.Release();
  const Handle handle{descriptor, static_cast<uint32_t>(answer.reply.value), OptionOf<uint64_t>(descriptor, SO_COOKIE)};
  // The reply had to come before the socket's first records, which must be there when the call returns.
  Latch& ready = handle.slot().ready;
  while (!ready.is_open() && handle.slot().cookie == handle.cookie && !handle.IsHungUp()) ready.Await({0, 10'000'000});
  if ((flags & SOCK_CLOEXEC) == 0) syscall(SYS_fcntl, descriptor, F_SETFD, 0);
  if ((flags & SOCK_NONBLOCK) != 0) syscall(SYS_fcntl, descriptor, F_SETFL, O_NONBLOCK);
  List(descriptor, answer.reply.value);
  NoteUse();
  ForgetPolled(descriptor);
  return descriptor;
}

void Report(ProcessNews news) {
  if (!HasSidecar()) return;
  news.is_from_user = IsUserOrItsFork();
  const int saved = errno;
  Ask({}, {.call = Call::kProcessNews, .argument = std::as_bytes(std::span(&news, 1)), .is_news = true});
  errno = saved;
}

void Complain(const char* sentence) {
  Ask({}, {.call = Call::kComplain, .argument = std::as_bytes(std::span(sentence, strlen(sentence)))});
}

}  // namespace hitless::exec
