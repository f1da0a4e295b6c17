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
  bool write_behind = false;
  bool cold_standby = false;
  bool close_on_exit = false;
  std::string counters_file;
};

}  // namespace hitless::exec
