#include "host/daemon/peers.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "host/admin/client.h"
#include "host/daemon/block_note.h"
#include "host/daemon/safe_change.h"
#include "host/system/clock.h"
#include "host/system/secure_random.h"

namespace hitless::host {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kNoteTimeout = 1s;  // A bad disk is reported by itself, and the block is in force all the same.

PeerList::Peer PeerOf(const sctp::Selector& whole, std::span<const IpNetwork> networks,
                      const sctp::PeerAccount* account, const sctp::Blocks& blocks) {
  const auto is_blocked = [&](const IpNetwork& network) { return blocks.Cover(network); };
  return {.name = whole.ToString(),
          .addresses = {networks.begin(), networks.end()},
          .named = !whole.name.empty(),
          .blocked = blocks.Has(whole) || absl::c_all_of(networks, is_blocked),
          .inbound_bytes = account ? account->inbound_bytes() : 0,
          .counters = account ? account->Replicated() : sctp::PeerCounters{}};
}

std::string_view StateOf(const PeerList::Peer& peer, const Census::Peer& links) {
  if (peer.blocked) return "blocked";
  return links.up == 0 ? "down" : links.on_last_path > 0 ? "last-path" : "up";
}

Json JsonOf(const sctp::Selector& whom) {
  return {{"peer", whom.peer()}, {"peer_port", whom.peer_port}, {"local_port", whom.local_port}};
}

// Whom a command means: {"id": 7}, or {"peer": "east"} with any of "peer_port" and "local_port".
struct Target {
  AssociationId id;
  sctp::Selector whom;

  static std::optional<Target> Parse(const std::string& body) try {
    const Json json = Json::parse(body);
    const std::string peer = json.value("peer", "");
    const Target target{
        {json.value("id", uint64_t{0})},
        sctp::Selector::Of(peer, json.value<uint16_t>("peer_port", 0), json.value<uint16_t>("local_port", 0))};
    if (target.id == AssociationId{} ? !IpNetwork::Parse(peer) && !IsName(peer) : !peer.empty()) return std::nullopt;
    return target;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
};

AdminReply GiveOnLoop(Daemon& daemon, sctp::Directive directive, Target target) {
  node::Node& node = daemon.gateway().node();
  sctp::Selector& whom = target.whom;
  if (target.id != AssociationId{}) {
    const sctp::Tcb* const tcb = node.store().table().Find(target.id);
    if (!tcb) return AdminReply::Error(409, fmt::format("there is no association {}", target.id.value));
    whom = {.address = tcb->peer.origin, .peer_port = tcb->identity.peer_port, .local_port = tcb->identity.local_port};
  }
  // A block can be lifted even after its name has left the configuration.
  const auto is_meant = [&](const sctp::NamedPeer& peer) { return peer.name == whom.name; };
  if (IsName(whom.name) && directive != sctp::Directive::kUnblock &&
      absl::c_none_of(daemon.config().node.sctp.peers, is_meant)) {
    return AdminReply::Error(409, fmt::format("the configuration has no [peer.{}]", whom.name));
  }
  const auto outcome = node.Give(Now(), directive, whom);
  const auto* const refusal = std::get_if<std::string>(&outcome);
  return refusal ? AdminReply::Error(409, *refusal) : AdminReply{.body = JsonOf(whom).dump()};
}

}  // namespace

PeerList PeerList::Of(Daemon& daemon) {
  const sctp::Store& store = daemon.gateway().node().store();
  PeerList list{.blocks = store.directives().blocks};
  for (const sctp::NamedPeer& named : daemon.config().node.sctp.peers) {
    list.peers.push_back(PeerOf({.name = named.name}, named.addresses, store.accounts().Find(named.name), list.blocks));
  }
  list.unlisted = store.accounts().unnamed().size();
  for (const auto& [address, account] : store.accounts().unnamed()) {
    if (store.accounts().unnamed().size() - list.unlisted == sctp::PeerAccounts::kMostUnnamedListed) break;
    const sctp::Selector whole{.address = address};
    list.peers.push_back(PeerOf(whole, whole.OwnNetworks(), account.get(), list.blocks));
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
    Json& entry = json["peers"].emplace_back(
        Json{{"name", peer.name},
             {"named", peer.named},
             {"state", StateOf(peer, links)},
             {"up_ms", links.up > 0 ? Json(links.time_up() / 1ms) : Json()},
             {"associations", links.up},
             {"on_last_path", links.on_last_path},
             {"throttled", absl::c_linear_search(offenders, node::Offender{peer.name})},
             {"inbound_bytes", peer.inbound_bytes},
             {"inbound_age_ms", links.inbound_age / 1ms},
             {"inbound_waits_for", links.inbound_awaits.empty() ? Json() : Json(links.inbound_awaits)},
             {"outbound_bytes", links.outbound_bytes},
             {"queue_age_ms", links.queue_age / 1ms},
             {"rtt_ms", links.round_trip > 0s ? Json(Milliseconds(links.round_trip)) : Json()},
             {"window_bytes", links.window ? Json(*links.window) : Json()}});
    for (const IpNetwork& network : peer.addresses) entry["addresses"].push_back(network.ToString());
    sctp::PeerCounters::Each(peer.counters,
                             [&](const char* name, const char*, uint64_t value) { entry["counters"][name] = value; });
  }
  for (const sctp::Block& block : blocks.in_force) {
    Json& networks = json["blocks"].emplace_back(JsonOf(block.whom))["networks"] = Json::array();
    for (const IpNetwork& network : block.networks) networks.push_back(network.ToString());
  }
  for (const node::Offender& offender : offenders) {
    if (offender.stranger) json["throttled_strangers"].push_back(offender.name);
  }
  return json.dump(2);
}

AdminReply GiveDirective(Daemon& daemon, sctp::Directive directive, const std::string& body) {
  const std::optional<Target> target = Target::Parse(body);
  if (!target)
    return AdminReply::Error(400, "give either an association's `id`, or a `peer` by its name, address or network");
  AdminReply reply = ChangeSafely(
      daemon, [&daemon, directive, target](node::Node&) { return GiveOnLoop(daemon, directive, *target); });
  if (reply.status != 200) return reply;
  if (const auto noted = daemon.OnLoop([&daemon] { return daemon.LearnBlocks(); })) noted->wait_for(kNoteTimeout);
  daemon.AwaitBackups();
  const bool lasts = directive == sctp::Directive::kBlock || directive == sctp::Directive::kUnblock;
  if (!lasts || daemon.AwaitSecondCopyOfBlocks()) return reply;
  return AdminReply::Error(503,
                           "the change is in force, but neither a standby nor the arbiter has it yet, so a cold start "
                           "of the other machine would lack it");
}

AdminReply TellBlocks(Daemon& daemon, const std::string& body) {
  const Json asked = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  const uint64_t nonce =
      asked.contains("nonce") && asked["nonce"].is_number_unsigned() ? asked["nonce"].get<uint64_t>() : 0;
  const std::optional<Config> config = daemon.OnLoop([&daemon] { return daemon.config(); });
  if (!config) return AdminReply::Error(503, "the loop does not respond");
  return {.body = SignedBlocks(config->node.sctp.known_blocks, config->key, nonce)};
}

AdminReply FetchBlocks(Daemon& daemon) {
  const std::optional<Config> config = daemon.OnLoop([&daemon] { return daemon.config(); });
  if (!config || config->node.pair.single) return AdminReply::Error(409, "there is no mate to ask");
  const uint64_t nonce = RandomNumber();
  const absl::StatusOr<std::string> text =
      AdminClient::Remote(*config, config->mate()).Command("/blocks", Json{{"nonce", nonce}}.dump());
  const absl::StatusOr<sctp::Blocks> blocks =
      text.ok() ? VerifiedBlocks(*text, config->accepted_keys(), nonce) : text.status();
  if (!blocks.ok()) return AdminReply::Error(409, std::string(blocks.status().message()));
  daemon.OnLoop([&daemon, blocks = *blocks] { return daemon.LearnBlocks(blocks); });
  return {.body = "{}"};
}

}  // namespace hitless::host
