#pragma once

#include <map>

#include "host/config/config.h"

// Compares configurations part by part: a file with what is running, and one machine with the other.
namespace hitless::host {

// A short digest of each part, by the name that the part has in the file.
using Settings = std::map<std::string, uint32_t>;

Settings SettingsOf(const Config& config);
// Those without which a standby could not serve its primary's peers and applications.
pair::Digests DigestsForMate(const Config& config);
uint32_t DigestOfKey(const Key& key);
// The parts that both have, and that differ. A version that knows more parts can so be compared with this one.
std::vector<std::string> Differences(const Settings& one, const Settings& other);

bool IsCredential(const std::string& part);  // towards the mate or the arbiter
bool IsReloadable(const std::string& part);
bool MustMatchMate(const std::string& part);

}  // namespace hitless::host
