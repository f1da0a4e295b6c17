#pragma once

#include <map>

#include "mailbox/spool_contents.h"

namespace hitless::mailbox {

// Puts messages together from the fragments of several spools. It keeps what it is given, as far as it has room,
// because the spool with the rest may come much later.
class FragmentJoiner {
 public:
  // Of a block that has fragments. Returns their message, if that is now whole.
  std::optional<SpooledMessage> Add(const Lineage& lineage, const SpoolBlock& block);

 private:
  using Association = std::pair<uint64_t, uint64_t>;  // the lineage's number, and the tags

  void MakeRoomFor(const Association& association);

  std::map<Association, sctp::ReassemblyQueue> held_;
  size_t bytes_ = 0;
};

}  // namespace hitless::mailbox
