#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "sctp/types/blocks.h"

// Each machine notes all that it knows of the operator's blocks in its state_dir, so that they outlast the lineage.
namespace hitless::host {

inline constexpr char kBlocksFile[] = "blocks.json";

std::string BlocksToJson(const sctp::Blocks& blocks);
absl::StatusOr<sctp::Blocks> BlocksFromJson(std::string_view text);

// It is no error if there is none.
absl::StatusOr<sctp::Blocks> ReadBlockNote(const std::filesystem::path& state_dir);
absl::Status WriteBlockNote(const std::filesystem::path& state_dir, const sctp::Blocks& blocks);

}  // namespace hitless::host
