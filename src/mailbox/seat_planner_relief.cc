// How workers take turns at vacant seats. relief.h has the rule.
#include "mailbox/seat_planner.h"

namespace hitless::mailbox {
namespace {

void ListVacantSeats(const Position& position, std::span<const WorkerId> staying, Relief& relief) {
  for (uint32_t seat = 0; seat < position.seats.size(); ++seat) {
    if (std::ranges::count(staying, position.seats[seat].worker) > 0) {
      if (std::erase(relief.vacant, seat) > 0) relief.waiting = {};
    } else if (std::ranges::count(relief.vacant, seat) == 0) {
      relief.vacant.push_back(seat);
    }
  }
}

}  // namespace

// Some seat is vacant. Returns when to be called again.
Instant SeatPlanner::Relieve(Instant now, const std::string& application, std::span<const WorkerId> staying,
                             Postponed& postponed) {
  using Step = Relief::Step;
  Relief& relief = postponed.relief;
  const Mailbox& mailbox = *service_.store.Find(application);
  const Position& position = mailbox.position();
  if (std::ranges::count(staying, relief.worker) == 0 && relief.step != Step::kWorking)
    relief.Enter(Step::kWorking, now);
  if (relief.step == Step::kMoving) {
    const Connection* const mover =
        FindAttached(connections_, application, position.ShareOf(relief.worker).FirstFrom({}));
    const bool has_arrived = mover != nullptr && mover->attachment->is_welcomed() && !mover->attachment->in_trial_of();
    if (!has_arrived && now < relief.until) return relief.until;
    relief.Enter(Step::kWorking, now + Relief::kTurn);
  }
  if (relief.step == Step::kWorking && now < relief.until) return relief.until;
  std::set<WorkerId> able = WorkersAtWork(application, position, staying);
  std::erase_if(able, [&](WorkerId worker) { return postponed.slow.contains(worker); });
  if (relief.step == Step::kYielding && able.contains(relief.worker)) {
    if (now < relief.until) return relief.until;
    postponed.slow.insert(able.extract(relief.worker));
    relief.Enter(Step::kWorking, now);
  }
  if (relief.step == Step::kWorking && able.empty()) return kNever;

  ListVacantSeats(position, staying, relief);
  const Share next{relief.vacant.front(), static_cast<uint32_t>(position.seats.size())};
  const OldestMessage::Finding oldest = relief.waiting.Find(mailbox, next, position.last);
  if (oldest.outcome == OldestMessage::Outcome::kNotKnownYet) return now;
  if (!oldest.is_found()) {
    relief.Rotate(next.seat);
    relief.Enter(Step::kWorking, now + Relief::kTurn / relief.vacant.size());
    return relief.until;
  }
  if (relief.step == Step::kWorking) {
    const auto following = able.upper_bound(relief.worker);
    relief.worker = following != able.end() ? *following : *able.begin();
    relief.Enter(Step::kYielding, now + frame::YieldAsked::kPatience);
    AskToYield(application, {relief.worker});
    return relief.until;
  }

  const uint32_t own = position.ShareOf(relief.worker).seat;
  const WorkerId gone = position.seats[next.seat].worker;
  ownerships_.DeposeWorker(application, gone, Ending::kFailed);
  ownerships_.DeposeWorker(application, relief.worker, Ending::kAsked);
  ownerships_.BeforeOwnerChanges(application);
  service_.recorder.Record(SeatPassed{application, own, gone});
  service_.recorder.Record(SeatPassed{application, next.seat, relief.worker});
  relief.Rotate(own);
  relief.Enter(Step::kMoving, now + Relief::kLongestMove);
  return now;
}

}  // namespace hitless::mailbox
