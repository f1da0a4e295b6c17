#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/inbox.h"
#include "core/link.h"
#include "core/relayed_sends.h"

namespace hitless::client {

// This instance's accepted sends that are in no ledger any more, and whose end is not yet sure: those of its earlier
// ownerships of the present lineage, and those whose SendFailed a deposition could still take back.
//
// Their associations may be another's now, so no confirmation comes unasked. The library asks the primary until each is
// confirmed, or its notice is committed. So it keeps no more than the gateway does. If the lineage ends first, they
// are LastCopies.
class EarlierSends {
 public:
  using Key = std::pair<AssociationId, RequestNumber>;
  struct Kept {
    SendFailed notice;
    bool told = false;  // the present ownership has been delivered its failure
  };

  explicit EarlierSends(Inbox& inbox) : inbox_(inbox) {}

  void Add(AssociationId id, RequestNumber number, const Outgoing& send, bool told);
  void OnSendFailed(AssociationId id, RequestNumber number);
  void OnDeposed();

  // `own_queues` names the present ownership's associations whose queues are to be described too.
  void Ask(Instant now, Link& primary, absl::FunctionRef<std::vector<AssociationId>()> own_queues);
  // Returns whether the answer counts.
  bool OnSettled(Instant now, const Link& link, const frame::Settled& settled);

  Notices TakeAll();
  const absl::btree_map<Key, Kept>& sends() const { return sends_; }
  RelayedSends& relayed() { return relayed_; }  // They are asked about, and taken, with these.

 private:
  Inbox& inbox_;
  absl::btree_map<Key, Kept> sends_;
  RelayedSends relayed_{inbox_};
  AssociationId asked_through_;
  Instant asked_at_ = kLongAgo;
  std::pair<const Link*, uint64_t> awaited_;  // the link and its generation, while an answer is due
};

}  // namespace hitless::client
