#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string_view>

namespace hitless::host {

// Makes the names in a folder durable.
absl::Status SyncFolder(const std::filesystem::path& path);
// After a power cut the file has this text, or, if the call had not succeeded, perhaps the whole of its former one.
// If root writes it, the file still belongs to the owner of its folder.
absl::Status ReplaceFile(const std::filesystem::path& path, std::string_view text);

}  // namespace hitless::host
