#pragma once

#include <absl/functional/function_ref.h>

#include "base/parity.h"

// The last two blocks of a WAL's file hold the parity of its stream, as of the last two syncs. Each sync writes the one
// that the last did not. So a power cut that tears a write leaves the parity of all that was synced.
//
// A sync that has ended and was then damaged must not pass for such a write. In a *primed* file every sector bore some
// other file's stamp beforehand. A torn write leaves those, and damage does not.
//
// They bear no stamps, so version 2.0.0 takes them for unused. Its own files have none.
namespace hitless::host {

struct PlaceInWal {
  uint64_t segment = 0;
  uint64_t offset = 0;

  auto operator<=>(const PlaceInWal&) const = default;
};

// What a sector of the file was found to be.
enum class Sector : uint8_t {
  kWritten,
  kUntouched,  // It bears the stamp of an earlier use.
  kStrange,    // zeros or noise
};

class ParityBlocks {
 public:
  static constexpr size_t kSize = 2 * kDiskBlockSize;
  // Takes the offset of a byte in the stream, and describes the sectors from that one's on.
  using Sectors = absl::FunctionRef<std::span<const Sector>(size_t offset)>;

  // What each says of its file.
  struct Label {
    PlaceInWal place;
    // What came later follows the rest under a checksum of its own.
    bool is_primed = false;
  };
  struct Outcome {
    bool has_all = false;   // that the latest parity knows of
    bool has_lost = false;  // something that may have been synced, and not to a torn write
    std::optional<size_t> mended_block;
  };

  // One block, for the file of that salt.
  static Bytes Encode(uint32_t salt, const Label& label, const Parity& parity);
  // Takes those of `blocks` that are sound.
  ParityBlocks(uint32_t salt, ByteView blocks);

  // They tell it even if a bad block has taken every stamp of a short file.
  const std::optional<Label>& label() const { return label_; }
  // Then no sync can have written more than they know of.
  bool are_both_sound() const { return parities_.size() == 2; }
  size_t latest_size() const { return parities_.front().size(); }
  // `stream` is what was read of the file.
  Outcome Mend(Bytes& stream, Sectors sectors_from) const;

 private:
  bool HasLostLastSync(const Outcome& outcome, Sectors sectors_from) const;

  std::optional<Label> label_;
  std::vector<Parity> parities_;  // the latest first
};

}  // namespace hitless::host
