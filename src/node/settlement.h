#pragma once

#include <deque>
#include <map>

#include "node/log.h"

namespace hitless::node {

// Notes in the log how much of each mailbox is committed, so that no successor can be without it.
//
// A primary that is cut off goes on working, and reveals none of that work. If its state is salvaged one day, this is
// where it parted from its successor's.
class Settlement {
 public:
  explicit Settlement(Log& log);

  // Just before the log's turn ends. Progress is noted only in a turn that has facts already, so it costs no batch of
  // its own. `mirrored` says that there is a standby.
  void EndTurn(replication::LogIndex committed, bool mirrored);
  // Notes it at once.
  void Note(replication::LogIndex committed);

 private:
  struct Mark {
    replication::LogIndex index;
    mailbox::DeliveryNumber last;
  };

  Log& log_;
  std::optional<bool> mirrored_;                       // What the inherited state says is a predecessor's word.
  std::map<std::string, std::deque<Mark>> unsettled_;  // by application; the limit on the backlog bounds them
};

}  // namespace hitless::node
