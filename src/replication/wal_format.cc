#include "replication/wal_format.h"

namespace hitless::replication {
namespace {

// What the checksum differs by from the one that is due, or nothing if there is no room for one.
std::optional<uint32_t> Syndrome(uint64_t segment, const RawRecord& raw) {
  uint32_t checksum = 0;
  if (raw.fields.size() < sizeof checksum) return std::nullopt;
  Decoder{raw.fields.last(sizeof checksum)}(checksum);
  return checksum ^ Crc32c(raw.fields.first(raw.fields.size() - sizeof checksum), static_cast<uint32_t>(segment));
}

// A CRC is linear. So a flipped bit changes it by an amount that depends only on how far that bit is from the end.
bool IsOfOneBit(uint32_t syndrome, size_t bits) {
  constexpr uint32_t kPolynomial = 0x82f63b78;
  for (uint32_t change = 1u << 31; bits > 0; --bits, change = change >> 1 ^ (change & 1 ? kPolynomial : 0)) {
    if (change == syndrome) return true;
  }
  return false;
}

}  // namespace

void AppendEntry(Bytes& out, uint64_t segment, const WalEntry& entry) {
  const size_t start = out.size();
  AppendRecord(out, entry);
  const ByteView fields = ByteView(out).subspan(start + kRecordLengthSize + sizeof RawRecord::type);
  const uint32_t checksum = Crc32c(fields, static_cast<uint32_t>(segment));
  Encoder{out}(checksum);
  const auto length = static_cast<uint32_t>(out.size() - start - kRecordLengthSize);
  std::memcpy(out.data() + start, &length, sizeof length);
}

WalAppend WalAppend::OfBatch(Bytes before, const WalBatch& batch, SharedBytes facts) {
  HITLESS_ASSERT(batch.facts.empty());
  WalAppend append{.head = std::move(before), .facts = std::move(facts)};
  const auto size = static_cast<uint32_t>(append.facts.size());
  const auto length = static_cast<uint32_t>(EncodedSize(WalBatch::kType, batch) + size + sizeof(uint32_t));
  append.checked_from = append.head.size() + EncodedSize(length, WalBatch::kType);
  Encoder{append.head}(length, WalBatch::kType, batch.position, batch.durable, size);
  WalBatch::FieldsAfterFacts(batch, Encoder{append.tail});
  return append;
}

void WalAppend::ForEachPiece(uint64_t segment, absl::FunctionRef<void(ByteView)> take) const {
  take(head);
  if (!checked_from) return;
  uint32_t checksum = Crc32c(ByteView(head).subspan(*checked_from), static_cast<uint32_t>(segment));
  for (const SharedBytes::Piece& piece : facts.pieces()) {
    checksum = Crc32c(piece.bytes, checksum);
    take(piece.bytes);
  }
  take(tail);
  std::array<uint8_t, sizeof checksum> encoded{};
  EncodeAt(encoded.data(), Crc32c(tail, checksum));
  take(encoded);
}

Bytes WalAppend::Flat(uint64_t segment) const {
  Bytes flat;
  flat.reserve(size());
  ForEachPiece(segment, [&](ByteView piece) { Append(flat, piece); });
  return flat;
}

std::optional<WalEntry> DecodeEntry(uint64_t segment, const RawRecord& raw) {
  if (Syndrome(segment, raw) != 0u) return std::nullopt;
  return DecodeRecord<WalEntry>({raw.type, raw.fields.first(raw.fields.size() - sizeof(uint32_t))});
}

// The checksum covers neither the length nor the type, so a flip there leaves it right.
bool BeginsWithFlippedEntry(uint64_t segment, ByteView bytes) {
  constexpr size_t kHead = kRecordLengthSize + sizeof RawRecord::type;
  if (bytes.size() < kHead) return false;
  uint32_t length = 0;
  uint8_t type = 0;
  Decoder{bytes}(length, type);
  const auto syndrome_with = [&](uint32_t supposed) -> std::optional<uint32_t> {
    if (supposed == 0 || supposed > bytes.size() - kRecordLengthSize) return std::nullopt;
    return Syndrome(segment, {type, bytes.subspan(kHead, supposed - sizeof type)});
  };
  for (int bit = 0; bit < 32; ++bit) {
    // The checksum of no bytes is the segment's number, which a batch's position can equal.
    const uint32_t supposed = length ^ 1u << bit;
    if (supposed > sizeof type + sizeof(uint32_t) && syndrome_with(supposed) == 0u) return true;
  }
  const std::optional<uint32_t> syndrome = syndrome_with(length);
  const bool knows_type = type == SegmentHeader::kType || type == WalBatch::kType;
  return syndrome && (*syndrome == 0 ? !knows_type : IsOfOneBit(*syndrome, 8 * (length - sizeof type)));
}

}  // namespace hitless::replication
