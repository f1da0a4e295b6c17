#pragma once

#include <optional>

#include "base/time.h"
#include "hitless/types.h"
#include "replay/contract.h"
#include "replay/protocol.h"

namespace hitless::exec {

// The command line.
struct Settings {
  client::Options gateway;
  std::vector<std::string> program;
  std::optional<Protocol> replay;  // by default, each association's is recognized
  OnSuccession on_succession = OnSuccession::kReset;
  // For the program to take up an association, and again for its replay. Then the association is aborted.
  Duration claim_within = 10s;
  Duration stop_within = 1s;  // for a program that has handed over to end, since its successor may be waiting for that
  Duration finish_within = 1s;  // before a handover, for the program to finish what it has read
  Duration drain_for = 60s;     // Before that, a program with a contract is served until its reads so far are finished.
  Duration retain_for = 60s;    // The pair keeps a copy of each read for at least this long.
  std::optional<uint64_t> retain_bytes;  // And it keeps so many of the latest. Retainer::size has the default.
  // A send returns only once the pair has it, so that not even one that a timer has caused can be undone. Off because
  // a thread then sends about 2,000 messages a second, against more than 100,000. Turn it on if the program has an
  // effect that neither the filter nor the sidecar can see. See journal/exec-output-commit.md.
  bool fence_every_send = false;
  // With one, the list of what is in doubt is exact, and with `answer` held requests are answered after a death. There
  // is none by default because a false one takes unfinished messages for finished. Declare the one that the program
  // keeps. See journal/exec-receipts.md.
  Contract contract;
  // A twin's program starts only when its turn comes, so it cannot have given up a waiting `connect`: freeDiameterd
  // tries again only after 30 s. Off because a takeover then waits for the program's start, which was not measured.
  // Turn it on for a program that gives up so. See journal/exec.md.
  bool cold_standby = false;
  // Peers see an end when the program exits without closing, as on Linux. That gain has no figure. Off because a
  // restart or a crash of the program then drops its calls. Turn it on for a program that has no successor. See
  // journal/bug-exec-lingering-wrapper.md.
  bool close_on_exit = false;
  std::string counters_file;
  std::string aside_file;
};

}  // namespace hitless::exec
