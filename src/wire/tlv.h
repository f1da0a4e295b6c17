#pragma once

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/bytes.h"
#include "wire/types.h"

// Chunks, parameters and error causes share one layout: two bytes of type, two of length, a value, and padding.
namespace hitless::wire {

inline constexpr size_t kTlvHeaderSize = 4;

constexpr size_t Padded(size_t size) { return (size + 3) & ~size_t{3}; }

// The caller has checked that the bytes are there.
inline uint16_t Load16(ByteView bytes, size_t at) {
  uint16_t value;
  std::memcpy(&value, bytes.data() + at, sizeof value);
  return __builtin_bswap16(value);
}
inline uint32_t Load32(ByteView bytes, size_t at) {
  uint32_t value;
  std::memcpy(&value, bytes.data() + at, sizeof value);
  return __builtin_bswap32(value);
}
inline void Store16(std::span<uint8_t> bytes, size_t at, uint16_t value) {
  value = __builtin_bswap16(value);
  std::memcpy(bytes.data() + at, &value, sizeof value);
}
inline void Store32(std::span<uint8_t> bytes, size_t at, uint32_t value) {
  value = __builtin_bswap32(value);
  std::memcpy(bytes.data() + at, &value, sizeof value);
}

struct Chunk {
  ByteView whole;  // with the header, without the padding

  ChunkType type() const { return ChunkType{whole[0]}; }
  uint8_t flags() const { return whole[1]; }
  bool tag_reflected() const { return (flags() & kTagReflected) != 0; }  // of an ABORT or a SHUTDOWN COMPLETE
  ByteView value() const { return whole.subspan(kTlvHeaderSize); }
};

template <typename Type>
struct Tlv {
  ByteView whole;  // with the header, without the padding

  Type type() const { return Type{Load16(whole, 0)}; }
  ByteView value() const { return whole.subspan(kTlvHeaderSize); }
};

using Parameter = Tlv<ParameterType>;
using Cause = Tlv<CauseCode>;

// A view of consecutive items whose lengths have all been checked, so that walking it cannot fail.
template <typename Item>
class TlvList {
 public:
  class Iterator {
   public:
    explicit Iterator(ByteView rest) : rest_(rest) {}
    Item operator*() const { return {rest_.first(Load16(rest_, 2))}; }
    void operator++() { rest_ = AfterFirst(rest_); }
    bool operator==(const Iterator& other) const { return rest_.size() == other.rest_.size(); }

   private:
    ByteView rest_;
  };

  TlvList() = default;

  static std::optional<TlvList> Parse(ByteView bytes) {
    for (ByteView rest = bytes; !rest.empty(); rest = AfterFirst(rest)) {
      if (rest.size() < kTlvHeaderSize) return std::nullopt;
      const size_t length = Load16(rest, 2);
      if (length < kTlvHeaderSize || length > rest.size()) return std::nullopt;
    }
    return TlvList(bytes);
  }

  Iterator begin() const { return Iterator(bytes_); }
  Iterator end() const { return Iterator({}); }
  bool empty() const { return bytes_.empty(); }
  bool has_just_one() const { return !empty() && without_front().empty(); }
  Item front() const { return *begin(); }
  TlvList without_front() const { return TlvList(AfterFirst(bytes_)); }
  ByteView bytes() const { return bytes_; }

  std::optional<Item> Find(auto type) const {
    for (const Item item : *this) {
      if (item.type() == type) return item;
    }
    return std::nullopt;
  }

 private:
  explicit TlvList(ByteView bytes) : bytes_(bytes) {}

  // The last item's padding may be absent.
  static ByteView AfterFirst(ByteView bytes) { return bytes.subspan(std::min(Padded(Load16(bytes, 2)), bytes.size())); }

  ByteView bytes_;
};

using Chunks = TlvList<Chunk>;
using Parameters = TlvList<Parameter>;
using Causes = TlvList<Cause>;

}  // namespace hitless::wire
