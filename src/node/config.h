#pragma once

#include "base/format_level.h"
#include "base/roll.h"
#include "log/config.h"
#include "pair/fitness.h"
#include "sctp/types/config.h"

namespace hitless::node {

struct Config : log::Config {
  Config() = default;  // GCC 12 finds false errors in the initialisation of an aggregate that has a base.

  sctp::Config sctp;
  pair::Digests digests;
  unsigned shards = 1;
  // Forks them in every turn. Off because under a light load that costs time and gains none. Turn it on to test their
  // threads without a heavy load. See journal/shards.md.
  bool always_forks = false;
  FormatLevel format = kLatestFormat;  // that this node knows; tests lower it, to stand for an earlier release
  std::string pair_name;               // by which an application tells this pair from another
  std::array<std::string, 2> node_names = {"a", "b"};  // by Side
  std::vector<MachineId> other_names;  // under which this machine may have held a side, where there are spares
};

}  // namespace hitless::node
