#pragma once

#include <optional>

#include "base/codec.h"
#include "base/names.h"

// An entry of an application's table, or a change of one. Entries are packed one after the other, in the same way in
// the library, in frames, in facts and in spools:
//
//   u64 association, u32 size of the value or 0xffffffff for a deletion, u16 size of the key, the key, the value
namespace hitless::mailbox {

inline constexpr size_t kMaxKeySize = kKiB;
inline constexpr size_t kMaxValueSize = 2 * kMiB;
inline constexpr size_t kMaxChangesInCommit = 8192;

struct TableEntry {
  static constexpr size_t kHeaderSize = 14;
  static constexpr uint32_t kDeleted = UINT32_MAX;

  AssociationId association;  // whose worker sees it; zero if all do
  ByteView key;
  std::optional<ByteView> value;  // nothing for a deletion

  using Name = std::pair<uint64_t, std::string_view>;
  Name name() const { return {association.value, {reinterpret_cast<const char*>(key.data()), key.size()}}; }
  size_t packed_size() const { return kHeaderSize + key.size() + value.value_or(ByteView()).size(); }
  // What it takes of the table's limit: itself and our bookkeeping.
  size_t charge() const { return value ? key.size() + value->size() + 96 : 0; }

  void PackAt(uint8_t* to) const {
    EncodeAt(to, association, value ? static_cast<uint32_t>(value->size()) : kDeleted,
             static_cast<uint16_t>(key.size()));
    CopyBytes(value.value_or(ByteView()), CopyBytes(key, to + kHeaderSize));
  }
  void AppendTo(Bytes& packed) const { PackAt(Extend(packed, packed_size())); }
};

// Takes the first off `packed`. Returns nothing, and leaves `packed` alone, unless a whole one is there.
inline std::optional<TableEntry> TakeEntry(ByteView& packed) {
  TableEntry entry;
  uint32_t value_size = 0;
  uint16_t key_size = 0;
  Decoder decoder(packed);
  decoder(entry.association, value_size, key_size);
  const bool is_put = value_size != TableEntry::kDeleted;
  if (!decoder.ok() || decoder.rest().size() < size_t{key_size} + (is_put ? value_size : 0)) return std::nullopt;
  entry.key = decoder.rest().first(key_size);
  if (is_put) entry.value = decoder.rest().subspan(key_size, value_size);
  packed = packed.subspan(entry.packed_size());
  return entry;
}

// Those for which `stays` is true.
Bytes FilterEntries(ByteView packed, auto&& stays) {
  Bytes rest;
  rest.reserve(packed.size());
  while (const std::optional<TableEntry> entry = TakeEntry(packed)) {
    if (stays(*entry)) entry->AppendTo(rest);
  }
  return rest;
}

// The changes of one commit, taken together.
struct ChangesMeasured {
  size_t count = 0;
  size_t charge = 0;      // if every put is of a new key
  bool are_sound = true;  // Each is whole, and within the limits.

  explicit ChangesMeasured(ByteView packed) {
    for (; const std::optional<TableEntry> entry = TakeEntry(packed); ++count) {
      charge += entry->charge();
      are_sound &= entry->key.size() <= kMaxKeySize && entry->value.value_or(ByteView()).size() <= kMaxValueSize;
    }
    are_sound &= packed.empty();
  }
};

}  // namespace hitless::mailbox
