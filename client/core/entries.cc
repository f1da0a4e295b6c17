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

Entries::Iterator& Entries::Iterator::operator++() {
  const std::optional<mailbox::TableEntry> next = mailbox::TakeEntry(rest_);
  entry_ = next ? std::optional(Entry{next->association.value, next->key, next->value}) : std::nullopt;
  return *this;
}

}  // namespace hitless::client
