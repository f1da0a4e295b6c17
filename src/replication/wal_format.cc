#include "replication/wal_format.h"

namespace hitless::replication {

void AppendEntry(Bytes& out, uint64_t segment, const WalEntry& entry) {
  const size_t start = out.size();
  AppendRecord(out, entry);
  const ByteView fields = ByteView(out).subspan(start + kRecordLengthSize + sizeof RawRecord::type);
  const uint32_t checksum = Crc32c(fields, static_cast<uint32_t>(segment));
  Encoder{out}(checksum);
  const auto length = static_cast<uint32_t>(out.size() - start - kRecordLengthSize);
  std::memcpy(out.data() + start, &length, sizeof length);
}

std::optional<WalEntry> DecodeEntry(uint64_t segment, const RawRecord& raw) {
  uint32_t checksum = 0;
  if (raw.fields.size() < sizeof checksum) return std::nullopt;
  const ByteView fields = raw.fields.first(raw.fields.size() - sizeof checksum);
  Decoder{raw.fields.last(sizeof checksum)}(checksum);
  if (checksum != Crc32c(fields, static_cast<uint32_t>(segment))) return std::nullopt;
  return DecodeRecord<WalEntry>({raw.type, fields});
}

}  // namespace hitless::replication
