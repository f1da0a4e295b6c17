#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "base/bytes.h"
#include "base/event_log.h"

namespace hitless::host::arbiter {

struct ServerConfig {
  std::string listen;  // "host:port", UDP
  std::filesystem::path data;
  std::map<std::string, Bytes> keys;  // by pair
  Bytes shared_key;                   // if not empty, serves every other pair
  bool new_identity = false;          // the data was restored from a copy
  // Told of each swap, once it is durable, as one line of JSON.
  std::function<void(const std::string&)> on_swap;
};

// The embedded arbiter: `hitless arbiter`. It answers only with what is on its disk.
class EmbeddedServer {
 public:
  static absl::StatusOr<std::unique_ptr<EmbeddedServer>> Open(ServerConfig config, EventLog& log);
  virtual ~EmbeddedServer() = default;

  // Serves until `stop` (a signalfd, an eventfd) is readable, or the disk fails.
  virtual absl::Status Run(int stop) = 0;
};

}  // namespace hitless::host::arbiter
