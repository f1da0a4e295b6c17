#include "sidecar/program.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>

namespace hitless::exec {
namespace {

struct ThreadStatus {
  char state = 'X';
  bool exiting = true;
  pid_t parent = 0;
};

// proc(5). Threads and processes may end at any moment, and then count as dead.
ThreadStatus StatusOf(const std::filesystem::path& thread) {
  constexpr unsigned kExiting = 4;  // PF_EXITING
  std::string stat;
  std::getline(std::ifstream(thread / "stat"), stat);
  const size_t name_end = stat.rfind(") ");
  char state = 0;
  pid_t parent = 0;
  unsigned flags = 0;
  if (name_end == std::string::npos ||
      sscanf(&stat[name_end], ") %c %d %*d %*d %*d %*d %u", &state, &parent, &flags) != 3)
    return {};
  return {state, (flags & kExiting) != 0, parent};
}

std::set<pid_t> ChildrenOf(const std::filesystem::path& thread) {
  std::ifstream children(thread / "children");
  return {std::istream_iterator<pid_t>(children), {}};
}

// `test` is given each process and its threads.
bool AnyDescendant(const std::filesystem::path& thread, const auto& test) {
  for (const pid_t child : ChildrenOf(thread)) {
    std::vector<ThreadStatus> statuses;
    std::error_code error;
    std::filesystem::directory_iterator threads(fmt::format("/proc/{}/task", child), error);
    for (; threads != std::filesystem::directory_iterator(); threads.increment(error)) {
      statuses.push_back(StatusOf(threads->path()));
      if (AnyDescendant(threads->path(), test)) return true;
    }
    if (test(child, statuses)) return true;
  }
  return false;
}

// A parent passes its child's status on as a shell does.
bool IsBeingKilled(pid_t process) {
  const int status = Program::StatusOfZombie(process).value_or(0);
  return status == SIGKILL || status == W_EXITCODE(128 + SIGKILL, 0);
}

uint64_t CountOomKills() {
  std::ifstream figures("/proc/vmstat");
  uint64_t count = 0;
  for (std::string name; figures >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

constexpr char kOurThread[] = "/proc/thread-self";

}  // namespace

Program::Program() {
  sigset_t ours;
  sigemptyset(&ours);
  for (const int number : {SIGCHLD, SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM, SIGVTALRM,
                           SIGPROF, SIGIO, SIGPWR}) {
    sigaddset(&ours, number);
  }
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) sigaddset(&ours, number);
  signal(SIGCHLD, SIG_DFL);
  sigprocmask(SIG_BLOCK, &ours, &inherited_mask_);
  signals_ = Descriptor(signalfd(-1, &ours, SFD_CLOEXEC | SFD_NONBLOCK));
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

void Program::Start(const std::vector<std::string>& command, const std::string& library,
                    const std::map<std::string, std::string>& environment, const std::function<void()>& confine) {
  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  const char* const others = getenv("LD_PRELOAD");
  const pid_t parent = getpid();
  started_ = true;
  started_at_ = Now();
  earlier_oom_kills_ = CountOomKills();
  first_ = fork();
  if (first_ == 0) {
    // Without us its sockets are dead, and it would keep its successor from its ports and files.
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(126);
    sigprocmask(SIG_SETMASK, &inherited_mask_, nullptr);
    setenv("LD_PRELOAD", (others ? others + (":" + library) : library).c_str(), 1);
    for (const auto& [name, value] : environment) setenv(name.c_str(), value.c_str(), 1);
    confine();
    execvp(words[0], words.data());
    const int error = errno;
    Log("Cannot run {}: {}.", words[0], strerror(error));
    _exit(error == ENOENT ? 127 : 126);
  }
  // We need a descriptor for each of its sockets, in all its processes.
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
  }
  if (first_ > 0) return;
  Log("Cannot fork.");
  first_ = 0;
  End(kOwnFailure);
}

void Program::Refuse() {
  Signal(SIGKILL);
  if (!ended_) End(kOwnFailure);
}

bool Program::OnSignals() {
  bool stop = false;
  for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof info) == sizeof info;) {
    const auto number = static_cast<int>(info.ssi_signo);
    const bool from_terminal = info.ssi_code == SI_KERNEL;  // Then the program has had it too.
    if (number == SIGCHLD) {
      Reap();
    } else if (number == SIGTERM || (number == SIGINT && !started_)) {
      stop = true;
    } else if (number != SIGPIPE && !from_terminal) {
      Signal(number);
    }
  }
  return stop;
}

void Program::Signal(int number) const {
  if (first_ != 0) {
    kill(first_, number);
    return;
  }
  for (const pid_t child : ChildrenOf(kOurThread)) kill(child, number);
}

// A zombie that the program leaves unreaped does not count, or it would for ever.
bool Program::IsDying() const {
  const auto is_dying = [](pid_t, const std::vector<ThreadStatus>& threads) {
    return std::ranges::all_of(threads, &ThreadStatus::exiting) &&
           std::ranges::any_of(threads, [](ThreadStatus each) { return each.state != 'Z'; });
  };
  if (AnyDescendant(kOurThread, is_dying)) return true;
  siginfo_t ended{};
  return waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid != 0;
}

bool Program::HasHelpers() const {
  return AnyDescendant(kOurThread, [&](pid_t process, const std::vector<ThreadStatus>& threads) {
    return !callers_.contains(process) && !std::ranges::all_of(threads, &ThreadStatus::exiting);
  });
}

bool Program::WasKilled() const {
  const bool has_signal = status_ == 128 + SIGKILL || std::ranges::any_of(callers_, IsBeingKilled);
  return has_signal && CountOomKills() == earlier_oom_kills_;
}

bool Program::HasEnded(pid_t process) { return StatusOf(fmt::format("/proc/{}", process)).exiting; }

// proc(5): it is the last field.
std::optional<int> Program::StatusOfZombie(pid_t process) {
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), stat);
  return stat.empty() ? std::nullopt : std::optional(std::stoi(stat.substr(stat.rfind(' '))));
}

void Program::NoteCaller(pid_t process) {
  if (!ended_) early_failure_ = 0;
  if (callers_.size() >= prune_at_) {
    std::erase_if(callers_, [](pid_t each) { return kill(each, 0) != 0 && errno == ESRCH; });
    prune_at_ = 2 * callers_.size() + 64;
  }
  while (process > 0 && process != getpid() && callers_.insert(process).second) {
    process = StatusOf(fmt::format("/proc/{}", process)).parent;
  }
}

// Neither it nor any child of it has had to do with the sockets, and some other process that has is still there.
bool Program::IsBystander(pid_t process) const {
  return !callers_.contains(process) && !std::ranges::all_of(callers_, HasEnded);
}

void Program::Reap() {
  int how = 0;
  pid_t child = 0;
  while ((child = waitpid(-1, &how, WNOHANG)) > 0) {
    if (child != first_ && heirs_.erase(child) == 0) continue;
    if (child != first_ && IsBystander(child)) {
      // A caller is heard only after a while, and may have lost this parent by then.
      std::ranges::copy_if(ChildrenOf(kOurThread), std::inserter(heirs_, heirs_.end()),
                           [&](pid_t each) { return callers_.contains(each); });
      continue;
    }
    const int status = WIFSIGNALED(how) ? 128 + WTERMSIG(how) : WEXITSTATUS(how);
    if (child != first_ && callers_.empty()) {
      if (early_failure_ == 0) early_failure_ = status;
    } else if (!ended_ && status != 0) {
      End(status);
    }
    first_ = 0;
    heirs_.merge(ChildrenOf(kOurThread));
  }
  if (started_ && !ended_ && child < 0) End(early_failure_);
}

int Program::FailedStart(Duration allowed) const {
  return !ended_ && Now() >= started_at_ + allowed ? early_failure_ : 0;
}

void Program::End(int status) {
  ended_ = true;
  status_ = status;
}

}  // namespace hitless::exec
