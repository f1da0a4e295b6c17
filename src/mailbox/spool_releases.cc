#include "mailbox/spool_releases.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kMostReaders = 1024;
constexpr size_t kMostBytesInImage = kMiB;

using Range = ReleasedNames::Range;

bool EndsWellBefore(const Range& one, const Range& other) {
  return std::pair(one.tags, one.tsns.last.value + 1) < std::pair(other.tags, other.tsns.first.value);
}

SpoolDigest DigestOfBytes(ByteView bytes, const auto&... fields) {
  Bytes encoded;
  Encoder{encoded}(fields...);
  return {Crc64(bytes, Crc64(encoded))};
}

Releases::Names Shared(ReleasedNames names) { return std::make_shared<const ReleasedNames>(std::move(names)); }

}  // namespace

// A deposed primary's copy may have another instance's send under the same number, and workers use the same numbers.
SpoolDigest DigestOfSend(AssociationId id, RequestNumber number, uint64_t context, ByteView payload) {
  return DigestOfBytes(payload, id, number, context);
}

SpoolDigest DigestOfSend(AssociationId id, const sctp::Send& send) {
  return DigestOfSend(id, send.number, send.context, send.message.payload.Flat().view());
}

SpoolDigest DigestOfCheckpoint(const SpoolBlock& block) {
  return DigestOfBytes(block.checkpoint, block.association.id, block.association.tags(), block.checkpoint.size());
}

SpoolDigest DigestOfEntry(const TableEntry& entry) {
  if (!entry.value) return DigestOfBytes({}, TableEntry::kDeleted, entry.association, entry.key);
  return DigestOfBytes(*entry.value, AssociationId{}, entry.association, entry.key);
}

void ReleasedNames::AddMessage(uint64_t tags, sctp::Extent tsns) {
  const Range added{tags, tsns};
  const auto begin =
      std::ranges::partition_point(messages, [&](const Range& one) { return EndsWellBefore(one, added); });
  const auto end = std::find_if(begin, messages.end(), [&](const Range& one) { return EndsWellBefore(added, one); });
  if (begin != end) {
    begin->tsns = {std::min(begin->tsns.first, tsns.first), std::max((end - 1)->tsns.last, tsns.last)};
    messages.erase(begin + 1, end);
  } else {
    messages.insert(begin, added);
  }
}

void ReleasedNames::AddAll(const ReleasedNames& other) {
  if (!other.messages.empty()) {
    // Releases come in the order of the names, so as a rule this touches only the end.
    const auto untouched = [&](const Range& one) { return EndsWellBefore(one, other.messages.front()); };
    const auto first = std::ranges::partition_point(messages, untouched);
    std::vector<Range> merged;
    const auto beginning = [](const Range& one) { return std::pair(one.tags, one.tsns.first); };
    std::ranges::merge(std::span(first, messages.end()), other.messages, std::back_inserter(merged), {}, beginning,
                       beginning);
    messages.erase(first, messages.end());
    for (const Range& one : merged) AddMessage(one.tags, one.tsns);
  }
  items.insert(items.end(), other.items.begin(), other.items.end());
  spools.insert(spools.end(), other.spools.begin(), other.spools.end());
}

std::deque<ReleasedNames> ReleasedNames::Split() const {
  std::deque<ReleasedNames> pieces{{.lineage = lineage}};
  const auto with_room = [&]() -> ReleasedNames& {
    return pieces.back().size() < kInPiece ? pieces.back() : pieces.emplace_back(ReleasedNames{.lineage = lineage});
  };
  for (const Range& range : messages) with_room().messages.push_back(range);
  for (const SpoolDigest item : items) with_room().items.push_back(item);
  pieces.back().spools = spools;
  return pieces;
}

size_t ReleasedNames::bytes() const {
  return sizeof(*this) + messages.size() * sizeof(Range) + (items.size() + spools.size()) * sizeof(SpoolDigest);
}

const Range* ReleasedNames::FindRange(uint64_t tags, sctp::Tsn first) const {
  const auto end = [](const Range& one) { return std::pair(one.tags, one.tsns.last); };
  const auto range = std::ranges::lower_bound(messages, std::pair(tags, first), {}, end);
  return range != messages.end() && range->tags == tags && range->tsns.first <= first ? &*range : nullptr;
}

bool ReleasedNames::IsWellFormed() const {
  const auto is_sound = [](const Range& one) {
    return one.tsns.first <= one.tsns.last && one.tsns.last.value < UINT64_MAX;
  };
  return messages.size() <= kMostRanges && items.size() <= kMostItems && spools.size() <= kMostSpools &&
         std::ranges::all_of(messages, is_sound) &&
         std::ranges::adjacent_find(messages, std::not_fn(EndsWellBefore)) == messages.end();
}

// A follower whose snapshot has not ended has missed the earlier ones, so the sequence may jump.
bool Releases::Apply(const SpoolReleased& fact) {
  if (fact.sequence <= last_ || !fact.names.IsWellFormed()) return false;
  last_ = fact.sequence;
  pending_.push_back(fact);
  if (fact.instance == InstanceId{}) return true;
  DropPartsOfFailedReleases(fact.application, fact.id());
  std::erase_if(readers_, [&](const ReleaseId& reader) { return reader.instance == fact.instance; });
  if (readers_.size() == kMostReaders) readers_.erase(readers_.begin());
  readers_.push_back(fact.id());
  return true;
}

bool Releases::Apply(const ReleasesSettled& fact) {
  for (; !pending_.empty() && pending_.front().sequence <= fact.through; pending_.pop_front()) Settle(pending_.front());
  for (const Seal& seal : fact.seals) seals_.Add(seal);
  if (!fact.keepers.empty()) keepers_ = fact.keepers;
  return true;
}

bool Releases::Apply(const ReleasePartStored& fact) {
  if (!fact.names.IsWellFormed()) return false;
  DropPartsOfFailedReleases(fact.application, fact.release);
  Add({fact.application, fact.release, Shared(fact.names)});
  return true;
}

bool Releases::Apply(const ReleasesForgotten& fact) {
  std::erase_if(pieces_, [&](const auto& entry) {
    return entry.second.application == fact.application && entry.second.names->lineage == fact.lineage;
  });
  return true;
}

// A copy that lacks it adds it at once too, and so passes it on even if the snapshot never ends.
bool Releases::Apply(const ReleasePieceRestated& fact) {
  if (!fact.names.IsWellFormed()) return false;
  const auto same = std::ranges::find_if(pieces_, [&](const auto& entry) {
    return *entry.second.names == fact.names && entry.second.application == fact.application;
  });
  const bool is_new = same == pieces_.end();
  restated_[fact.serial] = {fact.application, fact.awaits, is_new ? Shared(fact.names) : same->second.names};
  if (is_new) Add(restated_[fact.serial]);
  return true;
}

// An application makes one release at a time. So any earlier one that is not in the log by now never will be.
void Releases::DropPartsOfFailedReleases(const std::string& application, ReleaseId latest) {
  std::erase_if(pieces_, [&](const auto& entry) {
    const Piece& piece = entry.second;
    return piece.awaits && piece.awaits != latest && piece.application == application &&
           std::ranges::count(pending_, *piece.awaits, &SpoolReleased::id) == 0;
  });
}

void Releases::Add(Piece piece) { pieces_[++last_serial_] = std::move(piece); }

void Releases::Settle(const SpoolReleased& release) {
  auto newest = pieces_.end();  // of that application and lineage
  for (auto entry = pieces_.begin(); entry != pieces_.end();) {
    const Piece& piece = entry->second;
    const bool is_alike = piece.names->lineage == release.names.lineage && piece.application == release.application;
    if (is_alike && piece.awaits == release.id()) {
      Add({.application = piece.application, .names = piece.names});
      entry = pieces_.erase(entry);
      continue;
    }
    if (is_alike && !piece.awaits) newest = entry;
    ++entry;
  }
  ReleasedNames names{.lineage = release.names.lineage};
  const ReleasedNames* const earlier = newest == pieces_.end() ? nullptr : newest->second.names.get();
  if (earlier != nullptr && earlier->size() + release.names.size() <= ReleasedNames::kInPiece &&
      earlier->spools.size() + release.names.spools.size() <= ReleasedNames::kMostSpools) {
    names = *earlier;
    pieces_.erase(newest);
  }
  names.AddAll(release.names);
  Add({.application = release.application, .names = Shared(std::move(names))});
}

std::optional<ReleasePieceRestated> Releases::NextToRestate(uint64_t after) const {
  const auto next = pieces_.upper_bound(after);
  size_t bytes = 0;
  const auto fits_image = [&](const auto& entry) {
    return (bytes += entry.second.names->bytes()) <= kMostBytesInImage;
  };
  if (next == pieces_.end() || std::ranges::all_of(pieces_, fits_image)) return std::nullopt;
  return ReleasePieceRestated{next->first, next->second.application, next->second.awaits, *next->second.names};
}

ReleasesImage Releases::Image() const {
  ReleasesImage image{.last = last_, .pending = pending_, .readers = readers_};
  image.seals = seals_.all();
  image.keepers = keepers_;
  size_t bytes = 0;
  for (const auto& [serial, piece] : pieces_) {
    image.pieces.serials.push_back(serial);
    bytes += piece.names->bytes();
    if (bytes <= kMostBytesInImage)
      image.pieces.oldest.push_back({serial, piece.application, piece.awaits, *piece.names});
  }
  return image;
}

void Releases::Restate(ReleasesImage image) {
  for (ReleasePieceRestated& piece : image.pieces.oldest)
    restated_[piece.serial] = {piece.application, piece.awaits, Shared(std::move(piece.names))};
  pieces_.clear();
  for (const uint64_t serial : image.pieces.serials) {
    pieces_.insert(restated_.extract(serial));
    last_serial_ = std::max(last_serial_, serial);
  }
  restated_.clear();
  for (auto& [application, lineages] : image.whole) {
    for (ReleasedNames& names : lineages) Add({.application = application, .names = Shared(std::move(names))});
  }
  for (const Seal& seal : image.seals) seals_.Add(seal);
  keepers_ = std::move(image.keepers);
  last_ = image.last;
  pending_ = std::move(image.pending);
  readers_ = std::move(image.readers);
}

std::vector<Releases::Names> Releases::Of(std::string_view application, const std::optional<Lineage>& lineage) const {
  std::vector<Names> found;
  for (const auto& [serial, piece] : pieces_) {
    if (!piece.awaits && (!lineage || piece.names->lineage == lineage) && piece.application == application)
      found.push_back(piece.names);
  }
  return found;
}

std::optional<bool> Releases::Has(InstanceId instance, uint64_t number) const {
  const auto reader = std::ranges::find(readers_, instance, &ReleaseId::instance);
  if (reader != readers_.end()) return reader->number >= number;
  return readers_.size() < kMostReaders ? std::optional(false) : std::nullopt;
}

}  // namespace hitless::mailbox
