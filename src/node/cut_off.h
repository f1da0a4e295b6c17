#pragma once

#include "mailbox/server.h"
#include "node/context.h"

namespace hitless::node {

// A primary that is cut off cannot know whether its lineage has been given up. An application that it does not hear may
// then have had its last notice of that lineage, so no message is taken for it. Calls that are being served go on.
class CutOff {
 public:
  explicit CutOff(Context& context) : context_(context) {}

  // Before packets are taken, since they may be the first thing after a long pause.
  void Step(const mailbox::Server& server);
  bool Ignores(const sctp::Store& store, const sctp::Datagram& datagram) const {
    return heard_ && IsForAbsentApplication(store, datagram);
  }

 private:
  bool IsForAbsentApplication(const sctp::Store& store, const sctp::Datagram& datagram) const;

  Context& context_;
  std::optional<std::set<std::string>> heard_;  // the applications, while the primary is cut off
};

}  // namespace hitless::node
