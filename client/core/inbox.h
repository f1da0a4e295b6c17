#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>

#include "base/strong.h"
#include "core/fifo.h"
#include "core/late_notices.h"
#include "core/name_set.h"
#include "core/tally.h"

namespace hitless::client {

// Numbers the events in the order in which the application gets them, whichever lineage they come from.
using Place = Strong<struct PlaceTag, uint64_t>;

// What the application has yet to receive, and how far it has got. The gateway's credit bounds it.
class Inbox {
 public:
  struct Entry {
    Event event;
    Place place;
    uint64_t number = 0;  // the TSN of a message's last fragment, or the request that the library's own notice is of
    bool own = false;
    bool is_return = false;  // If it is a SendFailed, it needs no commit, and no spool is to give that send again.
  };
  // How far the application had got when it received a Lost.
  struct AtLost {
    Tally::Checkpoints checkpoints;
    std::vector<uint64_t> uncommitted_notices;  // the names of the SendFailed that it had taken
  };
  using Condition = absl::FunctionRef<bool(const Entry&)>;

  Inbox(bool report_acceptance, bool per_association, bool auto_commit)
      : report_acceptance_(report_acceptance), commits_by_itself_(per_association || !auto_commit) {
    if (per_association) tally_.emplace();
  }

  // What is pushed from now on is of that lineage.
  void BeginLineage(const Lineage& lineage);
  void Push(Event event, uint64_t number = 0);
  // Takes back the present lineage's messages that the application has not taken. PushLost must follow.
  void LeaveMessagesToSpool();
  // All that has been pushed is then in no mailbox any more, so it outlasts a deposition.
  void PushLost();
  // These two are about the messages and the failure notices that wait with that lineage's Lost.
  bool HasLost(const Lineage& lineage, Condition condition) const;
  std::vector<Entry> TakeBackLost(const Lineage& lineage, Condition condition);
  // Another owner may have had the failures of the present lineage's sends.
  void FlagNotices();
  // Another instance may have had the deliveries that wait ahead of a Lost, or may read them from their spool.
  void FlagLostDeliveries();
  // The application is not to hear of that lineage's associations whose Up still waits. None of their messages may.
  void TakeBackLostUps(const Lineage& lineage);
  // Of the present lineage: another instance may have had those up to this sequence number.
  void FlagThrough(uint64_t sequence);
  // For a notice from the library's own records. No other instance can be given it, so it outlasts a deposition.
  void PushOwn(Event event, uint64_t number = 0);
  // For a send that is made while a Lost waits. It comes back as the last notice of that loss, although the next
  // Resumed may have been pushed already: the new ownership could not commit it.
  void ReturnAfterLoss(SendFailed send) { returned_.push_back({std::move(send)}); }
  // It follows Deposed, and outlasts the next deposition.
  void ReturnAfterDeposition(Event notice);
  // These have no place and jump the queue. The first comes only behind the last Lost or Deposed, and needs a commit if
  // it is among the LateNotices. The others need none.
  void ReturnInDoubt(const Lineage& lineage, Entry notice) { in_doubt_.emplace_back(lineage, std::move(notice)); }
  const std::deque<std::pair<Lineage, Entry>>& in_doubt() const { return in_doubt_; }
  std::deque<std::pair<Lineage, Entry>> TakeBackInDoubt() { return std::exchange(in_doubt_, {}); }
  void NoteWritable(Association association) { writable_.push_back(association); }
  void NoteRefused(Refused refused);
  void NoteReachability(Reachability reachability);
  void SetSpooled(std::optional<Spooled> spooled) { spooled_ = std::move(spooled); }
  void NoteSpoolWaits(const std::string& reason);  // empty if none does
  void NoteAccepted(Ticket ticket);
  // No gateway has these requests, but the notices that follow Lost account for them.
  void NoteWrittenOff(Ticket ticket);
  // The requests that are open, up to this one, were cut off by a deposition.
  void NoteDropped(Ticket ticket);

  // With `resumes_apart`, the batch of a Resumed has no deliveries.
  void Take(std::vector<Event>& events, size_t limit, bool resumes_apart = false);
  // Keeps the buffers of messages that the application has done with, so that a steady load allocates nothing.
  void Recycle(std::span<Event> events);
  std::vector<uint8_t> TakeRoom();
  void Commit(Place through);
  void Depose();
  // While the application is to finish what it has, or its ownership is in doubt, it gets no more deliveries.
  void HoldDeliveries(bool held) { held_ = held; }
  void HoldLosses(bool held) { lost_held_ = held; }

  bool readable() const;
  // The application has yet to take some of the library's own notices, which would die with it.
  bool has_own_waiting() const { return taken_ < last_own_ || !returned_.empty() || !in_doubt_.empty(); }
  bool owner() const { return owner_; }                      // the application has received Resumed, and it still holds
  size_t losses_waiting() const { return losses_waiting_; }  // Lost events that it has yet to take
  OwnershipNumber ownership() const { return ownership_; }
  // The application has taken a message, or in a tally any event, that no commit has consumed.
  bool has_work_in_hand() const { return tally_ ? tally_->size() > 0 : has_uncommitted_message(); }
  bool has_deposed_waiting() const { return taken_ < last_deposed_; }
  bool has_spooled_waiting() const { return spooled_.has_value(); }
  // The messages that this instance has committed, in any lineage, or has released from a spool.
  NameSet& had() { return had_; }
  // Whether some of the library's own notices of that lineage wait, and the sends that the application is done with.
  bool HasOwnWaitingOf(const Lineage& lineage) const;
  std::vector<mailbox::SpoolDigest> SendsReturnedOf(const Lineage& lineage) const;
  LateNotices& late() { return late_; }
  const LateNotices& late() const { return late_; }
  AtLost TakeAtLost() { return std::exchange(at_lost_, {}); }  // of the last. A batch has at most one Lost.
  Tally* tally() { return tally_ ? &*tally_ : nullptr; }       // only if each association is committed by itself
  Status Acceptance(Ticket ticket) const;                      // kTimedOut while it is open
  Ticket settled() const { return settled_; }
  Place pushed() const { return pushed_; }
  Place taken() const { return taken_; }
  Place committed() const { return committed_; }

 private:
  struct Uncommitted {
    Place place;
    MessageName name;   // all zero for a SendFailed
    uint64_t last_tsn;  // or the name of that
  };

  // The library's own notices of one lineage.
  struct Returns {
    Lineage lineage;
    Place last;
    std::vector<mailbox::SpoolDigest> sends_taken;
    std::deque<mailbox::SpoolDigest> sends_committed;  // the gateway's latest notices, which its spool may still have
  };

  // Tickets that no gateway has accepted, or ever will.
  struct Gap {
    Ticket after;
    Ticket through;
    Status status;
  };

  void NoteGap(Ticket through, Status status);
  Accepted NextAccepted() const;
  bool WaitsWithLoss(const Lineage& lineage, const Entry& entry) const;
  void FindLastOfReturns();
  bool IsLost(const Lineage& lineage, const Entry& entry) const;
  std::vector<Entry> TakeBack(Condition condition);
  bool has_entry() const;
  bool has_uncommitted_message() const;
  bool IsReturnDue() const;
  bool IsDoubtDue() const { return !in_doubt_.empty() && losses_waiting_ == 0 && !has_deposed_waiting(); }
  Event TakeInDoubt();
  void NoteCommitted(const MessageName& name, uint64_t last_tsn);
  bool is_spool_wait_due() const { return spool_waits_ != spool_waits_told_; }
  void NoteTaken(const Entry& entry);

  bool report_acceptance_;
  bool commits_by_itself_;  // the application
  Fifo<Entry> entries_;
  std::deque<Event> returned_;
  LateNotices late_;
  uint64_t highest_sequence_ = 0;  // that has been taken, in any lineage
  std::deque<std::pair<Lineage, Entry>> in_doubt_;
  std::deque<Association> writable_;  // each stands for a refused request
  std::deque<Refused> refused_;
  std::deque<Reachability> reachability_;
  std::optional<Spooled> spooled_;
  std::string spool_waits_;
  std::string spool_waits_told_;
  Fifo<Uncommitted> uncommitted_;  // taken
  std::optional<Tally> tally_;     // in place of those
  AtLost at_lost_;
  NameSet had_;
  std::deque<Returns> returns_{1};  // of the latest lineages
  std::vector<std::vector<uint8_t>> spare_room_;
  size_t losses_waiting_ = 0;
  Place pushed_;
  Place taken_;
  Place last_own_;
  Place last_deposed_;
  Place committed_;
  Ticket settled_ = 0;
  std::vector<Gap> gaps_;  // ascending; one for each Lost or Deposed at most
  Ticket to_report_ = 0;   // by Accepted, which never names a ticket that was dropped
  Ticket reported_ = 0;
  OwnershipNumber ownership_ = 0;
  bool owner_ = false;
  bool held_ = false;
  bool lost_held_ = false;
};

}  // namespace hitless::client
