#include "sctp/association/takeover_sweep.h"

namespace hitless::sctp {
namespace {

constexpr size_t kBusyAssociations = 4096;
constexpr size_t kBusyPerStep = 128;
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
    for (size_t visits = 0; visits < kBusyPerStep && !busiest_last_.empty(); ++visits, busiest_last_.pop_back()) {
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
