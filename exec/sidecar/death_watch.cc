#include "sidecar/death_watch.h"

#include <absl/strings/numbers.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "fence/held_output.h"

namespace hitless::exec {
namespace {

bool Maps(const std::filesystem::path& process, const std::string& name) {
  std::ifstream maps(process / "maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/memfd:" + name) != std::string::npos) return true;
  }
  return false;
}

// The descriptor is opened before the look, so that no process is hit which has since been given the number.
void KillThoseThatMap(const std::string& name) {
  std::error_code error;
  for (std::filesystem::directory_iterator each("/proc", error), end; each != end; each.increment(error)) {
    pid_t number = 0;
    if (!absl::SimpleAtoi(each->path().filename().native(), &number) || number == getpid()) continue;
    const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, number, 0)));
    if (Maps(each->path(), name)) syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
  }
}

void WatchForDeath(int line, FenceCommons& commons, const std::string& commons_name) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  prctl(PR_SET_NAME, "hitless-watch");
  dup2(line, STDIN_FILENO);
  close(STDOUT_FILENO);
  closefrom(STDERR_FILENO + 1);
  if (char farewell = 0; read(STDIN_FILENO, &farewell, 1) != 0) return;
  // A service manager may kill us too within moments, and the log's reader may be stuck.
  const std::jthread salvage([&] { HeldOutput::Salvage(commons); });
  KillThoseThatMap(commons_name);
}

}  // namespace

// The first process of a namespace takes all others with it.
DeathWatch::DeathWatch(FenceCommons& commons, const std::string& commons_name) {
  std::array<int, 2> ends{};
  if (getpid() == 1 || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
  line_ = Descriptor(ends[0]);
  const Descriptor theirs(ends[1]);
  prctl(PR_SET_CHILD_SUBREAPER, 0);  // which outlasts an exec
  // Whoever looks for the program among our first thread's children must not find another process there.
  std::thread([&] {
    const pid_t child = fork();
    if (child == 0) {
      if (fork() == 0) WatchForDeath(theirs.get(), commons, commons_name);
      _exit(0);
    }
    if (child > 0) waitpid(child, nullptr, 0);
  }).join();
}

DeathWatch::~DeathWatch() { send(line_.get(), "", 1, MSG_NOSIGNAL); }

}  // namespace hitless::exec
