#pragma once

#include <map>

#include "host/arbiter/record_json.h"

namespace hitless::host::arbiter {

// A pair touches no key outside these, so they are all that its role needs.
std::array<std::string, 3> EtcdPrefixes(const std::string& pair);

// Every pair that has a record in this etcd, by name. It blocks.
absl::StatusOr<std::map<std::string, absl::StatusOr<NamedRecord>>> ListPairs(const Config& config);
// Every spare that has ever enlisted, by the pair that it watches. It blocks.
absl::StatusOr<std::multimap<std::string, Machine>> ListSpares(const Config& config);

}  // namespace hitless::host::arbiter
