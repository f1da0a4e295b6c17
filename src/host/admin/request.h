#pragma once

#include <string>

#include "base/bytes.h"

namespace hitless::host {

inline constexpr size_t kMaxRequestSize = 64 * kKiB;

// An HTTP request, as far as it has arrived. The library is shown only whole ones, and only the headers that we use:
// for others it runs regular expressions that recurse once for each character, or builds gigabytes from a few bytes.
struct ScreenedRequest {
  enum class State { kIncomplete, kWhole, kRefused };

  static ScreenedRequest Of(std::string_view received);

  State state = State::kIncomplete;
  std::string text;  // the request for the library, or why it is refused
};

}  // namespace hitless::host
