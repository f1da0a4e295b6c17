#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace hitless::host {

// Does in `folder` what beginning a WAL would, and leaves nothing there. The segments that it has count towards `room`.
// It blocks for as long as the disk takes.
absl::Status TryDisk(const std::filesystem::path& folder, size_t room);

// The most, if it is not known.
size_t FreeRoom(const std::filesystem::path& folder, size_t reserve = 0);
// How many bytes of segments the disk can hold, with those that it has.
size_t WalRoom(const std::filesystem::path& folder);
// The same, if it had no other file.
size_t MostWalRoom(const std::filesystem::path& folder);

}  // namespace hitless::host
