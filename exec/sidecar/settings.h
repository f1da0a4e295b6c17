#pragma once

#include <optional>

#include "base/time.h"
#include "hitless/types.h"
#include "replay/protocol.h"

namespace hitless::exec {

// The command line.
struct Settings {
  client::Options gateway;
  std::vector<std::string> program;
  std::optional<Protocol> replay;  // by default, each association's is recognized
  // For the program to take up an association, and again for its replay. Then the association is aborted.
  Duration claim_within = 10s;
  Duration stop_within = 1s;  // for a program that has handed over to end, since its successor may be waiting for that
  // Before a handover: for the program to finish what it has read, and the silence after which it may have.
  Duration finish_within = 1s;
  Duration rest_for = 30ms;
  // A send does not wait for the pair: osmo-stp relays 41,000 to 70,000 messages a second, against 1,600 to 2,300. Off
  // because the last writes are lost, unseen, if the program's machine or the sidecar dies. Turn it on only if the
  // program needs that rate and its protocol bears such a hole. See journal/bug-exec-last-writes.md.
  bool write_behind = false;
  // A twin's program starts only when its turn comes, so it cannot have given up a waiting `connect`: freeDiameterd
  // tries again only after 30 s. Off because a takeover then waits for the program's start, which was not measured.
  // Turn it on for a program that gives up so. See journal/exec.md.
  bool cold_standby = false;
  // Peers see an end when the program exits without closing, as on Linux. That gain has no figure. Off because a
  // restart or a crash of the program then drops its calls. Turn it on for a program that has no successor. See
  // journal/bug-exec-lingering-wrapper.md.
  bool close_on_exit = false;
  std::string counters_file;
};

}  // namespace hitless::exec
