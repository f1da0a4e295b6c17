#pragma once

#include <nlohmann/json.hpp>

#include "spool/status.h"

namespace hitless::host {

inline constexpr std::array kSpoolStateNames = {"writing", "in-memory", "on-disk"};

// As `hitless status` and `hitless spool list` show it.
nlohmann::ordered_json SpoolToJson(const spool::Status& spool);

}  // namespace hitless::host
