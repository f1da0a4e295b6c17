#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <mutex>

#include "mailbox/delivery.h"
#include "sctp/state/send_queue.h"

namespace hitless::mailbox {

// The send queue of an association that has ended, as the notices that return it. To make them all would hold up the
// turn, so each *page* is made when it is first read. Any thread may read.
class ReturnedQueue {
 public:
  ReturnedQueue(AssociationId association, sctp::UnconfirmedSends unconfirmed)
      : association_(association), unconfirmed_(std::move(unconfirmed)), pages_((size() + kInPage - 1) / kInPage) {}

  AssociationId association() const { return association_; }
  size_t size() const { return unconfirmed_.sends.size(); }
  size_t charge() const { return unconfirmed_.bytes; }
  const sctp::Send& SendAt(size_t place) const { return unconfirmed_.sends[place].send; }
  const Delivery& operator[](size_t place) const;

 private:
  static constexpr size_t kInPage = 64;

  struct Page {
    std::once_flag made;
    std::vector<Delivery> notices;
  };

  AssociationId association_;
  sctp::UnconfirmedSends unconfirmed_;
  mutable std::vector<Page> pages_;
};

// The numbers of the sends whose notices are in one mailbox.
class FailedSendNumbers {
 public:
  void Add(AssociationId id, RequestNumber number) { single_.emplace(id, number); }
  // It takes no time, and neither does it to remove them in their order.
  void Add(std::shared_ptr<const ReturnedQueue> queue);
  void Remove(AssociationId id, RequestNumber number);

  // The lowest but zero. It may leave out relayed ones, which are higher than all others.
  std::optional<RequestNumber> LowestOf(AssociationId id) const;
  bool HasRelayed(AssociationId id) const;

 private:
  struct Rest {
    std::shared_ptr<const ReturnedQueue> queue;
    size_t first = 0;
  };

  std::optional<RequestNumber> FirstSingleFrom(AssociationId id, RequestNumber from) const;
  std::optional<RequestNumber> FirstQueued(AssociationId id, bool is_relayed) const;

  absl::btree_multiset<std::pair<AssociationId, RequestNumber>> single_;
  absl::btree_map<AssociationId, Rest> queues_;
};

}  // namespace hitless::mailbox
