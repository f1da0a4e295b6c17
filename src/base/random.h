#pragma once

#include <cstdint>
#include <span>

namespace hitless {

// Unpredictable in production, seeded in the simulator.
class Random {
 public:
  virtual ~Random() = default;
  virtual uint64_t Next() = 0;

  void Fill(std::span<uint8_t> bytes) {
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(Next());
  }
};

}  // namespace hitless
