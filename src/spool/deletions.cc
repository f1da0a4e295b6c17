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

std::vector<Bytes> Deletions::Lasting(const std::string& application, const mailbox::Table& table) const {
  const auto found = by_application_.find(application);
  if (found == by_application_.end()) return {};
  absl::flat_hash_set<mailbox::TableEntry::Name> deleted;
  for (ByteView rest : found->second) {
    while (const auto entry = mailbox::TakeEntry(rest)) deleted.insert(entry->name());
  }
  Bytes living;
  for (uint64_t after = 0; after < table.version(); living.clear()) {
    after = table.Pack(after, {}, living);
    for (ByteView rest = living; const auto entry = mailbox::TakeEntry(rest);) deleted.erase(entry->name());
  }
  std::vector<Bytes> blocks;
  for (const Bytes& noted : found->second)
    blocks.push_back(mailbox::FilterEntries(noted, [&](const auto& entry) { return deleted.erase(entry.name()) > 0; }));
  std::erase(blocks, Bytes());
  return blocks;
}

}  // namespace hitless::spool
