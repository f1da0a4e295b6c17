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
  const TcbTable& table = context_.store.table();
  round_ = Round::kBusy;
  ListLatest(kBusyAssociations);
  if (!context_.startup.missed_no_packets) return;
  doubtful_ = std::min(table.CountTouchedAfter(context_.startup.doubtful_after), latest_first_.size());
}

void TakeoverSweep::ListLatest(size_t count) {
  latest_first_ = context_.store.table().MostRecentlyTouched(count);
  std::erase_if(latest_first_, [&](AssociationId id) { return id >= first_own_; });
  listed_visited_ = 0;
}

Instant TakeoverSweep::Step() {
  if (next_step_ > context_.now) return next_step_;
  // The turns of a takeover under load take several steps' time.
  const size_t steps = std::min<size_t>(1 + (context_.now - next_step_) / kStep, kMostStepsAtOnce);
  next_step_ = context_.now + kStep;
  if (round_ == Round::kNone) Begin();
  if (round_ == Round::kBusy) VisitDoubtful();
  const bool hurries = !context_.startup.missed_no_packets;
  const bool yields = context_.YieldsToBacklog();
  if (round_ != Round::kRest && listed_visited_ == latest_first_.size()) {
    const bool has_more = round_ == Round::kBusy && context_.store.table().size() > kBusyAssociations;
    round_ = has_more ? Round::kRecent : Round::kRest;
    if (has_more) ListLatest(kMostListed);
  }
  // The announcements of the quiet must not hold up the associations that have traffic. Their own DATA is traffic too.
  const size_t idle = yields || context_.common.lateness.is_behind() ? kBesideBacklogPerStep : kQuietPerStep;
  const size_t busy = yields ? kBesideBacklogPerStep : hurries ? kBusyPerStep : kUnhurriedPerStep;
  if (round_ == Round::kBusy) {
    VisitListed(steps * busy, 1, Association::Wakening::kSweptAsBusy);
  } else if (round_ == Round::kRecent) {
    VisitListed(steps * kQuietPerStep, kQuietPerStep / idle, Association::Wakening::kSweptAsQuiet);
  } else {
    VisitQuiet(steps * idle);
  }
  return next_step_;
}

void TakeoverSweep::VisitDoubtful() {
  for (size_t visits = 0; visits < kDoubtfulPerStep && doubtful_visited_ < doubtful_; ++doubtful_visited_) {
    const Tcb* const tcb = context_.store.table().Find(latest_first_[doubtful_visited_]);
    if (!tcb || tcb->outbound.all_acknowledged() || association_table_.Find(tcb->id)) continue;
    Visit(*tcb, Association::Wakening::kSweptAsBusy);
    ++visits;
  }
}

// One that traffic has woken meanwhile has spoken already.
void TakeoverSweep::VisitListed(size_t most, size_t weight_of_idle, Association::Wakening wakening) {
  for (size_t visits = 0; visits < most && listed_visited_ < latest_first_.size(); ++listed_visited_) {
    const Tcb* const tcb = context_.store.table().Find(latest_first_[listed_visited_]);
    if (!tcb || association_table_.Find(tcb->id)) continue;
    visits += tcb->outbound.all_acknowledged() ? weight_of_idle : 1;
    Visit(*tcb, wakening);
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
    Visit(*tcb, Association::Wakening::kSweptAsQuiet);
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
