#pragma once

#include <deque>

#include "sctp/state/store.h"

namespace hitless::sctp {

// The state of each association as far as a primary's output has revealed it.
//
// The store runs ahead of that while a commit is awaited, and for a long time if the link has failed. A peer whose
// COOKIE ACK waits in the gate answers nothing, and one whose SHUTDOWN ACK waits there has not forgotten us.
class RevealedStates {
 public:
  // Before the fact is applied. `index` is its place in the log.
  void Note(const Store& store, const Fact& fact, uint64_t index) {
    if (const auto* opened = std::get_if<Opened>(&fact)) {
      const AssociationId id = opened->image.control.id;
      if (!store.table().Find(id)) changes_.push_back({index, id, State::kCookieWait});
    } else if (const auto* changed = std::get_if<StateChanged>(&fact)) {
      const Tcb* const tcb = store.table().Find(changed->id);
      if (tcb && tcb->is_up()) changes_.push_back({index, tcb->id, tcb->state});
    }
  }
  void RevealThrough(uint64_t index) {
    while (!changes_.empty() && changes_.front().index <= index) changes_.pop_front();
  }

  State Of(const Tcb& tcb) const {
    const auto first = std::ranges::find(changes_, tcb.id, &Change::id);
    return first == changes_.end() ? tcb.state : first->before;
  }

 private:
  struct Change {
    uint64_t index;
    AssociationId id;
    State before;
  };

  std::deque<Change> changes_;
};

}  // namespace hitless::sctp
