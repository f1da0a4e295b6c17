#pragma once

#include <nlohmann/json.hpp>

#include "host/admin/client.h"

namespace hitless::cli {

using Json = nlohmann::ordered_json;

// A running gateway's /status.
inline absl::StatusOr<Json> FetchStatus(const host::AdminClient& gateway) {
  const absl::StatusOr<std::string> body = gateway.Query("/status");
  if (!body.ok()) return body.status();
  Json status = Json::parse(*body, nullptr, false);
  if (!status.contains("role")) return absl::UnavailableError("what answers is not a Hitless gateway");
  return status;
}

}  // namespace hitless::cli
