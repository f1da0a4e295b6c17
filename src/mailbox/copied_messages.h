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
class CopiedMessages {
 public:
  // What the primary knows of its lineage.
  enum class Standing : uint8_t {
    kWithMate,
    kAlone,        // The mate has not had the time to give it up.
    kCutOff,       // It has. The copied messages are withheld, and so is all behind them.
    kReconfirmed,  // The arbiter has since confirmed the primary, but may have gone back in time. They come flagged.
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
  DeliveryNumber LastOf(const std::string& application) const;

  const Store& store_;
  EventLog& log_;
  Standing standing_ = Standing::kWithMate;
  std::map<std::string, DeliveryNumber> last_;  // by application, when the mate left
  bool has_reported_ = false;
};

}  // namespace hitless::mailbox
