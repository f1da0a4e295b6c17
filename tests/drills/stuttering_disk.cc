// For LD_PRELOAD in a drill. With STUTTER="a 200 2000", every sync on machine A's disk hangs for the first 200 ms of
// each 2,000. See journal/two-disks.md.

#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <sstream>
#include <string>
#include <thread>

namespace {

struct Stutter {
  Stutter() {
    const char* const setting = std::getenv("STUTTER");
    std::istringstream(setting ? setting : "") >> machine >> hangs_ms >> every_ms;
  }

  std::string machine;
  int64_t hangs_ms = 0;
  int64_t every_ms = 1;
};

}  // namespace

extern "C" int fdatasync(int file) {
  using namespace std::chrono;
  static const Stutter stutter;
  const auto left =
      milliseconds(stutter.hangs_ms) - steady_clock::now().time_since_epoch() % milliseconds(stutter.every_ms);
  if (left.count() > 0) {
    std::error_code ignored;
    const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
    if (path.find("disk-" + stutter.machine) != std::string::npos) std::this_thread::sleep_for(left);
  }
  return static_cast<int>(syscall(SYS_fdatasync, file));
}
