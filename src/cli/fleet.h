#pragma once

#include <functional>
#include <set>

#include "cli/pair.h"

namespace hitless::cli {

inline constexpr size_t kAskedAtOnce = 100;  // each dead machine takes a second

// Reads "host:port".
std::optional<std::pair<IpAddress, uint16_t>> ParseAdmin(const std::string& text);

// A pair that etcd has a record of. A record cannot say whether its nodes are alive, so they are asked too.
struct FleetMember {
  std::string name;
  absl::Status record;  // not ok if it cannot be read; there are then no nodes
  Pair pair;
  std::vector<IpAddress> addresses;  // of the nodes, on the management network

  void Refresh();
};

// In the order of their names. None has been asked yet.
absl::StatusOr<std::vector<FleetMember>> ListFleet(const FleetOptions& options);

// One pair's part of `fleet roll`.
absl::Status RollPair(FleetMember& member, const RollOptions& options);

// A machine that has enlisted as a spare for some of the pairs, and what it said when asked.
struct FleetSpare {
  std::string name;
  std::string address;
  std::string state = "down";
  std::string serves;
  std::set<std::string> pairs;
};

absl::StatusOr<std::vector<FleetSpare>> ListSpares(const FleetOptions& options, const std::vector<FleetMember>& fleet);
void PrintSpares(const std::vector<FleetSpare>& spares, Format format);

// Calls `work` with 0, 1, ... `count` - 1 on that many threads, and begins no more once one has returned false.
void InParallel(size_t count, size_t threads, const std::function<bool(size_t)>& work);

}  // namespace hitless::cli
