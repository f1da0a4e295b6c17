#pragma once

#include "host/arbiter/config.h"
#include "host/config/config.h"
#include "host/kernel/config.h"

// What the arbiter's client and the kernel's keeper need to know of the configuration.
namespace hitless::host {

arbiter::Config ArbiterPart(const Config& config);  // not for a single gateway
node::Config NodePart(const Config& config);
kernel::Config KernelPart(const Config& config);

// What a pair with this key shares with the embedded arbiter.
Bytes ArbiterKey(const Key& pair_key);
// The text of a file with the key for one purpose, "arbiter" or "admin". The pair's key cannot be had from it.
std::string DerivedKeyText(const Key& pair_key, std::string_view purpose);
// From such a file, or from one with the pair's own key.
absl::StatusOr<Bytes> ReadDerivedKey(const std::filesystem::path& file, std::string_view purpose);

}  // namespace hitless::host
