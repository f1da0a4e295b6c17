#pragma once

#include <cstdint>
#include <optional>
#include <variant>

// Nothing is destroyed without proof. A segment of the WAL, a spool or a set-aside message goes only when its owner has
// said so, or a whole successor is safe. A guess, a timeout, a failed read or a lack of room is no proof.
//
// Whatever removes one takes a Permit, and only PermitRemoval makes those.
namespace hitless {

namespace proof {

// For segments. Both numbers are indexes of the log.
struct WholeWal {
  uint64_t reaches = 0;  // on either disk, as far as no successor can go back on it; zero if there is none
  uint64_t needed = 0;
};

// For segments, under `wal.always = false` or `wal.optional`.
struct MemoryInstead {
  bool is_disk_required = true;
  bool is_copy_whole = false;
};

// For segments that a recovery or a catch-up has left, and those of an ended lineage.
struct CopiesSaved {
  bool is_any_unsaved = true;  // that was read from them, or that they stand for
};

// For a spool or a set-aside message: the application's release, or the operator's command.
struct OwnersWord {
  bool is_given = false;
};

// For a set-aside message that is fed back, or set aside anew. A turn's facts reach every copy together.
struct SuccessorInTurn {
  bool is_taken = false;  // by its association, or by the same queue
};

// For a spool whose lineage lives on.
struct LaterCopy {
  bool is_provisional = false;
  bool is_of_its_lineage = false;  // a whole copy that is safe
};

}  // namespace proof

using Proof = std::variant<proof::WholeWal, proof::MemoryInstead, proof::CopiesSaved, proof::OwnersWord,
                           proof::SuccessorInTurn, proof::LaterCopy>;

class Permit {
  explicit Permit() = default;
  friend std::optional<Permit> PermitRemoval(const Proof& proof);
};

// Nothing, if the copy must stay.
[[nodiscard]] std::optional<Permit> PermitRemoval(const Proof& proof);

}  // namespace hitless
