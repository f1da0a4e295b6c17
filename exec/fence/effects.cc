#include "fence/effects.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <climits>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <span>

namespace hitless::exec {
namespace {

namespace fs = std::filesystem;

// Inode numbers of pipes and sockets are used again, though only after billions of others.
constexpr Duration kRememberFor = 60s;
constexpr size_t kMostRemembered = 1 << 16;

// The number of a call means something else in another architecture's table.
int NumberOf(const seccomp_notif& call) { return call.data.arch == seccomp_arch_native() ? call.data.nr : -1; }
int IntegerOf(const seccomp_notif& call, int argument) { return static_cast<int>(call.data.args[argument]); }
pid_t ThreadOf(const seccomp_notif& call) { return static_cast<pid_t>(call.pid); }
std::string PathOf(pid_t thread, int descriptor) { return fmt::format("/proc/{}/fd/{}", thread, descriptor); }

uint64_t IdentityAt(const fs::path& path) {
  struct stat file {};
  return stat(path.c_str(), &file) == 0 ? IdentityOf(file) : 0;
}

// The link in /proc has the permissions with which the file was opened.
bool MayBeOpenFor(const fs::path& link, mode_t permission) {
  struct stat status {};
  return lstat(link.c_str(), &status) != 0 || (status.st_mode & permission) != 0;
}

std::vector<fs::path> EntriesOf(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); each != fs::directory_iterator(); each.increment(error)) {
    entries.push_back(each->path());
  }
  return entries;
}

// Zero if the thread has gone.
pid_t StatusField(pid_t thread, std::string_view name) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(name)) return std::stoi(line.substr(name.size()));
  }
  return 0;
}

bool Reads(pid_t process, uint64_t pipe) {
  return std::ranges::any_of(EntriesOf(fmt::format("/proc/{}/fd", process)), [&](const fs::path& link) {
    return IdentityAt(link) == pipe && MayBeOpenFor(link, S_IRUSR);
  });
}

bool AnyDescendantReads(pid_t process, uint64_t pipe) {
  for (const fs::path& thread : EntriesOf(fmt::format("/proc/{}/task", process))) {
    std::ifstream children(thread / "children");
    for (pid_t child = 0; children >> child;) {
      if ((Reads(child, pipe) && IsOfProgram(child)) || AnyDescendantReads(child, pipe)) return true;
    }
  }
  return false;
}

// A pipe that the sidecar can read was made outside, and the program has only inherited it.
bool IsOwnPipe(pid_t thread, uint64_t pipe) {
  return !Reads(getpid(), pipe) && (Reads(thread, pipe) || AnyDescendantReads(getpid(), pipe));
}

// Only a Unix socket has a peer's credentials. Those of a pair are its maker's.
bool IsOwnSocket(pid_t thread, int descriptor, uint64_t identity) {
  const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, StatusField(thread, "Tgid:"), 0)));
  const Descriptor copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
  ucred peer{};
  socklen_t size = sizeof peer;
  if (IdentityAt(PathOf(getpid(), copy.get())) != identity) return false;
  if (getsockopt(copy.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return false;
  return peer.pid == getpid() || IsOfProgram(peer.pid);
}

bool ReadMemory(pid_t thread, std::span<const iovec> from, void* to, size_t size) {
  const iovec local{to, size};
  return process_vm_readv(thread, &local, 1, from.data(), from.size(), 0) == static_cast<ssize_t>(size);
}

iovec Remote(uint64_t address, size_t size) {
  return {reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr): it is another process's
}

bool ReadMemory(pid_t thread, iovec from, void* to) { return ReadMemory(thread, {&from, 1}, to, from.iov_len); }

bool EnclosesDescriptors(const seccomp_notif& call) {
  constexpr size_t kMostControl = 64 << 10;
  msghdr message{};
  if (!ReadMemory(ThreadOf(call), Remote(call.data.args[1], sizeof message), &message)) return false;
  std::vector<char> control(std::min<size_t>(message.msg_controllen, kMostControl));
  if (control.empty() || !ReadMemory(ThreadOf(call), {message.msg_control, control.size()}, control.data()))
    return false;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) return true;
  }
  return false;
}

// The filter stops these only for the InheritedInputs.
bool CopiesInput(const seccomp_notif& call) {
  static const int copying[] = {SYS_dup, SYS_dup3, seccomp_syscall_resolve_name("dup2")};
  if (NumberOf(call) != SYS_fcntl) return std::ranges::count(copying, NumberOf(call)) != 0;
  return IntegerOf(call, 1) == F_DUPFD || IntegerOf(call, 1) == F_DUPFD_CLOEXEC;
}

bool IsPlainFile(pid_t thread, int descriptor) {
  std::error_code error;
  return fs::is_regular_file(PathOf(thread, descriptor), error);
}

}  // namespace

bool IsNullDevice(const struct stat& file) { return S_ISCHR(file.st_mode) && file.st_rdev == makedev(1, 3); }

const std::set<pid_t>& InheritedChildren() {
  static const std::set<pid_t> inherited = [] {
    std::ifstream children(fmt::format("/proc/self/task/{}/children", getpid()));
    return std::set<pid_t>(std::istream_iterator<pid_t>(children), {});
  }();
  return inherited;
}

// The sidecar is a subreaper, so all of the program's processes stay its descendants. It may also adopt the orphans of
// others, but those lack the filter.
bool IsOfProgram(pid_t thread) {
  static const int own_filters = StatusField(getpid(), "Seccomp_filters:");
  if (StatusField(thread, "Seccomp_filters:") <= own_filters) return false;
  while (thread > 0 && thread != getpid() && !InheritedChildren().contains(thread)) {
    thread = StatusField(thread, "PPid:");
  }
  return thread == getpid();
}

// A program that stops after a child's crash may signal that child too, though it has reaped it.
static bool IsNobody(pid_t thread) { return thread > 0 && kill(thread, 0) != 0 && errno == ESRCH; }

pid_t ProcessOf(const seccomp_notif& call) { return StatusField(ThreadOf(call), "Tgid:"); }

bool AsksForConnection(const seccomp_notif& call) {
  return NumberOf(call) == SYS_ioctl && IntegerOf(call, 0) == -1 && IntegerOf(call, 1) == kAskForConnection;
}

bool SendsKill(const seccomp_notif& call) {
  const int number = NumberOf(call);
  if (number != SYS_kill && number != SYS_tkill && number != SYS_tgkill) return false;
  return IntegerOf(call, number == SYS_tgkill ? 2 : 1) == SIGKILL;
}

bool OpensSctp(const seccomp_notif& call) {
  constexpr int kTypeMask = 0xf;
  const int family = IntegerOf(call, 0), type = IntegerOf(call, 1) & kTypeMask, protocol = IntegerOf(call, 2);
  if (NumberOf(call) != SYS_socket || (family != AF_INET && family != AF_INET6) || type == SOCK_RAW) return false;
  return protocol == IPPROTO_SCTP || (protocol == 0 && type == SOCK_SEQPACKET);
}

std::optional<std::string> ReadWritten(const seccomp_notif& call, size_t most) {
  std::vector<iovec> pieces{Remote(call.data.args[1], call.data.args[2])};
  if (NumberOf(call) == SYS_writev) {
    if (call.data.args[2] > IOV_MAX) return std::nullopt;
    pieces.resize(call.data.args[2]);
    if (!ReadMemory(ThreadOf(call), Remote(call.data.args[1], pieces.size() * sizeof(iovec)), pieces.data())) {
      return std::nullopt;
    }
  }
  size_t size = 0;
  for (const iovec& piece : pieces) {
    if (piece.iov_len > most - size) return std::nullopt;
    size += piece.iov_len;
  }
  std::string text(size, 0);
  if (!ReadMemory(ThreadOf(call), pieces, text.data(), size)) return std::nullopt;
  return text;
}

Effects::Effects(FenceCommons& commons, int commons_file)
    : commons_(commons),
      own_memory_{IdentityAt(PathOf(getpid(), commons_file))},
      log_identity_(IdentityAt(PathOf(getpid(), STDERR_FILENO))) {
  InheritedChildren();
}

std::string_view Effects::EscapeOf(const seccomp_notif& call) {
  switch (NumberOf(call)) {
    case -1:
      return "it runs code of another architecture";
    case SYS_io_uring_setup:
      return "it uses io_uring";
    case SYS_mmap:
      return MapsSharedFile(call) ? "it has a shared mapping of a file" : "";
    // Such a call may pass while the program is idle, and then carry out whatever the program writes later.
    case SYS_splice:
    case SYS_tee:
    case SYS_vmsplice:
      return "it splices";
    case SYS_sendfile:
      return IsPlainFile(ThreadOf(call), IntegerOf(call, 1)) ? "" : "it splices";
    case SYS_shmat:
      return (IntegerOf(call, 2) & SHM_RDONLY) == 0 ? "it uses System V shared memory" : "";
    case SYS_sendmsg:
      return PassesDescriptorsOut(call) ? "it has passed a descriptor to another program" : "";
    case SYS_ioctl:
      return IntegerOf(call, 0) == -1 && IntegerOf(call, 1) == kOpenedNamedPipe ? "it reads a named pipe" : "";
    default:
      return CopiesInput(call) ? "it has copied a descriptor of its input" : "";
  }
}

// The filter passes mappings that are private or anonymous. One of /dev/zero, as Kamailio makes, is anonymous too.
// One that may only be read can be made writable later.
// A compiler such as Erlang's keeps its code in a memory file, which it maps once to run it and once to write it.
bool Effects::MapsSharedFile(const seccomp_notif& call) {
  const std::string link = PathOf(ThreadOf(call), IntegerOf(call, 4));
  if (struct stat file{}; stat(link.c_str(), &file) == 0 && S_ISCHR(file.st_mode) && file.st_rdev == makedev(1, 5))
    return false;
  std::error_code error;
  if ((IntegerOf(call, 2) & PROT_EXEC) != 0 && fs::read_symlink(link, error).native().starts_with("/memfd:")) {
    own_memory_.insert(IdentityAt(link));
  }
  return !own_memory_.contains(IdentityAt(link)) && MayBeOpenFor(link, S_IWUSR);
}

// From then on a pipe, a socket or an eventfd that seems to be the program's own may have a reader outside.
bool Effects::PassesDescriptorsOut(const seccomp_notif& call) {
  return EnclosesDescriptors(call) && ReachOf(call) != Reach::kInside;
}

Reach Effects::ReachOf(const seccomp_notif& call) {
  switch (NumberOf(call)) {
    case SYS_write:
    case SYS_writev:
      return ReachOfWrite(ThreadOf(call), IntegerOf(call, 0), /*may_be_held=*/true);
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return ReachOfWrite(ThreadOf(call), IntegerOf(call, 0), /*may_be_held=*/false);
    case SYS_kill:
    case SYS_tkill:
    case SYS_tgkill:
    case SYS_rt_sigqueueinfo:
    case SYS_rt_tgsigqueueinfo:
      return IsOfProgram(IntegerOf(call, 0)) || IsNobody(IntegerOf(call, 0)) ? Reach::kInside : Reach::kOutside;
    case SYS_read:
    case SYS_readv:
    case SYS_preadv2:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
      return Reach::kInput;
    case SYS_socket:
    case SYS_mmap:
    case SYS_shmat:
      return Reach::kInside;
    default:
      return Reach::kOutside;
  }
}

Reach Effects::ReachOfWrite(pid_t thread, int descriptor, bool may_be_held) {
  struct stat file {};
  if (stat(PathOf(thread, descriptor).c_str(), &file) != 0) return Reach::kOutside;
  const uint64_t identity = IdentityOf(file);
  if (!IsNullDevice(file) && identity == log_identity_) return may_be_held ? Reach::kLog : Reach::kOutside;
  if (Now() >= forget_at_ || leads_inside_.size() >= kMostRemembered) {
    forget_at_ = Now() + kRememberFor;
    leads_inside_.clear();
    for (std::atomic<uint64_t>& each : commons_.inside) each = 0;
  }
  const auto [known, is_new] = leads_inside_.try_emplace(identity);
  if (is_new) known->second = LeadsInside(thread, descriptor, file);
  if (known->second) commons_.PlaceOf(identity) = identity;
  return known->second ? Reach::kInside : Reach::kOutside;
}

// Whoever reads there has inherited the filter, so its own effects wait in their turn.
bool Effects::LeadsInside(pid_t thread, int descriptor, const struct stat& file) {
  if (S_ISSOCK(file.st_mode)) return IsOwnSocket(thread, descriptor, IdentityOf(file));
  std::error_code error;
  const std::string target = fs::read_symlink(PathOf(thread, descriptor), error);
  if (target.starts_with("pipe:")) return IsOwnPipe(thread, IdentityOf(file));
  return target == "anon_inode:[eventfd]" || IsNullDevice(file);
}

}  // namespace hitless::exec
