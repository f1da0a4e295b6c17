#pragma once

#include "base/assert.h"
#include "wire/tlv.h"

namespace hitless::wire {

// Appends fields in network order, and keeps the lengths and padding of nested items right.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  void Put8(uint8_t value) { out_.push_back(value); }
  void Put16(uint16_t value) { PutAsItLies(__builtin_bswap16(value)); }
  void Put32(uint32_t value) { PutAsItLies(__builtin_bswap32(value)); }
  void Put(ByteView bytes) { Append(out_, bytes); }
  void Pad() {
    while (out_.size() % 4 != 0) Put8(0);
  }

  // In each of these, `write_value` appends the value through this writer.
  void NestChunk(ChunkType type, uint8_t flags, auto&& write_value) {
    Nest(static_cast<uint16_t>(static_cast<uint8_t>(type) << 8 | flags), write_value);
  }
  void NestParameter(ParameterType type, auto&& write_value) { Nest(static_cast<uint16_t>(type), write_value); }
  void NestCause(CauseCode code, auto&& write_value) { Nest(static_cast<uint16_t>(code), write_value); }

  void PutChunk(ChunkType type, ByteView value = {}, uint8_t flags = 0) {
    NestChunk(type, flags, [&] { Put(value); });
  }
  void PutParameter(ParameterType type, ByteView value) {
    NestParameter(type, [&] { Put(value); });
  }
  void PutCause(CauseCode code, ByteView value = {}) {
    NestCause(code, [&] { Put(value); });
  }

  size_t size() const { return Padded(out_.size()); }

 private:
  void PutAsItLies(auto value) { Put({reinterpret_cast<const uint8_t*>(&value), sizeof value}); }

  // Padding goes before an item and not after, because a length excludes that of its last part (RFC 9260, 3.2).
  void Nest(uint16_t type, auto&& write_value) {
    Pad();
    const size_t start = out_.size();
    Put32(uint32_t{type} << 16);
    write_value();
    const size_t length = out_.size() - start;
    HITLESS_ASSERT(length <= UINT16_MAX);
    out_[start + 2] = static_cast<uint8_t>(length >> 8);
    out_[start + 3] = static_cast<uint8_t>(length);
  }

  Bytes& out_;
};

}  // namespace hitless::wire
