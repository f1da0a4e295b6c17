#include <fmt/core.h>

#include "cli/pair.h"

namespace hitless::cli {

Outcome LogLevel(const host::Config& config, const std::string& level, Format format) {
  const Json request = {{"level", level}};
  const absl::Status status = host::AdminClient::Local(config).Command("/log-level", request.dump()).status();
  if (!status.ok()) return status;
  format == Format::kJson ? PrintJson(request) : fmt::print("The log level is {} until the gateway stops.\n", level);
  return Exit::kDone;
}

}  // namespace hitless::cli
