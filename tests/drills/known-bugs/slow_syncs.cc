// Holds up every sync for 300 ms in each 2.3 s. See journal/bug-peer-stays-with-a-deaf-primary.md.

#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <thread>

extern "C" int fdatasync(int file) {
  using namespace std::chrono_literals;
  std::this_thread::sleep_for(300ms - std::chrono::steady_clock::now().time_since_epoch() % 2300ms);
  return static_cast<int>(syscall(SYS_fdatasync, file));
}
