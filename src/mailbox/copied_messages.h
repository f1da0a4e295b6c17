#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

#include "base/event_log.h"
#include "mailbox/store.h"

namespace hitless::mailbox {

bool HasMessage(const Mailbox& mailbox, DeliveryNumber after, DeliveryNumber through);

// The messages of which a primary's absent mate may have a copy.
//
// A mate that has given the primary up makes a spool of its copy, and the application may have read and released that.
// So a primary that has been cut off for so long must not hand those messages out as new. All that it has taken since
// the mate left is in no other copy, so an application that has kept up notices nothing.
//
// Once the arbiter or a follower confirms the primary, they come flagged. That arbiter may have gone back in time, and
// that follower may be another machine. The Doubt is a fact, so it outlasts this primary.
class CopiedMessages {
 public:
  // What the primary knows of its lineage.
  enum class Standing : uint8_t {
    kWithMate,
    kAlone,   // The mate has not had the time to give it up.
    kCutOff,  // It has. The copied messages are withheld, and so is all behind them.
  };

  // `was_long_away`: before this term began, the mate had the time to give the lineage up.
  CopiedMessages(const Store& store, const sctp::Store& associations, EventLog& log, bool was_long_away);

  // In each turn, before any instance is admitted.
  void Step(bool is_followed, bool may_be_given_up);

  // From an instance that has had all of its deliveries through `delivered`.
  bool AreWithheld(const std::string& application, DeliveryNumber delivered);
  // Before anything that has arrived is offered or reordered. Returns whether any has changed.
  bool RecordDoubts(Recorder& recorder);
  void OnOvertaken(const Overtaken& step) { step.MoveBack(marks_[step.application].last); }

 private:
  // By association, the last TSN of some chunks that were acknowledged, and wait for a missing one.
  using Held = absl::flat_hash_map<AssociationId, sctp::Tsn>;
  struct Marks {
    DeliveryNumber last;     // of the copied messages that are in the mailbox
    DeliveryNumber offered;  // when the primary was last cut off
    DeliveryNumber seen;     // by the search for held ones
    Held copied, doubted;
    bool is_doubt_due = false;
  };

  void MarkCopies();
  void DoubtCopies();
  void FollowHeld(const Mailbox& mailbox, DeliveryNumber after, Held& held, DeliveryNumber& last) const;

  const Store& store_;
  const sctp::Store& associations_;
  EventLog& log_;
  Standing standing_ = Standing::kWithMate;
  std::map<std::string, Marks> marks_;  // by application
  bool has_reported_ = false;
};

}  // namespace hitless::mailbox
