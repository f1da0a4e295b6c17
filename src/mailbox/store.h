#pragma once

#include <functional>
#include <map>

#include "mailbox/mailbox.h"
#include "sctp/state/reuse.h"

namespace hitless::mailbox {

// The peer has acknowledged the association's sends up to this one. Zero is for an association that has ended.
struct Confirmation {
  AssociationId association;
  RequestNumber through;
};

// The durable state of every application. It changes only in Apply, and in the calls that sctp::Store makes as it
// applies its own facts.
//
// While that store defers to shards, a commit only clears marks. All that needs a message's own memory, its
// association's or its checkpoint's is left to the next fork. See journal/runs.md.
class Store : public sctp::User {
 public:
  using Mailboxes = std::map<std::string, Mailbox, std::less<>>;
  using ConfirmationWatcher = std::function<void(const std::string& application, std::span<const Confirmation>)>;
  struct Consumed : Mailbox::Removed {
    Mailbox* mailbox;
    uint64_t index = UINT64_MAX;  // in the log, once its turn has ended
    Table* table = nullptr;
    Table::Before table_before;
  };

  // Called once, straight after both stores are constructed.
  void Bind(sctp::Store& associations) { associations_ = &associations; }
  // Returns false, and changes nothing, if the fact does not fit.
  [[nodiscard]] bool Apply(const Fact& fact);
  // Restates a range of deliveries by moving them out of an earlier copy. Returns false if it does not fit.
  [[nodiscard]] bool MoveDeliveries(Store& from, const sctp::QueueName& queue, DeliveryNumber first,
                                    DeliveryNumber last);
  // Confirmations change no mailbox; only the primary passes them on.
  void Watch(ConfirmationWatcher watcher) { watcher_ = std::move(watcher); }

  const Mailboxes& mailboxes() const { return mailboxes_; }
  // What the latest commits have consumed, the oldest first. A successor may go on without such a commit, and then owes
  // its messages again, of which this is the second copy. So they are freed only by a later commit, which says that
  // this one is replicated.
  const std::deque<Consumed>& consumed() const { return consumed_; }
  // Between turns. The count of unread bytes is wrong if it has fallen below zero, or stays above it with no delivery
  // left. Returns whether it was.
  bool RecountIfWrong();
  // At the end of each batch of the log.
  void StampCommits(uint64_t index);
  uint64_t last_stamp() const { return last_stamp_; }
  // For a whole copy that is to be spooled, whose successor had the log up to `index`. Of each commit in doubt it keeps
  // either the checkpoints, if that took effect, or else the messages.
  void SettleCommits(uint64_t index);
  bool has_undone_commits() const { return has_undone_commits_; }
  const std::set<std::string>& finished() const { return finished_; }
  const Releases& releases() const { return releases_; }
  void RestateReleases(ReleasesImage image) { releases_.Restate(std::move(image)); }  // at the end of a snapshot
  const std::map<std::string, Table, std::less<>>& tables() const { return tables_; }
  const Table* FindTable(std::string_view application) const;
  bool has_tables() const { return !tables_.empty(); }
  size_t table_bytes() const;
  const Mailbox* Find(std::string_view application) const;
  const Position& PositionOf(std::string_view application) const;  // all zero if it has no mailbox yet
  bool lacks_deliveries() const;

  std::unique_ptr<sctp::UserPart> MakePart(size_t shard, size_t shards) override;
  void DoDeferred(size_t shard, std::vector<sctp::WindowRefund>& refunds) override;
  void OnUp(const std::string& application, const sctp::AssociationInfo& info) override;
  void OnMessage(const std::string& application, AssociationId id, sctp::Message message, sctp::Extent tsns) override;
  void OnConfirmed(const std::string& application, AssociationId id, RequestNumber number) override;
  void OnSendFailed(const std::string& application, AssociationId id, sctp::Send send, sctp::SendOutcome outcome);
  void OnSendsFailed(const std::string& application, AssociationId id, sctp::UnconfirmedSends&& sends) override;
  void OnDown(const std::string& application, AssociationId id, sctp::CloseReason reason, sctp::MayBeMissing missing,
              const sctp::AbortCause& cause) override;
  void OnPathChanged(const std::string& application, AssociationId id, const IpAddress& peer, bool up) override;
  void OnConnectFailed(const std::string& application, AssociationId id, uint64_t context,
                       sctp::Answer answer) override;

  friend bool operator==(const Store& a, const Store& b) {
    return a.mailboxes_ == b.mailboxes_ && a.tables_ == b.tables_ && a.finished_ == b.finished_;
  }

 private:
  friend class StorePart;

  // For one shard's next fork.
  struct alignas(kCacheLine) Deferred {
    std::vector<Stretch> to_refund;  // of the runs that it has made
    std::vector<std::vector<Stretch>> to_free;
  };

  Mailbox& Open(const std::string& application);
  void Refund(std::span<const Stretch> consumed);
  bool Change(const Claimed& fact);
  bool Change(const Regrouped& fact);
  bool Change(const Seated& fact);
  bool Change(const SeatPassed& fact);
  bool Change(const Offered& fact);
  bool Change(const Requested& fact);
  bool Change(const Committed& fact);
  bool Change(const CheckpointRestated& fact);
  bool Change(const Returned& fact);
  bool Change(const FedBack& fact);
  bool Change(const Overtaken& fact) { return Find(fact.application) && Open(fact.application).Reorder(fact); }
  bool Change(const Finished& fact);
  bool Change(const OrderAnswered& fact);
  bool Change(const PositionRestated& fact);
  bool Change(const SendsLeftOut& fact);
  bool Change(const TableChanged& fact);
  bool Change(const TableRestated& fact) { return Find(fact.application) && tables_[fact.application].Apply(fact); }
  bool Change(const SpoolReleased& fact) { return releases_.Apply(fact); }
  bool Change(const ReleasesSettled& fact) { return releases_.Apply(fact); }
  bool Change(const ReleasePartStored& fact) { return releases_.Apply(fact); }
  bool Change(const ReleasesForgotten& fact) { return releases_.Apply(fact); }
  bool Change(const ReleasePieceRestated& fact) { return releases_.Apply(fact); }
  template <typename Content>
  bool Change(const Restated<Content>& fact);

  sctp::Store* associations_ = nullptr;
  Mailboxes mailboxes_;  // None is ever removed.
  Mailboxes::value_type* last_opened_ = nullptr;
  std::deque<Consumed> consumed_;
  std::vector<Deferred> deferred_;
  std::vector<Mailbox*> with_unsettled_checkpoints_;  // for the first shard
  size_t commits_freed_ = 0;
  uint64_t last_stamp_ = 0;
  bool has_undone_commits_ = false;
  std::set<std::string> finished_;
  Releases releases_;
  std::map<std::string, Table, std::less<>> tables_;  // None is ever removed.
  ConfirmationWatcher watcher_;
};

}  // namespace hitless::mailbox
