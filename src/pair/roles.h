#pragma once

#include <variant>

#include "pair/knock.h"
#include "pair/primary_rules.h"

// What a node knows in one role and in no other. Membership holds one of these at a time.
namespace hitless::pair {

// The lineage of the node's copies has ended, or has left this machine for another.
struct LineageEnd {
  bool exact = false;  // the latest of them is that lineage's last whole state
  bool lineage_lives = false;
  bool no_successor = false;  // nobody went on from the latest of them
};

// What has gone wrong with the primary's log. A follower keeps it when it is admitted or demoted.
struct LogFaults {
  bool dismissed = false;  // The primary will not feed us.
  bool corrupt = false;    // It has fed us something that does not fit.
};

namespace role {

struct Joining {
  Joining(const Context& context, std::optional<Remains> held, std::optional<LineageEnd> ended)
      : joined_at(context.watch.now()), knock(context), remains(held), end(ended) {}

  Instant joined_at;
  Knock knock;
  std::optional<Remains> remains;
  std::optional<LineageEnd> end;  // until the node has polled it
  bool has_refused_wal = false;
};

struct CatchingUp {
  LogFaults faults;
  std::optional<Remains> remains;  // until the new copy is whole
};

struct Standby {
  LogFaults faults;
  bool handed_over = false;  // The former primary has sent its last fact and fallen silent.
};

using Primary = PrimaryRules;

}  // namespace role

// In the order of the enum Role.
using RoleState = std::variant<role::Joining, role::CatchingUp, role::Standby, role::Primary>;

}  // namespace hitless::pair
