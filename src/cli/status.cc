#include <fmt/format.h>

#include "cli/command.h"
#include "cli/gateway_status.h"

namespace hitless::cli {
namespace {

std::string Text(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "none" : value.dump();
}

void PrintRow(std::string_view label, std::string_view text) { fmt::print("{:<14}{}\n", label, text); }

void PrintPair(const Json& status) {
  PrintRow("protected", status["protected"] ? "yes" : "NO: " + Text(status["why_unprotected"]));
  PrintRow("epoch", fmt::format("{} ({}); primary {}, standby {}", Text(status["epoch"]), Text(status["reason"]),
                                Text(status["primary"]), Text(status["standby"])));
  const auto heard = [&](const char* network) { return status["mate_heard"][network] ? "heard" : "SILENT"; };
  PrintRow("mate", fmt::format("{} on the link, {} on management", heard("link"), heard("management")));
  PrintRow("log", status["log_network"].is_null() ? "not flowing"
                                                  : fmt::format("over {}, {} bytes behind", Text(status["log_network"]),
                                                                Text(status["replication_lag_bytes"])));
  PrintRow("arbiter", status["arbiter_reachable"] ? "reachable" : "UNREACHABLE");
  PrintRow("fence", status["fence"] ? "in the kernel" : "off");
}

void Print(const Json& status) {
  PrintRow("node", fmt::format("{} of {}", Text(status["node"]), Text(status["pair"])));
  PrintRow("role", status["single"] ? Text(status["role"]) + " (a single gateway)" : Text(status["role"]));
  if (!status["single"]) PrintPair(status);
  const auto addresses = status["addresses"].get<std::vector<std::string>>();
  PrintRow("addresses", addresses.empty() ? "none" : fmt::to_string(fmt::join(addresses, ", ")));
  PrintRow("journal", Text(status["journal"]));
  PrintRow("associations", fmt::format("{}, holding {} bytes inbound and {} outbound", Text(status["associations"]),
                                       Text(status["inbound_bytes"]), Text(status["outbound_bytes"])));
  for (const Json& application : status["applications"]) {
    PrintRow("application",
             fmt::format("{}: {}, {} deliveries uncommitted", Text(application["name"]),
                         application["attached"] ? "attached" : "not attached", Text(application["uncommitted"])));
  }
}

}  // namespace

Exit Status(const host::Config& config, bool json) {
  const absl::StatusOr<Json> status = FetchStatus(host::AdminClient::Local(config));
  if (!status.ok()) return Fail(status.status());
  json ? fmt::print("{}\n", status->dump(2)) : Print(*status);
  return status->at("protected") || status->at("single") ? Exit::kDone : Exit::kUnprotected;
}

}  // namespace hitless::cli
