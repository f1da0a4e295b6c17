#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"
#include "mailbox/names.h"

namespace hitless::mailbox {

// What a node hears of a mailbox's owner.
struct OwnerSigns {
  InstanceId owner;
  bool connected = false;
  bool attached = false;
  Instant last_heard = kLongAgo;
};

// Decides when a candidate may take a mailbox from its owner. To decide too early costs the owner its uncommitted work,
// but never a right answer, since all that it asks afterwards is refused.
class Succession {
 public:
  explicit Succession(Duration ping_interval) : ping_interval_(ping_interval) {}

  Duration ping_interval() const { return ping_interval_; }

  void OnTermBegan(Instant now) { term_began_ = now; }
  void OnDeparted(InstanceId instance) { NoteDeparture({instance, kLongAgo}); }  // It has closed, or given up its name.
  // The gateway has closed it, which says nothing of the instance. So that has time to dial again.
  void OnHungUp(Instant now, InstanceId instance);

  // Whether the last connection that has ended, of an instance that `is_meant`, was closed from its side.
  bool HasDeparted(const auto& is_meant) const {
    const auto last = std::ranges::find_if(departures_, is_meant, &Departure::instance);
    return last != departures_.end() && last->gone_at == kLongAgo;
  }

  bool IsAlive(Instant now, Instant last_heard) const {
    return now < GoneAt({.attached = true, .last_heard = last_heard});
  }
  // When the owner counts as gone, unless it is heard again.
  Instant GoneAt(const OwnerSigns& signs) const;
  // The silence may be our own, if we were paused or not reading. It counts once somebody else has been heard twice.
  bool IsWitnessed(const OwnerSigns& signs, Instant other_heard_before) const {
    return !signs.connected || other_heard_before > signs.last_heard + ping_interval_;
  }

 private:
  struct Departure {
    InstanceId instance;
    Instant gone_at;
  };

  void NoteDeparture(Departure departure);

  Duration ping_interval_;
  Instant term_began_ = kLongAgo;
  std::deque<Departure> departures_;  // the latest first
};

}  // namespace hitless::mailbox
