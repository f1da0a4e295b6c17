#include "spool/deletions.h"

namespace hitless::spool {

void Deletions::Note(const mailbox::TableChanged& fact) {
  constexpr size_t kInBlock = 64 * kKiB;
  // A catch-up may never end. The earliest deletions are the likeliest to be of entries from before it.
  constexpr size_t kMostBytes = 256 * kMiB;
  for (ByteView rest = fact.changes; const std::optional<mailbox::TableEntry> entry = mailbox::TakeEntry(rest);) {
    if (entry->value || bytes_ >= kMostBytes) continue;
    std::vector<Bytes>& blocks = by_application_[fact.application];
    if (blocks.empty() || blocks.back().size() >= kInBlock) blocks.emplace_back();
    entry->AppendTo(blocks.back());
    bytes_ += entry->packed_size();
  }
}

std::span<const Bytes> Deletions::Of(const std::string& application) const {
  const auto found = by_application_.find(application);
  return found == by_application_.end() ? std::span<const Bytes>() : found->second;
}

}  // namespace hitless::spool
