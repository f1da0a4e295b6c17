#pragma once

#include "host/arbiter/config.h"
#include "host/config/config.h"
#include "host/kernel/config.h"

// What the arbiter's client and the kernel's keeper need to know of the configuration.
namespace hitless::host {

arbiter::Config ArbiterPart(const Config& config);  // not for a single gateway
kernel::Config KernelPart(const Config& config);

// What a pair with this key shares with the embedded arbiter.
Bytes ArbiterKey(const Key& pair_key);
// The same as the text of a file for the arbiter, from which the pair's key cannot be had.
std::string ArbiterKeyText(const Key& pair_key);
// From such a file, or from one with the pair's own key, as version 1.0.0 gave it.
absl::StatusOr<Bytes> ReadArbiterKey(const std::filesystem::path& file);

}  // namespace hitless::host
