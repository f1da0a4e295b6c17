#pragma once

#include <absl/status/status.h>

#include <memory>

#include "host/kernel/config.h"

struct nft_ctx;

namespace hitless::host::kernel {

// This node's nftables rules. They outlive the process, and keep the host from answering for a gateway that is dead or
// frozen. libnftables ends the process if it cannot open its socket, so a running gateway keeps one of these.
class Rules {
 public:
  explicit Rules(const Config& config);

  absl::Status Install();  // It replaces them, in one step.
  absl::Status Remove();
  static std::optional<bool> AreInstalled(const Config& config);  // Nothing, if we may not look.

 private:
  const Config& config_;
  const std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> nft_;
};

// The one rule that a machine needs even while it holds no side. It stays until the machine restarts.
absl::Status GuardRoutingDaemon(uint16_t port);

}  // namespace hitless::host::kernel
