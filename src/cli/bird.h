#pragma once

#include <absl/status/statusor.h>

#include "cli/command.h"
#include "host/config/config.h"

// The routing daemon of a routed site: its configuration, and what it says when asked.
namespace hitless::cli {

// A machine's bird.conf. A spare has a configuration for each side that it may take, and a pair's machine just one.
absl::StatusOr<std::string> BirdConfiguration(std::span<const host::Config> configs, const IpAddress& own_address);
Outcome PrintBirdConfiguration(std::span<const host::Config> configs, const IpAddress& own_address);

struct RouterView {
  IpAddress router;
  bool established = false;
  bool bfd_up = false;
  std::vector<std::string> unannounced;  // of the addresses that were asked about, and are this router's to know
};

struct BirdView {
  bool gateway_connected = false;
  std::vector<RouterView> routers;
};

absl::StatusOr<BirdView> AskBird(const host::Config& config, const std::vector<IpAddress>& held);

}  // namespace hitless::cli
