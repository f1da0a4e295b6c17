#include <absl/container/flat_hash_map.h>

#include "core/convert.h"

namespace hitless::client {
namespace {

// One that is too large is cut, but stays too large, so that its commit is refused.
ByteView WithinReason(ByteView bytes, size_t limit) { return bytes.first(std::min(bytes.size(), limit + 1)); }

}  // namespace

static_assert(kMaxKeySize == mailbox::kMaxKeySize && kMaxValueSize == mailbox::kMaxValueSize &&
              kMaxChangesInCommit == mailbox::kMaxChangesInCommit);

mailbox::TableEntry ToTableEntry(const Entry& entry) {
  return {{entry.association},
          WithinReason(entry.key, kMaxKeySize),
          entry.value ? std::optional(WithinReason(*entry.value, kMaxValueSize)) : std::nullopt};
}

void Entries::Add(const Entry& entry) { ToTableEntry(entry).AppendTo(packed_); }

void Entries::Compact() {
  if (distinct_ >= packed_.size()) return;
  Bytes later;
  Append(later, packed().subspan(distinct_));
  absl::flat_hash_map<mailbox::TableEntry::Name, const uint8_t*> latest;
  for (ByteView rest = later; const auto entry = mailbox::TakeEntry(rest);) latest[entry->name()] = entry->key.data();
  size_t kept = 0;
  for (ByteView rest(packed_.data(), distinct_); const auto entry = mailbox::TakeEntry(rest);) {
    if (latest.contains(entry->name())) continue;
    std::memmove(&packed_[kept], rest.data() - entry->packed_size(), entry->packed_size());
    kept += entry->packed_size();
  }
  packed_.resize(kept);
  for (ByteView rest = later; const auto entry = mailbox::TakeEntry(rest);) {
    if (entry->value && latest[entry->name()] == entry->key.data()) entry->AppendTo(packed_);
  }
  distinct_ = packed_.size();
}

Entries::Iterator& Entries::Iterator::operator++() {
  const std::optional<mailbox::TableEntry> next = mailbox::TakeEntry(rest_);
  entry_ = next ? std::optional(Entry{next->association.value, next->key, next->value}) : std::nullopt;
  return *this;
}

}  // namespace hitless::client
