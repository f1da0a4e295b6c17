// The calls of libc that run another program. One that is left an SCTP socket needs this library to read it, whatever
// environment it is given. They may be made in a child of vfork, so only those that start a shell allocate.
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <wordexp.h>

#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <string_view>
#include <vector>

#include "preload/handles.h"

namespace {

using namespace hitless::exec;

constexpr std::string_view kPreloadPrefix = "LD_PRELOAD=";
constexpr std::array kSidecarVariables{kAddressVariable, kTokenVariable, kPathVariable};

// Copied at start-up, since a program may clear its environment or write over it.
char our_library[PATH_MAX];
char our_assignments[kSidecarVariables.size()][160];

[[gnu::constructor]] void KeepEnvironment() {
  if (Dl_info info; dladdr(our_library, &info) != 0) snprintf(our_library, sizeof our_library, "%s", info.dli_fname);
  for (size_t i = 0; i < kSidecarVariables.size(); ++i) {
    if (const char* const value = getenv(kSidecarVariables[i])) {
      snprintf(our_assignments[i], sizeof our_assignments[i], "%s=%s", kSidecarVariables[i], value);
    }
  }
}

// Calls `run` with that environment, and with what it lacks of ours if the program may be left a socket. The actions of
// a spawn cannot be read, and may pass any descriptor on.
auto WithOurEnvironment(char* const* environment, auto&& run, bool has_actions = false) {
  size_t count = 0;
  while (environment && environment[count]) ++count;
  const std::span given(environment, count);
  const auto assigns_preload = [](std::string_view each) { return each.starts_with(kPreloadPrefix); };
  const auto is_lacking = [&](std::string_view ours) {
    const std::string_view name = ours.substr(0, ours.find('=') + 1);
    return !ours.empty() && std::ranges::none_of(given, [&](std::string_view each) { return each.starts_with(name); });
  };
  const auto preload = std::ranges::find_if(given, assigns_preload);
  const char* const others = preload == given.end() ? "" : *preload + kPreloadPrefix.size();
  const bool lacks_library = !strstr(others, our_library);
  const bool is_whole = !lacks_library && std::ranges::none_of(our_assignments, is_lacking);
  if (is_whole || !HasSocket(/*inheritable=*/!has_actions)) return run(environment);

  auto* const whole = static_cast<char**>(alloca((count + kSidecarVariables.size() + 2) * sizeof(char*)));
  char** end = std::ranges::remove_copy_if(given, whole, assigns_preload).out;
  char* text = *end++ = static_cast<char*>(alloca(kPreloadPrefix.size() + strlen(others) + strlen(our_library) + 2));
  text = stpcpy(stpcpy(text, kPreloadPrefix.data()), others);
  if (lacks_library) stpcpy(stpcpy(text, *others != 0 ? ":" : ""), our_library);
  for (char* const each : our_assignments) {
    if (is_lacking(each)) *end++ = each;
  }
  *end = nullptr;
  return run(whole);
}

// What WithOurEnvironment has added.
char* const* OursIn(char* const* whole) {
  while (!std::string_view(*whole).starts_with(kPreloadPrefix)) ++whole;
  return whole;
}

int Execute(char* const* environment, const auto& run) {
  Report({ProcessNews::Kind::kExecutes, getpid()});
  return WithOurEnvironment(environment, run);
}

int Spawn(decltype(&posix_spawn) spawn, pid_t* child, const char* file, const posix_spawn_file_actions_t* actions,
          const posix_spawnattr_t* attributes, char* const* words, char* const* environment) {
  pid_t unwanted = 0;
  if (!child) child = &unwanted;
  const auto run = [&](auto whole) { return spawn(child, file, actions, attributes, words, whole); };
  const int error = WithOurEnvironment(environment, run, actions != nullptr);
  if (error == 0) Report({ProcessNews::Kind::kSpawned, *child});
  return error;
}

// For execl and its kin, whose words end with a null.
int ExecuteList(decltype(&execve) execute, const char* file, const char* first, va_list rest, bool has_environment) {
  size_t count = 0;
  va_list copy;
  va_copy(copy, rest);
  for (const char* word = first; word; word = va_arg(copy, const char*)) ++count;
  va_end(copy);
  auto* const words = static_cast<char**>(alloca((count + 1) * sizeof(char*)));
  words[0] = const_cast<char*>(first);
  for (size_t i = 1; i <= count; ++i) words[i] = va_arg(rest, char*);
  return execute(file, words, has_environment ? va_arg(rest, char**) : environ);
}

std::string Quoted(std::string_view word) {
  std::string quoted = "'";
  for (const char each : word) each == '\'' ? quoted += "'\\''" : quoted += each;
  return quoted + "'";
}

// A file that a child inherits, above the descriptors that a shell's command can name. Invalid if there can be none.
Owned FileWith(std::string_view text) {
  constexpr int kLowest = 10;
  if (rlimit limit; getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < text.size()) return {};
  const Owned file(memfd_create("hitless-exec-shell", MFD_CLOEXEC));
  if (syscall(SYS_write, OwnCall(file.get()), text.data(), text.size()) != std::ssize(text)) return {};
  return Owned(syscall(SYS_fcntl, file.get(), F_DUPFD, kLowest));
}

// libc starts this shell by itself, with the program's environment. If that lacks ours, the shell adds it and gives way
// to a second one. It reads how from a file, since any user could see the token on its command line.
auto WithOurShell(const char* command, auto&& run) {
  char* const* const given = environ;
  return WithOurEnvironment(given, [&](char* const* whole) {
    if (whole == given || !command) return run(command);
    std::string script = "export";
    for (whole = OursIn(whole); *whole; ++whole) script += " " + Quoted(*whole);
    const Owned file = FileWith(script + "\nexec /bin/sh -c -- " + Quoted(command) + " sh\n");
    const std::string path = "/proc/self/fd/" + std::to_string(file.get());
    return run(access(path.c_str(), R_OK) == 0 ? (". " + path).c_str() : command);
  });
}

// For a call that is documented to change the environment, so that no other thread may use that meanwhile.
auto WithOursSet(auto&& run) {
  char* const* const given = environ;
  return WithOurEnvironment(given, [&](char* const* whole) {
    if (whole == given) return run();
    std::vector<std::pair<std::string, std::optional<std::string>>> earlier;
    for (whole = OursIn(whole); *whole; ++whole) {
      const std::string name(*whole, strcspn(*whole, "="));
      const char* const value = getenv(name.c_str());
      earlier.emplace_back(name, value ? std::optional<std::string>(value) : std::nullopt);
      setenv(name.c_str(), *whole + name.size() + 1, 1);
    }
    const auto result = run();
    for (const auto& [name, value] : earlier) value ? setenv(name.c_str(), value->c_str(), 1) : unsetenv(name.c_str());
    return result;
  });
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int execve(const char* path, char* const words[], char* const environment[]) noexcept {
  return Execute(environment, [&](auto whole) { return HITLESS_NEXT(execve)(path, words, whole); });
}
int execvpe(const char* file, char* const words[], char* const environment[]) noexcept {
  return Execute(environment, [&](auto whole) { return HITLESS_NEXT(execvpe)(file, words, whole); });
}
int fexecve(int file, char* const words[], char* const environment[]) noexcept {
  return Execute(environment, [&](auto whole) { return HITLESS_NEXT(fexecve)(file, words, whole); });
}
int execveat(int folder, const char* path, char* const words[], char* const environment[], int flags) noexcept {
  return Execute(environment, [&](auto whole) { return HITLESS_NEXT(execveat)(folder, path, words, whole, flags); });
}
int execv(const char* path, char* const words[]) noexcept { return execve(path, words, environ); }
int execvp(const char* file, char* const words[]) noexcept { return execvpe(file, words, environ); }

int execl(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = ExecuteList(execve, path, first, rest, /*has_environment=*/false);
  va_end(rest);
  return result;
}
int execle(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = ExecuteList(execve, path, first, rest, /*has_environment=*/true);
  va_end(rest);
  return result;
}
int execlp(const char* file, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = ExecuteList(execvpe, file, first, rest, /*has_environment=*/false);
  va_end(rest);
  return result;
}

int posix_spawn(pid_t* child, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, char* const words[], char* const environment[]) {
  return Spawn(HITLESS_NEXT(posix_spawn), child, path, actions, attributes, words, environment);
}
int posix_spawnp(pid_t* child, const char* file, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const words[], char* const environment[]) {
  return Spawn(HITLESS_NEXT(posix_spawnp), child, file, actions, attributes, words, environment);
}

int system(const char* command) { return WithOurShell(command, HITLESS_NEXT(system)); }
FILE* popen(const char* command, const char* mode) {
  return WithOurShell(command, [&](const char* whole) { return HITLESS_NEXT(popen)(whole, mode); });
}
int wordexp(const char* words, wordexp_t* expanded, int flags) {
  const auto run = [&] { return HITLESS_NEXT(wordexp)(words, expanded, flags); };
  const bool may_start_shell = (flags & WRDE_NOCMD) == 0 && (strstr(words, "$(") || strchr(words, '`'));
  return may_start_shell ? WithOursSet(run) : run();
}

}  // extern "C"
#pragma GCC visibility pop
