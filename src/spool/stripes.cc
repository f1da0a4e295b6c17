#include "spool/stripes.h"

#include "base/codec.h"
#include "base/read_around.h"

namespace hitless::spool {
namespace {

constexpr size_t kTrailerSize = 2 * kDiskBlockSize;

struct Trailer {
  uint64_t marker = 0;  // The secret itself marks the frames, so this is its complement.
  uint64_t begin = 0;   // of the stripe
  Parity parity{kDiskBlockSize};

  static void Fields(auto& self, auto&& visit) { visit(self.marker, self.begin, self.parity); }
};

uint64_t ToWholeBlocks(uint64_t size) { return (size + kDiskBlockSize - 1) / kDiskBlockSize * kDiskBlockSize; }

// It needs no checksum, since a damaged parity mends nothing.
std::optional<Trailer> DecodeTrailer(ByteView bytes, uint64_t offset, uint64_t secret) {
  Trailer trailer;
  if (!DecodeFields(bytes, trailer) || trailer.marker != ~secret || trailer.begin > offset) return std::nullopt;
  const bool fits = trailer.parity.size() <= offset && ToWholeBlocks(trailer.begin + trailer.parity.size()) == offset;
  return fits ? std::optional(std::move(trailer)) : std::nullopt;
}

std::optional<Trailer> FindTrailer(Folder& folder, const std::string& name, uint64_t from, uint64_t secret) {
  int failures = 0;  // One bad block fails two of these reads. A disk that fails more is not kept busy in vain.
  for (uint64_t offset = ToWholeBlocks(from);; offset += kDiskBlockSize) {
    const std::optional<Bytes> bytes = folder.Read(name, offset, kTrailerSize);
    if (!bytes && ++failures <= 2) continue;
    if (!bytes || bytes->size() < kTrailerSize) return std::nullopt;
    if (std::optional<Trailer> trailer = DecodeTrailer(*bytes, offset, secret)) return trailer;
  }
}

std::optional<Trailer> ReadTrailer(Folder& folder, const std::string& name, uint64_t end_of_frames, uint64_t secret) {
  const uint64_t padded = ToWholeBlocks(end_of_frames);
  auto trailer = DecodeTrailer(folder.Read(name, padded, kTrailerSize).value_or(Bytes()), padded, secret);
  return trailer && trailer->begin + trailer->parity.size() == end_of_frames ? trailer : std::nullopt;
}

}  // namespace

Legible ReadLegible(Folder& folder, const std::string& name, uint64_t offset, size_t size) {
  Bytes bytes(size);
  const PartialRead read = ReadAround(offset, bytes, [&](uint64_t at, std::span<uint8_t> part) {
    const std::optional<Bytes> found = folder.Read(name, at, part.size());
    if (found) std::ranges::copy(*found, part.begin());
    return found ? std::optional(found->size()) : std::nullopt;
  });
  bytes.resize(read.size);
  return {std::move(bytes), read.unread_blocks};
}

void EndStripe(Bytes& frames, uint64_t offset, uint64_t secret) {
  Trailer trailer{~secret, offset};
  trailer.parity.Add(frames);
  const size_t padded = ToWholeBlocks(frames.size());
  frames.resize(padded + kTrailerSize);
  EncodeAt(&frames[padded], trailer);
}

size_t SizeOfStripe(size_t size_of_frames) { return ToWholeBlocks(size_of_frames) + kTrailerSize; }

std::optional<Bytes> ReadMended(Folder& folder, const std::string& name, uint64_t offset, uint64_t secret) {
  const std::optional<Trailer> trailer = FindTrailer(folder, name, offset, secret);
  if (!trailer || offset < trailer->begin || offset >= trailer->begin + trailer->parity.size()) return std::nullopt;
  Bytes frames = ReadLegible(folder, name, trailer->begin, trailer->parity.size()).bytes;
  frames.resize(trailer->parity.size());
  if (!trailer->parity.Mend(frames).is_whole) return std::nullopt;  // An unreadable block of zeros needs no mending.
  frames.erase(frames.begin(), frames.begin() + static_cast<ptrdiff_t>(offset - trailer->begin));
  return frames;
}

std::optional<uint64_t> EndOfStripe(Folder& folder, const std::string& name, uint64_t offset, uint64_t secret) {
  return ReadTrailer(folder, name, offset, secret) ? std::optional(ToWholeBlocks(offset) + kTrailerSize) : std::nullopt;
}

bool MendOnlyStripe(Folder& folder, const std::string& name, uint64_t secret, std::span<uint8_t> frames) {
  const std::optional<Trailer> trailer = ReadTrailer(folder, name, frames.size(), secret);
  return trailer && trailer->begin == 0 && trailer->parity.Mend(frames).is_whole;
}

}  // namespace hitless::spool
