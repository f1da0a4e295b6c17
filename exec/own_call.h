#pragma once

#include <cstdint>

namespace hitless::exec {

// The seccomp filter passes a system call that bears this mark in the upper half of its first argument. That argument
// must be a descriptor, of which the kernel reads only the lower half. libc never leaves the mark in a register, since
// it sets the first argument of each call anew.
inline constexpr uint64_t kOwnCallMark = uint64_t{0x48584f43} << 32;
inline constexpr uint64_t kOwnCallMask = uint64_t{UINT32_MAX} << 32;

inline uint64_t OwnCall(int descriptor) { return kOwnCallMark | static_cast<uint32_t>(descriptor); }

}  // namespace hitless::exec
