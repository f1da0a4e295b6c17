#include "mailbox/seat_planner.h"

#include <fmt/core.h>

namespace hitless::mailbox {

void SeatPlanner::OnAttach(Connection& connection, const frame::Attach& attach) {
  const Position& position = service_.store.PositionOf(connection.application);
  const bool is_worker = attach.worker != WorkerId{};
  const Share share = position.ShareOf(attach.worker);
  if (is_worker ? share.is_workers() && position.seats[share.seat].instance == attach.instance
                : position.owner == attach.instance) {
    is_worker ? AdmitWorker(connection, attach) : ownerships_.Admit(connection, attach);
  } else if (attach.resuming) {
    ownerships_.TellOfDeposition(connection, attach.instance);
  } else {
    connection.candidacy = attach;
  }
}

Instant SeatPlanner::ConsiderCandidate(Instant now, Connection& candidate) {
  const Position& position = service_.store.PositionOf(candidate.application);
  const bool is_worker = candidate.candidacy->worker != WorkerId{};
  const bool has_seat = position.ShareOf(candidate.candidacy->worker).is_workers();
  // While there are workers, ReviewWorkers seats the newcomers.
  if (!position.seats.empty() && (!has_seat || IsAskingWorkers(candidate.application))) return kNever;
  const InstanceId holder = position.HolderOf(candidate.candidacy->worker);
  if (IsEarlierTry(candidate.candidacy->instance, holder)) {  // It was held up on a connection that has been given up.
    candidate.candidacy.reset();
    return kNever;
  }
  // An incumbent goes first, because it knows what it has had of the earlier lineage's spool.
  const bool goes_first = position.owner == InstanceId{} && (candidate.candidacy->incumbent || position.generation > 0);
  // It may have become the owner by a bid on a connection that it had already given up.
  if (!IsEarlierTry(position.owner, candidate.instance) && position.owner != candidate.instance && !goes_first) {
    const OwnerSigns signs = ownerships_.SignsOf(candidate.application, position.owner);
    if (const Instant gone = succession_.GoneAt(signs); now < gone) return gone;
    if (!succession_.IsWitnessed(signs, candidate.heard_before)) return kNever;
  }
  is_worker ? AdmitWorker(candidate, *candidate.candidacy) : ownerships_.Admit(candidate, *candidate.candidacy);
  return candidate.attachment ? now : kNever;
}

// The first worker begins a generation. One that bids again, because one has begun, finds its seat waiting.
void SeatPlanner::AdmitWorker(Connection& connection, frame::Attach attach) {
  const std::string& application = connection.application;
  const auto position = [&]() -> const Position& { return service_.store.PositionOf(application); };
  if (position().seats.empty()) {
    worker_timeout_.OnJoined(connection.last_heard, attach.worker);
    Regroup(application, {attach.worker}, Ending::kFailed);
  }
  ownerships_.DeposeWorker(application, attach.worker, Ending::kAsked);
  const Share share = position().ShareOf(attach.worker);
  if (position().seats[share.seat].instance != attach.instance) {
    service_.recorder.Record(Seated{application, share.seat, attach.instance});
  }
  ownerships_.Begin(connection, attach, share, /*predecessor=*/std::nullopt);
}

// Everybody's share changes, so everybody is deposed. What they ask from now on is dropped, until they have bid again.
void SeatPlanner::Regroup(const std::string& application, std::vector<WorkerId> workers, Ending others) {
  for (const auto& [id, connection] : connections_) {
    if (!connection->attachment || connection->application != application) continue;
    ownerships_.Depose(*connection, std::ranges::count(workers, connection->instance) > 0 ? Ending::kAsked : others);
  }
  regroupings_.erase(application);
  ownerships_.BeforeOwnerChanges(application);
  log_.Write(
      Severity::kInfo, "application_owner_changed",
      fmt::format("The number of workers that share the mailbox of '{}' is now {}.", application, workers.size()));
  service_.recorder.Record(Regrouped{application, std::move(workers)});
}

// A generation ends in two steps. Each worker that stays is asked to yield, and does so once it has consumed the causes
// of what it has sent. When all have bid again, the shares change. So nothing that they have sent is caused again.
// If one takes long, the change is postponed until it has yielded, and the others go on with the shares that they had.
Instant SeatPlanner::ReviewWorkers(Instant now, const std::string& application, const Position& position) {
  std::vector<WorkerId> workers;
  constexpr Duration kLongestPreload = 5s;  // The share of a worker that has gone waits meanwhile.
  const Instant deadline = ListStayingWorkers(now, application, position, workers);
  const size_t staying_count = workers.size();
  for (const auto& [id, connection] : connections_) {
    if (connection->application != application || !connection->candidacy) continue;
    const WorkerId worker = connection->candidacy->worker;
    const bool is_new = !position.ShareOf(worker).is_workers() && std::ranges::count(workers, worker) == 0;
    if (worker != WorkerId{} && is_new && workers.size() < kMaxWorkers) workers.push_back(worker);
  }
  const std::span<const WorkerId> staying = std::span(workers).first(staying_count);
  const std::span<const WorkerId> newcomers = std::span(workers).subspan(staying_count);
  if (staying.size() == position.seats.size() && newcomers.empty()) {
    const auto called_off = regroupings_.extract(application);
    if (!called_off || std::holds_alternative<Preloading>(called_off.mapped())) return deadline;
    // The change is called off, but it has cost the others their work in hand all the same.
    for (const WorkerId worker : staying) {
      if (now < ownerships_.SignsOf(application, worker).last_heard + WorkerTimeout::kLeast)
        worker_timeout_.OnJoined(now, worker);
    }
    return deadline;
  }
  const auto note_dismissals = [&] {
    for (const Seat& seat : position.seats) {
      if (std::ranges::count(workers, seat.worker) == 0) worker_timeout_.OnDismissed(now, seat.worker);
    }
  };
  if (!regroupings_.contains(application)) note_dismissals();
  const Asking from_now{now + frame::YieldAsked::kPatience};
  Regrouping& regrouping = regroupings_.try_emplace(application, Preloading{now + kLongestPreload}).first->second;
  if (const auto* const preloading = std::get_if<Preloading>(&regrouping)) {
    const Instant next_step = preloads_.Step(now, application, workers);
    if (next_step != kNever && now < preloading->until) return std::min(deadline, next_step);
    regrouping = from_now;
  }
  const std::set<WorkerId> at_work = WorkersAtWork(application, position, staying);
  if (auto* const postponed = std::get_if<Postponed>(&regrouping)) {
    std::erase_if(postponed->slow, [&](WorkerId worker) { return !at_work.contains(worker); });
    if (!postponed->slow.empty()) {
      AskToYield(application, postponed->slow);  // One may have attached only since it was to be asked.
      if (staying.size() == position.seats.size()) return deadline;
      if (newcomers.empty()) return std::min(deadline, Relieve(now, application, staying, *postponed));
      FillVacantSeats(application, position, staying, newcomers);
      return deadline;
    }
    regrouping = from_now;
  }
  AskToYield(application, at_work);
  const Instant due = std::get<Asking>(regrouping).until;
  if (!at_work.empty() && now < due) return std::min(deadline, due);
  if (!at_work.empty()) {
    regrouping = Postponed{at_work};
    log_.Write(Severity::kWarning, "worker_holds_up_change",
               fmt::format("A worker of '{}' has sent outside a commit, and has not consumed every message and notice "
                           "that it had received by then. Until it has, the number of shares stays, and the "
                           "others take turns at that of a worker which has gone.",
                           application));
    return now;
  }
  note_dismissals();
  for (const WorkerId newcomer : newcomers) worker_timeout_.OnJoined(now, newcomer);
  Regroup(application, std::move(workers), Ending::kFailed);
  return now;
}

// Those that have yet to yield. That includes one which holds a seat and has not resumed here yet.
std::set<WorkerId> SeatPlanner::WorkersAtWork(const std::string& application, const Position& position,
                                              std::span<const WorkerId> staying) const {
  std::set<WorkerId> at_work;
  for (const WorkerId worker : staying) {
    if (position.HolderOf(worker) != InstanceId{}) at_work.insert(worker);
  }
  for (const auto& [id, connection] : connections_) {
    if (connection->application == application && connection->candidacy) at_work.erase(connection->instance);
  }
  return at_work;
}

void SeatPlanner::AskToYield(const std::string& application, const std::set<WorkerId>& workers) {
  for (const auto& [id, connection] : connections_) {
    if (connection->attachment && connection->application == application && workers.contains(connection->instance))
      connection->attachment->AskToYield();
  }
}

bool SeatPlanner::IsAskingWorkers(const std::string& application) const {
  const auto found = regroupings_.find(application);
  return found != regroupings_.end() && std::holds_alternative<Asking>(found->second);
}

// This changes nobody else's share, so nobody need yield for it.
void SeatPlanner::FillVacantSeats(const std::string& application, const Position& position,
                                  std::span<const WorkerId> staying, std::span<const WorkerId> newcomers) {
  for (uint32_t seat = 0; seat < position.seats.size() && !newcomers.empty(); ++seat) {
    if (std::ranges::count(staying, position.seats[seat].worker) > 0) continue;
    ownerships_.DeposeWorker(application, position.seats[seat].worker, Ending::kFailed);
    ownerships_.BeforeOwnerChanges(application);
    service_.recorder.Record(SeatPassed{application, seat, newcomers.front()});
    newcomers = newcomers.subspan(1);
  }
}

// The last workers keep their seats, however silent, until somebody is there to take them. Returns when to look again.
Instant SeatPlanner::ListStayingWorkers(Instant now, const std::string& application, const Position& position,
                                        std::vector<WorkerId>& staying) const {
  Instant witnessed = kLongAgo;
  bool has_successor = false;
  size_t attached = 0;
  Instant all_heard_until = kNever;
  for (const auto& [id, connection] : connections_) {
    if (connection->application != application || !(connection->attachment || connection->candidacy)) continue;
    witnessed = std::max(witnessed, connection->heard_before);
    has_successor = true;
    if (!connection->attachment) continue;
    ++attached;
    all_heard_until = std::min(all_heard_until, connection->last_heard + worker_timeout_.At(now));
  }
  if (!has_successor || (attached == position.seats.size() && now < all_heard_until)) {
    staying = position.workers();
    return all_heard_until;
  }

  // A silence counts only if another worker was heard twice in its second half. Otherwise we were not reading.
  Instant deadline = kNever;
  for (const Seat& seat : position.seats) {
    const OwnerSigns signs = ownerships_.SignsOf(application, seat.worker);
    const Instant gone = std::max(succession_.GoneAt(signs), signs.last_heard + worker_timeout_.At(now));
    if (now < gone) deadline = std::min(deadline, gone);
    if (now < gone || !succession_.IsWitnessed(signs, witnessed - worker_timeout_.At(now) / 2)) {
      staying.push_back(seat.worker);
    }
  }
  return deadline;
}

}  // namespace hitless::mailbox
