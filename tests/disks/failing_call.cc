// Preloaded into a gateway or an arbiter. Of its calls on files under $FAIL_UNDER, number $FAIL_CALL fails with EIO.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

bool Fails(const std::string& call, const std::filesystem::path& path) {
  static const std::string under = secure_getenv("FAIL_UNDER");
  static std::atomic<int> left = std::stoi(secure_getenv("FAIL_CALL"));
  if (!path.string().starts_with(under) || --left != 0) return false;
  const std::string line = "injected: " + call + " " + path.string() + "\n";
  syscall(SYS_write, STDERR_FILENO, line.data(), line.size());
  errno = EIO;
  return true;
}

std::filesystem::path PathOf(const char* path) {
  std::error_code ignored;
  return std::filesystem::absolute(path, ignored).lexically_normal();
}

std::filesystem::path PathOf(int file) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
}

}  // namespace

// No such call has more than four arguments, and each is passed in a register.
#define WRAP(name, First)                                                                                  \
  extern "C" long Failing_##name(First, long, long, long) asm(#name);                                      \
  long Failing_##name(First first, long second, long third, long fourth) {                                 \
    static const auto next = reinterpret_cast<long (*)(First, long, long, long)>(dlsym(RTLD_NEXT, #name)); \
    return Fails(#name, PathOf(first)) ? -1 : next(first, second, third, fourth);                          \
  }

WRAP(open, const char*)
WRAP(open64, const char*)
WRAP(rename, const char*)
WRAP(unlink, const char*)
WRAP(read, int)
WRAP(pread, int)
WRAP(pread64, int)
WRAP(write, int)
WRAP(pwrite, int)
WRAP(pwrite64, int)
WRAP(fsync, int)
WRAP(fdatasync, int)
