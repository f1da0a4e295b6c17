#pragma once

#include "core/backlog.h"
#include "core/cursor.h"
#include "core/history.h"
#include "core/ledger.h"

namespace hitless::client {

// This instance's dealings with one lineage's mailbox, on whichever node has it.
//
// Once the lineage is lost the session is *abandoned*: it has reported all that it knew of as failed, and makes no more
// requests. If a node comes back with that lineage, it takes what is left there and passes on only what is news.
class Session {
 public:
  enum class Origin {
    kCandidate,  // the application gets Resumed once the mailbox is ours
    kSuccessor,  // a candidate that must also say that an earlier lineage was lost
    kIncumbent,  // the application goes on from an earlier lineage, and is told nothing
    kLatecomer,  // of a lineage that was over before we owned it; the application gets Recovered
  };
  enum class Verdict { kFine, kDeposed, kNonsense };

  Session(Lineage lineage, Origin origin, const Options& options, Inbox& inbox);

  // Attaches to the node with the latest epoch of this lineage, and writes what is due.
  void Flush(Instant now, std::span<Link> links, mailbox::InstanceId instance);
  bool IsOn(const Link& link) const { return &link == attachment_.link && link.generation() == attachment_.generation; }
  Verdict OnFrame(const frame::FromGateway& frame, size_t frame_size);
  void SetFormerName(mailbox::InstanceId former) { former_ = former; }
  void Abandon();
  void Leave(Instant now);

  // Each of the last three follows a kOk from the first two. After kQueueFull the inbox hears when there is room.
  Status HasRoom(bool for_sends);
  Status Admit(const Outgoing& outgoing) { return ledger_.Admit(outgoing); }
  void Send(Ticket ticket, const Outgoing& outgoing);
  void Commit(Ticket ticket, Place through, std::span<const Outgoing> sends, std::optional<ByteView> checkpoint);
  void Close(Ticket ticket, AssociationId id, bool abort);

  const Lineage& lineage() const { return lineage_; }
  Epoch epoch() const { return epoch_; }
  bool introduced() const { return introduced_; }  // the mailbox has been ours
  bool abandoned() const { return abandoned_; }
  bool IsUp(AssociationId id) const { return ledger_.IsUp(id); }
  const Bytes& checkpoint() const { return checkpoint_; }
  Place written_off_commits() const { return written_off_commits_; }

 private:
  // What holds for one term of one connection.
  struct Attachment {
    Link* link = nullptr;
    uint64_t generation = 0;
    bool answered = false;
    bool adopted = false;  // the application has been given this copy's checkpoint
    std::vector<frame::Inherited> inherited;
    DeliveryNumber maybe_seen;
    DeliveryNumber committed;  // as far as the node has been told
    int64_t credit = 0;
  };

  // It bids for the mailbox, instead of resuming as its owner.
  bool is_candidate() const { return !introduced_ || abandoned_; }
  // Of the node that it is attached to.
  const frame::Role& role() const { return attachment_.link->role(); }

  // session.cc
  Link* Choose(Instant now, std::span<Link> links);
  void Attach(Link& link, mailbox::InstanceId instance);
  void WriteRequests(Bytes& output);
  void WriteCredit(Bytes& output);
  int64_t SpareCredit() const;
  void OnAttached(const frame::Attached& attached);
  void Introduce(const frame::Attached& attached);
  std::vector<Up> Inherit();  // returns those that the application must be told of
  void Accept(RequestNumber through);
  template <typename Content>
  Verdict OnDelivery(const frame::Delivered<Content>& delivery, size_t frame_size);
  bool IsFull(bool for_sends) const;

  // session_salvage.cc
  Link* BestCopy(std::span<Link> links);
  void AbandonForSalvage();
  bool AwaitsOtherCopy(Instant now, std::span<const Link> links);
  RequestNumber last_known_request() const;
  bool WasOvertaken(const frame::Attached& attached, bool commits_are_news) const;
  void Recover(const frame::Attached& attached);
  // Each returns nothing for a delivery that is no news to the application.
  std::optional<Event> ToEvent(DeliveryNumber number, const mailbox::Received& received, Worth worth);
  std::optional<Event> ToEvent(const mailbox::Up& up, bool genuine);
  std::optional<Event> ToEvent(const mailbox::SendFailed& failed, bool genuine);
  std::optional<Event> ToEvent(const mailbox::Down& down, bool genuine);

  Lineage lineage_;
  Origin origin_;
  const Options& options_;
  Inbox& inbox_;
  Epoch epoch_;                       // the latest that any node has announced
  Instant behind_since_ = kNever;     // since when only earlier ones have been on offer
  Instant comparing_since_ = kNever;  // since when a salvaged copy has been on offer
  Epoch owned_in_;                    // the latest epoch in which the mailbox has been ours
  mailbox::InstanceId former_;
  bool introduced_;
  bool abandoned_;
  bool joined_late_ = false;  // the lineage was over when the mailbox became ours

  Attachment attachment_;
  Cursor cursor_;
  History history_;
  Ledger ledger_;
  Backlog backlog_;
  RequestNumber first_request_{1};
  RequestNumber last_request_;
  RequestNumber accepted_;
  RequestNumber recovered_;  // the last request of the checkpoint that the application was given with Recovered
  Bytes checkpoint_;
  Place written_off_commits_;  // what the commits that were open at Abandon would have consumed
  size_t send_memory_ = SIZE_MAX;
  bool refused_[2] = {};  // by for_sends
};

}  // namespace hitless::client
