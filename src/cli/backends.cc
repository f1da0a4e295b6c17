#include <fmt/format.h>

#include <thread>

#include "cli/pair.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

// A new primary's proxy takes a moment to begin.
absl::StatusOr<Json> AskForPools(const host::Config& config, Pair& pair) {
  if (config.pools.empty())
    return absl::InvalidArgumentError(
        "The configuration has no [pool.NAME]. docs/applications/proxy.md says how to write one.");
  for (const Instant give_up = host::Now() + 3s;; pair.Refresh()) {
    const absl::StatusOr<const Node*> primary = pair.Primary();
    const Json pools = primary.ok() ? (*primary)->status->value("pools", Json::array()) : Json::array();
    if (pools.size() >= config.pools.size()) return pools;
    if (host::Now() >= give_up) {
      if (!pools.empty()) return pools;
      return primary.ok() ? absl::UnavailableError("The primary runs no pool. Has it reloaded its file?")
                          : primary.status();
    }
    std::this_thread::sleep_for(100ms);
  }
}

std::string StateOf(const Json& backend) {
  const std::string mode = backend.at("mode");
  return (mode == "draining" || mode == "emptying") && backend.at("peers") == 0 ? "drained" : mode;
}

Outcome ListBackends(const Json& pools, const std::string& chosen, Format format) {
  Table table = {{"POOL", "BACKEND", "ADDRESSES", "PORT", "WEIGHT", "HEALTH", "STATE", "PEERS"}};
  Json listed = Json::array();
  for (const Json& pool : pools) {
    if (!chosen.empty() && pool.at("name") != chosen) continue;
    listed.push_back(pool);
    for (const Json& each : pool.at("backends")) {
      table.push_back({Text(pool.at("name")), Text(each.at("name")),
                       fmt::format("{}", fmt::join(each.at("addresses").get<std::vector<std::string>>(), ",")),
                       Text(each.at("port")), Text(each.at("weight")), Text(each.at("health")),
                       StateOf(each) + (each.at("configured") ? "" : " (not in the file)"), Text(each.at("peers"))});
    }
  }
  format == Format::kJson ? PrintJson({{"pools", listed}}) : PrintTable(table);
  for (const Json& pool : format == Format::kJson ? Json::array() : listed) {
    if (!pool.at("accepts"))
      fmt::print("\nNo backend of {} takes peers, so new associations are refused.\n", Text(pool.at("name")));
  }
  return Exit::kDone;
}

size_t PeersOf(const Json& pools, const BackendOptions& options) {
  for (const Json& pool : pools) {
    for (const Json& each : pool.at("backends")) {
      if (pool.at("name") == options.pool && each.at("name") == options.backend) return each.at("peers");
    }
  }
  return 0;
}

// Without another backend, to move the peers is to close them.
bool HasOtherTaker(const Json& pools, const BackendOptions& options) {
  const auto takes_peers = [&](const Json& each) {
    return each.at("name") != options.backend && each.at("mode") == "serving" && each.at("health") == "healthy";
  };
  return std::ranges::any_of(pools, [&](const Json& pool) {
    return pool.at("name") == options.pool && std::ranges::any_of(pool.at("backends"), takes_peers);
  });
}

absl::Status AwaitNoPeers(const host::Config& config, Pair& pair, const BackendOptions& options, Format format) {
  const Instant give_up = options.timeout_s ? host::Now() + FromSeconds(*options.timeout_s) : kNever;
  for (size_t told = 0;; std::this_thread::sleep_for(100ms)) {
    pair.Refresh();
    const absl::StatusOr<Json> pools = AskForPools(config, pair);
    if (!pools.ok()) return pools.status();
    const size_t peers = PeersOf(*pools, options);
    if (peers == 0) return absl::OkStatus();
    if (host::Now() >= give_up) {
      return absl::DeadlineExceededError(
          fmt::format("{} takes no new peers, but still has {}. `drain --force` moves them.", options.backend, peers));
    }
    if (format == Format::kText && std::exchange(told, peers) == 0)
      fmt::print(stderr, "{} takes no new peers. Waiting for its {} to go; it stays so if you stop waiting.\n",
                 options.backend, peers);
  }
}

const char* OutcomeOf(const std::string& verb) {
  if (verb == "add") return "is in the pool. Add it to both files too, or it goes if both machines lose their state";
  if (verb == "remove") return "is out of the pool. If the files have it, remove it there too, and reload";
  return verb == "drain" ? "has no peers, and takes none until `hitless backends resume`" : "takes peers again";
}

}  // namespace

Outcome Backends(const host::Config& config, const std::string& verb, BackendOptions options, Format format) {
  Pair pair = Pair::Around(config);
  const absl::StatusOr<Json> pools = AskForPools(config, pair);
  if (!pools.ok()) return pools.status();
  const auto is_chosen = [&](const Json& pool) { return pool.at("name") == options.pool; };
  if (!options.pool.empty() && std::ranges::none_of(*pools, is_chosen))
    return absl::InvalidArgumentError(
        fmt::format("There is no pool named {}. `hitless backends` lists them.", options.pool));
  if (verb == "list") return ListBackends(*pools, options.pool, format);
  if (options.pool.empty() && pools->size() > 1) return absl::InvalidArgumentError("Name the pool with --pool.");
  if (options.pool.empty()) options.pool = pools->front().at("name");

  if (verb == "remove" && !options.force && PeersOf(*pools, options) > 0 && !HasOtherTaker(*pools, options)) {
    return absl::FailedPreconditionError(
        fmt::format("No other backend takes peers, so those of {} would be closed. Add one first, or give --force.",
                    options.backend));
  }
  const Json request = {{"pool", options.pool},
                        {"verb", verb == "drain" && options.force ? "empty" : verb},
                        {"backend", options.backend},
                        {"address", options.address},
                        {"weight", options.weight}};
  const absl::StatusOr<Json> reply = ParseReply((*pair.Primary())->client.Command("/backends", request.dump()));
  if (!reply.ok()) return reply.status();
  options.backend = reply->at("backend");
  if (verb == "drain" || verb == "remove") {
    if (absl::Status status = AwaitNoPeers(config, pair, options, format); !status.ok()) return status;
  }
  format == Format::kJson ? PrintJson({{"result", "done"}, {"pool", options.pool}, {"backend", options.backend}})
                          : fmt::print("{} {}.\n", options.backend, OutcomeOf(verb));
  return Exit::kDone;
}

}  // namespace hitless::cli
