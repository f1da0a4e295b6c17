#pragma once

#include <functional>
#include <list>

#include "sidecar/association.h"
#include "sidecar/caller.h"

namespace hitless::exec {

// A call that is answered when something has happened, or at the deadline.
struct Waiter {
  enum class For { kListening, kTurn, kConnection, kEnd };
  For what;
  Caller caller;
  Instant deadline = kNever;
  Socket* socket = nullptr;
  std::vector<AssociationRef> associations;
};

class Waiters {
 public:
  explicit Waiters(std::function<void()> on_woken) : on_woken_(std::move(on_woken)) {}

  void Add(Waiter waiter) { waiters_.push_back(std::move(waiter)); }
  void Wake(const std::function<bool(const Waiter&)>& which, int error) {
    std::erase_if(waiters_, [&](Waiter& waiter) {
      if (!which(waiter)) return false;
      waiter.caller.Finish(error);
      on_woken_();
      return true;
    });
  }
  void WakeAll(Waiter::For what, int error) {
    Wake([&](const Waiter& waiter) { return waiter.what == what; }, error);
  }
  void WakeConnectors(const Association& attempt, int error) {
    const auto waits_for_it = [&](const Waiter& waiter) {
      return waiter.what == Waiter::For::kConnection && waiter.associations.front().get() == &attempt;
    };
    Wake(waits_for_it, error);
  }

 private:
  std::function<void()> on_woken_;
  std::list<Waiter> waiters_;
};

}  // namespace hitless::exec
