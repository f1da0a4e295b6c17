#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "host/key.h"
#include "sctp/types/blocks.h"

// Each machine notes all that it knows of the operator's blocks in its state_dir, so that they outlast the lineage.
namespace hitless::host {

inline constexpr char kBlocksFile[] = "blocks.json";

struct BlockNote {
  // What the node's copy of the state has.
  struct Sight {
    sctp::Blocks blocks;
    uint64_t lineage = 0;
    bool is_current = false;  // The node is the primary or the standby.
    bool is_primary = false;

    friend bool operator==(const Sight&, const Sight&) = default;
  };

  void Learn(const Sight& sight);
  friend bool operator==(const BlockNote&, const BlockNote&) = default;

  sctp::Blocks known;
  // Version 1.0.0 gives its blocks no id, so nothing could say that one of these has been lifted. They therefore join
  // `known` only once their lineage has ended. Until then its state speaks for them.
  sctp::Blocks unnumbered;
  uint64_t lineage = 0;  // of those
  // Only an earlier release sets this: version 1.0.0 has run here, and the node has not been current since. A later
  // version's WAL from before that may have blocks that were lifted long ago.
  bool is_outdated = false;
  // The node has those from its primary, which may have gone on without it. So they count only if no other primary
  // has begun the next lineage.
  bool unnumbered_are_hearsay = false;
};

// It is no error if there is none.
absl::StatusOr<BlockNote> RecallBlockNote(const std::filesystem::path& state_dir);
absl::Status WriteBlockNote(const std::filesystem::path& state_dir, const BlockNote& note);

// The mate's blocks take effect like commands, so its answer is signed, together with the asker's random `nonce`.
std::string SignedBlocks(const sctp::Blocks& blocks, const Key& pair_key, uint64_t nonce);
absl::StatusOr<sctp::Blocks> VerifiedBlocks(std::string_view answer, std::span<const Key> accepted, uint64_t nonce);

}  // namespace hitless::host
