#pragma once

#include "core/inbox.h"
#include "core/link.h"
#include "core/sends_in_doubt.h"
#include "core/silences.h"

namespace hitless::client {

// Decides what becomes of the messages that wait ahead of a Lost.
//
// The application gets them for as long as it is heard and at work, since the reader of their spool waits for it. Once
// it has been silent or has hung, another instance may have had them. No gateway can confirm an ownership that has
// ended, so the library asks whether the pair has kept those messages. If it has, they are left to the spool. If not,
// these may be the last copies, and they come flagged. The same question decides on the sends in doubt.
class LastCopies {
 public:
  LastCopies(Inbox& inbox, const Silences& silences) : inbox_(inbox), silences_(silences) {}

  // Before the Lost is pushed. `was_confirmed`: no silence had followed the last confirmation of that ownership.
  void OnLoss(bool was_confirmed);
  void OnApplicationHung() { Doubt(); }
  void Flush(Instant now, Link* primary);
  void OnAnswer(const frame::Kept& answer);

  bool are_held() const { return !sure_since_ || !silences_.AreNoneSince(*sure_since_); }
  SendsInDoubt& sends() { return sends_; }

 private:
  struct Question {
    const Link* link = nullptr;
    uint64_t generation = 0;  // of that link
    uint64_t silences = 0;

    friend bool operator==(const Question&, const Question&) = default;
  };

  void Doubt();

  Inbox& inbox_;
  const Silences& silences_;
  std::optional<uint64_t> sure_since_;  // a count of silences
  std::optional<Question> question_;
  uint32_t questions_ = 0;
  SendsInDoubt sends_{inbox_};
  Instant ask_of_sends_at_ = kLongAgo;
};

}  // namespace hitless::client
