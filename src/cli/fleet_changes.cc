// `fleet reload` and `fleet switchover`.

#include <fmt/format.h>

#include "cli/fleet.h"
#include "host/config/settings.h"

namespace hitless::cli {
namespace {

struct Rehearsal {
  std::set<std::string> changed;  // on either machine
  bool regains_arbiter = false;   // One lacks it now, and both would have it.
};

// It fails unless both machines would take their files and then be alike.
absl::StatusOr<Rehearsal> RehearseReload(FleetMember& member) {
  std::set<std::string> changed;
  bool lacks_arbiter = false, all_log_in = true;
  std::vector<host::Settings> settings;
  for (const Node& node : member.pair.nodes) {
    const absl::StatusOr<Json> reply =
        node.status.ok() ? ParseReply(node.client.Command("/reload/dry-run")) : node.status.status();
    if (!reply.ok()) return Explain(node.name, reply.status());
    lacks_arbiter |= node.status->at("arbiter_reachable") == false;
    all_log_in &= reply->value("logs_in", false);
    changed.merge(reply->at("changed").get<std::set<std::string>>());
    settings.push_back(reply->at("settings").get<host::Settings>());
  }
  member.settings = settings.front();
  std::vector<std::string> unlike = host::Differences(settings.front(), settings.back());
  std::erase_if(unlike, std::not_fn(host::MustMatchMate));
  if (unlike.empty()) return Rehearsal{changed, lacks_arbiter && all_log_in};
  return absl::FailedPreconditionError(fmt::format("its two files differ in: {}", fmt::join(unlike, ", ")));
}

absl::StatusOr<std::string> ReloadPair(FleetMember& member, const ProcedureOptions& options) {
  member.Refresh();
  // The reload may be what mends a flaw, as after one that was cut short, or what brings the arbiter's new password.
  const absl::Status ready = member.Protection(/*bears_flaws=*/true);
  const absl::StatusOr<Rehearsal> rehearsal = RehearseReload(member);
  if (!ready.ok() && !(rehearsal.ok() && rehearsal->regains_arbiter)) return Explain("it was not touched", ready);
  if (!rehearsal.ok()) return Explain("it was not touched", rehearsal.status());
  const std::set<std::string>& changed = rehearsal->changed;
  const std::string parts = changed.empty() ? "nothing" : fmt::to_string(fmt::join(changed, ", "));
  if (options.dry_run) return "would change " + parts;

  const size_t standby = member.pair.nodes[0].Is("standby") ? 0 : 1;
  for (const Node* node : {&member.pair.nodes[standby], &member.pair.nodes[1 - standby]}) {
    const absl::Status taken = node->client.Command("/reload").status();
    if (!taken.ok()) return Explain(node->name + " did not reload", taken);
  }
  const absl::Status back = member.AwaitSteady(options, [&] { return member.Protection(options.force); });
  if (!back.ok()) return Explain("it was reloaded, and is not protected", back);
  return "changed " + parts;
}

absl::StatusOr<std::string> ReloadSpare(bool dry_run, const FleetSpare& spare, const std::vector<FleetMember>& fleet) {
  const auto [address, port] = ParseAdmin(spare.address).value();  // It has answered there.
  for (const FleetMember& member : fleet) {
    if (!spare.pairs.contains(member.name)) continue;
    const host::AdminClient client(address.ToString(), port, member.key, "/" + spare.name);
    const bool is_last = member.name == *spare.pairs.rbegin();  // It reads all its files at once.
    const Json request = {{"pair", member.name}, {"settings", member.settings}, {"dry_run", dry_run || !is_last}};
    const absl::Status taken = client.Command("/reload", request.dump()).status();
    if (!taken.ok())
      return Explain(
          fmt::format("it did not reload {}, so see to its files and its version, or restart it", member.name), taken);
  }
  return dry_run ? "would reload" : "reloaded";
}

absl::StatusOr<std::string> LeaveSite(FleetMember& member, std::span<const IpNetwork> site,
                                      const ProcedureOptions& options) {
  const auto is_on_site = [&](size_t node) {
    return std::ranges::any_of(site, [&](const IpNetwork& each) { return each.Contains(member.addresses[node]); });
  };
  if (!is_on_site(0) && !is_on_site(1)) return "has no machine there";
  if (is_on_site(0) && is_on_site(1)) return absl::FailedPreconditionError("both its machines are there");
  member.Refresh();
  const Node& successor = member.pair.nodes[is_on_site(0) ? 1 : 0];
  if (member.pair.Primary().value_or(nullptr) == &successor) return successor.name + " is the primary already";
  if (const absl::Status ready = member.Protection(options.force); !ready.ok())
    return Explain("it was not touched", ready);
  if (successor.in_maintenance()) return absl::FailedPreconditionError(successor.name + " is in maintenance");
  if (options.dry_run) {
    const absl::Status obeys = successor.client.Command("/settings").status();
    if (!obeys.ok()) return obeys;
    return "would switch over to " + successor.name;
  }

  if (const auto after = member.pair.SwitchOver(options.force); !after.ok())
    return Explain("the switchover failed", after.status());
  const absl::Status back = member.AwaitSteady(options, [&] {
    const bool has_given_back = successor.Is("standby");
    return has_given_back ? absl::FailedPreconditionError("the role has gone back") : member.Protection(options.force);
  });
  if (!back.ok()) return Explain("it was switched over, but", back);
  return "switched over to " + successor.name;
}

}  // namespace

Outcome FleetReload(const FleetOptions& fleet, const ProcedureOptions& options, Format format) {
  return TreatFleet(
      fleet, options, [&](FleetMember& member) { return ReloadPair(member, options); },
      std::bind_front(ReloadSpare, options.dry_run), format);
}

Outcome FleetSwitchover(const FleetOptions& fleet, const std::vector<std::string>& off, const ProcedureOptions& options,
                        Format format) {
  std::vector<IpNetwork> site;
  for (const std::string& text : off) {
    const std::optional<IpNetwork> network = IpNetwork::Parse(text);
    if (!network)
      return absl::InvalidArgumentError("--off takes management addresses, or networks such as 10.1.0.0/16");
    site.push_back(*network);
  }
  return TreatFleet(
      fleet, options, [&](FleetMember& member) { return LeaveSite(member, site, options); }, /*for_spares=*/nullptr,
      format);
}

}  // namespace hitless::cli
