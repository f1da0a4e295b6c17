#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "host/system/file_descriptor.h"

// How the WAL, the spools and the retained reads are read, so that only a block with a bad sector fails.
//
// Linux reads ahead into folios of up to 2 MiB, and one bad sector fails all of its folio. It answers a read that runs
// into such a folio with a short count, as it does at the end of the file.
namespace hitless::host {

// Without readahead. If it is not valid, errno says why.
FileDescriptor OpenStoredFile(const std::filesystem::path& path);

// Returns less than the size of `bytes` only at the end of the file. Nothing, with errno set, if a block has failed.
std::optional<size_t> ReadStored(int file, uint64_t offset, std::span<uint8_t> bytes);

}  // namespace hitless::host
