#pragma once

#include <sys/stat.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "posted_output.h"

// How the preloaded library spares a system call the round trip through the seccomp filter and the sidecar.
namespace hitless::exec {

// The filter passes a call that bears this mark in the upper half of its first argument. That argument must be a
// descriptor, of which the kernel reads only the lower half. libc never leaves the mark in a register, since it sets
// the first argument of each call anew.
inline constexpr uint64_t kOwnCallMark = uint64_t{0x48584f43} << 32;
inline constexpr uint64_t kOwnCallMask = uint64_t{UINT32_MAX} << 32;

inline uint64_t OwnCall(int descriptor) { return kOwnCallMark | static_cast<uint32_t>(descriptor); }

// `ioctl(-1, kAskForConnection)` stops in the filter, and returns a new connection to the sidecar. No stranger can make
// that call, and it needs neither a descriptor nor a path.
inline constexpr uint32_t kAskForConnection = 0x48584301;
inline constexpr uint32_t kOpenedNamedPipe = 0x48584302;  // likewise, but it only tells the sidecar so

// Names a file, pipe or socket. It is never zero.
inline uint64_t IdentityOf(const struct stat& file) { return (uint64_t{file.st_dev} << 40 ^ file.st_ino) | 1ULL << 63; }

// What the sidecar's fence tells the library.
struct FenceCommons {
  std::atomic<uint64_t>& PlaceOf(uint64_t identity) { return inside[identity % inside.size()]; }
  bool holds_output() const { return !posted.is_empty() || output_passed != output_taken; }
  size_t unused_output() const { return output.size() - (output_taken - output_passed); }
  // Whether a write must go by way of the sidecar though nothing is held, since it could block on the journal.
  bool guards_log(int descriptor) const { return output_is_journal && (descriptor == 1 || descriptor == 2); }

  // Bytes of standard error. No later write may overtake those that the sidecar has yet to pass on.
  std::atomic<uint64_t> output_taken, output_passed;
  bool output_is_journal;
  std::atomic<uint64_t> postable;  // the identity of standard error, while writes to it may be posted
  PostedOutput posted;             // They come after those that have been taken.
  // Some of the pipes and sockets that have been found to lead only to the program itself.
  std::array<std::atomic<uint64_t>, 1024> inside;
  // A copy of the held bytes of standard error, as a ring, in case the sidecar is killed.
  std::array<char, 4 << 20> output;
};

}  // namespace hitless::exec
