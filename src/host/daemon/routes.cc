#include "host/daemon/routes.h"

#include <absl/strings/numbers.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "host/config/settings.h"
#include "host/daemon/associations.h"
#include "host/daemon/mailbox_commands.h"
#include "host/daemon/maintenance.h"
#include "host/daemon/metrics.h"
#include "host/daemon/reload.h"
#include "host/daemon/safe_change.h"
#include "host/daemon/spool_commands.h"
#include "host/system/clock.h"

namespace hitless::host {
namespace {

using Json = nlohmann::ordered_json;

AdminReply Unresponsive() {
  return AdminReply::Error(503, "the gateway's loop does not respond, or is changing roles");
}
AdminReply NotPrimary() { return AdminReply::Error(409, "only the primary knows that, and this node is not it"); }

std::optional<std::string> TextIn(const AdminRequest& request, const char* key) {
  const Json body = Json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  return body.contains(key) && body[key].is_string() ? std::optional(body[key].get<std::string>()) : std::nullopt;
}

class Routes {
 public:
  explicit Routes(Daemon& daemon) : daemon_(daemon), associations_(daemon) {}

  // With `fresh`, it says "protected" only once the arbiter has answered a read that was made for this request.
  AdminReply GetStatus(const Report& report, const AdminRequest& request) {
    if (!request.parameters.contains("fresh") || report.is_unprotected()) return {.body = report.ToJson()};
    const auto has_heard = [&daemon = daemon_, since = Now()] {
      return daemon.gateway().node().HasHeardArbiterSince(since);
    };
    for (const Instant give_up = Now() + pair::kLongestArbiterRequest;
         daemon_.OnLoop(has_heard) == false && Now() < give_up;)
      std::this_thread::sleep_for(2ms);
    const std::optional<Report> later = daemon_.OnLoop([&daemon = daemon_] { return Report::Of(daemon); });
    return later ? AdminReply{.body = later->ToJson()} : Unresponsive();
  }
  AdminReply GetHealth(const Report& report, const AdminRequest&) { return RoleIs(report, report.status.role); }
  AdminReply GetPrimary(const Report& report, const AdminRequest&) { return RoleIs(report, node::Role::kPrimary); }
  AdminReply GetStandby(const Report& report, const AdminRequest&) { return RoleIs(report, node::Role::kStandby); }

  AdminReply GetMetrics(const Report& report, const AdminRequest&) {
    const std::optional<PeerList> peers = report.status.role == node::Role::kPrimary ? ListPeers() : std::nullopt;
    return {200,
            MetricsText(report, peers ? associations_.TakeCensus(report) : std::nullopt, peers.value_or(PeerList{})),
            "text/plain; version=0.0.4"};
  }

  AdminReply GetFailoverMethods(const Report& report, const AdminRequest&) {
    if (report.status.role != node::Role::kPrimary) return NotPrimary();
    const std::optional<Census> census = associations_.TakeCensus(report);
    return census ? AdminReply{.body = Associations::ToJson(report, *census)} : Unresponsive();
  }

  AdminReply GetPeers(const Report& report, const AdminRequest&) {
    if (report.status.role != node::Role::kPrimary) return NotPrimary();
    const std::optional<PeerList> peers = ListPeers();
    const std::optional<Census> census = associations_.TakeCensus(report);
    return peers && census ? AdminReply{.body = peers->ToJson(*census, report.status.offenders)} : Unresponsive();
  }

  AdminReply GetAssociations(const Report& report, const AdminRequest& request) {
    if (report.status.role != node::Role::kPrimary) return NotPrimary();
    AssociationId after;
    const auto given = request.parameters.find("after");
    if (given != request.parameters.end() && !absl::SimpleAtoi(given->second, &after.value)) {
      return AdminReply::Error(400, "`after` must be the id of an association");
    }
    const std::optional<std::string> page = associations_.PageAsJson(report, after);
    return page ? AdminReply{.body = *page} : Unresponsive();
  }

  // Only begins it. The status shows how it ends.
  AdminReply PostSwitchover(const AdminRequest&) { return BeginSwitchover(/*force=*/false); }
  AdminReply PostForcedSwitchover(const AdminRequest&) { return BeginSwitchover(/*force=*/true); }

  AdminReply BeginSwitchover(bool force) {
    const auto refusal =
        daemon_.OnLoop([&daemon = daemon_, force] { return daemon.gateway().node().Switchover(Now(), force); });
    if (!refusal) return Unresponsive();
    return *refusal ? AdminReply::Error(409, **refusal) : AdminReply{.body = "{}"};
  }

  // Likewise. The body is {"format": LEVEL}, of the machine that asks. Version 3.0.0 names none.
  AdminReply PostHandBack(const AdminRequest& request) {
    const Json body = Json::parse(request.body, nullptr, /*allow_exceptions=*/false);
    const bool names_level = body.contains("format") && body["format"].is_number_unsigned();
    const FormatLevel known = names_level ? body["format"].get<FormatLevel>() : FormatLevel::k3_0;
    const auto refusal =
        daemon_.OnLoop([&daemon = daemon_, known] { return daemon.gateway().node().HandBack(Now(), known); });
    if (!refusal) return Unresponsive();
    return *refusal ? AdminReply::Error(409, **refusal) : AdminReply{.body = "{}"};
  }

  // The body is {"application": NAME}.
  AdminReply PostHandOver(const AdminRequest& request) {
    return ChangeSafely(daemon_, [name = TextIn(request, "application").value_or("")](node::Node& node) {
      const std::optional<std::string> refusal = node.HandOver(Now(), name);
      return refusal ? AdminReply::Error(409, *refusal) : AdminReply{.body = "{}"};
    });
  }

  // It changes nothing, and answers once all that the primary has done so far is safe.
  AdminReply PostSync(const AdminRequest&) {
    return ChangeSafely(daemon_, [](node::Node&) { return AdminReply{.body = "{}"}; });
  }

  // Each only begins a check. The status shows how it ends.
  AdminReply PostTryStandby(const AdminRequest&) {
    return Begin([](Gateway& gateway) { gateway.node().Recheck(); });
  }
  AdminReply PostTryRoute(const AdminRequest&) {
    return Begin([](Gateway& gateway) { gateway.RepeatSlowChecks(Now()); });
  }

  AdminReply Begin(void (*check)(Gateway&)) {
    const auto begun = daemon_.OnLoop([&daemon = daemon_, check] {
      check(daemon.gateway());
      return true;
    });
    return begun ? AdminReply{.body = "{}"} : Unresponsive();
  }

  AdminReply PostReload(const AdminRequest&) { return ReplyTo(Reload(daemon_)); }
  AdminReply PostDryReload(const AdminRequest&) { return ReplyTo(Reload(daemon_, /*dry_run=*/true)); }

  static AdminReply ReplyTo(const absl::StatusOr<Reloaded>& reloaded) {
    if (!reloaded.ok()) return AdminReply::Error(409, std::string(reloaded.status().message()));
    return {.body =
                Json{{"changed", reloaded->changed}, {"settings", reloaded->settings}, {"logs_in", reloaded->logs_in}}
                    .dump()};
  }

  // The body is {"reason": TEXT}, or {} to end it.
  AdminReply PostMaintenance(const AdminRequest& request) {
    // A disk may hang for ever, and the other commands need this thread.
    constexpr Duration kPatienceForDisk = 5s;
    const std::lock_guard lock(maintaining_);
    if (maintenance_change_.valid() && maintenance_change_.wait_for(0s) != std::future_status::ready)
      return AdminReply::Error(503, "nothing was changed, because the disk has yet to take an earlier change");
    maintenance_change_ = std::async(std::launch::async, &Routes::ChangeMaintenance, this, TextIn(request, "reason"));
    if (maintenance_change_.wait_for(kPatienceForDisk) != std::future_status::ready)
      return AdminReply::Error(503, "the disk does not answer; the change will take effect when it does");
    AdminReply reply = maintenance_change_.get();
    if (reply.status == 200) daemon_.AwaitBackups();
    return reply;
  }

  AdminReply ChangeMaintenance(const std::optional<std::string>& reason) {
    const auto state_dir = daemon_.OnLoop([&daemon = daemon_] { return MaintenanceFolder(daemon.config()); });
    if (!state_dir) return Unresponsive();
    const absl::Status written = WriteMaintenance(*state_dir, reason);
    if (!written.ok()) return AdminReply::Error(409, std::string(written.message()));
    const auto done = daemon_.OnLoop([&daemon = daemon_, reason] {
      daemon.SetMaintenance(reason);
      return true;
    });
    return done ? AdminReply{.body = "{}"} : Unresponsive();
  }

  AdminReply PostLogLevel(const AdminRequest& request) {
    const auto name = std::find(kLogLevelNames.begin(), kLogLevelNames.end(), TextIn(request, "level").value_or(""));
    if (name == kLogLevelNames.end()) return AdminReply::Error(400, "there is no such level");
    daemon_.log().set_level(static_cast<Severity>(name - kLogLevelNames.begin()));
    return {.body = "{}"};
  }

  // It changes nothing, but digests of keys are not for strangers.
  AdminReply PostSettings(const AdminRequest&) {
    const std::optional<Config> config = daemon_.OnLoop([&daemon = daemon_] { return daemon.config(); });
    return config ? AdminReply{.body = Json(SettingsOf(*config)).dump()} : Unresponsive();
  }

 private:
  std::optional<PeerList> ListPeers() {
    return daemon_.OnLoop([&daemon = daemon_] { return PeerList::Of(daemon); });
  }

  static AdminReply RoleIs(const Report& report, node::Role role) {
    Json body = {{"role", ToString(report.status.role)},
                 {"verdict", report.status.verdict.Word()},
                 {"protected", report.is_protected()},
                 {"redundant", report.status.is_protected}};
    if (report.is_unprotected()) body["why_unprotected"] = report.status.why_unprotected;
    return {report.status.role == role ? 200 : 503, body.dump()};
  }

  Daemon& daemon_;
  Associations associations_;
  std::mutex maintaining_;
  std::future<AdminReply> maintenance_change_;
};

}  // namespace

void AddRoutes(AdminServer& server, Daemon& daemon) {
  const auto routes = std::make_shared<Routes>(daemon);
  const auto query = [&](const char* path, auto method) {
    server.AddQuery(path, [routes, method, &daemon](const AdminRequest& request) {
      const std::optional<Report> report = daemon.OnLoop([&daemon] { return Report::Of(daemon); });
      return report ? std::invoke(method, *routes, *report, request) : Unresponsive();
    });
  };
  const auto command = [&](const char* path, auto method) {
    server.AddCommand(path,
                      [routes, method](const AdminRequest& request) { return std::invoke(method, *routes, request); });
  };
  query("/status", &Routes::GetStatus);
  query("/health", &Routes::GetHealth);
  query("/primary", &Routes::GetPrimary);
  query("/standby", &Routes::GetStandby);
  query("/metrics", &Routes::GetMetrics);
  query("/failover-methods", &Routes::GetFailoverMethods);
  query("/peers", &Routes::GetPeers);
  query("/associations", &Routes::GetAssociations);
  command("/switchover", &Routes::PostSwitchover);
  command("/switchover/force", &Routes::PostForcedSwitchover);
  command("/hand-back", &Routes::PostHandBack);
  command("/hand-over", &Routes::PostHandOver);
  command("/sync", &Routes::PostSync);
  command("/try-standby", &Routes::PostTryStandby);
  command("/try-route", &Routes::PostTryRoute);
  command("/reload", &Routes::PostReload);
  command("/reload/dry-run", &Routes::PostDryReload);
  command("/maintenance", &Routes::PostMaintenance);
  command("/log-level", &Routes::PostLogLevel);
  command("/settings", &Routes::PostSettings);
  server.AddCommand("/blocks", [&daemon](const AdminRequest& request) { return TellBlocks(daemon, request.body); });
  server.AddCommand("/blocks/fetch", [&daemon](const AdminRequest&) { return FetchBlocks(daemon); });
  server.AddCommand("/spool/excerpt", std::bind_front(&ExcerptSpool, std::ref(daemon.gateway().spools())));
  server.AddCommand("/spool/releases", std::bind_front(&ListReleases, std::ref(daemon)));
  server.AddCommand("/spool/seals", [&daemon](const AdminRequest&) { return ListSeals(daemon); });
  server.AddCommand("/spool/give-up", std::bind_front(&GiveUpMachine, std::ref(daemon)));
  server.AddCommand("/backends", std::bind_front(&Pools::Execute, &daemon.pools()));
  AddMailboxCommands(server, daemon);
  using enum sctp::Directive;
  for (const auto& [path, directive] : {std::pair("/block", kBlock), {"/unblock", kUnblock}, {"/reset", kReset}}) {
    server.AddCommand(path, [&daemon, directive = directive](const AdminRequest& request) {
      return GiveDirective(daemon, directive, request.body);
    });
  }
}

}  // namespace hitless::host
