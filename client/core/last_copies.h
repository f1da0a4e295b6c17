#pragma once

#include "core/session.h"

namespace hitless::client {

// Decides what becomes of the messages and the failure notices that the library still has when a lineage ends.
//
// The application gets them for as long as it is heard and at work, since the reader of their spool waits for it. Once
// it has been silent or has hung, another instance may have had them, and only the sealed copy can tell. So they wait
// for the seal. What that copy accounts for is left to its spool. The rest may be the last copies, and come flagged.
//
// They wait in their place, and hold the Lost back, only while the seal may come at any moment. After that the notices
// come by themselves, and the messages as a spool of the library's own.
class LastCopies {
 public:
  struct Spool {
    Lineage lineage;
    std::deque<mailbox::SpoolBlock> blocks;
  };

  LastCopies(Inbox& inbox, const Silences& silences, std::deque<LostOwnership>& losses)
      : inbox_(inbox), silences_(silences), losses_(losses) {}

  // Before the Lost is pushed. `was_confirmed`: no silence had followed the last confirmation of that ownership.
  void OnLoss(bool was_confirmed);
  // Relayed sends and those of earlier ownerships always wait for the seal, since their notices go to other owners.
  // `instance` is the name of this library's last ownership in that lineage.
  void AddShared(const Lineage& lineage, mailbox::InstanceId instance, std::vector<Inbox::Entry> notices);
  void OnApplicationHung() { Doubt(); }
  void Flush(Instant now, Link* primary);
  void OnAnswer(const frame::Kept& answer);

  bool are_held() const { return !sure_since_ || !silences_.AreNoneSince(*sure_since_); }
  bool are_spools_held() const { return !silences_.AreNoneSince(spools_sure_since_); }
  bool empty() const { return batches_.empty() && spools_.empty(); }  // apart from those in the inbox
  std::deque<Spool>& spools() { return spools_; }

 private:
  struct Question {
    const Link* link = nullptr;
    uint64_t generation = 0;  // of that link
    uint64_t silences = 0;

    friend bool operator==(const Question&, const Question&) = default;
  };
  // What waits for one lineage's seal outside the inbox.
  struct Batch {
    Lineage lineage;
    mailbox::InstanceId instance;
    std::vector<Inbox::Entry> entries;
    bool is_shared = false;
    Introductions::All associations;
  };
  class Finding;

  void Doubt();
  void FilterSpools(const frame::Kept& answer);
  auto WaitingLosses() const { return losses_.cend() - static_cast<ptrdiff_t>(inbox_.losses_waiting()); }
  Finding Find(const frame::Kept& answer, const Lineage& lineage, mailbox::InstanceId instance);
  // Each returns false if it must wait for a later answer.
  bool DecideInPlace(const LostOwnership& loss, const frame::Kept& answer);
  bool Decide(Batch& batch, const frame::Kept& answer);

  Inbox& inbox_;
  const Silences& silences_;
  std::deque<LostOwnership>& losses_;
  std::optional<uint64_t> sure_since_;  // a count of silences
  uint64_t spools_sure_since_ = 0;      // likewise
  std::optional<Question> question_;
  uint32_t questions_ = 0;
  Instant ask_at_ = kLongAgo;
  Instant patient_until_ = kNever;  // for those that wait in their place
  bool is_patient_ = false;
  std::vector<Batch> batches_;
  std::deque<Spool> spools_;
};

}  // namespace hitless::client
