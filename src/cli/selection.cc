#include "cli/selection.h"

#include "cli/pair.h"

namespace hitless::cli {
namespace {

bool HasPathIn(const Json& association, const IpNetwork& network) {
  const Json& paths = association.at("paths");
  return std::any_of(paths.begin(), paths.end(), [&](const Json& path) {
    const std::optional<IpAddress> address = IpAddress::Parse(Text(path.at("address")));
    return address && network.Contains(*address) && path.value("confirmed", true);
  });
}

bool Matches(const Json& association, const Selection& wanted, const std::optional<IpNetwork>& peer) {
  const uint64_t id = association.at("id");
  return (wanted.ids.empty() || std::count(wanted.ids.begin(), wanted.ids.end(), id)) &&
         (peer ? HasPathIn(association, *peer) : wanted.peer.empty() || association.at("peer") == wanted.peer) &&
         (!wanted.port || association.at("local_port") == wanted.port || association.at("peer_port") == wanted.port) &&
         (wanted.application.empty() || association.at("application") == wanted.application) &&
         (wanted.group.empty() || association.at("group") == wanted.group) &&
         (!wanted.exposed || association.at("exposed"));
}

}  // namespace

absl::StatusOr<Json> Select(const host::Config& config, const Selection& selection) {
  const std::optional<IpNetwork> peer = IpNetwork::Parse(selection.peer);
  const std::vector<sctp::NamedPeer>& named = config.node.sctp.peers;
  const auto is_meant = [&](const sctp::NamedPeer& each) { return each.name == selection.peer; };
  if (!peer && !selection.peer.empty() && std::none_of(named.begin(), named.end(), is_meant)) {
    return absl::InvalidArgumentError(
        "--peer takes the name of a [peer.NAME], an address, or a network such as 192.0.2.0/24");
  }
  const Pair pair = Pair::Around(config);
  const absl::StatusOr<const Node*> primary = pair.Primary();
  if (!primary.ok()) return primary.status();
  return SelectOn(**primary, selection);
}

absl::StatusOr<Json> SelectOn(const Node& primary, const Selection& selection) {
  const std::optional<IpNetwork> peer = IpNetwork::Parse(selection.peer);
  Json chosen = Json::array();
  for (std::string after = "0";;) {
    const absl::StatusOr<Json> page = ParseReply(primary.client.Query("/associations?after=" + after));
    if (!page.ok()) return page;
    if (page->empty()) return chosen;
    for (const Json& association : *page) {
      if (Matches(association, selection, peer)) chosen.push_back(association);
    }
    after = Text(page->back().at("id"));
  }
}

}  // namespace hitless::cli
