#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::replication {

// The INITs that the pair has lately refused, whichever machine was its primary.
//
// All copies of an INIT bear one tag, so a refusal that arrived late would end the association that another copy had
// opened. While the network may still hold a refusal, its INIT is therefore not accepted. A peer that has missed the
// refusal is refused again, and so begins anew with another tag.
class Refusals {
 public:
  using Name = uint64_t;  // of an INIT: its ports and its tag

  // Of the INIT that this packet refuses, if any.
  static std::optional<Name> RefusedBy(ByteView packet);

  void Note(Name init, Instant now);
  // Whether the packet is anything but the INIT ACK to one of these.
  bool Admits(ByteView packet, Instant now) { return refused_at_.empty() || !Contradicts(packet, now); }
  // What is to leave in place of an INIT ACK that was not admitted. There is nothing if the network could hold it until
  // the INIT is forgotten.
  std::optional<Bytes> InPlaceOf(ByteView init_ack, Instant now) const;

 private:
  bool Contradicts(ByteView packet, Instant now);
  bool IsFresh(Name init, Instant now) const;
  void Forget(Instant now);

  absl::flat_hash_map<Name, Instant> refused_at_;
  std::deque<std::pair<Name, Instant>> in_order_;  // the oldest first
};

}  // namespace hitless::replication
