#include "fence/inputs.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "own_call.h"

namespace hitless::exec {
namespace {

// A log may be a socket, and so open for reading.
bool IsInput(int descriptor) {
  struct stat file {
  }, log{};
  if (fcntl(descriptor, F_GETFD) != 0 || (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY) return false;
  if (fstat(descriptor, &file) != 0 || S_ISCHR(file.st_mode)) return false;
  return descriptor != STDOUT_FILENO && (fstat(STDERR_FILENO, &log) != 0 || IdentityOf(log) != IdentityOf(file));
}

}  // namespace

const std::set<int>& InheritedInputs() {
  static const std::set<int> inputs = [] {
    std::set<int> found;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
      if (const int descriptor = std::stoi(entry.path().filename()); IsInput(descriptor)) found.insert(descriptor);
    }
    return found;
  }();
  return inputs;
}

}  // namespace hitless::exec
