#include "spool/disposal.h"

#include <fmt/core.h>

#include "spool/notices.h"

namespace hitless::spool {
namespace {

constexpr size_t kMostFinishedRemembered = 4096;

// What a WAL had behind a flaw may go on beyond its stamp, if its machine was one that the seal should have waited for.
bool IsCovered(const Index& index, const mailbox::Seal& seal) {
  // A mate may have got ahead of the primary's disk. What its copy says was revealed lags behind by a batch.
  const LogStamp revealed = index.head ? index.head->revealed() : LogStamp{};
  const bool has_nothing_revealed =
      revealed != LogStamp{} ? revealed <= seal.covers
                             : index.head && index.head->is_partial && index.label.epoch == seal.covers.epoch;
  const bool is_only_ahead = has_nothing_revealed && !index.head->is_salvaged && seal.was_alone();
  if (seal.covers == LogStamp{} || (index.stamp() > seal.covers && !is_only_ahead)) return false;
  const bool has_known_end = index.head && !index.head->is_salvaged;
  return (!index.head || index.head->branch == seal.branch) && (has_known_end || !seal.has_given_up);
}

}  // namespace

void Disposal::OnReleases(std::shared_ptr<const mailbox::Releases> releases) {
  releases_ = std::move(releases);
  are_saved_ = false;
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

bool Disposal::IsSure(SpoolDigest edition) const {
  return are_saved_ || finished_.contains(edition) || collection_.removals().contains(edition);
}

bool Disposal::WasRemoved(SpoolDigest edition) const {
  return collection_.removals().contains(edition) || HasMark(*releases_, {}, edition);
}

bool Disposal::WasRead(const std::string& application, const Lineage& lineage, SpoolId id) const {
  return IsFinished({.id = id, .application = application, .lineage = lineage}, DigestOf(Mark::kRead, id));
}

// Another application's spool, or one that only an operator can read, may wait for long.
bool Disposal::WasReadWhole(const std::string& application, const mailbox::Seal& seal) const {
  const mailbox::Seal::Share* const share = seal.Find(application);
  if (seal.is_released || share == nullptr || share->is_empty) return true;
  const auto was_read = std::bind_front(&Disposal::WasRead, this, application, seal.lineage);
  return std::ranges::all_of(share->to_be_read(), was_read) && !was_read(IdOfNotice(application, seal.lineage));
}

bool Disposal::IsSpent(const Index& index) const {
  const mailbox::Seal* const seal = releases_->seals().Find(index.label.lineage);
  return IsFinished(index.label, index.Edition()) ||
         (seal != nullptr && IsCovered(index, *seal) && WasReadWhole(index.label.application, *seal));
}

bool Disposal::IsLate(const Index& index) const {
  const mailbox::Seal* const seal = releases_->seals().Find(index.label.lineage);
  if (seal == nullptr || IsCovered(index, *seal) || IsSpent(index)) return false;
  return seal->is_released || !IsPartOf(*seal, index.label);
}

void Disposal::Step() {
  std::vector<SpoolId> ids;
  for (const auto& [id, spool] : collection_.spools()) ids.push_back(id);
  for (const SpoolId id : ids) {
    Spool& spool = *collection_.Find(id);
    spool.is_finished = spool.is_finished || spool.index.is_spent() ||
                        (IsSpent(spool.index) && (IsSure(spool.index.Edition()) || IsSure(DigestOf(Mark::kRead, id))));
    if (const std::optional<Permit> permit = PermitRemoval(proof::OwnersWord{spool.is_finished}); !permit) {
      if (advanced_.insert(spool.serial).second) AdvanceCursor(spool);
    } else {
      if (!spool.index.is_empty())
        log_.Write(Severity::kInfo, "spool_released", fmt::format("Spool {} is no longer needed.", ToString(id)));
      OnFinished(spool.index.Edition());
      const bool lacks_unread = spool.index.is_damaged() && !IsFinished(spool.index.label, DigestOf(Mark::kRead, id));
      const bool may_have_unread = !SaveFragments(spool) || lacks_unread;
      collection_.Remove(id, *permit, may_have_unread);
    }
  }
  if (collection_.spools().empty()) filters_ = outdated_filters_ = {};
  for (const SpoolDigest edition : std::set(collection_.removals())) {
    if (HasMark(*releases_, {}, edition)) collection_.ForgetRemoval(edition);
  }
}

// A machine that was given up may return with the rest of their messages. Returns whether the spool may go.
bool Disposal::SaveFragments(Spool& spool) {
  const Label& label = spool.index.label;
  const mailbox::Seal* const seal = releases_->seals().Find(label.lineage);
  if (seal == nullptr || !seal->has_given_up || !IsPartOf(*seal, label)) return true;
  std::vector<uint32_t> numbers;
  for (const auto& [number, entry] : spool.index.blocks) {
    if (FilterOf(label).Awaits(entry)) numbers.push_back(number);
  }
  return numbers.empty() || collection_.KeepFragments(spool, numbers);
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

}  // namespace hitless::spool
