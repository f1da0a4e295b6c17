// A signal interrupts a system call that waits in the seccomp filter. If its handler lacks SA_RESTART, that call fails
// with EINTR, though it may be one that never does so on Linux, such as stdio's write to a file. So each such handler
// is installed with SA_RESTART, behind one of ours, which gives EINTR to just the calls that would have had it.
//
// Only on x86-64 does a handler's context show that a call is about to be restarted. Elsewhere ours adds no SA_RESTART,
// and only sees to it that the library's own system calls make no thread miss a signal.
#include <poll.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <ucontext.h>

#include <bit>
#include <csignal>

#include "preload/handles.h"
#include "preload/jumps.h"

namespace {

using namespace hitless::exec;
using Handler = void (*)(int, siginfo_t*, void*);  // One that takes only the number ignores the rest.

std::array<std::atomic<Handler>, NSIG> handlers;
std::array<std::atomic<int>, NSIG> added_flags;

#if defined(__x86_64__) && !defined(__ILP32__)
constexpr int kOurFlags = SA_RESTART | SA_SIGINFO;

bool WouldWait(int descriptor, short event, long flags = 0) {
  pollfd watch{descriptor, event};
  return !MustNotWait(descriptor, static_cast<int>(flags)) && syscall(SYS_poll, &watch, 1, 0) == 0;
}

bool MayWaitToOpen(long folder, long path) {
  struct stat file {};
  return syscall(SYS_newfstatat, folder, path, &file, 0) == 0 && (S_ISFIFO(file.st_mode) || S_ISCHR(file.st_mode));
}

bool IsUnixSocket(int descriptor) {
  int family = 0;
  socklen_t size = sizeof family;
  return syscall(SYS_getsockopt, descriptor, SOL_SOCKET, SO_DOMAIN, &family, &size) == 0 && family == AF_UNIX;
}

// signal(7) lists the calls that SA_RESTART affects. Each is interrupted only while it waits.
bool IsInterruptible(const gregset_t& registers) {
  const long first = registers[REG_RDI], second = registers[REG_RSI], third = registers[REG_RDX];
  const long fourth = registers[REG_R10];
  const auto descriptor = static_cast<int>(first), command = static_cast<int>(second);
  switch (registers[REG_RAX]) {
    case SYS_read:
    case SYS_readv:
    case SYS_preadv2:
    case SYS_accept:
    case SYS_accept4:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
      return WouldWait(descriptor, POLLIN);
    case SYS_write:
    case SYS_writev:
    case SYS_pwritev2:
    case SYS_sendfile:
      return WouldWait(descriptor, POLLOUT);
    case SYS_sendmsg:
      return WouldWait(descriptor, POLLOUT, third);
    case SYS_sendto:
    case SYS_sendmmsg:
      return WouldWait(descriptor, POLLOUT, fourth);
    case SYS_splice:
      return WouldWait(descriptor, POLLIN) || WouldWait(static_cast<int>(third), POLLOUT);
    case SYS_connect:
      return WouldWait(descriptor, POLLOUT) || (IsUnixSocket(descriptor) && !MustNotWait(descriptor));
    case SYS_open:
      return MayWaitToOpen(AT_FDCWD, first);
    case SYS_openat:
      return MayWaitToOpen(first, second);
    case SYS_wait4:
      return (third & WNOHANG) == 0;
    case SYS_waitid:
      return (fourth & WNOHANG) == 0;
    case SYS_flock:
      return (command & (LOCK_NB | LOCK_UN)) == 0;
    case SYS_fcntl:
      return command == F_SETLKW || command == F_OFD_SETLKW;
    case SYS_futex:
      return (command & FUTEX_CMD_MASK) == FUTEX_WAIT || (command & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET;
    case SYS_futex_waitv:
    case SYS_ioctl:
    case SYS_mq_timedsend:
    case SYS_mq_timedreceive:
      return true;
    default:
      return false;
  }
}

// To restart a call, the kernel puts its number back and steps back over the `syscall` instruction. That instruction
// has left the address behind it in RCX.
void InterruptIfItWaits(ucontext_t& context) {
  constexpr uint8_t kSyscall[] = {0x0f, 0x05};
  gregset_t& registers = context.uc_mcontext.gregs;
  if (registers[REG_RCX] == registers[REG_RIP] + std::ssize(kSyscall) &&
      std::memcmp(std::bit_cast<void*>(registers[REG_RIP]), kSyscall, sizeof kSyscall) == 0 &&
      IsInterruptible(registers)) {
    registers[REG_RAX] = -EINTR;
    registers[REG_RIP] = registers[REG_RCX];
  }
}
#else
constexpr int kOurFlags = SA_SIGINFO;

void InterruptIfItWaits(ucontext_t&) {}
#endif

// proc(5): the state is the third field, and the blocked signals the thirty-second.
bool WouldMainThreadTake(int number) {
  std::array<char, 1024> text{};
  const Owned file(syscall(SYS_openat, AT_FDCWD, "/proc/self/stat", O_RDONLY | O_CLOEXEC));
  syscall(SYS_read, OwnCall(file.get()), text.data(), text.size() - 1);
  const char* field = strrchr(text.data(), ')');
  if (!field || field[2] == 'Z') return false;
  for (int count = 3; field && count <= 32; ++count) field = strchr(field + 1, ' ');
  return field && (strtoul(field, nullptr, 10) >> (number - 1) & 1) == 0;
}

// Linux gives a signal for the process to its main thread, and Python runs its handlers only there. One that we have
// taken from that thread by changing our mask is passed on, if its handler cannot tell who has sent it.
bool PassToMainThread(int number, const siginfo_t& info) {
  constexpr int kForProcess[] = {SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGCHLD};
  return (added_flags[number] & SA_SIGINFO) != 0 && info.si_code != SI_TKILL &&
         std::ranges::count(kForProcess, number) != 0 && gettid() != getpid() && WouldMainThreadTake(number) &&
         tgkill(getpid(), getpid(), number) == 0;
}

void OnSignal(int number, siginfo_t* info, void* context) {
  const int saved = errno;
  InterruptIfItWaits(*static_cast<ucontext_t*>(context));
  const bool was_admitting = is_admitting_signals;
  const bool is_passed_on = was_admitting && PassToMainThread(number, *info);
  errno = saved;
  is_admitting_signals = false;  // The handler may never return.
  if (!is_passed_on) interruptions = interruptions + 1;
  if (!is_passed_on) handlers[number].load()(number, info, context);
  is_admitting_signals = was_admitting;
}

// A fault never interrupts a call, and some runtimes want to find their own handlers for those.
bool NeedsOurs(int number, const struct sigaction& action) {
  constexpr int kFaults[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS};
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && action.sa_sigaction != OnSignal &&
         (action.sa_flags & SA_RESTART) == 0 && std::ranges::count(kFaults, number) == 0 && HasSidecar();
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int sigaction(int number, const struct sigaction* action, struct sigaction* before) noexcept {
  if (number <= 0 || number >= NSIG) return HITLESS_NEXT(sigaction)(number, action, before);
  const Handler earlier = handlers[number];
  const int added_earlier = added_flags[number];
  struct sigaction ours {};
  if (action && NeedsOurs(number, *action)) {
    ours = *std::exchange(action, &ours);
    handlers[number] = std::exchange(ours.sa_sigaction, OnSignal);
    ours.sa_flags |= added_flags[number] = ~ours.sa_flags & kOurFlags;
  }
  const int result = HITLESS_NEXT(sigaction)(number, action, before);
  if (result == 0 && before && before->sa_sigaction == OnSignal) {
    before->sa_sigaction = earlier;
    before->sa_flags &= ~added_earlier;
  }
  return result;
}

sighandler_t signal(int number, sighandler_t handler) noexcept {
  const sighandler_t before = HITLESS_NEXT(signal)(number, handler);
  return std::bit_cast<Handler>(before) == OnSignal ? std::bit_cast<sighandler_t>(handlers[number].load()) : before;
}

#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
int siginterrupt(int number, int interrupts) noexcept {
  struct sigaction action {};
  if (sigaction(number, nullptr, &action) != 0 || HITLESS_NEXT(siginterrupt)(number, interrupts) != 0) return -1;
  action.sa_flags = interrupts != 0 ? action.sa_flags & ~SA_RESTART : action.sa_flags | SA_RESTART;
  return sigaction(number, &action, nullptr);
}

}  // extern "C"
#pragma GCC visibility pop
