#include "mailbox/table.h"

#include <absl/hash/hash.h>

namespace hitless::mailbox {
namespace {

constexpr size_t kTableBytesPerStep = 64 * kKiB;
constexpr size_t kTableRowsPerStep = 8192;
constexpr size_t kKeysAhead = 8;

// Takes the bytes of the first entry off `packed`. They are none unless it is whole.
ByteView TakePacked(ByteView& packed) {
  const ByteView before = packed;
  TakeEntry(packed);
  return before.first(before.size() - packed.size());
}

// Of one that is known to be whole.
TableEntry EntryAt(const uint8_t* packed) {
  ByteView unbounded(packed, UINT32_MAX);
  return *TakeEntry(unbounded);
}

size_t ChargeOfKey(const TableEntry& entry) { return TableEntry{entry.association, entry.key, ByteView()}.charge(); }

}  // namespace

Table::Key::Key(ByteView entry) : packed(entry.data()) {
  const TableEntry name = EntryAt(packed);
  hash = absl::HashOf(name.association.value, absl::MakeConstSpan(name.key));
}

bool Table::Key::operator==(const Key& other) const {
  if (hash != other.hash) return false;
  const TableEntry one = EntryAt(packed);
  const TableEntry two = EntryAt(other.packed);
  return one.association == two.association && std::ranges::equal(one.key, two.key);
}

TableChanged Table::Prepare(std::string application, Share writer, ByteView changes) const {
  const auto excess = static_cast<ptrdiff_t>(tombstones_.size()) - static_cast<ptrdiff_t>(kMostTombstones);
  const uint64_t forgotten = excess > 0 ? *std::next(tombstones_.begin(), excess - 1) : forgotten_through_;
  return {std::move(application), writer, version_, forgotten, Bytes(changes.begin(), changes.end())};
}

bool Table::WouldUndo(ByteView changes, uint64_t after, uint32_t seat) const {
  while (!changes.empty()) {
    const ByteView packed = TakePacked(changes);
    const Key key(packed);
    const Keys& keys = keys_[PlaceOf(key)];
    const auto known = keys.find(key);
    if (known == keys.end() || known->version <= after) continue;
    const Row& row = rows_.at(known->version);
    if (row.writer != seat && !std::ranges::equal(row.bytes(), packed)) return true;
  }
  return false;
}

bool Table::Apply(const TableChanged& fact, Before& before) {
  if (!ChangesMeasured(fact.changes).are_sound) return false;
  uint64_t version = before.version = fact.after;
  ByteView ahead = fact.changes;
  const auto look_ahead = [&] {
    if (ahead.empty()) return;
    const Key key(TakePacked(ahead));
    KeysWith(key).prefetch(key);
  };
  for (size_t count = 0; count < kKeysAhead; ++count) look_ahead();
  for (ByteView rest = fact.changes; !rest.empty(); look_ahead()) {
    const ByteView packed = TakePacked(rest);
    const TableEntry entry = EntryAt(packed.data());
    const bool others_see_it =
        fact.all_leave_tombstones ||
        (fact.writer.seats > 1 && (entry.association == AssociationId{} || !fact.writer.Has(entry.association)));
    const Trace usual = entry.value || others_see_it ? Trace::kRow : Trace::kNone;
    Set(++version, static_cast<uint16_t>(fact.writer.seat), packed, fact.restores ? Trace::kRestoredRow : usual,
        &before);
  }
  version_ = std::max(version_, version);
  Forget(fact.forgotten_through);
  return true;
}

bool Table::Apply(const TableRestated& fact) {
  std::vector<std::tuple<uint64_t, uint16_t, ByteView>> rows;
  for (ByteView rest = fact.rows; !rest.empty();) {
    auto& [version, writer, packed] = rows.emplace_back();
    Decoder decoder(rest);
    decoder(version, writer);
    rest = decoder.rest();
    packed = TakePacked(rest);
    if (!decoder.ok() || packed.empty() || version > fact.version) return false;
  }
  for (const auto& [version, writer, packed] : rows)
    Set(version, writer, packed,
        std::ranges::binary_search(fact.restored, version) ? Trace::kRestoredRow : Trace::kRow);
  version_ = std::max(version_, fact.version);
  Forget(fact.forgotten_through);
  return true;
}

void Table::Undo(const Before& before) {
  while (!rows_.empty() && rows_.rbegin()->first > before.version) RemoveWithKey(rows_.rbegin()->first);
  for (const auto& [version, row] : before.rows) {
    if (version <= before.version)
      Set(version, row.writer, row.bytes(), row.is_restored ? Trace::kRestoredRow : Trace::kRow);
  }
}

// A follower can be told of a row that it has, as a WAL is by each later snapshot.
void Table::Set(uint64_t version, uint16_t writer, ByteView packed, Trace trace, Before* before) {
  const auto place = version > version_ ? rows_.end() : rows_.lower_bound(version);
  if (place != rows_.end() && place->first == version) return;
  Key key(packed);
  key.version = version;
  Keys& keys = KeysWith(key);
  if (const auto earlier = restored_charge_ > 0 ? keys.find(key) : keys.end();
      earlier != keys.end() && rows_.at(earlier->version).is_restored)
    trace = Trace::kRestoredRow;
  const bool keeps_row = trace != Trace::kNone;
  if (keeps_row) {
    const TableEntry entry = EntryAt(packed.data());
    Row row{std::make_unique_for_overwrite<uint8_t[]>(packed.size()), entry.association,
            static_cast<uint32_t>(packed.size()), writer, trace == Trace::kRestoredRow};
    std::ranges::copy(packed, row.packed.get());
    key.packed = rows_.emplace_hint(place, version, std::move(row))->second.packed.get();
    charge_ += entry.charge();
    entries_ += entry.value ? 1 : 0;
    if (trace == Trace::kRestoredRow) {
      restored_charge_ += ChargeOfKey(entry);
    } else if (!entry.value) {
      tombstones_.insert(version);
    }
  }

  const auto [known, is_new] = keeps_row ? keys.insert(key) : std::pair(keys.find(key), false);
  if (is_new || known == keys.end()) return;
  Remove(std::exchange(known->version, version), before);
  known->packed = key.packed;
  if (!keeps_row) keys.erase(known);
}

void Table::Remove(uint64_t version, Before* before) {
  Row row = std::move(rows_.extract(version).mapped());
  const TableEntry entry = EntryAt(row.packed.get());
  charge_ -= entry.charge();
  entries_ -= entry.value ? 1 : 0;
  if (row.is_restored) restored_charge_ -= ChargeOfKey(entry);
  if (!entry.value) tombstones_.erase(version);
  if (before != nullptr) before->rows.emplace_back(version, std::move(row));
}

void Table::RemoveWithKey(uint64_t version) {
  const Key key(rows_.at(version).bytes());
  KeysWith(key).erase(key);
  Remove(version);
}

void Table::Forget(uint64_t through) {
  forgotten_through_ = std::max(forgotten_through_, through);
  while (!tombstones_.empty() && *tombstones_.begin() <= through) RemoveWithKey(*tombstones_.begin());
}

uint64_t Table::Pack(uint64_t after, const View& view, Bytes& out) const {
  size_t looks = 0;
  for (auto next = rows_.upper_bound(after); next != rows_.end(); ++next) {
    const auto& [version, row] = *next;
    if (out.size() >= kTableBytesPerStep || ++looks > kTableRowsPerStep) return version - 1;
    const bool is_seen = row.association == AssociationId{} || view.share.Has(row.association);
    if (!is_seen || (view.leaves_out_own && row.writer == view.share.seat)) continue;
    if (version > view.tombstones_after || EntryAt(row.packed.get()).value) Append(out, row.bytes());
  }
  return version_;
}

uint64_t Table::Restate(uint64_t after, TableRestated& out) const {
  out.version = version_;
  out.forgotten_through = forgotten_through_;
  for (auto next = rows_.upper_bound(after); next != rows_.end(); ++next) {
    const auto& [version, row] = *next;
    if (out.rows.size() >= kTableBytesPerStep) return version - 1;
    Encoder{out.rows}(version, row.writer);
    Append(out.rows, row.bytes());
    if (row.is_restored) out.restored.push_back(version);
  }
  return version_;
}

}  // namespace hitless::mailbox
