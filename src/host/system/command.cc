#include "host/system/command.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "host/system/clock.h"
#include "host/system/errors.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

bool CanRun(const std::string& program) {
  const auto is_program = [](const std::filesystem::path& path) {
    std::error_code absent;
    return std::filesystem::is_regular_file(path, absent) && access(path.c_str(), X_OK) == 0;
  };
  if (program.find('/') != std::string::npos) return is_program(program);
  const char* const search = std::getenv("PATH");
  const std::vector<std::string> folders = absl::StrSplit(search ? search : "/bin:/usr/bin", ':');
  return std::ranges::any_of(folders,
                             [&](const std::filesystem::path& folder) { return is_program(folder / program); });
}

absl::Status Spawn(const std::string& program, std::vector<std::string> command, std::optional<int> input, int output,
                   pid_t& child) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  sigset_t none;
  sigset_t all;
  sigemptyset(&none);
  sigfillset(&all);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  input ? posix_spawn_file_actions_adddup2(&files, *input, STDIN_FILENO)
        : posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, output, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  const int error = posix_spawnp(&child, program.c_str(), &files, &attributes, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  return error == 0 ? absl::OkStatus() : SystemError("run " + command[0], error);
}

absl::Status RunCommand(std::vector<std::string> command, Duration limit) {
  return RunCommand(std::move(command), STDERR_FILENO, [limit] { return limit; });
}

absl::Status RunCommand(std::vector<std::string> command, int output, const std::function<Duration()>& limit) {
  constexpr int kLookAgainMs = 50;
  pid_t child = 0;
  if (absl::Status status = Spawn(command[0], command, std::nullopt, output, child); !status.ok()) return status;

  const FileDescriptor ended(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  pollfd watched = {ended.get(), POLLIN};
  const Instant began = Now();
  bool in_time = false;
  while (!in_time && Now() < began + limit()) in_time = poll(&watched, 1, kLookAgainMs) == 1;
  if (!in_time) kill(-child, SIGKILL);
  int result = -1;
  TEMP_FAILURE_RETRY(waitpid(child, &result, 0));
  if (result == 0) return absl::OkStatus();

  const std::string how = !in_time            ? fmt::format("did not end within {} s", limit() / 1s)
                          : WIFEXITED(result) ? fmt::format("exited with {}", WEXITSTATUS(result))
                                              : fmt::format("died of signal {}", WTERMSIG(result));
  return absl::UnavailableError(fmt::format("`{}` {}", fmt::join(command, " "), how));
}

}  // namespace hitless::host
