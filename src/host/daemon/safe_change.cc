#include "host/daemon/safe_change.h"

#include <thread>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr Duration kSafetyTimeout = 5s;
constexpr Duration kSafetyPoll = 1ms;

// A node that is no longer the primary cannot learn what its successor has, and neither can one that is stopping.
bool AwaitSafety(Daemon& daemon, node::Node::Receipt receipt) {
  enum class Progress { kWaiting, kSafe, kUnknown };
  const auto look = [&daemon, receipt] {
    const node::Node& node = daemon.gateway().node();
    if (node.role() != node::Role::kPrimary) return Progress::kUnknown;
    return node.IsSafe(receipt) ? Progress::kSafe : Progress::kWaiting;
  };
  Progress progress = Progress::kWaiting;
  for (const Instant give_up = Now() + kSafetyTimeout; progress == Progress::kWaiting && Now() < give_up;) {
    std::this_thread::sleep_for(kSafetyPoll);
    progress = daemon.OnLoop(look).value_or(Progress::kUnknown);
  }
  return progress == Progress::kSafe;
}

}  // namespace

AdminReply ChangeSafely(Daemon& daemon, std::function<AdminReply(node::Node&)> change) {
  struct Changed {
    AdminReply reply;
    std::optional<node::Node::Receipt> receipt;  // unless it was refused
  };
  const std::optional<Changed> changed = daemon.OnLoop([&daemon, change = std::move(change)] {
    node::Node& node = daemon.gateway().node();
    if (node.role() != node::Role::kPrimary) return Changed{AdminReply::Error(409, "this node is not the primary")};
    const AdminReply reply = change(node);
    return Changed{reply, reply.status == 200 ? node.TakeReceipt() : std::nullopt};
  });
  if (!changed) return AdminReply::Error(503, "the gateway's loop does not respond");
  if (!changed->receipt || AwaitSafety(daemon, *changed->receipt)) return changed->reply;
  return AdminReply::Error(503, "the primary has not seen the change reach its standby and a disk");
}

}  // namespace hitless::host
