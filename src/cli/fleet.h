#pragma once

#include <functional>
#include <set>

#include "cli/pair.h"
#include "host/config/settings.h"

namespace hitless::cli {

inline constexpr size_t kAskedAtOnce = 100;  // each dead machine takes a second

// What etcd has is written by the machines, and its words end up in the command of a roll. So they are held to their
// shapes.
bool IsSafeName(const std::string& name);
// Reads "host:port".
std::optional<std::pair<IpAddress, uint16_t>> ParseAdmin(const std::string& text);

// A pair that etcd has a record of. A record cannot say whether its nodes are alive, so they are asked too.
struct FleetMember {
  std::string name;
  absl::Status record;  // not ok if it cannot be read; there are then no nodes
  Pair pair;
  std::vector<IpAddress> addresses;    // of the nodes, on the management network
  std::vector<std::string> endpoints;  // the same with their admin ports
  host::AdminKey key;
  host::Settings settings;  // of its files, once a reload has been rehearsed

  void Refresh();
  // Fails, with the reason, unless both nodes say that they are protected.
  absl::Status Protection(bool bears_flaws) const;
  // Waits until the condition, which must fail unless both nodes answer, has held for the time to settle.
  absl::Status AwaitSteady(const ProcedureOptions& options, const std::function<absl::Status()>& condition);
};

// In the order of their names. None has been asked yet.
absl::StatusOr<std::vector<FleetMember>> ListFleet(const FleetOptions& options);

// A machine that has enlisted as a spare for some of the pairs, and what it said when asked.
struct FleetSpare {
  std::string name;
  std::string address;
  std::string state = "down";
  std::string serves;
  std::set<std::string> pairs;
  bool in_maintenance = false;
  Json started;  // when its process did

  void Refresh();
  bool waits_for_side() const { return state == "idle" || state == "no-arbiter"; }
};

// Changes one pair, and says what it did. A pair that it skips is Cancelled, which stops no other.
using Procedure = std::function<absl::StatusOr<std::string>(FleetMember&)>;
// Likewise for a spare that serves none, once every pair is done.
using SpareProcedure = std::function<absl::StatusOr<std::string>(FleetSpare&, const std::vector<FleetMember>&)>;
Outcome TreatFleet(const FleetOptions& fleet_options, const ProcedureOptions& options, const Procedure& procedure,
                   const SpareProcedure& for_spares, Format format, bool spares_first = false);
absl::Status Explain(const std::string& what, const absl::Status& why);

// One pair's part of `fleet roll`.
absl::Status RollPair(FleetMember& member, const ProcedureOptions& options);

// The first asks none of them, and includes the machines that hold their own sides.
absl::StatusOr<std::vector<FleetSpare>> ListEnlisted(const FleetOptions& options,
                                                     const std::vector<FleetMember>& fleet);
absl::StatusOr<std::vector<FleetSpare>> ListSpares(const FleetOptions& options, const std::vector<FleetMember>& fleet);
void PrintSpares(const std::vector<FleetSpare>& spares, Format format);

// Calls `work` with 0, 1, ... `count` - 1 on that many threads, and begins no more once one has returned false.
void InParallel(size_t count, size_t threads, const std::function<bool(size_t)>& work);
// Calls `ask` with the index of each pair, many at once, but spread over time so that etcd is not swamped.
void AskEachPair(size_t count, const std::function<void(size_t)>& ask);

}  // namespace hitless::cli
