// How the server has workers take turns at vacant seats. relief.h has the rule.
#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

// Returns when to be called again.
Instant Server::Relieve(Instant now, const std::string& application, std::span<const WorkerId> staying,
                        Postponed& postponed) {
  using Step = Relief::Step;
  Relief& relief = postponed.relief;
  const Mailbox& mailbox = *service_->store.Find(application);
  const Position& position = mailbox.position();
  const auto stays = [&](WorkerId worker) { return std::ranges::count(staying, worker) > 0; };
  std::set<WorkerId> able = WorkersAtWork(application, position, staying);
  std::erase_if(able, [&](WorkerId worker) { return postponed.slow.contains(worker); });

  if (!stays(relief.worker)) relief.step = Step::kWorking;
  if (relief.step == Step::kMoving) {
    const Connection* const mover = FindAttached(application, position.ShareOf(relief.worker).FirstFrom({}));
    if (mover == nullptr || !mover->attachment->is_welcomed()) return kNever;
    relief = {Step::kWorking, relief.worker, now + Relief::kTurn};
  }
  if (relief.step == Step::kYielding && able.contains(relief.worker)) {
    if (now < relief.until) return relief.until;
    postponed.slow.insert(able.extract(relief.worker));
    relief.step = Step::kWorking;
  }
  if (relief.step == Step::kWorking && now < relief.until) return relief.until;

  const auto seat_of = [&](AssociationId id) { return static_cast<uint32_t>(id.value % position.seats.size()); };
  const auto is_orphan = [&](DeliveryNumber, AssociationId id) { return !stays(position.seats[seat_of(id)].worker); };
  const OldestMessage::Finding oldest = relief.waiting.Find(mailbox, is_orphan, position.last);
  if (oldest.outcome == OldestMessage::Outcome::kNotKnownYet) return now;
  if (!oldest.is_found() || (relief.step == Step::kWorking && able.empty())) {
    relief = {Step::kWorking, relief.worker, now + Relief::kTurn};
    return relief.until;
  }
  if (relief.step == Step::kWorking) {
    const auto next = able.upper_bound(relief.worker);
    relief = {Step::kYielding, next != able.end() ? *next : *able.begin(), now + frame::YieldAsked::kPatience,
              relief.waiting};
    AskToYield(application, {relief.worker});
    return relief.until;
  }

  const uint32_t own = position.ShareOf(relief.worker).seat;
  const uint32_t vacant = seat_of(mailbox.Find(oldest.number)->association());
  const WorkerId gone = position.seats[vacant].worker;
  DeposeWorker(application, gone, Ending::kFailed);
  DeposeWorker(application, relief.worker, Ending::kAsked);
  BeforeOwnerChanges(application);
  service_->recorder.Record(SeatPassed{application, own, gone});
  service_->recorder.Record(SeatPassed{application, vacant, relief.worker});
  relief = {Step::kMoving, relief.worker};
  return now;
}

}  // namespace hitless::mailbox
