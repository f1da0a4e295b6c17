#include <fmt/format.h>

#include "cli/pair.h"

namespace hitless::cli {
namespace {

// As the command line would give it.
std::string TargetText(const Json& whom) {
  std::string text = "--peer " + Text(whom.at("peer"));
  if (whom.at("peer_port") != 0) text += " --peer-port " + Text(whom.at("peer_port"));
  if (whom.at("local_port") != 0) text += " --local-port " + Text(whom.at("local_port"));
  return text;
}

std::vector<std::string> PeerRow(const Json& peer) {
  const auto count = [&](const char* name) { return Text(peer.at("counters").at(name)); };
  const auto time = [&](const char* name) {
    const Json ms = peer.value(name, Json());
    return ms.is_null() ? "-" : TimeText(FromSeconds(ms.get<double>() / 1000));
  };
  const Json window = peer.value("window_bytes", Json()), awaited = peer.value("inbound_waits_for", Json());
  return {Text(peer.at("name")),
          Text(peer.at("state")) + (peer.at("throttled") ? ", throttled" : ""),
          time("up_ms"),
          Text(peer.at("associations")),
          count("associations_failed"),
          count("messages_received"),
          count("messages_sent"),
          count("retransmitted_chunks"),
          SizeText(peer.at("inbound_bytes")),
          awaited.is_null() ? "-" : time("inbound_age_ms") + " for " + Text(awaited),
          SizeText(peer.at("outbound_bytes")),
          time("queue_age_ms"),
          time("rtt_ms"),
          window.is_null() ? "-" : SizeText(window)};
}

void PrintPeers(const Json& list) {
  Table table = {{"PEER", "STATE", "UP FOR", "ASSOCIATIONS", "FAILED", "RECEIVED", "SENT", "RESENT", "INBOUND",
                  "WAITING", "OUTBOUND", "QUEUED FOR", "ROUND TRIP", "WINDOW"}};
  for (const Json& peer : list.at("peers")) table.push_back(PeerRow(peer));
  PrintTable(table);
  if (list.at("unlisted") != 0) fmt::print("\nAnd {} more without a name.\n", Text(list.at("unlisted")));
  for (const Json& block : list.at("blocks")) {
    const auto networks = block.value("networks", std::vector<std::string>{});
    const bool by_name = host::IsName(Text(block.at("peer"))) && !networks.empty();
    fmt::print("\nBlocked: {}{}\n", TargetText(block), by_name ? fmt::format(" ({})", fmt::join(networks, ", ")) : "");
  }
  for (const Json& source : list.at("throttled_strangers"))
    fmt::print("\nFlooded with packets of no association from {}.\n", Text(source));
}

}  // namespace

Outcome Peers(const host::Config& config, Format format) {
  const Pair pair = Pair::Around(config);
  const absl::StatusOr<const Node*> primary = pair.Primary();
  const absl::StatusOr<Json> list = primary.ok() ? ParseReply((*primary)->client.Query("/peers")) : primary.status();
  if (!list.ok()) return list.status();
  format == Format::kJson ? PrintJson(*list) : PrintPeers(*list);
  return Exit::kDone;
}

Outcome Direct(const host::Config& config, const std::string& verb, const Target& target, Format format) {
  const Json body = {
      {"id", target.id}, {"peer", target.peer}, {"peer_port", target.peer_port}, {"local_port", target.local_port}};
  const Pair pair = Pair::Around(config);
  const absl::StatusOr<const Node*> primary = pair.Primary();
  const absl::StatusOr<Json> whom =
      primary.ok() ? ParseReply((*primary)->client.Command("/" + verb, body.dump())) : primary.status();
  if (!whom.ok()) return whom.status();
  if (format == Format::kJson) {
    PrintJson({{"result", "done"}, {"target", *whom}});
  } else if (verb == "block") {
    fmt::print("Blocked. To undo it: hitless unblock {}\n", TargetText(*whom));
  } else {
    fmt::print("{} {}\n", verb == "reset" ? "Reset:" : "Unblocked:", TargetText(*whom));
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
