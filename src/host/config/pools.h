#pragma once

#include "host/config/config.h"
#include "host/config/section.h"

namespace hitless::host {

// "ADDRESS:PORT", with an IPv6 address in brackets. That text is also the backend's name.
std::optional<proxy::BackendSettings> ParseBackend(const std::string& text);
// What is wrong with it as a backend of that pool, if anything.
std::optional<std::string> ObjectionTo(const proxy::BackendSettings& backend, const std::string& pool,
                                       const Config& config);

// A [[listener]] that names a pool, whose name stands in the place of an application's.
using PoolListeners = std::vector<sctp::Listener>;

// Reads [pool.*], and gives each pool's application the permits that it needs. A pool listens only while it has a
// backend, so its listeners become permits too. All other listeners must have been read.
void ReadPools(Section& file, const PoolListeners& listeners,
               const std::function<void(Section&, sctp::Permit&)>& read_dials, Config& config);

}  // namespace hitless::host
