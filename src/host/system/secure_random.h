#pragma once

#include <array>

#include "base/random.h"
#include "base/time.h"

namespace hitless::host {

// The kernel's generator, read a page at a time. For one thread.
class SecureRandom : public Random {
 public:
  uint64_t Next() override;

 private:
  std::array<uint64_t, 512> pool_;
  size_t left_ = 0;
};

// For any thread that needs one now and then.
inline uint64_t RandomNumber() { return SecureRandom().Next(); }
// So that machines which began together do not stay together.
inline Duration RandomUpTo(Duration longest) { return Duration(RandomNumber() % (longest.count() + 1)); }

}  // namespace hitless::host
