#include <fmt/format.h>
#include <pwd.h>
#include <sys/stat.h>

#include "cli/bird.h"
#include "cli/disk_room.h"
#include "cli/settings.h"
#include "host/arbiter/arbiter.h"
#include "host/config/objections.h"
#include "host/config/parts.h"
#include "host/daemon/report.h"
#include "host/kernel/inspection.h"
#include "host/streams/credentials.h"
#include "host/system/clock.h"
#include "host/system/groups.h"
#include "host/wal/wal_folder.h"
#include "log/disk_budget.h"

namespace hitless::cli {
namespace {

constexpr Duration kSlowArbiter = 100ms;
constexpr Duration kRenewWithin = 14 * 24h;  // as in the alert HitlessCertificateExpires

enum class Grade { kOk, kWarning, kFailed };
constexpr std::array kGradeNames = {"ok", "warning", "failed"};

// Looks at everything that a takeover will need of this machine. It changes nothing, but has the slow trials made
// again.
class Examination {
 public:
  explicit Examination(const host::Config& config) : config_(config), pair_(Pair::Around(config)) {
    pair_.RetryOldRoutes();
    pair_.RetrySteering();
    CheckAddresses();
    config.self().interfaces.empty() ? CheckUnmanagedHost() : CheckKernel();
    if (config.bgp) CheckRouting();
    CheckAdoption();
    CheckHook();
    CheckDisk();
    CheckFiles();
    CheckLocalUsers();
    if (paired()) CheckArbiter();
    CheckSettings(self(), "gateway", "run `hitless reload`, or restart it");
    if (paired()) CheckSettings(mate(), "mate", "give both machines the same file, but for `node`");
    if (self().status.ok()) CheckGateway(*self().status);
    CheckFailoverMethods();
  }

  const Json& findings() const { return findings_; }
  Grade worst() const { return worst_; }

 private:
  bool paired() const { return !config_.node.pair.single; }
  const Node& self() const { return pair_.nodes.front(); }
  const Node& mate() const { return pair_.nodes.back(); }

  void Note(const char* check, Grade grade, const std::string& text) {
    findings_.push_back({{"check", check}, {"verdict", kGradeNames[static_cast<size_t>(grade)]}, {"text", text}});
    worst_ = std::max(worst_, grade);
  }
  void Expect(const char* check, bool holds, const std::string& if_so, Grade otherwise, const std::string& if_not) {
    holds ? Note(check, Grade::kOk, if_so) : Note(check, otherwise, if_not);
  }

  void CheckAddresses() {
    std::vector<std::string> needed = {config_.self().management.ToString()};
    if (config_.self().link) needed.push_back(config_.self().link->ToString());
    if (config_.self().interfaces.empty()) {
      for (const IpNetwork& service : config_.self().service) needed.push_back(service.address.ToString());
    } else if (self().status.ok()) {
      for (const Json& held : self().status->at("addresses")) needed.push_back(held);
    }
    std::vector<std::string> missing = needed;
    std::erase_if(missing,
                  [](const std::string& each) { return host::kernel::IsLocalAddress(IpAddress::Parse(each).value()); });
    Expect("addresses", missing.empty(), fmt::format("this machine has {}", fmt::join(needed, ", ")), Grade::kFailed,
           fmt::format("this machine lacks {}; is `node` right?", fmt::join(missing, ", ")));
  }

  void CheckUnmanagedHost() {
    Note("fence", Grade::kWarning, "no `interface` is named, so there is no fence, and nothing silences the host");
    Expect("sctp module", !kernel_.sctp_module, "not loaded", Grade::kFailed,
           "it is loaded, and will abort associations over plain IP; unload it, or name the `interface`");
  }

  void CheckInterface(const host::kernel::Inspection::OfInterface& interface) {
    const std::string& name = interface.name;
    Expect("interface", interface.carrier, name + " is up", Grade::kFailed,
           name + (interface.exists ? " is down, or has no carrier" : " does not exist; see `ip link`"));
    if (config_.node.pair.adoption && config_.kernel.hook.empty() && !config_.bgp) {
      Expect("steering", interface.mate_on_segment, "both machines' addresses on " + name + " are in one subnet",
             Grade::kFailed,
             "the mate has no address in the subnet of " + name + ", so adopting needs [bgp] or a hook");
    }
    if (!self().status.ok() || !interface.exists) return;  // A gateway sets up the rest when it starts.
    const bool expected = self().status->at("fence");
    Expect(
        "fence", expected && interface.fence, "attached to " + name, expected ? Grade::kFailed : Grade::kWarning,
        expected
            ? "something has removed its filter from " + name + "; restart the gateway"
            : "off: a machine that wakes from a pause can draw traffic away. `unfenced` in the gateway's log says why");
  }

  void CheckKernel() {
    for (const auto& interface : kernel_.interfaces) CheckInterface(interface);
    if (!self().status.ok()) return;
    if (!kernel_.rules) {
      return Note("rules", Grade::kWarning, "cannot be seen without CAP_NET_ADMIN; run this as root");
    }
    Expect("rules", *kernel_.rules, "the host will not answer for a dead gateway", Grade::kFailed,
           "something has removed them, perhaps a firewall's `flush ruleset`, and the gateway has not put them back");
    Expect("sctp module", !kernel_.sctp_module || *kernel_.rules,
           kernel_.sctp_module ? "loaded, and silenced" : "not loaded", Grade::kFailed,
           "it is loaded, and without the rules it aborts associations over plain IP");
  }

  void CheckRouting() {
    std::vector<IpAddress> held;
    if (self().status.ok()) {
      for (const Json& each : self().status->at("addresses")) held.push_back(IpAddress::Parse(Text(each)).value());
    }
    const absl::StatusOr<BirdView> bird = AskBird(config_, held);
    if (!bird.ok()) {
      const bool forbidden = absl::IsPermissionDenied(bird.status());
      return Note("bird", forbidden ? Grade::kWarning : Grade::kFailed,
                  std::string(bird.status().message()) + (forbidden ? "; run this as root" : "; is it running?"));
    }
    if (self().status.ok()) {
      Expect("bird", bird->gateway_connected, "has a session with the gateway", Grade::kFailed,
             "has no session with the gateway; give it the file from `hitless bird`");
    }
    for (const RouterView& each : bird->routers) {
      const std::string router = each.router.ToString();
      Expect("bgp", each.established, "the session with " + router + " is up", Grade::kFailed,
             "no session with " + router + "; check the AS numbers at both ends, and TCP port 179");
      if (!each.established) continue;
      Expect("bfd", each.bfd_up, "the session with " + router + " is up", Grade::kFailed,
             router + " does not answer, so it would take minutes to notice a dead uplink; turn BFD on there");
      Expect("routes", each.unannounced.empty(), router + " is told of every address that this machine holds",
             Grade::kFailed,
             fmt::format("{} is not told of {}; give bird the file from `hitless bird`", router,
                         fmt::join(each.unannounced, ", ")));
    }
  }

  void CheckAdoption() {
    const Json check = self().OwnCheck("adoption");
    if (check.is_null()) return;  // Nothing is adopted, or no peer is there to test it.
    if (check.at("result") == "failed") {
      return Note("adoption", Grade::kFailed,
                  "some peers answer this machine's own address, but not its mate's when it has that; the firewall, "
                  "the routing rules and the network must treat both alike");
    }
    Expect("adoption", check.at("result") == "passed", "the peers answer this machine at its mate's address too",
           Grade::kWarning,
           config_.node.pair.moves_by_hook ? "it is never tried where a hook moves the addresses; rehearse a takeover"
                                           : "the mate's address cannot be tried just now");
  }

  void CheckHook() {
    const Json check = self().OwnCheck("hook");
    if (check.is_null()) return;
    if (check.at("result") == "failed")
      return Note("hook", Grade::kFailed, "it fails; `hook_failed` in the gateway's log says how");
    Expect(
        "hook", check.at("result") == "passed", "it has passed its `check`", Grade::kWarning,
        check.at("result") == "untested"
            ? "its `check` has yet to end"
            : "it is not tried between takeovers; give it the verb `check`, and set steering.hook_check_interval_ms");
  }

  void CheckDisk() {
    std::error_code error;
    const uintmax_t room = std::filesystem::space(config_.state_dir, error).available;
    if (error) return Note("disk", Grade::kWarning, config_.state_dir.string() + ": " + error.message());
    const Json status = self().status.value_or(Json::object());
    if (status.value("wal", "") == "failed") {
      return Note("disk", Grade::kFailed, "the WAL has failed; the gateway's log says why");
    }
    const uint64_t held = status.value("inbound_bytes", uint64_t{0}) + status.value("outbound_bytes", uint64_t{0});
    const uint64_t needed = log::DiskBudget::RoomToHold(held, config_.node.wal_slack);
    const bool has_room = room + host::WalBytesIn(config_.state_dir) >= needed;
    const std::optional<std::string> lowered = LimitsLoweredByDisk(config_);
    const bool is_unfit =
        self().Is("primary") && std::ranges::count(status.value("all_flaws", Json::array()), Json("primary-disk")) > 0;
    if (is_unfit && has_room) return Note("disk", Grade::kFailed, "it is failing, or too slow for the WAL");
    Expect("disk", has_room, SizeText(room) + " free for the WAL" + (lowered ? ". " + *lowered : ""), Grade::kFailed,
           fmt::format("{} has {} free, and the WAL may need {}", config_.state_dir.string(), SizeText(room),
                       SizeText(needed)));
  }

  void CheckFiles() {
    const host::WallTime now = std::chrono::system_clock::now();
    for (const std::string& objection : host::ObjectionsTo(config_, now)) Note("file", Grade::kFailed, objection);
    for (const host::Validity& each : config_.validities()) {
      if (!each.At(now).ok()) continue;
      const std::string text = fmt::format("{} expires at {}", each.file.string(), host::DateText(each.until));
      Expect("certificate", each.until - now > kRenewWithin, text, Grade::kWarning, text + "; renew it, and reload");
    }
  }

  // The socket's group lets a user connect, but only an application's `user` is admitted.
  void CheckLocalUsers() {
    const auto credentials = host::Credentials::Of(config_);
    if (!credentials.ok()) return Note("application", Grade::kFailed, std::string(credentials.status().message()));
    struct stat socket;
    if (stat(config_.application_socket().c_str(), &socket) != 0) return;
    for (const uid_t user : host::UsersInGroup(socket.st_gid)) {
      if (user == socket.st_uid || (*credentials)->IdentityOf(user)) continue;
      const passwd* const known = getpwuid(user);
      Note("application", Grade::kWarning,
           fmt::format("{} is in the gateway's group, but is no application's `user`, so it is refused on "
                       "the Unix socket",
                       known ? known->pw_name : std::to_string(user)));
    }
  }

  void CheckArbiter() {
    if (host::arbiter::ExposesPassword(host::ArbiterPart(config_))) {
      Note("arbiter", Grade::kWarning, "etcd's password travels in clear; give etcd TLS, and reload with https://");
    }
    std::vector<std::pair<std::string, absl::StatusOr<Duration>>> answers;
    for (const std::string& endpoint : config_.arbiter.endpoints) answers.emplace_back(endpoint, TimeRead(endpoint));
    const bool any = std::any_of(answers.begin(), answers.end(), [](const auto& each) { return each.second.ok(); });
    for (const auto& [endpoint, time] : answers) {
      if (!time.ok()) {
        Note("arbiter", any ? Grade::kWarning : Grade::kFailed, std::string(time.status().message()));
        continue;
      }
      const std::string text = fmt::format("{} answers in {}", endpoint, TimeText(*time));
      Expect("arbiter", *time < kSlowArbiter, text, Grade::kWarning, text + ", which adds to every takeover");
    }
  }

  absl::StatusOr<Duration> TimeRead(const std::string& endpoint) const {
    host::arbiter::Config one = host::ArbiterPart(config_);
    one.endpoints = {endpoint};
    const auto arbiter = host::arbiter::Connect(one);
    if (!arbiter.ok()) return arbiter.status();
    if (absl::Status status = (*arbiter)->Read().status(); !status.ok()) return status;  // connects and logs in
    const Instant start = host::Now();
    if (absl::Status status = (*arbiter)->Read().status(); !status.ok()) return status;
    return host::Now() - start;
  }

  void CheckSettings(const Node& node, const char* check, const char* remedy) {
    auto differences = DifferencesFrom(node, config_);
    if (!differences.ok()) return Note(check, Grade::kFailed, std::string(differences.status().message()));
    Expect(check, differences->empty(),
           fmt::format("{} is {}, and agrees with this file", node.name, Text(node.status->at("role"))), Grade::kFailed,
           fmt::format("{} differs from this file in: {}; {}", node.name, fmt::join(*differences, ", "), remedy));
  }

  void CheckGateway(const Json& status) {
    if (config_.realtime_priority > 0) {
      Expect("priority", status.at("loop").at("realtime"), "the loop may run in real time", Grade::kWarning,
             "the loop is overloaded or lacks CAP_SYS_NICE, so busy neighbours could cause a takeover");
    }
    for (const host::ApplicationConfig& application : config_.applications) {
      const Json& seen = status.at("applications");
      const bool connected = std::any_of(seen.begin(), seen.end(), [&](const Json& each) {
        return each.at("name") == application.name && each.at("connections") != 0;
      });
      Expect("application", connected, application.name + " is connected", Grade::kWarning,
             application.name +
                 " is not connected to this machine; give it both machines' endpoints, and a `user` if it is local");
    }
    for (const Json& application : status.at("applications")) {
      if (!application.value("stalled", false)) continue;
      Note("application", Grade::kWarning,
           fmt::format("{} has left a message unconsumed for {}; if it hangs, restart it or use `hitless hand-over`",
                       Text(application.at("name")),
                       TimeText(application.value("oldest_unconsumed_ms", int64_t{0}) * 1ms)));
    }
    if (status.value("maintenance", Json()).is_string()) {
      Note("maintenance", Grade::kWarning, "this machine is in maintenance: " + Text(status.at("maintenance")));
    }
    if (!paired()) return;
    for (const auto& [network, heard] : status.at("mate_heard").items()) {
      Expect(network.c_str(), heard, "the mate is heard", Grade::kFailed,
             status.value("mate_refused", false)
                 ? host::kWhyMateIsRefused
                 : fmt::format("the mate is not heard; check the cable, and UDP and TCP port {}", config_.ports.link));
    }
    if (const Json link = status.value("link", Json()); !link.is_null() && !link.at("warning").is_null()) {
      Note("link", Grade::kWarning, Text(link.at("warning")));
    }
    const std::string caveats = pair_.nodes.front().Caveats(pair_.FailoverMethods().value_or(Json()));
    if (status.at("verdict") == "unprotected")
      return Note("pair", Grade::kFailed, "unprotected: " + Text(status.at("why_unprotected")));
    Expect("pair", caveats.empty(), "protected", Grade::kWarning, "protected only in part: " + caveats);
  }

  void CheckFailoverMethods() {
    const absl::StatusOr<Json> methods = pair_.FailoverMethods();
    if (!methods.ok()) return Note("failover", Grade::kWarning, std::string(methods.status().message()));
    // With two networks, one can be dead while every association still has a path from each machine.
    for (const auto& [address, reach] : methods->at("reach").items()) {
      Expect("paths", reach.at("reached") != 0,
             fmt::format("{} reaches the peers of {} of its {} associations", address, Text(reach.at("reached")),
                         Text(reach.at("associations"))),
             Grade::kWarning, address + " reaches no peer; check its network, and the routes to the peers from there");
    }
    if (methods->at("exposed") == 0) Note("failover", Grade::kOk, "no association is exposed");
    for (const Json& each : methods->at("remedies")) {
      Note("failover", Grade::kWarning, fmt::format("{} exposed: {}", Text(each.at("count")), Text(each.at("remedy"))));
    }
  }

  const host::Config& config_;
  Pair pair_;
  const host::kernel::Inspection kernel_ = host::kernel::Inspection::Of(host::KernelPart(config_));
  Json findings_ = Json::array();
  Grade worst_ = Grade::kOk;
};

}  // namespace

Outcome Doctor(const host::Config& config, Format format) {
  const Examination examination(config);
  if (format == Format::kJson) {
    PrintJson(
        {{"verdict", kGradeNames[static_cast<size_t>(examination.worst())]}, {"findings", examination.findings()}});
  } else {
    Table table = {{"VERDICT", "CHECK", "FINDING"}};
    for (const Json& each : examination.findings()) {
      table.push_back({Text(each.at("verdict")), Text(each.at("check")), Text(each.at("text"))});
    }
    PrintTable(table);
  }
  return examination.worst() == Grade::kFailed ? Exit::kFailed : Exit::kDone;
}

}  // namespace hitless::cli
