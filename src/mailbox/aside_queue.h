#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/removal.h"
#include "mailbox/aside_item.h"
#include "mailbox/bookmarks.h"
#include "mailbox/service.h"

namespace hitless::mailbox {

// The messages that are set aside for one application: its dead-letter queue, as the primary works on it.
//
// They lie in a second mailbox, which nobody attaches to, each as a failed send whose payload is the encoded item. So
// they are replicated, logged and spooled like any delivery, by facts that every version reads. The send's context is a
// digest of the name, and its payload protocol says which library has parked it. This object only indexes them.
//
// A *parked* item is the copy of one that a library holds. It has a room of its own, and is hidden from the operator
// while that library is connected.
class AsideQueue {
 public:
  struct Entry {
    DeliveryNumber number;
    AsideItem item;
  };
  // One more is taken while neither is zero.
  struct Room {
    size_t items = 0;
    size_t bytes = 0;

    bool Take(const AsideItem& item);
  };
  using Objection = std::optional<std::string>;

  static constexpr std::string_view kSuffix = "/aside";
  static constexpr size_t kMostItems = 65536;
  static constexpr uint32_t kNobody = 2;  // as the tag of an owner. Every other is odd.

  static bool IsMailboxOfOne(std::string_view name) { return name.ends_with(kSuffix); }
  static uint32_t TagOf(InstanceId instance) { return instance == InstanceId{} ? 0 : instance.value >> 32 | 1; }
  static std::optional<AsideItem> ItemIn(const sctp::Send& send);

  AsideQueue(const Service& service, std::string application);

  // One that is there changes nothing, unless that is parked. Another payload under a known name gets a longer name.
  // It takes all or none, since a request that is refused comes again: all, unless it is full already.
  // With `parked_by`, `most_bytes` is in units of their payloads' charge.
  bool Add(std::span<const AsideItem> items, size_t most_bytes, InstanceId parked_by = {});
  void Remove(std::span<const std::string> names, Permit permit);
  // Has the spools of `change.parked_in` leave out its items, unless one of them has not been added here.
  void ReleaseEarlierCopies(const AsideChange& change);
  void SetConnected(absl::flat_hash_set<uint32_t> tags) { connected_ = std::move(tags); }  // of the libraries
  // Puts it at the end of the application's mailbox, or of the send queue if it is unsent, on the association that has
  // its peer's address and both its ports. Only the operator can tell a link's `successor` with another port from a
  // parallel link. With `has_paused_reader`, it refuses a message that a program has read.
  Objection FeedBack(const std::string& name, AssociationId successor = {}, bool has_paused_reader = false);
  // Takes a message out of the application's mailbox. No instance may be attached, or be able to resume.
  bool Skip(Entry waiting, size_t most_bytes);

  Room RoomLeft(size_t most_bytes) const;
  size_t size() const;  // without what is hidden
  // Each of these gives a page, and moves its argument past it. That stays as it was at the end.
  std::vector<Entry> List(DeliveryNumber& after) const;
  std::vector<Entry> ListWaiting(Bookmark& bookmark) const;       // in the application's mailbox
  std::optional<Entry> FindWaiting(DeliveryNumber number) const;  // as far as a commit can reach
  // Its number may have changed since it was listed.
  std::optional<Entry> FindWaiting(DeliveryNumber listed_as, const std::string& name) const;

 private:
  struct Place {
    DeliveryNumber number;
    uint32_t parked_by = 0;
  };

  std::optional<AsideItem> ItemAt(DeliveryNumber number) const;
  bool IsNamesake(const AsideItem& item) const;
  std::string NameFor(const AsideItem& item, InstanceId parked_by) const;
  void Enter(DeliveryNumber number, const sctp::Send& send);
  void Commit(const std::string& mailbox, DeliveryNumber through, Selection selection);
  std::optional<AssociationId> AssociationFor(const AsideItem& item, AssociationId successor) const;
  std::optional<Entry> DescribeWaiting(const Mailbox& mailbox, DeliveryNumber number) const;
  size_t CountParked() const { return places_.size() - (parked_.contains(0) ? parked_.at(0) : 0); }
  bool HasRoomToPark(size_t most_bytes) const;

  Service service_;
  std::string application_;
  std::string mailbox_;
  absl::flat_hash_map<uint64_t, Place> places_;   // by the digest of the name
  absl::flat_hash_map<uint32_t, size_t> parked_;  // how many, by whom
  absl::flat_hash_set<uint32_t> connected_;
};

}  // namespace hitless::mailbox
