#pragma once

#include <functional>
#include <list>

#include "base/event_log.h"
#include "mailbox/service.h"
#include "spool/orders.h"

namespace hitless::spool {

// Stands between a node's log and its shelf, on the node's own thread. It tells the shelf what the log says, and on a
// primary it records what the shelf decides, and says who reads the spools, and what becomes of a release.
//
// A release takes two facts, and its answer waits for both:
//
//   asked --> SpoolReleased --> gate --> ReleasesSettled --> gate --> answered
//
// Until the first has passed the gate, a successor may go on without it and call it failed, so no machine may act on
// it. Once the second has, every copy of the state passes it on.
class Coordinator {
 public:
  struct Outlets {
    std::function<void(Order)> shelf;
    std::function<void(ConnectionId, ByteView)> application;  // takes one answer for each request
  };
  // The node, in this turn.
  struct Situation {
    View view;
    Epoch epoch;
    const mailbox::Store* store = nullptr;  // its copy of the living lineage, if it has a whole one
    // Of a primary none of whose followers is too old for the facts of releases.
    mailbox::Recorder* log = nullptr;
    std::vector<MachineId> keepers;  // of a primary's log: see mailbox::Releases::keepers
    bool is_concerned = false;       // Some machine has spools, or may have. Otherwise the shelf is left alone.
    bool has_listed_all = false;     // The shelf has reported on each copy of an ended lineage that this machine has.
  };

  Coordinator(mailbox::Outbox& gate, EventLog& log, Outlets outlets)
      : gate_(gate), log_(log), outlets_(std::move(outlets)) {}

  void Ask(ConnectionId connection, const std::string& application, mailbox::frame::SpoolRequest request);
  void Hand(Keep keep);
  // The order leaves in the next Step, after the shelf has been brought up to date.
  void Pass(Order order) { orders_.push_back(std::move(order)); }
  void OnReport(const Report& report);
  // In every turn, before the gate ends that.
  void Step(Instant now, const Situation& situation);
  // After the gate has.
  bool wants_turn() const;

  std::optional<Lineage> Offer(const std::string& application) const;
  const std::set<MachineId>& awaited() const { return decisions_.awaited; }

 private:
  struct Asked {
    ConnectionId connection;
    std::string application;
    mailbox::frame::SpoolRequest request;
    std::optional<uint64_t> awaits;  // the sequence of the last release that must be settled first
    std::optional<GateMark> mark;    // that its answer waits for
    bool holds = false;              // of a release
  };
  struct Settlement {
    GateMark mark;
    uint64_t through = 0;
  };

  void BeginTerm();
  void Settle(const Situation& situation);
  void Forget(const Situation& situation);
  void FollowSeals(const Situation& situation);
  // Each returns whether it is done with the request.
  bool Advance(Asked& asked, const mailbox::frame::OpenSpool& open, const Situation& situation);
  bool Advance(Asked& asked, const mailbox::frame::ReadSpool& read, const Situation& situation);
  bool Advance(Asked& asked, const mailbox::frame::ReleaseSpool& release, const Situation& situation);
  bool Advance(Asked& asked, const mailbox::frame::AskKept& question, const Situation& situation);
  // Whether every release that was recorded before the request came is settled.
  static bool HasAwaitedReleases(Asked& asked, const mailbox::Releases& releases);
  void Record(const Situation& situation, mailbox::SpoolReleased fact);
  void Refuse(const Asked& asked);
  void TellView();
  void TellShelf(Instant now, const Situation& situation);

  mailbox::Outbox& gate_;
  EventLog& log_;
  Outlets outlets_;
  std::optional<std::pair<Lineage, Epoch>> term_;  // while the node is primary
  std::list<Asked> asked_;
  std::vector<Order> orders_;
  std::optional<Settlement> settlement_;
  std::map<std::string, std::pair<mailbox::InstanceId, uint64_t>> last_failed_;  // an owner's release, by application
  bool is_shelf_waiting_ = false;  // for some release that it has not been told of
  uint64_t last_carried_ = 0;      // the sequence of the last release that was recorded whoever was the owner
  bool may_forget_ = false;        // Something has changed since nothing was found to forget.

  View view_;  // as of the last Step

  // What the shelf has been told.
  View view_told_;
  // How many releases were settled, their pieces, and the changes of the seals.
  std::tuple<std::optional<Lineage>, uint64_t, size_t, uint64_t> releases_told_;
  Instant releases_told_at_ = kLongAgo;
  std::optional<GateMark> releases_saved_at_;  // on a primary, until it has been told of that too

  // What it has last reported.
  Decisions decisions_;
  LineagesOfApplications lineages_;
  std::vector<std::pair<std::string, mailbox::KeptLineage>> unsealed_;
  uint64_t releases_seen_ = 0;

  // The log's, as of the last Step.
  std::optional<Lineage> seals_are_of_;
  mailbox::Seals seals_;
  bool may_settle_ = false;
};

}  // namespace hitless::spool
