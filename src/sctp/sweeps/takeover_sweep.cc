#include "sctp/sweeps/takeover_sweep.h"

namespace hitless::sctp {
namespace {

constexpr size_t kBusyAssociations = 4096;
constexpr size_t kMostListed = 32768;  // To sort them takes 2 ms.
constexpr size_t kDoubtfulPerStep = 256;
constexpr size_t kBusyPerStep = 128;
constexpr size_t kQuietPerStep = 64;
constexpr Duration kStep = 1ms;
constexpr size_t kMostStepsAtOnce = 6;

// The full pace takes most of what a machine can send. If no peer is waiting for the sweep, the messages that have
// piled up go first, and the sweep then takes only what traffic can spare.
constexpr size_t kBesideBacklogPerStep = 8;
constexpr size_t kUnhurriedPerStep = 32;

}  // namespace

TakeoverSweep::TakeoverSweep(Context& context, AssociationTable& association_table, Initiator& initiator)
    : context_(context),
      association_table_(association_table),
      initiator_(initiator),
      first_own_(context.store.next_id()),
      next_step_(context.now) {}

// Not in the constructor, which the applications wait for.
void TakeoverSweep::Begin() {
  listed_ = context_.store.table().MostUrgent(kMostListed);
  std::erase_if(*listed_, [&](const auto& each) { return each.id >= first_own_; });
  doubtful_ = std::ranges::count_if(
      *listed_, [&](const auto& each) { return each.touched_at > context_.startup.doubtful_after; });
}

Instant TakeoverSweep::Step() {
  if (next_step_ > context_.now) return next_step_;
  // The turns of a takeover under load take several steps' time.
  const size_t steps = std::min<size_t>(1 + (context_.now - next_step_) / kStep, kMostStepsAtOnce);
  next_step_ = context_.now + kStep;
  if (!listed_) Begin();
  const bool hurries = !context_.startup.missed_no_packets;
  // If all are in doubt, only their DATA sets some apart.
  const bool doubts_all = context_.startup.doubtful_after == 0;
  if (!hurries || (doubts_all && visited_ >= kBusyAssociations)) VisitDoubtful();
  const bool yields = context_.YieldsToBacklog();
  const size_t busy = yields ? kBesideBacklogPerStep : hurries ? kBusyPerStep : kUnhurriedPerStep;
  const size_t quiet = yields || context_.common.lateness.is_behind() ? kBesideBacklogPerStep : kQuietPerStep;
  const size_t busy_end = std::min(std::max(doubts_all ? 0 : doubtful_, kBusyAssociations), listed_->size());
  if (visited_ < busy_end) {
    VisitListed(steps * busy, busy_end, Association::Wakening::kSweptAsBusy);
  } else if (visited_ < listed_->size()) {
    VisitListed(steps * quiet, listed_->size(), Association::Wakening::kSweptAsQuiet);
  } else {
    VisitQuiet(steps * quiet);
  }
  return next_step_;
}

void TakeoverSweep::VisitDoubtful() {
  for (size_t visits = 0; visits < kDoubtfulPerStep && doubtful_visited_ < doubtful_; ++doubtful_visited_) {
    const Tcb* const tcb = context_.store.table().Find((*listed_)[doubtful_visited_].id);
    if (!tcb || tcb->outbound.all_acknowledged() || association_table_.Find(tcb->id)) continue;
    Visit(*tcb, Association::Wakening::kSweptAsBusy);
    ++visits;
  }
}

// One that traffic has woken meanwhile has spoken already.
void TakeoverSweep::VisitListed(size_t most, size_t end, Association::Wakening wakening) {
  for (size_t visits = 0; visits < most && visited_ < end; ++visited_) {
    const AssociationId id = (*listed_)[visited_].id;
    const Tcb* const tcb = association_table_.Find(id) ? nullptr : context_.store.table().Find(id);
    if (!tcb) continue;
    Visit(*tcb, wakening);
    ++visits;
  }
}

void TakeoverSweep::VisitQuiet(size_t most) {
  for (size_t visits = 0; visits < most; ++visits) {
    const Tcb* const tcb = context_.store.table().After(walked_);
    if (!tcb || tcb->id >= first_own_) {
      next_step_ = kNever;
      return;
    }
    walked_ = tcb->id;
    if (!association_table_.Find(tcb->id)) Visit(*tcb, Association::Wakening::kSweptAsQuiet);
  }
}

void TakeoverSweep::Visit(const Tcb& tcb, Association::Wakening wakening) {
  if (tcb.is_up()) {
    association_table_.Resume(tcb, wakening);
  } else {
    initiator_.Resume(tcb);
  }
}

}  // namespace hitless::sctp
