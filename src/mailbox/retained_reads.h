#pragma once

#include <deque>

#include "mailbox/aside_item.h"
#include "mailbox/service.h"

namespace hitless::mailbox {

// Copies of what one application's programs have lately read under `hitless exec`, as the primary works on them.
//
// Nothing proves that such a program has finished a message, so its sidecar hands the pair a copy of each read before
// it consumes it. Only that sidecar releases its copies. So when it ends in any way, they stay until the operator drops
// them, `kKeptFor` has passed, or later ones need the room.
//
// The blocks lie in a mailbox of their own, like the items of an AsideQueue and by the same facts. A send's number is
// its block's run and second. No two have the same context, since an AsideQueue counts by that.
class RetainedReads {
 public:
  // Version 2.0.0 takes it for the AsideQueue of an application that has set nothing aside.
  static constexpr std::string_view kSuffix = "/retained/aside";
  static constexpr Duration kKeptFor = 72h;  // by one primary; the next begins anew

  static bool IsMailboxOfOne(std::string_view name) { return name.ends_with(kSuffix); }

  RetainedReads(const Service& service, const std::string& application);

  void Change(InstanceId instance, const Retention& change);
  bool Shrink(size_t most_bytes);  // Removes the oldest blocks, and returns whether it had to.
  void Sweep(Instant now);         // Removes some of the blocks that are released, or too old.

  DeliveryNumber last() const { return service_.store.PositionOf(mailbox_).last; }
  // Each of these takes a page of the blocks up to `through`, and moves `after` past it.
  std::vector<Bytes> List(DeliveryNumber& after, DeliveryNumber through) const;
  void Drop(DeliveryNumber& after, DeliveryNumber through);  // but not those of the program that is at work

 private:
  struct Run {
    InstanceId instance;
    uint32_t number = 0;
    uint32_t released_before = 0;  // a second
    DeliveryNumber swept_through;
  };

  void Add(const Retention& change);
  void Remove(std::vector<DeliveryNumber> numbers);
  // Visits a page of the blocks after `after`, and moves that past each for which `visit` returns true.
  void Walk(DeliveryNumber& after, auto&& visit) const;
  uint32_t RunAtWork() const;  // or zero
  void SweepReleased();
  void SweepOld(Instant now);

  Service service_;
  std::string application_;
  std::string mailbox_;
  Run owners_run_;
  std::deque<std::pair<Instant, DeliveryNumber>> last_at_;  // the last block at some times, the earliest first
};

}  // namespace hitless::mailbox
