#include "fence/filter.h"

#include <fcntl.h>
#include <poll.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <memory>
#include <sstream>

#include "channel.h"
#include "fence/inputs.h"
#include "own_call.h"

namespace hitless::exec {
namespace {

// The calls by which nobody outside can learn anything. Any other is stopped, also one that is newer than this list.
// To close a descriptor or shut it down tells no more than the program's death would.
constexpr char kUnseen[] = R"(
  pread64 preadv accept accept4 getdents getdents64 lseek readahead fadvise64
  close close_range shutdown pipe pipe2 socketpair eventfd eventfd2 memfd_create pidfd_open
  getsockname getpeername getsockopt setsockopt
  poll ppoll select pselect6 epoll_create epoll_create1 epoll_ctl epoll_wait epoll_pwait epoll_pwait2
  inotify_init inotify_init1 inotify_add_watch inotify_rm_watch io_setup io_getevents io_pgetevents io_destroy
  stat lstat fstat newfstatat statx statfs fstatfs access faccessat faccessat2 readlink readlinkat getcwd chdir fchdir
  getxattr lgetxattr fgetxattr listxattr llistxattr flistxattr umask
  brk munmap mremap mprotect madvise mincore mlock mlock2 mlockall munlock munlockall membarrier shmdt
  mbind get_mempolicy set_mempolicy pkey_alloc pkey_free pkey_mprotect
  futex futex_waitv set_robust_list get_robust_list set_tid_address rseq restart_syscall
  clone clone3 fork vfork execve execveat exit exit_group wait4 waitid
  rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending rt_sigsuspend rt_sigtimedwait sigaltstack signalfd signalfd4 pause
  time gettimeofday clock_gettime clock_getres clock_nanosleep nanosleep times alarm getitimer setitimer
  timer_create timer_settime timer_gettime timer_getoverrun timer_delete timerfd_create timerfd_settime timerfd_gettime
  sched_yield sched_getaffinity sched_setaffinity sched_getparam sched_setparam sched_getscheduler sched_setscheduler
  sched_getattr sched_setattr sched_get_priority_max sched_get_priority_min sched_rr_get_interval
  getpriority setpriority ioprio_get getcpu getrusage getrlimit setrlimit prlimit64 sysinfo uname getrandom
  getpid getppid gettid getpgid getpgrp getsid setpgid setsid getuid geteuid getgid getegid getgroups getresuid getresgid
  setuid setgid setreuid setregid setresuid setresgid setfsuid setfsgid setgroups capget capset
  prctl arch_prctl personality seccomp chroot unshare setns
)";
// These are unseen too, unless their descriptor is one of the InheritedInputs.
constexpr const char* kOfInput[] = {"read",     "readv", "preadv2", "recvfrom", "recvmsg",
                                    "recvmmsg", "dup",   "dup2",    "dup3"};
constexpr const char* kMayBeOwn[] = {"write", "writev", "sendto", "sendmsg", "connect"};

// Allows the call, or only those uses of it that meet the conditions. An architecture may lack some calls.
void Allow(scmp_filter_ctx rules, const char* call, std::initializer_list<scmp_arg_cmp> conditions = {}) {
  const int number = seccomp_syscall_resolve_name(call);
  if (number >= 0) seccomp_rule_add_array(rules, SCMP_ACT_ALLOW, number, conditions.size(), conditions.begin());
}
void Allow(scmp_filter_ctx rules, const char* call, scmp_arg_cmp condition) { Allow(rules, call, {condition}); }

scmp_arg_cmp Masked(unsigned argument, uint64_t mask, uint64_t value) {
  return {argument, SCMP_CMP_MASKED_EQ, mask, value};
}
scmp_arg_cmp Is(unsigned argument, uint32_t value) { return Masked(argument, UINT32_MAX, value); }

void AllowOtherInput(scmp_filter_ctx rules) {
  const auto allow = [&](scmp_arg_cmp descriptors) {
    for (const char* const call : kOfInput) Allow(rules, call, descriptors);
    for (const int command : {F_DUPFD, F_DUPFD_CLOEXEC}) Allow(rules, "fcntl", {descriptors, Is(1, command)});
  };
  // A rule takes one condition for each argument, so the gaps between the inputs are covered by aligned blocks.
  uint32_t first = 0;
  for (const uint32_t input : InheritedInputs()) {
    while (first < input) {
      const uint32_t size = 1U << std::countr_zero(first | std::bit_floor(input - first));
      allow(Masked(0, ~(size - 1), first));
      first += size;
    }
    first = input + 1;
  }
  allow({0, SCMP_CMP_GE, first});
}

void AllowUnseen(scmp_filter_ctx rules) {
  std::istringstream calls(kUnseen);
  for (std::string call; calls >> call;) Allow(rules, call.c_str());
  for (const char* const call : kMayBeOwn) Allow(rules, call, Masked(0, kOwnCallMask, kOwnCallMark));
  Allow(rules, "open", Masked(1, O_CREAT | O_TRUNC, 0));
  Allow(rules, "openat", Masked(2, O_CREAT | O_TRUNC, 0));
  Allow(rules, "mmap", Masked(3, MAP_SHARED, 0));
  Allow(rules, "mmap", Masked(3, MAP_ANONYMOUS, MAP_ANONYMOUS));
  Allow(rules, "socket", Is(0, AF_UNIX));
  Allow(rules, "kill", Is(1, 0));
  for (const int command : {F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_GETLK, F_GETPIPE_SZ}) {
    Allow(rules, "fcntl", Is(1, command));
  }
  for (const int request : {FIONREAD, FIONBIO, FIOCLEX, FIONCLEX, TIOCOUTQ, TCGETS, TIOCGWINSZ, TIOCGPGRP, SIOCGIFINDEX,
                            SIOCGIFNAME, SIOCGIFFLAGS, SIOCGIFADDR, SIOCGIFMTU, SIOCGIFCONF}) {
    Allow(rules, "ioctl", Is(1, request));
  }
}

// libseccomp 2.5 cannot load a filter with the flags that we need, so it only compiles it.
std::vector<sock_filter> Compile() {
  constexpr uint32_t kBinaryTree = 2;
  const std::unique_ptr<void, decltype(&seccomp_release)> rules(seccomp_init(SCMP_ACT_NOTIFY), seccomp_release);
  seccomp_attr_set(rules.get(), SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_NOTIFY);
  seccomp_attr_set(rules.get(), SCMP_FLTATR_CTL_OPTIMIZE, kBinaryTree);
  AllowUnseen(rules.get());
  AllowOtherInput(rules.get());
  const Descriptor file(memfd_create("filter", MFD_CLOEXEC));
  if (seccomp_export_bpf(rules.get(), file.get()) != 0) return {};
  std::vector<sock_filter> instructions(BPF_MAXINSNS);
  const ssize_t size = pread(file.get(), instructions.data(), instructions.size() * sizeof(sock_filter), 0);
  instructions.resize(std::max<ssize_t>(size, 0) / sizeof(sock_filter));
  return instructions;
}

}  // namespace

Filter::Filter() : instructions_(Compile()) {
  int ends[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends);
  parents_end_ = Descriptor(ends[0]);
  childs_end_ = Descriptor(ends[1]);
}

// Once the sidecar has taken a call, only a fatal signal ends its wait. A write to a file must not fail with EINTR.
void Filter::Install() const {
  const sock_fprog program{static_cast<uint16_t>(instructions_.size()), const_cast<sock_filter*>(instructions_.data())};
  const auto install = [&] {
    constexpr unsigned kFlags =
        SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program));
  };
  int listener = install();
  // Without CAP_SYS_ADMIN, a process must first give up what set-user-ID programs could gain it.
  if (listener < 0 && errno == EACCES && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) listener = install();
  int error = listener < 0 ? errno : 0;
  iovec piece{&error, sizeof error};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  Enclosure enclosure;
  enclosure.Enclose(message, listener);
  syscall(SYS_sendmsg, OwnCall(childs_end_.get()), &message, MSG_NOSIGNAL);
}

int Filter::AwaitInstalled() {
  childs_end_ = Descriptor();
  int error = ECHILD;
  iovec piece{&error, sizeof error};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  Enclosure enclosure;
  enclosure.Expect(message);
  if (recvmsg(std::exchange(parents_end_, {}).get(), &message, MSG_CMSG_CLOEXEC) < 0) return errno;
  listener_ = Descriptor(Enclosure::Of(message));
  return error;
}

bool Filter::HasCall() const {
  pollfd watch{listener_.get(), POLLIN};
  return poll(&watch, 1, 0) > 0 && (watch.revents & POLLIN) != 0;
}

// The request blocks unless a call has come. It fails if a signal has withdrawn that call meanwhile.
std::optional<seccomp_notif> Filter::Next() const {
  while (HasCall()) {
    if (seccomp_notif call{}; ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) == 0) return call;
  }
  return std::nullopt;
}

bool Filter::IsWaiting(uint64_t call) const { return ioctl(descriptor(), SECCOMP_IOCTL_NOTIF_ID_VALID, &call) == 0; }

bool Filter::Continue(uint64_t call) const {
  seccomp_notif_resp response{.id = call, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  return ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response) == 0;
}

bool Filter::Return(uint64_t call, int64_t result) const {
  seccomp_notif_resp response{
      .id = call, .val = std::max<int64_t>(result, 0), .error = static_cast<int32_t>(std::min<int64_t>(result, 0))};
  return ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response) == 0;
}

bool Filter::ReturnCopy(uint64_t call, const Descriptor& descriptor) const {
  seccomp_notif_addfd copy{.id = call,
                           .flags = SECCOMP_ADDFD_FLAG_SEND,
                           .srcfd = static_cast<uint32_t>(descriptor.get()),
                           .newfd_flags = O_CLOEXEC};
  if (ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_ADDFD, &copy) >= 0) return true;
  Return(call, -errno);
  return false;
}

}  // namespace hitless::exec
