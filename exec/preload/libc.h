#pragma once

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

// The function that ours of the same name stands in front of. Those that can wait are points of cancellation.
#define HITLESS_NEXT(name)                                                                 \
  ([] {                                                                                    \
    static const auto next = reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name)); \
    return next;                                                                           \
  }())

namespace hitless::exec {

// Inside the library a failure is a negative errno, as in the kernel.
using Result = ssize_t;

inline Result Checked(ssize_t result) { return result < 0 ? -errno : result; }

// These are no points of cancellation, so they may be called with a lock held or with a request half made.
inline Result RawReceive(int descriptor, msghdr* message, int flags) {
  return Checked(syscall(SYS_recvmsg, descriptor, message, flags));
}
inline Result RawSend(int descriptor, const msghdr* message, int flags) {
  return Checked(syscall(SYS_sendmsg, descriptor, message, flags));
}

// A descriptor of the library's own.
class Owned {
 public:
  Owned() = default;
  explicit Owned(long descriptor) : descriptor_(static_cast<int>(descriptor)) {}
  Owned(Owned&& other) noexcept : descriptor_(other.Release()) {}
  Owned& operator=(Owned other) {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Owned() {
    if (descriptor_ >= 0) syscall(SYS_close, descriptor_);
  }

  int get() const { return descriptor_; }
  int Release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

inline bool MustNotWait(int descriptor, int flags = 0) {
  return (flags & MSG_DONTWAIT) != 0 || (syscall(SYS_fcntl, descriptor, F_GETFL) & O_NONBLOCK) != 0;
}

}  // namespace hitless::exec
