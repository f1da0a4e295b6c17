#pragma once

#include <absl/status/status.h>

#include "host/config/config.h"

// The subcommands. Each is a file with one function, given options that main.cc has parsed.
namespace hitless::cli {

enum class Exit {
  kDone = 0,
  kFailed = 1,       // or refused
  kBadUsage = 2,     // in the command line or the configuration
  kUnprotected = 3,  // `status` only: the gateway answers, but the pair would not survive a failure
};

// Prints the error, and returns `exit`.
Exit Fail(const absl::Status& status, Exit exit = Exit::kFailed);

Exit Run(const host::Config& config);
Exit Check(const host::Config& config);
Exit Status(const host::Config& config, bool json);
Exit Switchover(const host::Config& config, bool json);

struct ArbiterOptions {
  std::string listen;
  std::string data;
  std::string key_file;
  std::string key_dir;
  bool new_identity = false;
};
Exit Arbiter(const ArbiterOptions& options);

}  // namespace hitless::cli
