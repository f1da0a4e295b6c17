#pragma once

#include <optional>
#include <string>

#include "base/names.h"

namespace hitless::sctp {

// One of the queues in which payloads are held. Each numbers its entries in ascending order.
struct QueueName {
  enum class Kind : uint8_t {
    kDeliveries,  // of an application, by delivery number
    kAside,       // the same, of those that its cursor has passed and left
    kSends,       // of an association, by first TSN
    kChunks,      // that an association holds for reassembly, by TSN
  };

  Kind kind = Kind::kDeliveries;
  AssociationId association;
  std::string application;

  friend auto operator<=>(const QueueName&, const QueueName&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.kind, self.association, self.application); }
};

// Lets a snapshot leave out the payloads that its follower still holds from an earlier copy.
class Reuser {
 public:
  virtual ~Reuser() = default;
  // If the follower holds a range of `queue` that ends with `entry`, has it use that, and returns the range's first
  // entry. It must already have every later one. Chunks need no order, so their range need only contain `entry`.
  virtual std::optional<uint64_t> Reuse(const QueueName& queue, uint64_t entry) = 0;
};

}  // namespace hitless::sctp
