#include "core/table_view.h"

namespace hitless::client {

using mailbox::TableEntry;
using mailbox::TakeEntry;

TableView::Key TableView::KeyOf(const TableEntry& entry) {
  return {entry.association.value, {reinterpret_cast<const char*>(entry.key.data()), entry.key.size()}};
}

void TableView::OnLoaded(const frame::TableEntries& piece) {
  if (piece.after == 0) load_ = {};
  Append(piece.may_replace ? load_.later_changes : load_.pieces.emplace_back(), piece.entries);
  load_.version = piece.through;
}

Entries TableView::TakeLoaded(mailbox::Share share) {
  Load load = std::exchange(load_, {});
  share_ = share;
  version_ = load.version;
  absl::flat_hash_map<Key, const uint8_t*> latest;
  for (ByteView rest = load.later_changes; const auto entry = TakeEntry(rest);)
    latest[KeyOf(*entry)] = entry->key.data();
  const auto stands = [&](const TableEntry& entry) {
    const auto change = latest.find(KeyOf(entry));
    return entry.value && (change == latest.end() || change->second == entry.key.data());
  };
  load.pieces.push_back(std::move(load.later_changes));
  size_t size = 0;
  for (const Bytes& piece : load.pieces) size += piece.size();
  Bytes all;
  all.reserve(size);
  for (Bytes& piece : load.pieces)
    Append(all, latest.empty() ? Bytes(std::move(piece)) : mailbox::FilterEntries(piece, stands));
  return Entries(std::move(all));
}

void TableView::OnChangedByOthers(const frame::TableEntries& piece) {
  version_ = piece.through;
  if (piece.entries.empty()) return;
  inbox_.Push({TableChanged{Entries(piece.entries)}});
  waiting_.push_back({inbox_.pushed(), piece.last_request, piece.entries.size()});
  waiting_bytes_ += piece.entries.size();
}

// The batch may begin with events of an earlier lineage, so ours are counted from its end.
void TableView::OnTaken(std::span<Event> events, RequestNumber accepted) {
  const auto untaken = std::ranges::upper_bound(waiting_, inbox_.taken(), {}, &Waiting::place);
  auto event = events.end();
  for (auto taken = untaken; taken != waiting_.begin();) {
    auto* const changed = std::get_if<TableChanged>(&(--event)->what);
    if (changed == nullptr) continue;
    waiting_bytes_ -= (--taken)->size;
    changed->changes = Entries(mailbox::FilterEntries(changed->changes.packed(), [&](const TableEntry& entry) {
      const auto own = own_keys_.find(KeyOf(entry));
      return own == own_keys_.end() || own->second <= taken->follows;
    }));
  }
  waiting_.erase(waiting_.begin(), untaken);
  ForgetOwnThrough(waiting_.empty() ? accepted : waiting_.front().follows);
}

void TableView::ForgetOwnThrough(RequestNumber through) {
  for (; !own_.empty() && own_.front().first <= through; own_.pop_front()) {
    for (ByteView rest = own_.front().second; const auto entry = TakeEntry(rest);) {
      const auto own = own_keys_.find(KeyOf(*entry));
      if (own != own_keys_.end() && own->second == own_.front().first) own_keys_.erase(own);
    }
  }
}

void TableView::OnRole(const frame::Role& role) {
  room_ = role.table_room;
  for (; !uncounted_.empty() && uncounted_.front().first <= role.last_read; uncounted_.pop_front())
    uncounted_charge_ -= uncounted_.front().second;
}

void TableView::OnCommit(RequestNumber number, ByteView changes) {
  if (changes.empty()) return;
  uncounted_charge_ += uncounted_.emplace_back(number, mailbox::ChangesMeasured(changes).charge).second;
  if (share_.seats < 2) return;
  const auto is_seen = [&](const TableEntry& entry) {
    return entry.association == AssociationId{} || share_.Has(entry.association);
  };
  ByteView rest = own_.emplace_back(number, mailbox::FilterEntries(changes, is_seen)).second;
  while (const std::optional<TableEntry> entry = TakeEntry(rest)) {
    own_keys_.erase(KeyOf(*entry));
    own_keys_.emplace(KeyOf(*entry), number);
  }
}

bool TableView::HasRoomFor(ByteView changes) const {
  const size_t charge = mailbox::ChangesMeasured(changes).charge;
  return charge == 0 || uncounted_charge_ + charge <= room_;
}

}  // namespace hitless::client
