#pragma once

#include <deque>
#include <map>

#include "base/log_stamp.h"
#include "mailbox/spool_releases.h"

namespace hitless::spool {

// What the commits of a partial copy have consumed. Those messages may be in an earlier copy alone, whose spool must
// leave them out. An association's id stands in the place of its tags, which the partial copy may never have had.
struct ConsumedById {
  mailbox::ReleasedNames revealed;  // Every successor had these commits.
  mailbox::ReleasedNames latest;    // These hold only if nobody went on from an earlier place.

  static void Fields(auto& self, auto&& visit) { visit(self.revealed, self.latest); }
};

// Gathers that from the batches of a WAL that is not whole.
class NamedCommits {
 public:
  void Add(LogStamp batch, std::string application, mailbox::ReleasedNames names);
  void OnRevealed(LogStamp through);
  // A successor went on from that place, so the commits up to there hold, and no later one does.
  void Settle(LogStamp end);
  ConsumedById Of(const std::string& application) const;

 private:
  struct OfBatch {
    LogStamp stamp;
    std::string application;
    mailbox::ReleasedNames names;
  };

  std::map<std::string, mailbox::ReleasedNames> revealed_;  // by application
  std::deque<OfBatch> latest_;
};

}  // namespace hitless::spool
