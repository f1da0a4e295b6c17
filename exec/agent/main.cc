// hitless-go-agent PROGRAM ARGV...
//
// A Go program under `hitless exec` replaces itself with this, which then runs it as a child and makes its SCTP calls.
// As the parent it learns how the program has ended, and ends in the same way, so the sidecar can tell a crash from an
// exit.
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <string>

#include "agent/agent.h"

namespace hitless::exec {
namespace {

constexpr int kCannotRun = 126;

[[noreturn]] void GiveUp(const char* what) {
  perror(what);
  _exit(kCannotRun);
}

// The agent's end, and the program's.
std::pair<Owned, Owned> Connection(int type) {
  int ends[2];
  if (socketpair(AF_UNIX, type, 0, ends) != 0) GiveUp("hitless exec: socketpair");
  fcntl(ends[0], F_SETFD, FD_CLOEXEC);
  return {Owned(ends[0]), Owned(ends[1])};
}

pid_t StartProgram(char** words, const sigset_t& mask, Owned frames, Owned direct) {
  const pid_t parent = getpid(), child = fork();
  if (child < 0) GiveUp("hitless exec: fork");
  if (child != 0) return child;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(kCannotRun);
  sigprocmask(SIG_SETMASK, &mask, nullptr);
  const std::string ends = std::to_string(frames.get()) + " " + std::to_string(direct.get());
  setenv("HITLESS_EXEC_AGENT_ENDS", ends.c_str(), 1);
  execv(words[0], words + 1);
  GiveUp(words[0]);
}

// Go's runtime ends a program that has crashed with the status 2. The library's `_exit` would report that as an exit.
[[noreturn]] void EndLike(int status) {
  constexpr int kCrashed = 2;
  if (WIFEXITED(status) && WEXITSTATUS(status) != kCrashed) _exit(WEXITSTATUS(status));
  syscall(SYS_exit_group, WIFEXITED(status) ? kCrashed : 128 + WTERMSIG(status));
  __builtin_unreachable();
}

[[noreturn]] void Run(char** words) {
  sigset_t ours, inherited;
  sigfillset(&ours);
  for (const int number : {SIGTSTP, SIGTTIN, SIGTTOU}) sigdelset(&ours, number);
  sigprocmask(SIG_BLOCK, &ours, &inherited);
  const Owned signals(signalfd(-1, &ours, SFD_CLOEXEC | SFD_NONBLOCK));
  auto frames = Connection(SOCK_STREAM), direct = Connection(SOCK_SEQPACKET);
  const pid_t program = StartProgram(words, inherited, std::move(frames.second), std::move(direct.second));
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
  }
  for (Agent agent(std::move(frames.first), std::move(direct.first));;) {
    agent.ServeUntil(signals.get());
    for (signalfd_siginfo info{}; read(signals.get(), &info, sizeof info) == sizeof info;) {
      if (info.ssi_code <= SI_USER) kill(program, static_cast<int>(info.ssi_signo));  // It has a terminal's already.
    }
    if (int status = 0; waitpid(program, &status, WNOHANG) == program) EndLike(status);
  }
}

}  // namespace
}  // namespace hitless::exec

int main(int count, char** arguments) {
  if (count < 3 || !hitless::exec::HasSidecar())
    return fputs("Only a Go program under `hitless exec` runs this.\n", stderr), 2;
  hitless::exec::Run(arguments + 1);
}
