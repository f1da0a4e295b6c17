#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <variant>

#include "base/byte_buffer.h"
#include "base/payload.h"
#include "base/time.h"

// The encoding of everything that is ours: facts, the link, the WAL and the application protocol.
//
// A structure lists its fields once, for both directions:
//
//   struct Accepted {
//     static constexpr uint8_t kType = 7;  // only if it travels as a record
//     RequestNumber number;
//     static void Fields(auto& self, auto&& visit) { visit(self.number); }
//   };
//
// Integers are little-endian and of their own width. Bytes, strings and lists follow a 32-bit count, and an optional
// value a flag. A *record* is a 32-bit length, then that many bytes: an 8-bit type and the fields. A reader ignores
// bytes after the last field that it knows, so a later version may append fields; it marks them `Appended`.
namespace hitless {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;

template <typename T>
concept List = requires(T list) {
  list.emplace_back();
};

// A field at the end of a record that an earlier version does not write. It then keeps its default.
template <typename T>
struct Appended {
  explicit Appended(T& appended) : field(appended) {}
  T& field;
};

// Hands `sink` the encoding of each value, piece by piece.
template <typename Sink>
class FieldWalker {
 public:
  explicit FieldWalker(Sink sink) : sink_(sink) {}

  void operator()(const auto&... values) { (Put(values), ...); }

 private:
  template <typename T>
  void Put(const T& value) {
    if constexpr (Scalar<T>) {
      sink_(&value, sizeof value);
    } else if constexpr (List<T>) {
      Put(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) Put(element);
    } else {
      T::Fields(value, *this);
    }
  }
  void Put(ByteView bytes) {
    Put(static_cast<uint32_t>(bytes.size()));
    if (!bytes.empty()) sink_(bytes.data(), bytes.size());
  }
  void Put(const Bytes& bytes) { Put(ByteView(bytes)); }
  void Put(const Payload& payload) {
    Put(static_cast<uint32_t>(payload.size()));
    if constexpr (requires { std::remove_reference_t<Sink>::kTakesChecksums; }) {
      Put(payload.checksum());
    } else if constexpr (requires { std::remove_reference_t<Sink>::kOnlyMeasures; }) {
      sink_(nullptr, payload.size());
    } else if constexpr (requires { std::remove_reference_t<Sink>::kTakesFreshPayloads; }) {
      for (const Payload& piece : payload.pieces()) sink_(piece.fresh_view().data(), piece.size());
    } else {
      for (const Payload& piece : payload.pieces()) sink_(piece.view().data(), piece.size());
    }
  }
  void Put(const std::string& text) { Put(AsBytes(text)); }
  void Put(Duration duration) { Put(duration.count()); }
  void Put(Instant instant) { Put(instant.time_since_epoch()); }
  template <size_t N>
  void Put(const std::array<uint8_t, N>& bytes) {
    sink_(bytes.data(), N);
  }
  template <typename T>
  void Put(const std::optional<T>& value) {
    Put(value.has_value());
    if (value) Put(*value);
  }
  template <typename T>
  void Put(const Appended<T>& appended) {
    Put(appended.field);
  }

  Sink sink_;
};

struct SizeSink {
  static constexpr bool kOnlyMeasures = true;
  size_t size = 0;
  void operator()(const void*, size_t more) { size += more; }
};

void EncodeAt(uint8_t* to, const auto&... values) {
  FieldWalker{[&](const void* from, size_t size) { std::memcpy(std::exchange(to, to + size), from, size); }}(values...);
}

size_t EncodedSize(const auto&... values) {
  SizeSink measure;
  FieldWalker<SizeSink&>{measure}(values...);
  return measure.size;
}

// Appends to Bytes or to a ByteBuffer.
template <typename Buffer>
class Encoder {
 public:
  explicit Encoder(Buffer& out) : out_(out) {}

  // Measures first, so that the buffer grows once and each small field is a plain store.
  void operator()(const auto&... values) { EncodeAt(Extend(out_, EncodedSize(values...)), values...); }

 private:
  Buffer& out_;
};

// Reads what an Encoder wrote. After the first short read it yields only zeros, and ok() is false.
// Enumerations are not checked against their enumerators. A ByteView field points into the input.
class Decoder {
 public:
  explicit Decoder(ByteView in) : in_(in) {}

  void operator()(auto&&... values) { (Get(values), ...); }
  bool ok() const { return ok_; }
  ByteView rest() const { return in_; }

 private:
  ByteView Take(size_t size) {
    ok_ = ok_ && size <= in_.size();
    if (!ok_) return {};
    const ByteView taken = in_.first(size);
    in_ = in_.subspan(size);
    return taken;
  }
  template <typename T>
  T Next() {
    T value{};
    Get(value);
    return value;
  }

  template <typename T>
  void Get(T& value) {
    if constexpr (Scalar<T>) {
      if (const ByteView raw = Take(sizeof value); ok_) std::memcpy(&value, raw.data(), sizeof value);
    } else if constexpr (List<T>) {
      value.clear();
      for (auto count = Next<uint32_t>(); count > 0 && ok_; --count) Get(value.emplace_back());
    } else {
      T::Fields(value, *this);
    }
  }
  template <typename T>
  void Get(Appended<T>& appended) {
    if (!in_.empty()) Get(appended.field);
  }
  void Get(bool& flag) { flag = Next<uint8_t>() != 0; }
  void Get(ByteView& bytes) { bytes = Take(Next<uint32_t>()); }
  void Get(Bytes& bytes) {
    const auto view = Next<ByteView>();
    bytes.assign(view.begin(), view.end());
  }
  void Get(Payload& payload) { payload = Payload(Next<ByteView>()); }
  void Get(std::string& text) {
    const auto view = Next<ByteView>();
    text.assign(view.begin(), view.end());
  }
  void Get(Duration& duration) { duration = Duration(Next<Duration::rep>()); }
  void Get(Instant& instant) { instant = Instant(Next<Duration>()); }
  template <size_t N>
  void Get(std::array<uint8_t, N>& bytes) {
    if (const ByteView raw = Take(N); ok_) std::memcpy(bytes.data(), raw.data(), N);
  }
  template <typename T>
  void Get(std::optional<T>& value) {
    value = Next<bool>() ? std::optional<T>(Next<T>()) : std::nullopt;
  }

  ByteView in_;
  bool ok_ = true;
};

inline constexpr size_t kRecordLengthSize = sizeof(uint32_t);

// A record as it lies in a buffer.
struct RawRecord {
  uint8_t type = 0;
  ByteView fields;

  size_t encoded_size() const { return kRecordLengthSize + sizeof type + fields.size(); }
};

// Flattened, so that the walks over the fields are compiled away.
template <typename T>
[[gnu::flatten]] void AppendRecord(auto& out, const T& record) {
  const auto length = static_cast<uint32_t>(EncodedSize(T::kType, record));
  EncodeAt(Extend(out, kRecordLengthSize + length), length, T::kType, record);
}

struct FreshSink {
  static constexpr bool kTakesFreshPayloads = true;
  uint8_t* to;
  void operator()(const void* from, size_t size) { std::memcpy(std::exchange(to, to + size), from, size); }
};

// The same, for a record whose payloads this thread has only just made, and which therefore need no check.
template <typename T>
[[gnu::flatten]] void AppendFreshRecord(auto& out, const T& record) {
  const auto length = static_cast<uint32_t>(EncodedSize(T::kType, record));
  FieldWalker{FreshSink{Extend(out, kRecordLengthSize + length)}}(length, T::kType, record);
}

template <typename... Ts>
void AppendRecord(auto& out, const std::variant<Ts...>& record) {
  std::visit([&](const auto& alternative) { AppendRecord(out, alternative); }, record);
}

// Takes the first record off `in`. Returns nothing, and leaves `in` alone, unless a whole one is there.
inline std::optional<RawRecord> TakeRecord(ByteView& in) {
  Decoder decoder(in);
  ByteView body;
  decoder(body);
  if (!decoder.ok() || body.empty()) return std::nullopt;
  in = decoder.rest();
  return RawRecord{body[0], body.subspan(1)};
}

// Returns false if `fields` are too short.
[[gnu::flatten]] bool DecodeFields(ByteView fields, auto& record) {
  Decoder decoder(fields);
  decoder(record);
  return decoder.ok();
}

// Returns nothing if `raw` is of another type, or too short.
template <typename T>
std::optional<T> DecodeRecordAs(const RawRecord& raw) {
  if (raw.type != T::kType) return std::nullopt;
  T record;
  if (!DecodeFields(raw.fields, record)) return std::nullopt;
  return record;
}

// Decodes `raw` as that alternative of `Variant` whose kType it has, and returns what `visit` makes of that. Returns
// false if there is none, or if the record is too short. The first alternatives are the fastest.
template <typename Variant, size_t I = 0>
bool VisitRecord(const RawRecord& raw, auto&& visit) {
  if constexpr (I == std::variant_size_v<Variant>) {
    return false;
  } else {
    if (raw.type != std::variant_alternative_t<I, Variant>::kType) return VisitRecord<Variant, I + 1>(raw, visit);
    std::variant_alternative_t<I, Variant> record;
    return DecodeFields(raw.fields, record) && visit(std::move(record));
  }
}

// The same, for a caller that wants the variant.
template <typename Variant>
std::optional<Variant> DecodeRecord(const RawRecord& raw) {
  std::optional<Variant> decoded;
  VisitRecord<Variant>(raw, [&]<typename T>(T&& record) {
    decoded.emplace(std::in_place_type<T>, std::forward<T>(record));
    return true;
  });
  return decoded;
}

}  // namespace hitless
