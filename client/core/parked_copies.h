#pragma once

#include <absl/container/btree_set.h>

#include "core/aside_requests.h"
#include "core/last_copies.h"

namespace hitless::client {

// Keeps the pair supplied with what LastCopies holds back, so that none of it lives only in this process.
//
// Each message and notice is parked among the set-aside messages of the present lineage, and withdrawn once the
// application has it or it is left to a spool. If this instance goes first, the operator finds it there, as
// far as that list has had room.
class ParkedCopies {
 public:
  ParkedCopies(const LastCopies& last_copies, AsideRequests& aside) : last_copies_(last_copies), aside_(aside) {}

  void Flush(const Lineage& present, std::span<const Link> links);

 private:
  // Returns false if the change cannot be sent now.
  bool Send(mailbox::AsideChange& change, std::span<const Link> links);

  const LastCopies& last_copies_;
  AsideRequests& aside_;
  Lineage lineage_;                      // in which these are parked
  absl::btree_set<std::string> parked_;  // by name
  uint64_t batches_followed_ = 0;        // These two are as of the last pass.
  size_t held_ = 0;
};

}  // namespace hitless::client
