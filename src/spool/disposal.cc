#include "spool/disposal.h"

#include <fmt/core.h>

namespace hitless::spool {
namespace {

// Most are of messages that a crash left unfinished, and no spool with the rest will ever come. Once no
// machine can have one, so much is still kept in case a backup does.
constexpr size_t kMostLeftovers = 8;
constexpr size_t kMostBytesOfLeftovers = 32 * kMiB;
constexpr size_t kMostFinishedRemembered = 4096;

}  // namespace

void Disposal::OnReleases(std::shared_ptr<const mailbox::Releases> releases) {
  releases_ = std::move(releases);
  advanced_.clear();
  if (!filters_.empty()) outdated_filters_ = std::exchange(filters_, {});
}

const ReleaseFilter& Disposal::FilterOf(const Label& label) {
  const Filters::key_type key(label.application, label.lineage.number());
  if (!filters_.contains(key)) {
    filters_.insert(outdated_filters_.extract(key));
    filters_[key].Update(*releases_, label);
  }
  return filters_.at(key);
}

void Disposal::OnFinished(SpoolDigest edition) {
  if (finished_.size() == kMostFinishedRemembered) finished_.clear();
  finished_.insert(edition);
}

// A sound copy has all that a damaged one has, but not the other way round.
bool Disposal::IsFinished(const Label& label, SpoolDigest edition) const {
  return std::ranges::any_of(std::array{edition, DigestOf(Mark::kRead, label.id)}, [&](SpoolDigest mark) {
    return finished_.contains(mark) || collection_.removals().contains(mark) || HasMark(*releases_, label, mark);
  });
}

bool Disposal::IsSpent(const Spool& spool) {
  const Index& index = spool.index;
  if (index.is_spent() || IsFinished(index.label, index.Edition())) return true;
  if (!index.is_leftover() || advanced_.contains(spool.serial)) return false;
  const ReleaseFilter& released = FilterOf(index.label);
  return std::ranges::none_of(index.blocks, [&](const auto& entry) { return released.Awaits(entry.second); });
}

void Disposal::Step() {
  std::vector<SpoolId> ids;
  for (const auto& [id, spool] : collection_.spools()) ids.push_back(id);
  for (const SpoolId id : ids) {
    Spool& spool = *collection_.Find(id);
    spool.is_finished = spool.is_finished || IsSpent(spool);
    if (const std::optional<Permit> permit = PermitRemoval(proof::OwnersWord{spool.is_finished}); !permit) {
      if (advanced_.insert(spool.serial).second) AdvanceCursor(spool);
    } else if (spool.index.is_leftover() || KeepFragments(spool)) {
      if (!spool.index.is_leftover())
        log_.Write(Severity::kInfo, "spool_released", fmt::format("Spool {} is no longer needed.", ToString(id)));
      const bool may_have_unread = !IsFinished(spool.index.label, DigestOf(Mark::kRead, id));
      OnFinished(spool.index.Edition());
      collection_.Remove(id, *permit, may_have_unread);
    }
  }
  if (collection_.spools().empty()) filters_ = outdated_filters_ = {};
  for (const SpoolDigest edition : std::set(collection_.removals())) {
    if (HasMark(*releases_, {}, edition)) collection_.ForgetRemoval(edition);
  }
}

// It passes only what the log names. So it stops at a block that cannot be read, which another copy may yet give.
void Disposal::AdvanceCursor(Spool& spool) {
  const Index& index = spool.index;
  const ReleaseFilter& released = FilterOf(index.label);
  if (index.is_leftover() || released.empty()) return;
  Place place = index.cursor.before;
  for (; index.blocks.contains(place.block); place = {place.block + 1, 0}) {
    if (index.blocks.at(place.block).fragments) continue;
    const auto read = collection_.Read(spool, place.block);
    const auto* const block = std::get_if<mailbox::SpoolBlock>(&read);
    if (block == nullptr) break;
    while (place.item < block->size() && released.Has(*block, place.item)) ++place.item;
    if (place.item < block->size()) break;
  }
  place = std::min(place, {index.label.blocks, UINT32_MAX});  // See Index::is_spent.
  if (place > index.cursor.before) collection_.MoveCursor(spool, place);
}

bool Disposal::KeepFragments(Spool& spool) {
  const Label& label = spool.index.label;
  const SpoolId id{DigestOf(Mark::kLeftover, label.id).value};
  if (const Spool* const leftover = collection_.Find(id)) return leftover->state() != State::kWriting;
  if (finished_.contains(DigestOf(Mark::kRead, id))) return true;
  const ReleaseFilter& released = FilterOf(label);
  Blocks blocks;
  for (uint32_t number = 1; number <= label.blocks; ++number) {
    if (!spool.index.blocks.contains(number) || !released.Awaits(spool.index.blocks.at(number))) continue;
    auto read = collection_.Read(spool, number);
    if (auto* const block = std::get_if<mailbox::SpoolBlock>(&read)) {
      const uint32_t new_number = block->number = static_cast<uint32_t>(blocks.size() + 1);
      blocks[new_number] = std::move(*block);
    } else if (std::get<Collection::Absence>(read) == Collection::Absence::kForNow) {
      return false;
    }
  }
  if (blocks.empty()) return true;
  const auto count = static_cast<uint32_t>(blocks.size());
  collection_.Add({.label = {.id = id, .application = label.application, .lineage = label.lineage, .blocks = count},
                   .head = Head{}},
                  std::move(blocks));
  collection_.Find(id)->draft->takes_room = false;  // It frees the whole spool.
  return false;
}

// Only a primary knows the custody. It tells the others as it does of any spool that is finished.
void Disposal::LimitLeftovers(const Custody& custody, const std::set<std::string>& unread) {
  std::vector<std::pair<LineageRank, SpoolId>> by_age;
  for (const auto& [id, spool] : collection_.spools()) {
    const Label& label = spool.index.label;
    if (spool.index.is_leftover()) by_age.emplace_back(RankOf(label.lineage), id);
  }
  std::ranges::sort(by_age, std::greater());
  size_t count = 0;
  size_t bytes = 0;
  for (const auto& [rank, id] : by_age) {
    const Index& index = collection_.Find(id)->index;
    const auto permit = PermitRemoval(
        proof::NoOtherPart{unread.contains(index.label.application) || custody.MayBeElsewhere(index.label.lineage)});
    if (!permit) continue;
    if (count < kMostLeftovers && bytes + index.file_size <= kMostBytesOfLeftovers) {
      ++count;
      bytes += index.file_size;
    } else {
      OnFinished(DigestOf(Mark::kRead, id));
      collection_.Remove(id, *permit, /*may_have_unread=*/false);
    }
  }
}

}  // namespace hitless::spool
