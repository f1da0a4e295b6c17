// The rules of the library's events that one instance can check by itself. Each that is broken goes into its log.
#pragma once
#include <hitless/hitless.h>

#include <map>
#include <set>
#include <utility>

#include "common.h"

#ifdef HAS_TABLE
inline uint32_t SeatOf(const hitless_event& event) { return event.worker; }
inline uint64_t NameOfSend(const hitless_event& event) { return event.send_name; }
#else  // Version 1 tells neither, and runs no workers here.
inline uint32_t SeatOf(const hitless_event& /*event*/) { return 0; }
inline uint64_t NameOfSend(const hitless_event& /*event*/) { return 0; }
#endif

class EventRules {
 public:
  explicit EventRules(Log& log) : log_(log) {}

  void OnEvent(const hitless_event& event) {
    switch (event.type) {
      case HITLESS_MESSAGE:
      case HITLESS_SEND_FAILED:
      case HITLESS_UP:
      case HITLESS_DOWN:
      case HITLESS_PATH_CHANGED:
        return OnDelivery(event);
      case HITLESS_RESUMED:
        return OnResumed(event);
      case HITLESS_LOST:
        generation_ = 0;
        has_had_lost_ = true;
        [[fallthrough]];
      case HITLESS_DEPOSED:
        is_owner_ = false;
        return full_.clear();
      case HITLESS_ACCEPTED:
        return Require(event.ticket >= std::exchange(ticket_, event.ticket), kAcceptedGoesBack, 0);
      case HITLESS_WRITABLE:
        full_.erase(event.association);
        return;
      default:
        return;
    }
  }

  void OnQueueFull(uint64_t association) { full_.insert(association); }

  // Once the load has stopped and all is accepted, every queue that was full must be called writable.
  void OnTurn(bool is_idle, uint64_t now = Now()) {
    constexpr uint64_t kLongestWaitNs = 3'500'000'000;
    if (!is_idle) busy_at_ = now;
    if (now - busy_at_ < kLongestWaitNs) return;
    for (const uint64_t association : std::exchange(full_, {})) Require(false, kWritableNeverCame, association);
  }

  void Require(bool holds, Rule rule, uint64_t association) {
    if (!holds) log_.Add({.id = association, .aux = rule, .type = kRuleBroken});
  }

 private:
  struct Association {
    enum { kUnknown, kUp, kDown } state = kUnknown;
    uint64_t sequence = 0;
  };

  void OnResumed(const hitless_event& event) {
    Require((event.flags & HITLESS_FRESH) != 0 || event.generation >= generation_, kGenerationGoesBack, 0);
    generation_ = event.generation;
    workers_ = event.workers;
    seat_ = SeatOf(event);
    is_owner_ = true;
    full_.clear();
    associations_.clear();
    for (size_t i = 0; i < event.association_count; ++i)
      associations_[event.associations[i].association].state = Association::kUp;
  }

  void OnDelivery(const hitless_event& event) {
    const uint64_t id = event.association;
    Association& association = associations_[id];
    if (event.type == HITLESS_UP)
      Require(std::exchange(association.state, Association::kUp) == Association::kUnknown, kUpTwice, id);
    if (event.type != HITLESS_SEND_FAILED) Require(association.state == Association::kUp, kEventWithoutUp, id);
    if (event.type == HITLESS_DOWN) {
      association.state = Association::kDown;
      full_.erase(id);
    }
    if (event.sequence == 0) return;  // The library has made it.
    Require(event.sequence > std::exchange(association.sequence, event.sequence), kSequenceGoesBack, id);
    Require(is_owner_, kEventWhileNotOwner, id);
    const bool is_late =
        event.type == HITLESS_SEND_FAILED && association.state == Association::kUnknown && has_had_lost_;
    if (is_late && (event.flags & HITLESS_MAYBE_SEEN) != 0)
      return;  // It may be of an ended lineage, and so of no share.
    Require(workers_ == 0 || id % workers_ == seat_, kEventOfAnotherShare, id);
  }

  Log& log_;
  std::map<uint64_t, Association> associations_;
  std::set<uint64_t> full_;
  bool is_owner_ = false;
  bool has_had_lost_ = false;
  uint64_t generation_ = 0, workers_ = 0, seat_ = 0, ticket_ = 0;
  uint64_t busy_at_ = Now();
};
