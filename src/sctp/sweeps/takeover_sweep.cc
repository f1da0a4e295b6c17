#include "sctp/sweeps/takeover_sweep.h"

namespace hitless::sctp {
namespace {

constexpr size_t kBusyAssociations = 4096;
constexpr size_t kBusyPerStep = 128;
// The full pace takes most of what a machine can send, and delays the backlog. A successor that has heard every packet
// need only hurry with those whose last messages may have died with the predecessor.
constexpr size_t kUrgentIfShadowed = 256;
constexpr size_t kUnhurriedPerStep = 32;
constexpr size_t kQuietPerStep = 64;
constexpr Duration kStep = 1ms;

}  // namespace

TakeoverSweep::TakeoverSweep(Context& context, Roster& roster, Initiator& initiator)
    : context_(context),
      roster_(roster),
      initiator_(initiator),
      busiest_last_(context.store.table().MostRecentlyTouched(kBusyAssociations)),
      first_own_(context.store.next_id()),
      next_step_(context.now) {
  std::reverse(busiest_last_.begin(), busiest_last_.end());
}

Instant TakeoverSweep::Step() {
  if (next_step_ > context_.now) return next_step_;
  next_step_ = context_.now + kStep;
  const TcbTable& table = context_.store.table();
  if (!busiest_last_.empty()) {
    const bool urgent = !context_.startup.shadowed || busy_visited_ < kUrgentIfShadowed;
    const size_t goal = busy_visited_ + (urgent ? kBusyPerStep : kUnhurriedPerStep);
    for (; busy_visited_ < goal && !busiest_last_.empty(); ++busy_visited_, busiest_last_.pop_back()) {
      if (const Tcb* const tcb = table.Find(busiest_last_.back())) Visit(*tcb, Association::kRepeatsIfBusy);
    }
    return next_step_;
  }
  for (size_t visits = 0; visits < kQuietPerStep; ++visits) {
    const Tcb* const tcb = table.After(walked_);
    if (!tcb || tcb->id >= first_own_) return next_step_ = kNever;
    walked_ = tcb->id;
    Visit(*tcb, Association::kRepeatsIfQuiet);
  }
  return next_step_;
}

void TakeoverSweep::Visit(const Tcb& tcb, uint8_t repeats) {
  if (tcb.is_up()) {
    roster_.Attend(tcb, repeats);
  } else {
    initiator_.Resume(tcb);
  }
}

}  // namespace hitless::sctp
