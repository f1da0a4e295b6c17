// How the server seats an application's workers. server.cc has the rest.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

void Server::OnWorkerAttach(Connection& connection, const frame::Attach& attach) {
  const Position& position = service_->store.PositionOf(connection.application);
  const Share share = position.ShareOf(attach.worker);
  if (share.is_workers() && position.seats[share.seat].instance == attach.instance) {
    AdmitWorker(connection, attach);
  } else if (attach.resuming) {
    Depose(connection);
  } else {
    connection.candidacy = attach;
  }
}

// A newcomer begins a generation. A worker that bids again, because one has begun, finds its seat waiting.
void Server::AdmitWorker(Connection& connection, frame::Attach attach) {
  const std::string& application = connection.application;
  const auto position = [&]() -> const Position& { return service_->store.PositionOf(application); };
  if (!position().ShareOf(attach.worker).is_workers()) {
    if (position().seats.size() == kMaxWorkers) return;
    std::vector<WorkerId> workers = position().workers();
    workers.push_back(attach.worker);
    worker_timeout_.OnJoined(connection.last_heard, attach.worker);
    Regroup(application, std::move(workers));
  }
  for (const auto& [id, other] : connections_) {
    if (other->attachment && other->application == application && other->instance == attach.worker) Depose(*other);
  }
  const Share share = position().ShareOf(attach.worker);
  if (position().seats[share.seat].instance != attach.instance) {
    service_->recorder.Record(Seated{application, share.seat, attach.instance});
  }
  Begin(connection, attach, share, /*predecessor=*/std::nullopt);
}

// Everybody's share changes, so everybody is deposed. What they ask from now on is dropped, until they have bid again.
void Server::Regroup(const std::string& application, std::vector<WorkerId> workers) {
  for (const auto& [id, connection] : connections_) {
    if (connection->attachment && connection->application == application) Depose(*connection);
  }
  BeforeOwnerChanges(application);
  log_.Write(
      Severity::kInfo, "application_owner_changed",
      fmt::format("The number of workers that share the mailbox of '{}' is now {}.", application, workers.size()));
  service_->recorder.Record(Regrouped{application, std::move(workers)});
}

// The last workers keep their seats, however silent, until somebody is there to take them.
Instant Server::DismissSilentWorkers(Instant now, const std::string& application, const Position& position) {
  Instant witnessed = kLongAgo;
  bool has_successor = false;
  for (const auto& [id, connection] : connections_) {
    if (connection->application != application || !(connection->attachment || connection->candidacy)) continue;
    witnessed = std::max(witnessed, connection->heard_before);
    has_successor = true;
  }
  if (!has_successor) return kNever;

  // A silence counts only if another worker was heard twice in its second half. Otherwise we were not reading.
  Instant deadline = kNever;
  std::vector<WorkerId> staying;
  for (const Seat& seat : position.seats) {
    const OwnerSigns signs = SignsOf(application, seat.worker);
    const Instant gone = std::max(succession_.GoneAt(signs), signs.last_heard + worker_timeout_.At(now));
    if (now < gone) deadline = std::min(deadline, gone);
    if (now < gone || !succession_.IsWitnessed(signs, witnessed - worker_timeout_.At(now) / 2)) {
      staying.push_back(seat.worker);
    } else {
      worker_timeout_.OnDismissed(now, seat.worker);
    }
  }
  if (staying.size() == position.seats.size()) return deadline;
  Regroup(application, std::move(staying));
  return now;
}

}  // namespace hitless::mailbox
