#pragma once

#include <map>
#include <string>

#include "base/event_log.h"
#include "mailbox/store.h"

namespace hitless::mailbox {

// The messages of which a primary's absent mate may have a copy.
//
// A mate that has given the primary up makes a spool of its copy, and the application may have read and released that.
// So a primary that has been cut off for so long must not hand those messages out as new. All that it has taken since
// the mate left is in no other copy, so an application that has kept up notices nothing.
//
// Once the arbiter or a follower confirms the primary, they come flagged. That arbiter may have gone back in time, and
// that follower may be another machine.
class CopiedMessages {
 public:
  // What the primary knows of its lineage.
  enum class Standing : uint8_t {
    kWithMate,
    kAlone,   // The mate has not had the time to give it up.
    kCutOff,  // It has. The copied messages are withheld, and so is all behind them.
  };

  CopiedMessages(const Store& store, EventLog& log) : store_(store), log_(log) {}

  // In each turn, before any instance is admitted.
  void Step(bool is_followed, bool may_be_given_up);

  // From an instance that has had all of its deliveries through `delivered`.
  bool AreWithheld(const std::string& application, DeliveryNumber delivered);
  // A new instance is to be told that it may have seen everything up to here.
  DeliveryNumber MaybeSeenThrough(const std::string& application) const;
  void OnOvertaken(const Overtaken& step);

 private:
  struct Marks {
    DeliveryNumber last;      // when the mate left
    DeliveryNumber in_doubt;  // `last`, when the primary was last cut off
    DeliveryNumber offered;   // by then
  };

  const Store& store_;
  EventLog& log_;
  Standing standing_ = Standing::kWithMate;
  std::map<std::string, Marks> marks_;  // by application
  bool has_reported_ = false;
};

}  // namespace hitless::mailbox
