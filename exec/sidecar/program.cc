#include "sidecar/program.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>

#include "channel.h"

namespace hitless::exec {
namespace {

bool IsThreadBusy(const std::filesystem::path& thread) {
  std::string stat;
  std::getline(std::ifstream(thread / "stat"), stat);
  const size_t name_end = stat.rfind(") ");  // proc(5): the state follows the name.
  return name_end != std::string::npos && (stat[name_end + 2] == 'R' || stat[name_end + 2] == 'D');
}

// Threads and processes may end at any moment, and then count as idle.
bool HasBusyDescendant(const std::filesystem::path& thread) {
  std::ifstream children(thread / "children");
  for (pid_t child = 0; children >> child;) {
    std::error_code error;
    std::filesystem::directory_iterator threads(fmt::format("/proc/{}/task", child), error);
    for (; threads != std::filesystem::directory_iterator(); threads.increment(error)) {
      if (IsThreadBusy(threads->path()) || HasBusyDescendant(threads->path())) return true;
    }
  }
  return false;
}

}  // namespace

Program::Program() {
  sigset_t ours;
  sigemptyset(&ours);
  for (const int number : {SIGCHLD, SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGPIPE})
    sigaddset(&ours, number);
  signal(SIGCHLD, SIG_DFL);
  sigprocmask(SIG_BLOCK, &ours, &inherited_mask_);
  signals_ = Descriptor(signalfd(-1, &ours, SFD_CLOEXEC | SFD_NONBLOCK));
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

void Program::Start(const std::vector<std::string>& command, const std::string& library, const std::string& address,
                    const std::string& token) {
  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  const char* const others = getenv("LD_PRELOAD");
  const pid_t parent = getpid();
  started_ = true;
  first_ = fork();
  if (first_ == 0) {
    // Without us its sockets are dead, and it would keep its successor from its ports and files.
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(126);
    sigprocmask(SIG_SETMASK, &inherited_mask_, nullptr);
    setenv("LD_PRELOAD", (others ? others + (":" + library) : library).c_str(), 1);
    setenv(kAddressVariable, address.c_str(), 1);
    setenv(kTokenVariable, token.c_str(), 1);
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
  ended_ = true;
  status_ = kOwnFailure;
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
  std::ifstream children(fmt::format("/proc/self/task/{}/children", getpid()));
  for (pid_t child = 0; children >> child;) kill(child, number);
}

// It looks twice, since a thread may wake one that has been looked at already, and then sleep.
bool Program::IsBusy() const {
  return HasBusyDescendant("/proc/thread-self") || HasBusyDescendant("/proc/thread-self");
}

void Program::Reap() {
  int how = 0;
  pid_t child = 0;
  while ((child = waitpid(-1, &how, WNOHANG)) > 0) {
    if (first_ != 0 && child != first_) continue;
    first_ = 0;
    if (!ended_) status_ = WIFSIGNALED(how) ? 128 + WTERMSIG(how) : WEXITSTATUS(how);
    ended_ = ended_ || status_ != 0;
  }
  ended_ = ended_ || (started_ && child < 0);
}

}  // namespace hitless::exec
