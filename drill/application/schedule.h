#pragma once

#include <span>
#include <string>

#include "formats.h"

namespace hitless::drill {

// Maps a schedule of sends for the rest of the process's life. Throws if it cannot.
std::span<const peer::Entry> MapSchedule(const std::string& path);

}  // namespace hitless::drill
