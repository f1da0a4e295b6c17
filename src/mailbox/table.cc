#include "mailbox/table.h"

#include <absl/hash/hash.h>

#include "base/assert.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kTableBytesPerStep = 64 * kKiB;
constexpr size_t kTableRowsPerStep = 8192;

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

}  // namespace

TableEntry Table::Row::entry() const { return EntryAt(packed.get()); }

bool Table::Row::operator==(const Row& other) const {
  return writer == other.writer && size == other.size && std::memcmp(packed.get(), other.packed.get(), size) == 0;
}

bool Table::Key::HasLowerName(const Key& other) const {
  const TableEntry one = EntryAt(packed);
  const TableEntry two = EntryAt(other.packed);
  if (one.association != two.association) return one.association < two.association;
  return std::ranges::lexicographical_compare(one.key, two.key);
}

Table::Key Table::KeyOf(ByteView packed) {
  const TableEntry entry = EntryAt(packed.data());
  return {absl::HashOf(entry.association.value, absl::MakeConstSpan(entry.key)), packed.data()};
}

TableChanged Table::Prepare(std::string application, Share writer, ByteView changes) const {
  const auto excess = static_cast<ptrdiff_t>(tombstones_.size()) - static_cast<ptrdiff_t>(kMostTombstones);
  const uint64_t forgotten = excess > 0 ? *std::next(tombstones_.begin(), excess - 1) : forgotten_through_;
  return {std::move(application), writer, version_, forgotten, Bytes(changes.begin(), changes.end())};
}

bool Table::Apply(const TableChanged& fact, Bytes* undo) {
  if (!ChangesMeasured(fact.changes).are_sound) return false;
  uint64_t version = fact.after;
  for (ByteView rest = fact.changes; !rest.empty();) {
    const ByteView packed = TakePacked(rest);
    const TableEntry entry = EntryAt(packed.data());
    const bool others_see_it =
        fact.writer.seats > 1 && (entry.association == AssociationId{} || !fact.writer.Has(entry.association));
    Set(++version, static_cast<uint16_t>(fact.writer.seat), packed, entry.value || others_see_it, undo);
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
  for (const auto& [version, writer, packed] : rows) Set(version, writer, packed, /*keeps_row=*/true, nullptr);
  version_ = std::max(version_, fact.version);
  Forget(fact.forgotten_through);
  return true;
}

void Table::Undo(ByteView undo) {
  std::vector<ByteView> entries;
  while (!undo.empty()) entries.push_back(TakePacked(undo));
  for (; !entries.empty(); entries.pop_back())
    Set(++version_, 0, entries.back(), EntryAt(entries.back().data()).value.has_value(), nullptr);
}

// A follower can be told of a row that it has, as a WAL is by each later snapshot.
void Table::Set(uint64_t version, uint16_t writer, ByteView packed, bool keeps_row, Bytes* undo) {
  const auto place = version > version_ ? rows_.end() : rows_.lower_bound(version);
  if (place != rows_.end() && place->first == version) return;
  const TableEntry entry = EntryAt(packed.data());
  Key key = KeyOf(packed);
  key.version = version;
  if (keeps_row) {
    Row row{std::make_unique_for_overwrite<uint8_t[]>(packed.size()), entry.association,
            static_cast<uint32_t>(packed.size()), writer};
    std::ranges::copy(packed, row.packed.get());
    key.packed = rows_.emplace_hint(place, version, std::move(row))->second.packed.get();
    charge_ += entry.charge();
    if (!entry.value) tombstones_.insert(version);
  }

  const auto [known, is_new] = keeps_row ? keys_.insert(key) : std::pair(keys_.find(key), false);
  if (is_new || known == keys_.end()) {
    if (undo != nullptr) TableEntry{entry.association, entry.key}.AppendTo(*undo);
    return;
  }
  const auto replaced = rows_.extract(known->version);
  const TableEntry before = replaced.mapped().entry();
  if (undo != nullptr) before.AppendTo(*undo);
  charge_ -= before.charge();
  if (!before.value) tombstones_.erase(known->version);
  known->packed = key.packed;
  known->version = version;
  if (!keeps_row) keys_.erase(known);
}

void Table::Forget(uint64_t through) {
  forgotten_through_ = std::max(forgotten_through_, through);
  for (; !tombstones_.empty() && *tombstones_.begin() <= through; tombstones_.erase(tombstones_.begin())) {
    const auto row = rows_.extract(*tombstones_.begin());
    keys_.erase(KeyOf({row.mapped().packed.get(), row.mapped().size}));
  }
  HITLESS_ASSERT(keys_.size() == rows_.size());
}

uint64_t Table::Pack(uint64_t after, const View& view, Bytes& out) const {
  size_t looks = 0;
  for (auto next = rows_.upper_bound(after); next != rows_.end(); ++next) {
    const auto& [version, row] = *next;
    if (out.size() >= kTableBytesPerStep || ++looks > kTableRowsPerStep) return version - 1;
    const bool is_seen = row.association == AssociationId{} || view.share.Has(row.association);
    if (!is_seen || (view.leaves_out_own && row.writer == view.share.seat)) continue;
    if (version > view.tombstones_after || row.entry().value) Append(out, ByteView(row.packed.get(), row.size));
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
    Append(out.rows, ByteView(row.packed.get(), row.size));
  }
  return version_;
}

}  // namespace hitless::mailbox
