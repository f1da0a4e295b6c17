#pragma once

#include <string>

#include "own_call.h"
#include "sidecar/system.h"

namespace hitless::exec {

// A process that waits for the sidecar to be killed, and then does what the sidecar does at any other end. It passes on
// the held lines of standard error, and kills the program's processes, which would keep a successor from its ports and
// files. The kernel kills only the first of those.
class DeathWatch {
 public:
  // Before any thread is started, and before the sidecar becomes a subreaper, since the watch must not be its child.
  // The program's processes are those that map the memory file of that name.
  DeathWatch(FenceCommons& commons, const std::string& commons_name);
  ~DeathWatch();  // It then does nothing.

 private:
  Descriptor line_;
};

}  // namespace hitless::exec
