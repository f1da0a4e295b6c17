#pragma once

#include <absl/container/btree_map.h>

#include "core/aside_requests.h"
#include "core/last_copies.h"

namespace hitless::client {

// Keeps the pair supplied with what LastCopies holds back, so that none of it lives only in this process.
//
// Each message and notice is parked among the set-aside messages of the present lineage, and withdrawn once the
// application has it or it is left to a spool. If this instance goes first, the operator finds it there. After another
// lineage's end each is parked again, or withdrawn, and that releases it from the spool of the earlier list.
//
// There may be millions, so a *sweep* visits them in slices, and parks those that are new. One that has found them all
// in their places also knows which have gone.
class ParkedCopies {
 public:
  ParkedCopies(const LastCopies& last_copies, AsideRequests& aside) : last_copies_(last_copies), aside_(aside) {}

  void Flush(Instant now, const Lineage& present, std::span<const Link> links);
  // The pair has a copy of all that is held, and of nothing else.
  bool is_settled() const;

 private:
  // Of a message, its name. Of a notice, only the lineage and, in place of the TSN, the send's name.
  using Key = std::pair<bool /*is_notice*/, MessageName>;
  struct Parked {
    uint64_t sweep = 0;  // the last that has found it
    uint64_t lineage = 0;
  };

  static std::string NameOf(const Key& key);
  void BeginSweep(Instant now);
  void Park(const Lineage& lineage, const Event& event, const Introductions::All& associations);
  void FindGone();
  // Sends the change if it has at least so many items, or many bytes. False if it cannot be sent now.
  bool SendIfItHas(size_t items, std::span<const Link> links);

  const LastCopies& last_copies_;
  AsideRequests& aside_;
  Lineage lineage_;
  absl::btree_map<Key, Parked> parked_;
  std::vector<Lineage> parked_in_;           // where those may have copies, the present lineage last
  std::pair<uint64_t, size_t> arrangement_;  // when the sweep began
  uint64_t sweep_ = 0;
  Instant began_at_ = kLongAgo;
  std::optional<size_t> next_;  // index, while it sweeps
  std::vector<Key> gone_;       // and yet to be withdrawn
  mailbox::AsideChange change_{.are_parked = true};
  size_t bytes_in_change_ = 0;
  uint64_t last_request_ = 0;
};

}  // namespace hitless::client
