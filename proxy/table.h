#pragma once

#include "proxy/batch.h"

// How a pool's table is read. An application may have had its mailbox before. Those entries are left as they are, and
// cannot pass for a pool's, whose key is also in the value.
namespace hitless::proxy {

bool HasKey(const client::Entry& entry, Kind kind, const auto& key) {
  Bytes expected;
  Encoder{expected}(kind, key);
  return std::ranges::equal(entry.key, expected);
}

inline bool MayBeOfKind(const client::Entry& entry, Kind kind) {
  return entry.association == 0 && entry.value && !entry.key.empty() && entry.key.front() == static_cast<uint8_t>(kind);
}

template <typename Value>
void ForEach(const client::Entries& table, Kind kind, const auto& key_of, const auto& take) {
  for (const client::Entry& entry : table) {
    if (!MayBeOfKind(entry, kind)) continue;
    if (Value value; DecodeFields(*entry.value, value) && HasKey(entry, kind, key_of(value))) take(std::move(value));
  }
}

}  // namespace hitless::proxy
