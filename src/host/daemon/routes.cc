#include "host/daemon/routes.h"

#include "host/daemon/report.h"
#include "host/system/clock.h"

namespace hitless::host {
namespace {

AdminReply Unresponsive() { return AdminReply::Error(503, "the gateway's loop does not respond"); }

AdminReply GetStatus(Daemon& daemon) {
  const std::optional<Report> report = daemon.OnLoop([&] { return Report::Of(daemon); });
  return report ? AdminReply{.body = report->ToJson()} : Unresponsive();
}

// Only begins it. The status shows how it ends.
AdminReply PostSwitchover(Daemon& daemon) {
  const auto reply = daemon.OnLoop([&] {
    const std::optional<std::string> refusal = daemon.gateway().node().Switchover(Now());
    return refusal ? AdminReply::Error(409, *refusal) : AdminReply{.body = "{}"};
  });
  return reply.value_or(Unresponsive());
}

}  // namespace

void AddRoutes(AdminServer& server, Daemon& daemon) {
  server.AddQuery("/status", [&](const AdminRequest&) { return GetStatus(daemon); });
  server.AddCommand("/switchover", [&](const AdminRequest&) { return PostSwitchover(daemon); });
}

}  // namespace hitless::host
