#pragma once

#include <string>
#include <vector>

#include "health/verdict.h"
#include "log/wal_state.h"
#include "mailbox/status.h"
#include "pair/config.h"
#include "pair/heartbeat.h"
#include "spool/status.h"
#include "transport/quality.h"

namespace hitless::node {

using Role = pair::Role;
using log::WalState;

// A sender that causes more than its share of work.
struct Offender {
  std::string name;  // or address
  bool stranger = false;

  friend auto operator<=>(const Offender&, const Offender&) = default;
};

struct Status {
  Role role = Role::kJoining;
  pair::Incarnation incarnation;
  pair::Reading reading;
  bool is_protected = false;  // the pair would survive the failure of either machine
  std::string why_unprotected;
  health::Verdict verdict;                                 // of which those two are a summary
  std::array<std::optional<std::string>, 2> why_not_stop;  // by Side; from a primary
  std::array<double, 2> probe_loss{};  // by Side: the share of its probes of the peers that are lost here and there

  std::array<bool, 2> mate_heard{};  // by pair::Network
  Duration suspects_after{};         // as configured, and the extra timeout for a network that stalls
  pair::Settings mates_settings;
  std::optional<pair::Network> log_network;
  std::optional<transport::Quality> link;  // of the log's connection, as its sender sees it
  std::optional<std::string> link_warning;
  bool arbiter_reachable = false;
  bool failsafe = false;  // the standby will not promote until the arbiter is back
  std::array<bool, 2> holds_addresses{};
  WalState wal = WalState::kOff;
  bool wal_always = false;
  bool shares_log = false;  // of a primary: either disk will do for output, so neither can be resumed alone
  bool wal_given_up = false;
  bool disk_unfit = false;

  bool overloaded = false;  // It narrows the peers' windows, or holds back the applications' requests.
  bool starved = false;

  size_t associations = 0;
  size_t inbound_bytes = 0;
  size_t outbound_bytes = 0;
  size_t kept_bytes = 0;  // in earlier copies of the state, until a catch-up has replaced them
  size_t replication_lag_bytes = 0;
  std::vector<mailbox::ApplicationStatus> applications;
  std::vector<Offender> offenders;
  std::vector<spool::Status> spools;
  std::vector<std::string> spools_wait_for;  // those machines
  bool spool_only_in_memory = false;  // from the moment that its lineage ends, so perhaps before it is in that list
};

}  // namespace hitless::node
