#include "host/daemon/peers.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kDirectiveTimeout = 5s;
constexpr Duration kDirectivePoll = 2ms;

PeerList::Peer PeerOf(const sctp::Selector& whole, const sctp::PeerAccount* account,
                      const sctp::Directives& directives) {
  return {.name = whole.ToString(),
          .named = !whole.name.empty(),
          .blocked = absl::c_linear_search(directives.blocks, whole),
          .inbound_bytes = account ? account->inbound_bytes() : 0,
          .counters = account ? account->counters : sctp::PeerCounters{}};
}

// Whether each of its addresses has a block of its own. Nobody blocks a whole network one by one.
bool IsBlockedByAddress(const sctp::NamedPeer& named, const sctp::Directives& directives) {
  return !named.addresses.empty() && absl::c_all_of(named.addresses, [&](const IpNetwork& network) {
    return network == IpNetwork::Parse(network.address.ToString()) &&
           absl::c_linear_search(directives.blocks, sctp::Selector{.address = network.address});
  });
}

std::string_view StateOf(const PeerList::Peer& peer, const Census::Peer& links) {
  if (peer.blocked) return "blocked";
  return links.up == 0 ? "down" : links.on_last_path > 0 ? "last-path" : "up";
}

Json JsonOf(const sctp::Selector& whom) {
  return {{"peer", whom.name.empty() ? whom.address.ToString() : whom.name},
          {"peer_port", whom.peer_port},
          {"local_port", whom.local_port}};
}

// Whom a command means: {"id": 7}, or {"peer": "east"} with any of "peer_port" and "local_port".
struct Target {
  AssociationId id;
  sctp::Selector whom;

  static std::optional<Target> Parse(const std::string& body) try {
    const Json json = Json::parse(body);
    const std::string peer = json.value("peer", "");
    const std::optional<IpAddress> address = IpAddress::Parse(peer);
    const Target target{{json.value("id", uint64_t{0})},
                        {address ? "" : peer, address.value_or(IpAddress{}), json.value<uint16_t>("peer_port", 0),
                         json.value<uint16_t>("local_port", 0)}};
    if (target.id == AssociationId{} ? !address && !IsName(peer) : !peer.empty()) return std::nullopt;
    return target;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
};

struct Given {
  sctp::Selector whom;
  std::variant<node::Node::Receipt, std::string> outcome;
};

Given GiveOnLoop(Daemon& daemon, sctp::Directive directive, Target target) {
  node::Node& node = daemon.gateway().node();
  sctp::Selector& whom = target.whom;
  if (target.id != AssociationId{}) {
    const sctp::Tcb* const tcb = node.store().table().Find(target.id);
    if (!tcb) return {whom, fmt::format("there is no association {}", target.id.value)};
    whom = {.address = tcb->peer.origin, .peer_port = tcb->identity.peer_port, .local_port = tcb->identity.local_port};
  }
  // A block can be lifted even after its name has left the configuration.
  const auto is_meant = [&](const sctp::NamedPeer& peer) { return peer.name == whom.name; };
  if (!whom.name.empty() && directive != sctp::Directive::kUnblock &&
      absl::c_none_of(daemon.config().node.sctp.peers, is_meant)) {
    return {whom, fmt::format("the configuration has no [peer.{}]", whom.name)};
  }
  return {whom, node.Give(Now(), directive, whom)};
}

}  // namespace

PeerList PeerList::Of(Daemon& daemon) {
  const sctp::Store& store = daemon.gateway().node().store();
  PeerList list{.blocks = store.directives().blocks};
  for (const sctp::NamedPeer& named : daemon.config().node.sctp.peers) {
    list.peers.push_back(PeerOf({.name = named.name}, store.accounts().Find(named.name), store.directives()));
    list.peers.back().blocked |= IsBlockedByAddress(named, store.directives());
  }
  list.unlisted = store.accounts().unnamed().size();
  for (const auto& [address, account] : store.accounts().unnamed()) {
    if (store.accounts().unnamed().size() - list.unlisted == kMostUnnamed) break;
    list.peers.push_back(PeerOf({.address = address}, account.get(), store.directives()));
    --list.unlisted;
  }
  return list;
}

std::string PeerList::ToJson(const Census& census, const std::vector<node::Offender>& offenders) const {
  Json json = {{"peers", Json::array()},
               {"unlisted", unlisted},
               {"blocks", Json::array()},
               {"throttled_strangers", Json::array()}};
  for (const Peer& peer : peers) {
    const Census::Peer links = census.OfPeer(peer.name);
    Json& entry =
        json["peers"].emplace_back(Json{{"name", peer.name},
                                        {"named", peer.named},
                                        {"state", StateOf(peer, links)},
                                        {"up_ms", links.up > 0 ? Json(links.time_up() / 1ms) : Json()},
                                        {"associations", links.up},
                                        {"on_last_path", links.on_last_path},
                                        {"throttled", absl::c_linear_search(offenders, node::Offender{peer.name})},
                                        {"inbound_bytes", peer.inbound_bytes},
                                        {"outbound_bytes", links.outbound_bytes}});
    sctp::PeerCounters::Each(peer.counters,
                             [&](const char* name, const char*, uint64_t value) { entry["counters"][name] = value; });
  }
  for (const sctp::Selector& block : blocks) json["blocks"].push_back(JsonOf(block));
  for (const node::Offender& offender : offenders) {
    if (offender.stranger) json["throttled_strangers"].push_back(offender.name);
  }
  return json.dump(2);
}

AdminReply GiveDirective(Daemon& daemon, sctp::Directive directive, const std::string& body) {
  const std::optional<Target> target = Target::Parse(body);
  if (!target) return AdminReply::Error(400, "give either an association's `id`, or a `peer` by its name or address");
  const std::optional<Given> given =
      daemon.OnLoop([&daemon, directive, target] { return GiveOnLoop(daemon, directive, *target); });
  if (const auto* refusal = given ? std::get_if<std::string>(&given->outcome) : nullptr)
    return AdminReply::Error(409, *refusal);

  for (const Instant give_up = Now() + kDirectiveTimeout; given && Now() < give_up;
       std::this_thread::sleep_for(kDirectivePoll)) {
    const auto receipt = std::get<node::Node::Receipt>(given->outcome);
    if (daemon.OnLoop([&daemon, receipt] { return daemon.gateway().node().IsSafe(receipt); }).value_or(false)) {
      return {.body = JsonOf(given->whom).dump()};
    }
  }
  return AdminReply::Error(503, "it may or may not have taken effect; look at `hitless peers`, and give it again");
}

}  // namespace hitless::host
