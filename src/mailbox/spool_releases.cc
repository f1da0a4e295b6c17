#include "mailbox/spool_releases.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kMostReaders = 1024;
// Of one application, in all its lineages. Every snapshot restates them in one piece.
constexpr size_t kMostNamesReleased =
    1 + ReleasedNames::kMostRanges + ReleasedNames::kMostItems + ReleasedNames::kMostSpools;

using Range = ReleasedNames::Range;

bool EndsWellBefore(const Range& one, const Range& other) {
  return std::pair(one.tags, one.tsns.last.value + 1) < std::pair(other.tags, other.tsns.first.value);
}

SpoolDigest DigestOfBytes(ByteView bytes, const auto&... fields) {
  Bytes encoded;
  Encoder{encoded}(fields...);
  return {Crc64(bytes, Crc64(encoded))};
}

size_t CountNames(std::span<const ReleasedNames> lineages) {
  size_t count = lineages.size();
  for (const ReleasedNames& names : lineages) count += names.messages.size() + names.items.size() + names.spools.size();
  return count;
}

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

void ReleasedNames::AddMessage(uint64_t tags, sctp::Extent tsns) {
  const Range added{tags, tsns};
  const auto begin =
      std::ranges::partition_point(messages, [&](const Range& one) { return EndsWellBefore(one, added); });
  const auto end = std::find_if(begin, messages.end(), [&](const Range& one) { return EndsWellBefore(added, one); });
  if (begin != end) {
    begin->tsns = {std::min(begin->tsns.first, tsns.first), std::max((end - 1)->tsns.last, tsns.last)};
    messages.erase(begin + 1, end);
  } else if (messages.size() < kMostRanges) {
    messages.insert(begin, added);
  }
}

void ReleasedNames::AddItem(SpoolDigest digest) {
  if (items.size() < kMostItems) items.push_back(digest);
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
  for (const SpoolDigest item : other.items) AddItem(item);
  for (const SpoolDigest spool : other.spools) {
    if (std::ranges::count(spools, spool) == 0) spools.push_back(spool);
    if (spools.size() > kMostSpools) spools.erase(spools.begin());
  }
}

bool ReleasedNames::HasMessage(uint64_t tags, sctp::Tsn first) const {
  const auto end = [](const Range& one) { return std::pair(one.tags, one.tsns.last); };
  const auto range = std::ranges::lower_bound(messages, std::pair(tags, first), {}, end);
  return range != messages.end() && range->tags == tags && range->tsns.first <= first;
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
  std::erase_if(readers_, [&](const Reader& reader) { return reader.instance == fact.instance; });
  if (readers_.size() == kMostReaders) readers_.erase(readers_.begin());
  readers_.push_back({fact.instance, fact.number});
  return true;
}

bool Releases::Apply(const ReleasesSettled& fact) {
  for (; !pending_.empty() && pending_.front().sequence <= fact.through; pending_.pop_front()) Settle(pending_.front());
  return true;
}

void Releases::Settle(const SpoolReleased& release) {
  auto own = std::ranges::find(settled_, release.application, &ApplicationReleases::application);
  if (own == settled_.end()) own = settled_.insert(own, {release.application});
  std::vector<ReleasedNames>& lineages = own->lineages;
  auto names = std::ranges::find(lineages, release.names.lineage, &ReleasedNames::lineage);
  if (names == lineages.end()) names = lineages.insert(names, {release.names.lineage});
  std::rotate(names, names + 1, lineages.end());
  lineages.back().AddAll(release.names);
  while (CountNames(lineages) > kMostNamesReleased) lineages.erase(lineages.begin());
}

std::span<const ReleasedNames> Releases::Of(std::string_view application) const {
  const auto own = std::ranges::find(settled_, application, &ApplicationReleases::application);
  return own == settled_.end() ? std::span<const ReleasedNames>() : own->lineages;
}

const ReleasedNames* Releases::Find(std::string_view application, const Lineage& lineage) const {
  const std::span<const ReleasedNames> lineages = Of(application);
  const auto names = std::ranges::find(lineages, lineage, &ReleasedNames::lineage);
  return names == lineages.end() ? nullptr : &*names;
}

std::optional<bool> Releases::Has(InstanceId instance, uint64_t number) const {
  const auto reader = std::ranges::find(readers_, instance, &Reader::instance);
  if (reader != readers_.end()) return reader->number >= number;
  return readers_.size() < kMostReaders ? std::optional(false) : std::nullopt;
}

}  // namespace hitless::mailbox
