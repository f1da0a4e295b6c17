#include "core/table_view.h"

namespace hitless::client {

using mailbox::TableEntry;
using mailbox::TakeEntry;

namespace {

Entries LastingDeletions(const Entries& changes) {
  absl::flat_hash_map<TableEntry::Name, bool> is_deleted;
  for (ByteView rest = changes.packed(); const auto entry = TakeEntry(rest);) is_deleted[entry->name()] = !entry->value;
  return Entries(mailbox::FilterEntries(
      changes.packed(), [&](const TableEntry& entry) { return !entry.value && is_deleted.at(entry.name()); }));
}

// A worker that resumes fresh puts back what the table lacks, so it is also told what has been deleted on purpose.
void PutFirst(Entries changes, std::vector<Event>& events, size_t start) {
  if (auto* const resumed = start < events.size() ? std::get_if<Resumed>(&events[start].what) : nullptr) {
    for (const Entry& entry : changes) resumed->table.Add(entry);
    changes = resumed->fresh ? LastingDeletions(resumed->table) : Entries();
    ++start;
  }
  if (changes.empty()) return;
  events.insert(events.begin() + static_cast<ptrdiff_t>(start), Event{TableChanged{std::move(changes)}});
}

}  // namespace

void TableLoad::Add(const frame::TableEntries& piece) {
  if (piece.after == 0) {
    *this = {};
    entries.reserve(piece.table_bytes + piece.table_bytes / 4);  // Only what is written takes memory.
  }
  Append(entries, piece.entries);
  if (!piece.may_replace) distinct = entries.size();
  version = piece.through;
}

Entries TableView::TakeLoaded(mailbox::Share share) {
  share_ = share;
  version_ = load_.version;
  return Entries(std::move(load_.entries), load_.distinct);
}

// Pieces take no credit until the last has come, since one commit may be larger than the whole buffer.
void TableView::OnChangedByOthers(const frame::TableEntries& piece) {
  version_ = piece.through;
  if (!piece.entries.empty()) waiting_.push_back({piece.last_request, piece.entries.size()});
  Append(incomplete_, piece.entries);
  if (piece.is_partial || incomplete_.empty()) return;
  waiting_bytes_ += incomplete_.size();
  inbox_.Push({TableChanged{Entries(std::exchange(incomplete_, {}))}});
}

void TableView::OnTaken(std::vector<Event>& events, size_t start, RequestNumber accepted) {
  const auto batch = events.begin() + static_cast<ptrdiff_t>(start);
  const auto is_change = [](const Event& event) { return event.As<TableChanged>() != nullptr; };
  Bytes changes;
  if (!waiting_.empty()) {
    for (const Event& event : std::span(batch, events.end())) {
      if (!is_change(event)) continue;
      for (ByteView rest = event.As<TableChanged>()->changes.packed(); !rest.empty();)
        Append(changes, TakeWaiting(rest));
    }
    events.erase(std::remove_if(batch, events.end(), is_change), events.end());
  }
  PutFirst(Entries(std::move(changes)), events, start);
  ForgetOwnThrough(waiting_.empty() ? accepted : waiting_.front().follows);
}

Bytes TableView::TakeWaiting(ByteView& changes) {
  const Waiting taken = waiting_.front();
  waiting_.pop_front();
  waiting_bytes_ -= taken.size;
  const ByteView piece = std::exchange(changes, changes.subspan(taken.size)).first(taken.size);
  return mailbox::FilterEntries(piece, [&](const TableEntry& entry) {
    const auto own = own_keys_.find(entry.name());
    return own == own_keys_.end() || own->second <= taken.follows;
  });
}

void TableView::ForgetOwnThrough(RequestNumber through) {
  for (; !own_.empty() && own_.front().first <= through; own_.pop_front()) {
    for (ByteView rest = own_.front().second; const auto entry = TakeEntry(rest);) {
      const auto own = own_keys_.find(entry->name());
      if (own != own_keys_.end() && own->second == own_.front().first) own_keys_.erase(own);
    }
  }
}

void TableView::OnRole(const frame::Role& role) {
  room_ = role.table_room.value_or(0);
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
    own_keys_.erase(entry->name());
    own_keys_.emplace(entry->name(), number);
  }
}

// A worker's room is its share of what is free. A commit that exceeds that by itself may use all, or it would never
// fit.
bool TableView::HasRoomFor(ByteView changes) const {
  const size_t charge = mailbox::ChangesMeasured(changes).charge;
  if (uncounted_charge_ == 0 && charge <= room_ * share_.seats) return true;
  return charge == 0 || uncounted_charge_ + charge <= room_;
}

}  // namespace hitless::client
