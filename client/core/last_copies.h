#pragma once

#include "core/session.h"

namespace hitless::client {

// Decides what becomes of the messages and the failure notices that the library still has when a lineage ends.
//
// One instance at a time gives its application what a lineage has left, and it gives nothing that another has released.
// The reader of the pair's spool waits for an instance that is heard and at work. Once this one has been silent or has
// hung, the reader may have gone on without it. So it gives nothing until a primary has said, after that and finally,
// what the sealed copy has, what has been released, and whether somebody is reading (frame::Kept). What that copy
// accounts for is left to its spool. The rest may be the last copies, and come flagged, but not during another's
// reading.
//
// They wait in their place, and hold the Lost back, only while that answer may come at any moment. After that the
// notices come by themselves, and the messages as a spool of the library's own.
class LastCopies {
 public:
  // What waits of one lineage outside the inbox.
  struct Batch {
    Lineage lineage;
    mailbox::InstanceId instance;
    std::vector<Inbox::Entry> entries;
    bool is_shared = false;
    bool was_announced = false;  // of a spool
  };
  using Spool = Batch;  // It has only messages.
  using Visitor = absl::FunctionRef<void(const Lineage&, const Event&, const Introductions::All&)>;

  LastCopies(Inbox& inbox, const Silences& silences, std::deque<LostOwnership>& losses)
      : inbox_(inbox), silences_(silences), losses_(losses) {}

  // Before the Lost is pushed. `was_confirmed`: no silence had followed the last confirmation of that ownership.
  void OnLoss(bool was_confirmed);
  // Relayed sends and those of earlier ownerships always wait for the seal, since their notices go to other owners.
  // `instance` is the name of this library's last ownership in that lineage.
  void AddShared(const Lineage& lineage, mailbox::InstanceId instance, std::vector<Inbox::Entry> notices);
  // While it has, a reader may go on at any moment, so the library keeps asking.
  void SetApplicationHung(bool has_hung);
  void Flush(Instant now, Link* primary);
  void OnAnswer(const frame::Kept& answer);

  void HoldWhatIsInDoubt();  // in the inbox
  bool IsSpoolHeld(const Lineage& lineage) const {
    return !IsSure(aside_sure_since_) || std::ranges::count(being_read_, lineage) > 0;
  }
  bool empty() const { return batches_.empty() && spools_.empty(); }  // apart from those in the inbox
  std::deque<Spool>& spools() { return spools_; }
  // It holds all that has left its place, and that the application is not done with.
  size_t held() const;
  // Each of those keeps its index for as long as this stays the same.
  std::pair<uint64_t, size_t> arrangement() const { return {moves_, held()}; }
  void VisitHeld(size_t index, Visitor visit) const;
  std::deque<mailbox::SpoolBlock> BlocksOf(const Spool& spool) const;

 private:
  struct Question {
    const Link* link = nullptr;
    uint64_t generation = 0;  // of that link
    uint64_t silences = 0;

    friend bool operator==(const Question&, const Question&) = default;
  };
  class Finding;

  bool IsSure(std::optional<uint64_t> since) const { return since && silences_.AreNoneSince(*since); }
  bool DoubtsLosses() const { return (has_hung_ || !IsSure(sure_since_)) && WaitingLosses() != losses_.end(); }
  const Introductions::All& AssociationsOf(const Lineage& lineage) const;
  void Hold(Batch batch);
  void Doubt();
  void TakeBackNotices();
  void Filter(const Spool& spool, const frame::Kept& answer);
  // The first of those whose Lost, or a notice behind that, is still in the inbox.
  std::deque<LostOwnership>::const_iterator WaitingLosses() const;
  std::vector<Lineage> InDoubt() const;
  Finding Find(const frame::Kept& answer, const Lineage& lineage, mailbox::InstanceId instance);
  // Returns false if it must wait for a later answer.
  bool DecideInPlace(const LostOwnership& loss, const frame::Kept& answer);
  void Decide(Batch batch, const frame::Kept& answer);

  Inbox& inbox_;
  const Silences& silences_;
  std::deque<LostOwnership>& losses_;
  std::optional<uint64_t> sure_since_;        // of what waits in its place: a count of silences
  std::optional<uint64_t> aside_sure_since_;  // of the rest
  std::vector<Lineage> being_read_;           // as the last answer said
  bool has_hung_ = false;
  std::optional<Question> question_;
  uint32_t questions_ = 0;
  Instant ask_at_ = kLongAgo;
  Instant patient_until_ = kNever;  // for those that wait in their place
  bool is_patient_ = false;
  std::vector<Batch> batches_;
  uint64_t moves_ = 0;  // into the batches or the spools, and from there to the inbox
  std::deque<Spool> spools_;
};

}  // namespace hitless::client
