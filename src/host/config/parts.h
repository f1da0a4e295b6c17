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

}  // namespace hitless::host
