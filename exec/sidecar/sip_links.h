#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/bytes.h"

namespace hitless::exec {

// Keeps a SIP proxy from taking its predecessor's numbers of links for its own.
//
// Kamailio and its kin number their links, and put the number of a request's link into their Via, as the parameter `i`.
// The response goes back by that link. A successor numbers the inherited links anew. So a response loses that parameter
// unless this program has written it, and then goes to the address in the next Via (RFC 3261, 18.2.2).
class SipLinks {
 public:
  void OnWritten(ByteView message);
  void BeforeDelivery(Bytes& message) const;

  // Of each generation. A response to a request that has been forgotten goes by its address too.
  static constexpr size_t kMostRemembered = 1 << 18;

 private:
  absl::flat_hash_set<uint64_t> recent_, earlier_;  // hashes of a branch and a number
};

}  // namespace hitless::exec
