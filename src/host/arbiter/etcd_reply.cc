#include "host/arbiter/etcd_reply.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace hitless::host::arbiter {

absl::StatusOr<nlohmann::json> InterpretReply(const absl::StatusOr<HttpResponse>& response) {
  if (!response.ok()) return response.status();
  nlohmann::json json = nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->code == 200 && NumberAt(json, "/header/cluster_id") != 0) return json;

  std::string why = TextAt(json, "/message");
  if (why.empty()) why = fmt::format("HTTP {}: {:.200}", response->code, response->body);
  if (response->code == 404) why += "; it takes etcd 3.4 or later, with `enable-grpc-gateway: true`";
  // A signed token goes stale when any user or role changes. etcd reports that, and a missing one, as a bad argument.
  if (response->code == 401 || absl::StrContains(why, " is old") || absl::EndsWith(why, "user name is empty")) {
    return absl::UnauthenticatedError(why);
  }
  return response->code == 403 ? absl::PermissionDeniedError(why) : absl::UnavailableError(why);
}

std::string TextAt(const nlohmann::json& object, const char* path) {
  const nlohmann::json::json_pointer pointer(path);
  return object.contains(pointer) && object[pointer].is_string() ? object[pointer].get<std::string>() : "";
}

uint64_t NumberAt(const nlohmann::json& object, const char* path) {
  uint64_t number = 0;
  return absl::SimpleAtoi(TextAt(object, path), &number) ? number : 0;
}

}  // namespace hitless::host::arbiter
