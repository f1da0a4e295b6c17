#include "spool/release_filter.h"

namespace hitless::spool {

bool HasMark(const mailbox::Releases& releases, const Label& label, SpoolDigest mark) {
  const auto has_it = [&](const mailbox::Releases::Names& names) {
    return std::ranges::count(names->spools, mark) > 0;
  };
  return std::ranges::any_of(releases.Of(label.application, label.lineage), has_it) ||
         std::ranges::any_of(releases.Of(kOperator), has_it);
}

void ReleaseFilter::Set::Add(const mailbox::ReleasedNames& names) {
  ranges.AddAll({.messages = names.messages});
  items.insert(names.items.begin(), names.items.end());
  items.insert(names.spools.begin(), names.spools.end());
}

void ReleaseFilter::Update(const mailbox::Releases& releases, const Label& label) {
  std::vector<mailbox::Releases::Names> pieces = releases.Of(label.application, label.lineage);
  if (pieces == pieces_) return;
  size_t known = pieces_.empty() ? 0 : pieces_.size() - 1;
  if (known >= pieces.size() || !std::ranges::equal(std::span(pieces).first(known), std::span(pieces_).first(known))) {
    earlier_ = {};
    known = 0;
  }
  pieces_ = std::move(pieces);
  newest_ = {};
  for (; known < pieces_.size(); ++known) (known + 1 < pieces_.size() ? earlier_ : newest_).Add(*pieces_[known]);
}

bool ReleaseFilter::HasMessage(uint64_t tags, sctp::Tsn tsn) const {
  return earlier_.ranges.HasMessage(tags, tsn) || newest_.ranges.HasMessage(tags, tsn);
}

Bytes ReleaseFilter::UnreleasedEntries(const mailbox::SpoolBlock& table) const {
  return mailbox::FilterEntries(table.checkpoint, [&](const auto& entry) { return !HasItem(DigestOfEntry(entry)); });
}

bool ReleaseFilter::Has(const mailbox::SpoolBlock& block, size_t item) const {
  if (block.is_table()) return UnreleasedEntries(block).empty();
  if (!block.checkpoint.empty()) return HasItem(DigestOfCheckpoint(block));
  if (item < block.messages.size()) return HasMessage(block.association, block.messages[item].tsns.first);
  const sctp::Send& send = block.sends[item - block.messages.size()];
  // A set-aside item has no association, and is released by the digest of its name: see mailbox::AsideQueue.
  if (block.association.id == AssociationId{} && HasItem({send.context})) return true;
  return HasItem(mailbox::DigestOfSend(block.association.id, send));
}

bool ReleaseFilter::Covers(mailbox::ReleasedNames::Range range) const {
  while (range.tsns.first <= range.tsns.last) {
    const auto* found = earlier_.ranges.FindRange(range.tags, range.tsns.first);
    if (found == nullptr) found = newest_.ranges.FindRange(range.tags, range.tsns.first);
    if (found == nullptr) return false;
    range.tsns.first = found->tsns.last.next();
  }
  return true;
}

mailbox::ReleasedNames ReleaseFilter::NewAmong(const mailbox::ReleasedNames& names) const {
  mailbox::ReleasedNames news = names;
  std::erase_if(news.messages, std::bind_front(&ReleaseFilter::Covers, this));
  std::erase_if(news.items, std::bind_front(&ReleaseFilter::HasItem, this));
  std::erase_if(news.spools, std::bind_front(&ReleaseFilter::HasItem, this));
  return news;
}

}  // namespace hitless::spool
