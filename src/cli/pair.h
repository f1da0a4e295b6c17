#pragma once

#include "cli/command.h"
#include "cli/output.h"
#include "host/admin/client.h"

namespace hitless::cli {

absl::StatusOr<Json> ParseReply(const absl::StatusOr<std::string>& body);

// The /status of this machine as a spare, which it has whenever it runs with [spares].
absl::StatusOr<Json> AskSpare(const host::Config& config);
// The file's `node` says where this machine began. This is the side of that pair which it holds now, if any.
host::Config AsHeldNow(host::Config config);

// A machine's gateway, and its /status when it was last asked.
struct Node {
  std::string name;
  host::AdminClient client;
  absl::StatusOr<Json> status = absl::UnknownError("it has not been asked");

  void Refresh(bool fresh = false);  // A fresh answer costs the arbiter a read. The first always is.
  bool Is(std::string_view role) const { return status.ok() && status->at("role") == role; }
  bool in_maintenance() const { return status.ok() && status->value("maintenance", Json()).is_string(); }
  // The standby is in sync, and neither machine has a flaw. Planned work needs no more than that.
  bool redundant_pair() const { return status.ok() && status->at("redundant"); }
  std::string WhyNotRedundant() const;
  // Its version, if it answers and is of another release than this command.
  std::optional<std::string> OtherRelease() const;
  // What keeps the pair from being fully protected, if it is so in part. The census, unless it is null, is newer than
  // the verdict.
  std::string Caveats(const Json& failover_methods) const;
  // The standby is in sync, but one of the two has not shown that it could serve.
  bool has_only_flaws() const { return status.ok() && !status->value("flaws", Json::array()).empty(); }
  // Of a primary: its objection to stopping that node, or nothing.
  std::string WhyNotStop(const std::string& node) const;
  Json OwnCheck(std::string_view check) const;  // its entry in `checks`, or null
  bool has_spool(std::string_view state) const;
  absl::Status CheckSpoolsAreSaved() const;
};

// The running gateways of one pair, as a command sees them.
struct Pair {
  std::vector<Node> nodes;

  static Pair Around(const host::Config& config);  // this machine first; both have given a fresh answer
  void Refresh(bool fresh = false);

  absl::StatusOr<const Node*> Primary() const;  // if both claim to be, the one with the later epoch
  // Why some messages or peers wait for somebody who may never come, if they do. Commands then exit with kUnserved.
  std::optional<std::string> WhyUnserved() const;
  absl::StatusOr<std::string> CommandPrimary(const std::string& path, const Json& request = Json::object()) const;
  absl::StatusOr<Json> FailoverMethods() const;  // the primary's /failover-methods

  // Fails, with the reason, unless `node` can be stopped without breaking the promises. Returns the stall to expect.
  absl::StatusOr<Duration> CostOfStopping(const Node& node) const;
  // The same once that has succeeded, or has failed for so long.
  absl::StatusOr<Duration> AwaitSafeToStop(const Node& node, Duration patience);
  // Returns once the successor is serving, with its status.
  absl::StatusOr<Json> SwitchOver(bool force);
  // A new standby takes a moment to show that it could serve. Returns when the pair has no flaw, or has one for good.
  // If the command `needs_standby` to serve, one whose address is held down is tried at once.
  void AwaitSelfTests(bool needs_standby);
  // Has the machine that is to stay try its route again, since a router may have changed since it last did.
  void RepeatSlowChecks(const Node& leaving);
  // Has each machine of a redundant pair try its route, unless it just has, and waits for the result.
  void RetryOldRoutes();
  // Has this machine try its mate's address and its steering hook, unless both have just passed, and waits likewise.
  void RetrySteering();
  // The node's CheckSpoolsAreSaved, after a wait for a spool that is merely being written.
  absl::Status AwaitSavedSpools(const Node& node);
};

// For `reclaim`. Makes the first node, a spare, the standby, and finds that it may go without a stall of more than 3 s.
absl::Status RelieveSpare(Pair& pair, bool force);

}  // namespace hitless::cli
