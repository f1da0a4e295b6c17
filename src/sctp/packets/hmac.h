#pragma once

#include <absl/container/inlined_vector.h>

#include "sctp/state/control.h"

namespace hitless::sctp {

using Digest = absl::InlinedVector<uint8_t, 32>;

constexpr size_t DigestSize(HmacAlgorithm algorithm) { return algorithm == HmacAlgorithm::kSha1 ? 20 : 32; }

// RFC 2104, over the concatenation of `parts`. Allocates nothing.
Digest Hmac(HmacAlgorithm algorithm, ByteView key, std::initializer_list<ByteView> parts);

// Takes the same time wherever they differ.
bool DigestsMatch(ByteView a, ByteView b);

}  // namespace hitless::sctp
