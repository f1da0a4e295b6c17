#pragma once

#include <absl/status/statusor.h>

#include <nlohmann/json.hpp>
#include <string>

#include "host/arbiter/http_loop.h"

namespace hitless::host::arbiter {

// What etcd's JSON gateway has answered. Fails with kUnauthenticated if a login would help.
absl::StatusOr<nlohmann::json> InterpretReply(const absl::StatusOr<HttpResponse>& response);

// The gateway writes a 64-bit number as a string, and leaves it out if it is zero.
uint64_t NumberAt(const nlohmann::json& object, const char* path);
std::string TextAt(const nlohmann::json& object, const char* path);

}  // namespace hitless::host::arbiter
