#pragma once

#include <absl/container/flat_hash_set.h>

#include "spool/file.h"

namespace hitless::spool {

// Whether the log says so of a spool of that label. The operator's word counts for any spool.
inline bool HasMark(const mailbox::Releases& releases, const Label& label, SpoolDigest mark) {
  const auto has_it = [&](const mailbox::ReleasedNames* names) {
    return names != nullptr && std::ranges::count(names->spools, mark) > 0;
  };
  return has_it(releases.Find(label.application, label.lineage)) || has_it(releases.Find("", {}));
}

// Tells which items of one application's spools of one lineage have been released.
class ReleaseFilter {
 public:
  ReleaseFilter(const mailbox::Releases& releases, const Label& label) {
    const mailbox::ReleasedNames* const names = releases.Find(label.application, label.lineage);
    if (names == nullptr) return;
    ranges_.messages = names->messages;
    items_.insert(names->items.begin(), names->items.end());
  }

  bool HasMessage(uint64_t tags, sctp::Tsn tsn) const { return ranges_.HasMessage(tags, tsn); }
  bool HasItem(SpoolDigest digest) const { return items_.contains(digest); }
  // Of a block without fragments.
  bool Has(const mailbox::SpoolBlock& block, size_t item) const {
    if (!block.checkpoint.empty()) return HasItem(DigestOfCheckpoint(block));
    if (item < block.messages.size()) return HasMessage(block.association.tags(), block.messages[item].tsns.first);
    return HasItem(mailbox::DigestOfSend(block.association.id, block.sends[item - block.messages.size()]));
  }
  // Whether it has fragments of a message that nobody has released.
  bool Awaits(const Index::Entry& entry) const {
    return entry.fragments && !HasMessage(entry.fragments->tags, entry.fragments->tsns.first);
  }

 private:
  mailbox::ReleasedNames ranges_;
  absl::flat_hash_set<SpoolDigest> items_;
};

}  // namespace hitless::spool
