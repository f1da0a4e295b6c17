#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "cli/pair.h"
#include "health/verdict.h"

namespace hitless::cli {
namespace {

constexpr Duration kWatchInterval = 1s;
constexpr char kClearScreen[] = "\033[H\033[2J";

void PrintRow(std::string_view label, std::string_view text) { fmt::print("{:<14}{}\n", label, text); }

std::vector<std::string> NodeRow(const Node& node) {
  if (!node.status.ok()) return {node.name, "NO ANSWER"};
  const Json& status = *node.status;
  std::vector<std::string> heard;
  for (const auto& [network, is_heard] : status.at("mate_heard").items()) {
    if (is_heard) heard.push_back(network);
  }
  const auto list = [](const std::vector<std::string>& words, const char* otherwise) {
    return words.empty() ? otherwise : fmt::to_string(fmt::join(words, ", "));
  };
  const bool single = status.at("single");
  const char* const arbiter = status.at("arbiter_reachable") ? "reachable" : "UNREACHABLE";
  return {node.name,
          Text(status.at("role")) + (node.in_maintenance() ? ", in maintenance" : ""),
          list(status.at("addresses").get<std::vector<std::string>>(), "-"),
          list(heard, single ? "-" : "NOWHERE"),
          single ? "-" : arbiter,
          status.at("fence") ? "on" : "off",
          Text(status.at("wal")),
          Text(status.at("version"))};
}

void PrintCapacity(const Json& load) {
  if (load.value("overloaded", false)) {
    PrintRow("capacity", "none to spare: messages wait at the peers and in the applications");
  } else if (const Json spare = load.value("spare_percent", Json()); !spare.is_null()) {
    PrintRow("capacity", fmt::format("{:.0f}% to spare, if one machine served alone", spare.get<double>()));
  }
  if (load.value("starved", false)) PrintRow("WARNING", "other programs fill this machine's cores");
}

void PrintLink(const Json& link) {
  const auto number = [&](const char* key) { return link.at(key).get<double>(); };
  const std::string spare =
      link.at("spare_percent").is_null()
          ? "capacity not yet measured"
          : fmt::format("{:.0f}% of about {:.0f} Mbit/s spare", number("spare_percent"), number("capacity_mbit_s"));
  PrintRow("link", fmt::format("{:.2f} ms there and back, {:.2f}% lost, {:.1f} Mbit/s used, {}",
                               number("round_trip_ms"), number("loss_percent"), number("load_mbit_s"), spare));
  if (!link.at("warning").is_null()) PrintRow("WARNING", Text(link.at("warning")));
}

void PrintPool(const Json& pool) {
  std::vector<std::string> down;
  size_t taking = 0;
  for (const Json& each : pool.at("backends")) {
    if (each.at("mode") != "serving") continue;
    each.at("health") == "healthy" ? void(++taking) : down.push_back(each.at("name"));
  }
  PrintRow("pool",
           fmt::format("{}: {} peers; backends that take peers: {}{}", Text(pool.at("name")), Text(pool.at("peers")),
                       taking, pool.at("accepts") ? "" : ", so it REFUSES new associations"));
  if (!down.empty()) PrintRow("BACKEND DOWN", fmt::format("{}: see `hitless backends`", fmt::join(down, ", ")));
}

void PrintLoad(const Json& status) {
  if (!status.at("log_network").is_null()) {
    PrintRow("log", fmt::format("over {}, {} behind", Text(status.at("log_network")),
                                SizeText(status.at("replication_lag_bytes"))));
  }
  if (!status.at("link").is_null()) PrintLink(status.at("link"));
  PrintCapacity(status.value("load", Json::object()));
  for (const Json& application : status.at("applications")) {
    const Duration age = application.value("oldest_unconsumed_ms", int64_t{0}) * 1ms;
    const std::string waits = age == 0s ? ""
                                        : fmt::format(", the oldest message for {}{}", TimeText(age),
                                                      application.value("stalled", false) ? ": STALLED" : "");
    PrintRow("application", fmt::format("{}: {}, {} deliveries uncommitted{}", Text(application.at("name")),
                                        application.at("attached") ? "attached" : "NOT ATTACHED",
                                        Text(application.at("uncommitted")), waits));
    if (const int count = application.value("set_aside", 0); count != 0) {
      PrintRow("SET ASIDE", fmt::format("{}: see `hitless mailbox list -a {}`", count, Text(application.at("name"))));
    }
    if (application.value("reads_left", false)) {
      PrintRow("LEFT OPEN",
               fmt::format("its last run has not finished some messages: see `hitless mailbox export -a {}`",
                           Text(application.at("name"))));
    }
  }
  for (const Json& pool : status.value("pools", Json::array())) PrintPool(pool);
  PrintRow("associations", fmt::format("{}, holding {} inbound and {} outbound", Text(status.at("associations")),
                                       SizeText(status.at("inbound_bytes")), SizeText(status.at("outbound_bytes"))));
}

void PrintFailoverMethods(const Json& methods, bool has_standby) {
  for (const auto& [name, count] : methods.at("by_method").items()) {
    if (count != 0) PrintRow("failover", fmt::format("{} by {}", Text(count), name));
  }
  if (methods.value("opening", 0) != 0)
    PrintRow("NOT UP", Text(methods.at("opening")) + " dials have had no answer yet");
  if (methods.at("unprobed") != 0)
    PrintRow("unprobed", Text(methods.at("unprobed")) + " have not reached both addresses");
  if (methods.at("exposed") == 0) PrintRow("exposed", "0");
  for (const Json& each : methods.at("remedies")) {
    PrintRow("EXPOSED", fmt::format("{}: {}", Text(each.at("count")), Text(each.at("remedy"))));
  }
  if (!has_standby) return;  // Nobody would take over.
  for (const auto& [node, loss] : methods.at("if_lost").items()) {
    const Duration stall = loss.at("worst_stall_ms").get<int64_t>() * 1ms;
    if (stall > 0s) PrintRow("if lost", fmt::format("{}: peers stall for up to about {}", node, TimeText(stall)));
  }
}

void PrintMemoryAlone(const Node& node) {
  const Json status = node.status.value_or(Json::object());
  if (status.value("wal_given_up", false)) {
    PrintRow("DISK", node.name + " has given up its disk, which is full, failing or too slow");
  } else if (!status.value("wal_always", true)) {
    PrintRow("memory alone", node.name + " has wal.always off: unread messages are lost if every machine dies at once");
  }
}

void PrintSpools(const Node& node) {
  if (!node.CheckSpoolsAreSaved().ok())
    PrintRow("UNSAVED", node.name + " has a spool only in its memory: do not stop it");
  for (const Json& spool : node.status.value_or(Json::object()).value("spools", Json::array())) {
    PrintRow("SPOOL", fmt::format("{} has {}{} messages and {} sends for {}, {}{}", node.name,
                                  spool.value("table", false) ? "a table, " : "", Text(spool.at("messages")),
                                  Text(spool.at("sends")), Text(spool.at("application")), Text(spool.at("state")),
                                  spool.at("damaged") ? ", DAMAGED" : ""));
    if (spool.value("late", false))
      PrintRow("LATE", "spool " + Text(spool.at("id")) + " came after its machine was given up: export and remove it");
  }
  for (const Json& machine : node.status.value_or(Json::object()).value("spools_wait_for", Json::array())) {
    PrintRow("WAITING", fmt::format("no spool is offered until {0} is back; if it is lost: hitless spool give-up {0}",
                                    Text(machine)));
  }
}

// The first line names the checks that keep the pair from being protected. These rows say what the others leave open.
void PrintUntested(const Json& status) {
  for (const Json& check : status.value("checks", Json::array())) {
    if (check.at("check") == "some-peers" && check.at("result") == "nothing-to-test")
      PrintRow("untested", Text(check.at("node")) + "'s way to the peers: no association can show it");
    if (check.at("check") == "route" && check.at("result") == "passed") {
      PrintRow("route", fmt::format("{}'s to its mate's address was last tried {} ago", Text(check.at("node")),
                                    TimeText(check.at("age_ms").get<int64_t>() * 1ms)));
    }
  }
  const Json loss = status.value("probe_loss", Json::object());
  for (const auto& [role, share] : loss.items()) {
    if (share >= 1e-4)
      PrintRow("loss", fmt::format("{:.2f}% of the {}'s probes of the peers", 100 * share.get<double>(), role));
  }
}

std::string CaveatsOf(const Pair& pair, const Json& self) {
  return pair.nodes.front().Caveats(self.at("failover_method"));
}

std::string StandingOf(const Pair& pair, const Json& self) {
  const std::string caveats = CaveatsOf(pair, self);
  if (self.at("verdict") != "unprotected") return self.at("protected") ? "protected" : "PARTLY PROTECTED: " + caveats;
  const std::string standing =
      self.at("single") ? "a single gateway" : "UNPROTECTED: " + Text(self.at("why_unprotected"));
  return caveats.empty() ? standing : standing + "; " + caveats;
}

void Print(const Pair& pair, const Json& self, bool away) {
  fmt::print("{}, epoch {} ({}): {}\n\n", Text(self.at("pair")), Text(self.at("epoch")), Text(self.at("reason")),
             StandingOf(pair, self));
  Table table = {{"NODE", "ROLE", "ADDRESSES", "HEARS MATE", "ARBITER", "FENCE", "WAL", "VERSION"}};
  for (const Node& node : pair.nodes) table.push_back(NodeRow(node));
  if (!away) table[1][0] += " (here)";
  PrintTable(table);
  fmt::print("\n");
  for (const auto& [node, machine] : self.at("held_by").items())
    PrintRow("spare", Text(machine) + " holds node " + node);
  if (self.at("vacant")) PrintRow("VACANT", "the primary waits for a spare to claim its mate's side");
  if (!self.at("single") && self.contains("suspects_after_ms")) {
    PrintRow("takeover", fmt::format("after {:.0f} ms of silence", self.at("suspects_after_ms").get<double>()));
  }
  const absl::StatusOr<const Node*> primary = pair.Primary();
  if (primary.ok()) PrintLoad(*(*primary)->status);
  PrintUntested(self);
  for (const Node& node : pair.nodes) PrintMemoryAlone(node);
  for (const Node& node : pair.nodes) PrintSpools(node);
  self.at("failover_method").is_null()
      ? PrintRow("failover", "unknown: the primary does not answer")
      : PrintFailoverMethods(self.at("failover_method"), !self.at("standby").is_null());
}

// The census is newer than the verdict's own count of the exposed associations.
void ApplyCensus(Json& status) {
  const Json census = status.at("failover_method");
  if (census.is_null() || status.at("verdict") == "unprotected") return;
  Json caveats = Json::array();
  if (census.at("exposed") != 0)
    caveats.push_back({{"name", "exposed"}, {"description", health::Verdict::DescribeExposure(census.at("exposed"))}});
  for (const Json& caveat : status.at("caveats")) {
    if (caveat.at("name") != "exposed") caveats.push_back(caveat);
  }
  status.update({{"verdict", caveats.empty() ? "protected" : "partly-protected"},
                 {"protected", caveats.empty()},
                 {"caveats", caveats}});
}

// This machine's status, with its mate's and the primary's census inside it.
absl::StatusOr<Json> Combine(const Pair& pair) {
  absl::StatusOr<Json> self = pair.nodes.front().status;
  if (!self.ok()) return self;
  (*self)["failover_method"] = pair.FailoverMethods().value_or(Json());
  (*self)["mate"] = pair.nodes.size() > 1 ? pair.nodes.back().status.value_or(Json()) : Json();
  ApplyCensus(*self);
  return self;
}

[[noreturn]] void Watch(const host::Config& config, Format format) {
  std::signal(SIGPIPE, SIG_DFL);  // Unlike a gateway, this should end with its reader.
  for (;; std::this_thread::sleep_for(kWatchInterval)) {
    const Pair pair = Pair::Around(config);
    const absl::StatusOr<Json> self = Combine(pair);
    const std::string error(self.status().message());
    if (format == Format::kJson) {
      PrintJsonLine(self.value_or(Json{{"error", error}}));
      continue;
    }
    fmt::print("{}", isatty(STDOUT_FILENO) ? kClearScreen : "\n");
    self.ok() ? Print(pair, *self, config.away) : fmt::print("{}\n", error);
    std::fflush(stdout);
  }
}

}  // namespace

Outcome Status(const host::Config& config, bool watch, Format format) {
  if (watch) Watch(config, format);
  Pair pair = Pair::Around(config);
  pair.RetryOldRoutes();
  const absl::StatusOr<Json> self = Combine(pair);
  if (!self.ok()) return self.status();
  format == Format::kJson ? PrintJson(*self) : Print(pair, *self, config.away);
  const bool single = self->at("single");
  if (!single && self->at("verdict") == "unprotected") return Exit::kUnprotected;
  if (pair.WhyUnserved()) return Exit::kUnserved;
  return single || self->at("protected") ? Exit::kDone : Exit::kPartlyProtected;
}

}  // namespace hitless::cli
