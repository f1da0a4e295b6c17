#pragma once

#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "own_call.h"

// The function that ours of the same name stands in front of. Those that can wait are points of cancellation.
#define HITLESS_NEXT(name) reinterpret_cast<decltype(&::name)>(hitless::exec::FindNext<#name>())

namespace hitless::exec {

template <size_t kSize>
struct SymbolName {
  constexpr SymbolName(const char (&name)[kSize]) { std::copy_n(name, kSize, text); }
  char text[kSize];
};

// Looked up at start-up, since dlsym takes locks and a signal's handler may make the first call.
template <SymbolName kName>
inline void* const next_symbol = dlsym(RTLD_NEXT, kName.text);

// Another library's constructor may come before ours.
template <SymbolName kName>
void* FindNext() {
  return next_symbol<kName> ? next_symbol<kName> : dlsym(RTLD_NEXT, kName.text);
}

// Inside the library a failure is a negative errno, as in the kernel.
using Result = ssize_t;

inline Result Checked(ssize_t result) { return result < 0 ? -errno : result; }

// These are no points of cancellation, so they may be called with a lock held or with a request half made.
inline Result RawReceive(int descriptor, msghdr* message, int flags) {
  return Checked(syscall(SYS_recvmsg, descriptor, message, flags));
}
inline Result RawSend(int descriptor, const msghdr* message, int flags) {
  return Checked(syscall(SYS_sendmsg, OwnCall(descriptor), message, flags));
}

// A system call that the seccomp filter passes. As libc's own, it is a point of cancellation, and sets errno.
long CallUnfenced(long number, int descriptor, const void* second, size_t third, int fourth = 0,
                  const void* fifth = nullptr, size_t sixth = 0);
inline ssize_t CancellableSend(int descriptor, const msghdr* message, int flags) {
  return CallUnfenced(SYS_sendmsg, descriptor, message, flags);
}

// As gettid, without a system call: the number is in that of the thread's clock. A child of vfork gets its parent's.
inline pid_t ThreadId() {
  clockid_t clock = 0;
  return pthread_getcpuclockid(pthread_self(), &clock) == 0 ? ~(clock >> 3) : gettid();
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
