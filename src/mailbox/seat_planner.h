#pragma once

#include <set>

#include "mailbox/ownerships.h"
#include "mailbox/relief.h"
#include "mailbox/worker_timeout.h"

namespace hitless::mailbox {

// Decides which of an application's instances own its mailbox, or have its seats, in one term.
class SeatPlanner {
 public:
  SeatPlanner(const Service& service, const Connections& connections, const Succession& succession,
              WorkerTimeout& worker_timeout, Ownerships& ownerships, TablePreloads& preloads, EventLog& log)
      : service_(service),
        connections_(connections),
        succession_(succession),
        worker_timeout_(worker_timeout),
        ownerships_(ownerships),
        preloads_(preloads),
        log_(log) {}

  void OnAttach(Connection& connection, const frame::Attach& attach);
  // These two are for every turn, and return when to be called again.
  Instant ReviewWorkers(Instant now, const std::string& application, const Position& position);
  Instant ConsiderCandidate(Instant now, Connection& candidate);
  // `others` is why the ownerships end of the instances that are not among these workers.
  void Regroup(const std::string& application, std::vector<WorkerId> workers, Ending others);

 private:
  // All work on, and are meanwhile given the parts of the table that they will need.
  struct Preloading {
    Instant until;
  };
  // All are asked to yield, and those that have are given no seat meanwhile.
  struct Asking {
    Instant until;
  };
  // These have not yielded in time. The others have their seats back until the last of these has.
  struct Postponed {
    std::set<WorkerId> slow;
    Relief relief;
  };
  using Regrouping = std::variant<Preloading, Asking, Postponed>;

  void AdmitWorker(Connection& connection, frame::Attach attach);
  Instant ListStayingWorkers(Instant now, const std::string& application, const Position& position,
                             std::vector<WorkerId>& staying) const;
  std::set<WorkerId> WorkersAtWork(const std::string& application, const Position& position,
                                   std::span<const WorkerId> staying) const;
  bool IsAskingWorkers(const std::string& application) const;
  void FillVacantSeats(const std::string& application, const Position& position, std::span<const WorkerId> staying,
                       std::span<const WorkerId> newcomers);
  // seat_planner_relief.cc
  Instant Relieve(Instant now, const std::string& application, std::span<const WorkerId> staying, Postponed& postponed);
  void AskToYield(const std::string& application, const std::set<WorkerId>& workers);

  Service service_;
  const Connections& connections_;
  const Succession& succession_;
  WorkerTimeout& worker_timeout_;
  Ownerships& ownerships_;
  TablePreloads& preloads_;
  EventLog& log_;
  std::map<std::string, Regrouping> regroupings_;  // the applications whose workers are to change
};

}  // namespace hitless::mailbox
