#pragma once

#include <absl/container/inlined_vector.h>

#include "sctp/types/shard_key.h"
#include "sctp/types/user.h"

namespace hitless::sctp {

// The payload stays in the caller's buffer, or in the frame, until the send is queued.
struct Outgoing {
  AssociationId association;
  uint64_t context = 0;
  ByteView payload;
  uint32_t payload_protocol = 0;
  uint16_t stream = 0;
  bool unordered = false;
  static void Fields(auto& self, auto&& visit) {
    visit(self.association, self.context, self.stream, self.unordered, self.payload_protocol, self.payload);
  }
};

// Sends that the user has accepted together, each of 1 byte to kMaxMessageSize. Each shard reads all `keys`, and
// makes its own sends.
class Sends {
 public:
  virtual ~Sends() = default;
  virtual RequestNumber NumberOf(size_t index) const = 0;
  // On the loop: no association of the application takes that send.
  virtual void Return(size_t index) const = 0;

  Send Make(size_t index) const {
    const Outgoing& each = all[index];
    return {NumberOf(index), each.context, {Payload(each.payload), each.payload_protocol, each.stream, each.unordered}};
  }

  std::string application;
  std::span<const Outgoing> all;
  std::span<const AssociationId> ids;      // of each of them
  absl::InlinedVector<ShardKeys, 2> keys;  // of each too, once they are about to be forked
};

}  // namespace hitless::sctp
