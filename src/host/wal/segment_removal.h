#pragma once

#include "base/event_log.h"
#include "host/wal/file_stock.h"
#include "host/wal/wal_folder.h"

namespace hitless::host {

// Takes a segment's files out of the WAL, so that a crash leaves all of the segment or none. It may be repeated after a
// failure.
absl::Status RemoveSegment(const std::filesystem::path& folder, uint64_t segment, const SegmentFiles& files,
                           FileStock& stock, EventLog& log);

}  // namespace hitless::host
