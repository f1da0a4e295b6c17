#include "cli/pair.h"

#include <fmt/format.h>

#include <thread>

#include "base/promise.h"
#include "health/verdict.h"
#include "host/daemon/ownership.h"
#include "host/system/clock.h"
#include "host/version.h"

namespace hitless::cli {
namespace {

constexpr Duration kSwitchoverTimeout = pair::kSwitchoverTimeout + kPromisedStall;
constexpr Duration kSwitchoverPoll = 5ms;
constexpr Duration kSelfTestTimeout = 1s + kPromisedStall;  // The peers have that long to confirm an address.
constexpr Duration kSelfTestPoll = 25ms;
constexpr Duration kFreshRoute = 3s;  // as old as the other checks may be
constexpr Duration kSpoolTimeout = 30s;
constexpr Duration kSpoolPoll = 50ms;

// The fleet's commands look into the statuses of hundreds of gateways, and one odd answer must not end them.
bool IsStatus(const Json& json) {
  const Json shape = {{"pair", ""},         {"node", ""},         {"role", ""},
                      {"version", ""},      {"epoch", 0u},        {"started_ms", 0u},
                      {"associations", 0u}, {"protected", false}, {"why_unprotected", ""}};
  return std::all_of(shape.items().begin(), shape.items().end(), [&](const auto& field) {
    return json.contains(field.key()) && json[field.key()].type() == field.value().type();
  });
}

}  // namespace

absl::StatusOr<Json> ParseReply(const absl::StatusOr<std::string>& body) {
  if (!body.ok()) return body.status();
  Json json = Json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (!json.is_structured()) return absl::UnavailableError("what answers is not a Hitless gateway");
  return json;
}

absl::StatusOr<Json> AskSpare(const host::Config& config) {
  host::Config spare = config;
  spare.run_dir = host::SpareFolder(config.run_dir);
  return ParseReply(host::AdminClient::Local(spare).Query("/status"));
}

host::Config AsHeldNow(host::Config config) {
  if (!config.spares) return config;
  const absl::StatusOr<Json> spare = AskSpare(config);
  config.away = spare.ok() && spare->value("pair", "") != config.pair;
  if (!spare.ok() || config.away) {
    // What it has left of a pair that is not its own is in a folder for that pair.
    const std::filesystem::path folder = host::Seated(config, {config.node.pair.side}).state_dir;
    const bool is_anothers = host::ReadOwner(config.state_dir).value_or(config.pair) != config.pair;
    if (std::error_code unseen; is_anothers || std::filesystem::exists(folder, unseen)) config.state_dir = folder;
    return config;
  }
  const Side side = spare->at("node") == config.machines.front().name ? Side::kA : Side::kB;
  const std::string machine = spare->at("state") == "own-side" ? "" : Text(spare->at("spare"));
  return host::Seated(config, {side, machine, spare->at("own_pair")});
}

void Node::Refresh(bool fresh) {
  const bool is_first = absl::IsUnknown(status.status());
  status = ParseReply(client.Query(fresh || is_first ? "/status?fresh=1" : "/status"));
  if (status.ok() && !(IsStatus(*status) && status->at("node") == name)) {
    status = absl::UnavailableError("what answers is not the Hitless node " + name);
  }
}

std::string Node::WhyNotRedundant() const {
  for (const Json& caveat : status->value("caveats", Json::array())) {
    if (caveat.at("name") == "untested") return Text(caveat.at("description"));
  }
  return Text(status->at("why_unprotected"));
}

std::optional<std::string> Node::OtherRelease() const {
  const auto release_of = [](const std::string& version) { return version.substr(0, version.find('+')); };
  if (!status.ok()) return std::nullopt;
  const std::string release = release_of(Text(status->at("version")));
  return release != release_of(host::Version()) ? std::optional(release) : std::nullopt;
}

std::string Node::WhyNotStop(const std::string& node) const {
  return Text(status->at("why_not_stop").at(node == name ? "primary" : "standby"));
}

std::string Node::Caveats(const Json& failover_methods) const {
  std::vector<std::string> phrases;
  const bool has_census = !failover_methods.is_null();
  if (has_census && failover_methods.at("exposed") != 0)
    phrases.push_back(health::Verdict::DescribeExposure(failover_methods.at("exposed")));
  for (const Json& caveat : status.ok() ? status->value("caveats", Json::array()) : Json::array()) {
    if (!has_census || caveat.at("name") != "exposed") phrases.push_back(Text(caveat.at("description")));
  }
  return fmt::to_string(fmt::join(phrases, "; "));
}

Json Node::OwnCheck(std::string_view check) const {
  for (const Json& each : status.ok() ? status->value("checks", Json::array()) : Json::array()) {
    if (each.at("check") == check && each.at("node") == name) return each;
  }
  return nullptr;
}

bool Node::has_spool(std::string_view state) const {
  const auto is_in_state = [&](const Json& spool) { return spool.at("state") == state; };
  return status.ok() && std::ranges::any_of(status->value("spools", Json::array()), is_in_state);
}

absl::Status Node::CheckSpoolsAreSaved() const {
  if (has_spool("in-memory")) return absl::DataLossError("its disk has failed a spool, which is only in its memory");
  if (!status.ok() || !status->value("spool_only_in_memory", false)) return absl::OkStatus();
  return absl::DataLossError("it has yet to write a spool, which is only in its memory");
}

Pair Pair::Around(const host::Config& config) {
  const host::Machine& self = config.self();
  Pair pair{{{self.name, config.away ? host::AdminClient::Remote(config, self) : host::AdminClient::Local(config)}}};
  if (!config.node.pair.single) {
    const host::Machine& mate = config.mate();
    pair.nodes.push_back({mate.name, host::AdminClient::Remote(config, mate)});
  }
  pair.Refresh();
  // The file may have a new port, while both gateways still run with the former one.
  host::Config running = config;
  running.ports.admin = pair.nodes.front().status.value_or(Json::object()).value("admin_port", config.ports.admin);
  if (Node& mate = pair.nodes.back(); !mate.status.ok() && running.ports.admin != config.ports.admin) {
    mate.client = host::AdminClient::Remote(running, config.mate());
    mate.Refresh(/*fresh=*/true);
  }
  return pair;
}

void Pair::Refresh(bool fresh) {
  for (Node& node : nodes) node.Refresh(fresh);
}

// A gateway that does not take the commands is judged by what it knows.
void Pair::RepeatSlowChecks(const Node& leaving) {
  for (const Node& node : nodes) {
    if (&node != &leaving && node.status.ok()) node.client.Command("/try-route").IgnoreError();
  }
  std::this_thread::sleep_for(kSelfTestPoll);  // for the verdict to hear of it
  Refresh(/*fresh=*/true);
}

// One after the other, because a trial diverts the mate's traffic.
void Pair::RetryOldRoutes() {
  for (const Node& node : nodes) {
    const auto is_old = [&](const Json& check) {
      const bool has_trials =
          check.at("check") == "route" || (check.at("check") == "way-in" && check.at("result") == "passed");
      return has_trials && check.at("node") == node.name && check.at("age_ms") > kFreshRoute / 1ms;
    };
    if (!node.redundant_pair() || std::ranges::none_of(node.status->value("checks", Json::array()), is_old)) continue;
    if (!node.client.Command("/try-route").ok()) continue;
    std::this_thread::sleep_for(kSelfTestPoll);  // for the verdict to hear of it
    Refresh();
    AwaitSelfTests(/*needs_standby=*/false);
  }
}

void Pair::RetrySteering() {
  const Node& self = nodes.front();
  const auto is_due = [&](const char* name) {
    const Json check = self.OwnCheck(name);
    return !check.is_null() && (check.at("result") != "passed" || check.at("age_ms") > kFreshRoute / 1ms);
  };
  if (!(is_due("adoption") || is_due("hook")) || !self.client.Command("/try-route").ok()) return;
  std::this_thread::sleep_for(kSelfTestPoll);  // for the verdict to hear of it
  Refresh();
  AwaitSelfTests(/*needs_standby=*/false);
}

void Pair::AwaitSelfTests(bool needs_standby) {
  if (const auto primary = Primary(); needs_standby && primary.ok() && (*primary)->has_only_flaws())
    (*primary)->client.Command("/try-standby").IgnoreError();
  const Instant give_up = host::Now() + kSelfTestTimeout;
  while (std::any_of(nodes.begin(), nodes.end(), std::mem_fn(&Node::has_only_flaws)) && host::Now() < give_up) {
    std::this_thread::sleep_for(kSelfTestPoll);
    Refresh();
  }
}

absl::Status Pair::AwaitSavedSpools(const Node& node) {
  for (const Instant give_up = host::Now() + kSpoolTimeout;;) {
    const absl::Status saved = node.CheckSpoolsAreSaved();
    if (saved.ok() || node.has_spool("in-memory") || host::Now() > give_up) return saved;
    std::this_thread::sleep_for(kSpoolPoll);
    Refresh();
    if (!node.status.ok()) return saved;  // Its silence does not show that it has finished.
  }
}

absl::StatusOr<const Node*> Pair::Primary() const {
  const Node* primary = nullptr;
  std::vector<std::string> others;
  for (const Node& node : nodes) {
    if (node.Is("primary") && (!primary || node.status->at("epoch") > primary->status->at("epoch"))) primary = &node;
    others.push_back(node.status.ok() ? node.name + " is " + Text(node.status->at("role"))
                                      : node.name + ": " + std::string(node.status.status().message()));
  }
  if (primary) return primary;
  return absl::FailedPreconditionError(fmt::format("no primary answers ({})", fmt::join(others, "; ")));
}

std::optional<std::string> Pair::WhyUnserved() const {
  const absl::StatusOr<const Node*> primary = Primary();
  if (!primary.ok()) return std::nullopt;
  const Json& status = *(*primary)->status;
  for (const Json& pool : status.value("pools", Json::array())) {
    if (!pool.at("accepts")) return fmt::format("the pool {} refuses new peers", Text(pool.at("name")));
  }
  for (const Json& application : status.at("applications")) {
    if (application.value("stalled", false) || (!application.at("attached") && application.at("uncommitted") != 0))
      return Text(application.at("name")) + " does not consume its messages";
  }
  for (const Json& machine : status.value("spools_wait_for", Json::array()))
    return "a spool waits for the machine " + Text(machine);
  // Nobody is ever attached for messages that were set aside. A provisional spool of the living lineage waits for
  // nobody, and never reaches the primary.
  for (const Node& node : nodes) {
    for (const Json& spool : node.status.ok() ? node.status->value("spools", Json::array()) : Json::array()) {
      const auto reads_it = [&](const Json& each) {
        return each.at("name") == spool.at("application") && each.at("attached") == true;
      };
      const bool is_due = &node == *primary || !spool.value("provisional", false);
      const bool has_messages = spool.at("messages") != 0 || spool.at("sends") != 0;
      if (is_due && has_messages && std::ranges::none_of(status.at("applications"), reads_it))
        return "a spool waits for " + Text(spool.at("application"));
    }
  }
  return std::nullopt;
}

absl::StatusOr<std::string> Pair::CommandPrimary(const std::string& path, const Json& request) const {
  const absl::StatusOr<const Node*> primary = Primary();
  return primary.ok() ? (*primary)->client.Command(path, request.dump()) : primary.status();
}

absl::StatusOr<Json> Pair::FailoverMethods() const {
  const absl::StatusOr<const Node*> primary = Primary();
  return primary.ok() ? ParseReply((*primary)->client.Query("/failover-methods")) : primary.status();
}

absl::StatusOr<Duration> Pair::CostOfStopping(const Node& node) const {
  if (absl::Status saved = node.CheckSpoolsAreSaved(); !saved.ok()) return saved;
  const absl::StatusOr<const Node*> primary = Primary();
  if (!primary.ok()) return primary.status();
  if (const std::string why = (*primary)->WhyNotStop(node.name); !why.empty())
    return absl::FailedPreconditionError(why);
  // A primary learns of its standby's death only after a silence, so the standby must speak for itself.
  if (*primary == &node &&
      std::none_of(nodes.begin(), nodes.end(), [](const Node& each) { return each.Is("standby"); })) {
    return absl::FailedPreconditionError("it is the primary and no standby answers, so the pair may be unprotected");
  }
  const absl::StatusOr<Json> methods = FailoverMethods();
  if (!methods.ok()) return methods.status();
  const Json& loss = methods->at("if_lost").at(node.name);
  const Duration stall = loss.at("worst_stall_ms").get<int64_t>() * 1ms;
  if (loss.at("exposed") == 0) return stall;
  return absl::FailedPreconditionError(
      fmt::format("{} exposed associations send to it, and could stall for {}; see `hitless associations --exposed`",
                  Text(loss.at("exposed")), TimeText(stall)));
}

absl::StatusOr<Duration> Pair::AwaitSafeToStop(const Node& node, Duration patience) {
  for (const Instant give_up = host::Now() + patience;; std::this_thread::sleep_for(50ms)) {
    Refresh();
    const absl::StatusOr<Duration> cost = CostOfStopping(node);
    if (cost.ok() || host::Now() > give_up) return cost;
  }
}

absl::StatusOr<Json> Pair::SwitchOver(bool force) {
  if (nodes.size() == 1) return absl::FailedPreconditionError("a single gateway has no standby");
  const absl::StatusOr<const Node*> primary = Primary();
  if (!primary.ok()) return primary.status();
  Node& predecessor = nodes[*primary == &nodes[0] ? 0 : 1];
  Node& successor = nodes[*primary == &nodes[0] ? 1 : 0];
  if (successor.in_maintenance()) {
    return absl::FailedPreconditionError(successor.name + " is in maintenance; run `hitless maintenance off` there");
  }
  const Json old_epoch = predecessor.status->at("epoch");
  const auto begun = predecessor.client.Command(force ? "/switchover/force" : "/switchover");
  if (!begun.ok()) return begun.status();

  for (const Instant give_up = host::Now() + kSwitchoverTimeout; host::Now() < give_up;
       std::this_thread::sleep_for(kSwitchoverPoll)) {
    Refresh();
    if (successor.Is("primary") && successor.status->at("epoch") > old_epoch) return successor.status;
    // The successor is out of our reach, but a standby that has a link to it can vouch for it.
    const bool linked = predecessor.redundant_pair() || predecessor.has_only_flaws();
    if (!successor.status.ok() && predecessor.Is("standby") && linked) return predecessor.status;
  }
  return absl::DeadlineExceededError(
      "it was begun, but has not been seen to end; look at `hitless status` on both machines");
}

}  // namespace hitless::cli
