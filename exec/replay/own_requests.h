#pragma once

#include <absl/container/btree_set.h>

#include <tuple>

#include "replay/protocol.h"

namespace hitless::exec {

// The Diameter requests that a successor has open on a connection that it has inherited.
//
// A hop-by-hop identifier is unique only on one connection (RFC 6733, 3), and the successor takes this one for new. So
// an answer to its predecessor could pass for the answer to one of its own requests.
class OwnRequests {
 public:
  // A program that keeps its state may know of its predecessor's requests.
  explicit OwnRequests(bool keeps_state) : knows_all_(!keeps_state) {}

  void OnWritten(ByteView message);
  // For each of the peer's messages. Returns whether it is an answer that the program must not be given.
  bool IsAnothersAnswer(ByteView message, uint64_t tsn);

 private:
  // The hop-by-hop and end-to-end identifiers, and a checksum of the Session-Id. An answer repeats them (6.2).
  using Key = std::tuple<uint32_t, uint32_t, uint32_t>;

  absl::btree_multiset<Key> open_;
  bool knows_all_;  // that the program may await. If not, only an answer that it would mistake is kept from it.
};

}  // namespace hitless::exec
