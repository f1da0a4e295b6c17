#pragma once

#include <functional>
#include <list>

#include "base/event_log.h"
#include "mailbox/service.h"
#include "spool/forgetting.h"

namespace hitless::spool {

// Stands between a node's log and its shelf, on the node's own thread. It tells the shelf what the log says, and on a
// primary it decides when spools are offered, who reads them, and what becomes of a release.
//
// A release takes two facts, and its answer waits for both:
//
//   asked --> SpoolReleased --> gate --> ReleasesSettled --> gate --> answered
//
// Until the first has passed the gate, a successor may go on without it and call it failed, so no machine may act on
// it. Once the second has, every copy of the state passes it on.
class Coordinator {
 public:
  // A machine that cannot reach the arbiter never spools its copy. One that comes after this long is flagged as late.
  static constexpr Duration kWaitForOtherCopies = 30s;
  // A copy that lacks its streams' oldest messages waits so long for the other machine to boot. Then it is offered as
  // damaged.
  static constexpr Duration kWaitForAbsentMate = 10min;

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
    // A machine within reach has a copy that the shelf has not got yet. It may have earlier messages, or releases.
    bool more_to_come = false;
    bool is_concerned = false;  // Some machine has spools, or may have. Otherwise the shelf is left alone.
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
  // Each returns whether it is done with the request.
  bool Advance(Asked& asked, const mailbox::frame::OpenSpool& open, const Situation& situation);
  bool Advance(Asked& asked, const mailbox::frame::ReadSpool& read, const Situation& situation);
  bool Advance(Asked& asked, const mailbox::frame::ReleaseSpool& release, const Situation& situation);
  void Record(const Situation& situation, mailbox::SpoolReleased fact);
  void Refuse(const Asked& asked);
  void TellView();
  void TellShelf(Instant now, const Situation& situation);
  void DecideOffers(Instant now, const Situation& situation);

  mailbox::Outbox& gate_;
  EventLog& log_;
  Outlets outlets_;
  std::optional<std::pair<Lineage, Epoch>> term_;  // while the node is primary
  std::list<Asked> asked_;
  std::vector<Order> orders_;
  std::optional<Settlement> settlement_;
  std::map<std::string, std::pair<mailbox::InstanceId, uint64_t>> last_failed_;  // an owner's release, by application
  bool is_shelf_waiting_ = false;             // for some release that it has not been told of
  std::optional<Custody> nothing_to_forget_;  // under which that was last found, unless anything has changed since

  View view_;  // as of the last Step

  // What the shelf has been told.
  View view_told_;
  std::tuple<std::optional<Lineage>, uint64_t, size_t> releases_told_;  // how many were settled, and their pieces
  Instant releases_told_at_ = kLongAgo;

  // What it has last reported.
  std::map<std::string, Lineage> offers_;
  std::set<std::string> awaiting_mate_;
  std::vector<Report::Proposal> proposals_;
  LineagesOfApplications lineages_;
  uint64_t releases_seen_ = 0;
  bool is_fetching_ = false;
  uint64_t pieces_fetched_ = 0;

  Instant held_up_since_ = kNever;
  Instant awaits_mate_since_ = kNever;
  bool has_given_up_on_mate_ = false;
  bool may_settle_ = false;
  bool may_offer_ = false;
};

}  // namespace hitless::spool
