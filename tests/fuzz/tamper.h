#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "base/bytes.h"

namespace hitless::fuzz {

// Leaves most bytes as they are, so that what is changed is read in a state that makes sense.
inline void Tamper(Bytes& bytes, FuzzedDataProvider& input) {
  const auto anywhere = [&] { return input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1); };
  while (!bytes.empty() && input.ConsumeIntegral<uint8_t>() >= 192) {
    const size_t offset = anywhere();
    const Bytes others = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(1, 16));
    switch (input.ConsumeIntegralInRange(0, 7)) {
      case 0:
        bytes.resize(offset);
        break;
      case 1:
        bytes.insert(bytes.begin() + offset, others.begin(), others.end());
        break;
      default:
        std::copy_n(others.begin(), std::min(others.size(), bytes.size() - offset), bytes.begin() + offset);
    }
  }
}

}  // namespace hitless::fuzz
