#include "spool/reading.h"

namespace hitless::spool {
namespace {

namespace frame = mailbox::frame;

constexpr size_t kGivenPerAnswer = 512 * kKiB;
constexpr size_t kReadPerAnswer = 8 * kMiB;  // most of which may have been released

const Head& HeadOf(const Spool& spool) {
  static const Head kNone;
  return spool.index.head ? *spool.index.head : kNone;
}

auto Recency(const Spool* spool) {
  const mailbox::SpoolSummary& summary = HeadOf(*spool).summary;
  return std::tuple(spool->index.label.epoch, summary.last_request, !HeadOf(*spool).is_salvaged, summary.last,
                    summary.committed, summary.exact);
}

// The copies of the earliest branch whose checkpoints are yet to be given. `spools` have the latest first.
std::vector<const Spool*> UnreadFork(const mailbox::Releases& releases, std::span<const Spool* const> spools) {
  const Spool& latest = *spools.front();
  const auto is_unread_fork = [&](const Spool* spool) {
    if (spool->index.is_leftover() || !spool->index.head || HeadOf(*spool).branch == HeadOf(latest).branch)
      return false;
    const Bytes& checkpoint = HeadOf(*spool).summary.checkpoint;
    const auto is_checkpoint = [](const auto& entry) { return entry.second.is_checkpoint(); };
    const bool has_news = (!checkpoint.empty() && checkpoint != HeadOf(latest).summary.checkpoint) ||
                          std::ranges::any_of(spool->index.blocks, is_checkpoint);
    return has_news && !HasMark(releases, spool->index.label, DigestOf(Mark::kForkRead, spool->id()));
  };
  std::vector<const Spool*> fork;
  std::ranges::copy_if(spools, std::back_inserter(fork), is_unread_fork);
  const uint64_t earliest = fork.empty() ? 0 : HeadOf(*fork.back()).branch;
  std::erase_if(fork, [&](const Spool* spool) { return HeadOf(*spool).branch != earliest; });
  return fork;
}

// Whether it stems from a WAL that has lost something, which no whole copy of the same history makes up for.
bool LacksWhatNoneHas(const Spool& spool, std::span<const Spool* const> all, const EmptyCopies& empty_copies) {
  const Head& head = HeadOf(spool);
  if (!head.has_lost_some() || !head.loss_ends_at) return head.has_lost_some();
  const auto is_past_loss = [&](uint64_t branch, Epoch epoch, uint64_t index) {
    return branch == head.branch && epoch >= spool.index.label.epoch && index >= *head.loss_ends_at;
  };
  const auto has_got_past_loss = [&](const Spool* other) {
    const Head& others = HeadOf(*other);
    return !other->index.is_damaged() && !others.is_partial &&
           is_past_loss(others.branch, other->index.label.epoch, others.index);
  };
  const auto had_nothing_left = [&](const EmptyCopy& copy) {
    return copy.StandsFor(spool.index.label) && is_past_loss(copy.branch, copy.epoch, copy.index);
  };
  return std::ranges::none_of(all, has_got_past_loss) && std::ranges::none_of(empty_copies.all(), had_nothing_left);
}

Place StartOf(const Spool& spool, std::span<const Spool* const> all) {
  Place start = spool.index.cursor.before;
  for (const Spool* other : all) {
    for (const Cursor::Companion& companion : other->index.cursor.companions) {
      if (companion.id == spool.id()) start = std::max(start, companion.before);
    }
  }
  return start;
}

// The block that the next message or send of that association goes into.
mailbox::SpoolBlock& BlockFor(const sctp::AssociationInfo& association, bool is_message, frame::SpoolBlocks& out) {
  const mailbox::SpoolBlock* const last = out.blocks.empty() ? nullptr : &out.blocks.back();
  const bool fits = last != nullptr && last->checkpoint.empty() && (!is_message || last->sends.empty()) &&
                    last->association.id == association.id && last->association.tags() == association.tags();
  return fits ? out.blocks.back() : out.blocks.emplace_back(mailbox::SpoolBlock{.association = association});
}

}  // namespace

Reading::Reading(Collection& collection, const mailbox::Releases& releases, std::vector<const Spool*> spools,
                 RequestNumber accepted)
    : collection_(collection),
      lineage_(spools.front()->index.label.lineage),
      released_(releases, spools.front()->index.label) {
  std::ranges::stable_sort(spools, std::greater(), Recency);
  const std::vector<const Spool*> fork = UnreadFork(releases, spools);
  if (fork.empty()) {
    BeginMerge(spools, accepted);
  } else {
    opened_ = {.summary = HeadOf(*fork.front()).summary, .is_fork = true};
    opened_.summary.exact = false;
    for (const Spool* spool : fork) sources_.push_back({spool->id(), spool->serial});
  }
  RankTables();
}

bool Reading::LacksOldest(std::span<const Spool* const> spools) {
  const Head& latest = HeadOf(**std::ranges::max_element(spools, {}, Recency));
  return latest.is_partial && !latest.is_salvaged;
}

bool Reading::HasHoles(std::span<const Spool* const> spools) {
  return HeadOf(**std::ranges::max_element(spools, {}, Recency)).has_holes;
}

bool Reading::HasGap(std::span<const Spool* const> spools) {
  const Head& latest = HeadOf(**std::ranges::max_element(spools, {}, Recency));
  const auto closes_it = [&](const Spool* other) {
    const Head& head = HeadOf(*other);
    return head.has_lost_some() || (!head.is_partial && head.summary.last >= latest.lacks_through);
  };
  return LacksOldest(spools) && latest.lacks_through != mailbox::DeliveryNumber{} &&
         std::ranges::none_of(spools, closes_it);
}

void Reading::RankTables() {
  for (size_t rank = 0; rank < sources_.size(); ++rank) {
    sources_[rank].table_rank = rank;
    if (rank >= 2) sources_[rank - 2].repeats_table = true;
    const Spool& spool = *collection_.Find(sources_[rank].id);
    if (!spool.index.is_damaged() && !HeadOf(spool).is_partial) return;
  }
}

void Reading::BeginMerge(std::span<const Spool* const> spools, RequestNumber accepted) {
  opened_.summary = HeadOf(*spools.front()).summary;
  opened_.damaged = std::ranges::any_of(spools, [](const Spool* spool) { return spool->index.is_damaged(); });
  // A WAL that was put back can pass for the last, but not with a reader that has seen more.
  opened_.summary.exact = opened_.summary.exact && !opened_.damaged && accepted <= opened_.summary.last_request;
  opened_.damaged |= HasGap(spools);
  for (const Spool* spool : spools) {
    // All that an older copy has beyond an exact one was committed, or was never acknowledged.
    const bool is_skipped = opened_.summary.exact && spool != spools.front();
    std::vector<Source>& list = is_skipped ? skipped_ : sources_;
    list.push_back({spool->id(), spool->serial, StartOf(*spool, spools)});
    list.back().is_leftover = spool->index.is_leftover();
    if (is_skipped) continue;
    opened_.damaged |= LacksWhatNoneHas(*spool, spools, collection_.empty_copies());
    if (spool->is_on_other_disk) sources_.back().blocks_on_other_disk = spool->index.blocks.size();
    const mailbox::SpoolCount count = spool->index.Unreleased();
    opened_.unreleased.messages += count.messages;
    opened_.unreleased.sends += count.sends;
  }
}

std::optional<frame::SpoolBlocks> Reading::Next() {
  frame::SpoolBlocks out;
  work_ = output_ = 0;
  while (!out.is_last && output_ < kGivenPerAnswer && work_ < kReadPerAnswer) {
    if (!std::ranges::all_of(sources_, std::bind_front(&Reading::Fill, this))) return std::nullopt;
    if (Source* const first = FirstInOrder()) {
      Take(*first, out);
    } else if (!Conclude(out)) {
      return std::nullopt;
    }
  }
  out.damaged = opened_.damaged || IsDamaged();
  // The copies that were skipped may have what the exact one turns out to lack.
  return out.damaged && !skipped_.empty() ? std::nullopt : std::optional(std::move(out));
}

bool Reading::Wants(const Source& source, uint32_t number, const Index::Entry& entry) const {
  if (opened_.is_fork) return entry.is_checkpoint();
  if (source.repeats_table && entry.is_checkpoint()) return true;
  if (entry.fragments) return released_.Awaits(entry);
  return Place{number, static_cast<uint32_t>(std::max<uint64_t>(entry.count.messages + entry.count.sends, 1))} >
         source.start;
}

bool Reading::Fill(Source& source) {
  if (source.block && source.item < source.block->size()) return true;
  source.block.reset();
  Spool* const spool = collection_.Find(source.id);
  if (spool == nullptr) return source.is_leftover;
  if (spool->serial != source.serial) return false;
  while (!source.block) {
    // The other machine will mend new damage. To pass over it now would give those messages after later ones.
    if (spool->index.blocks.size() < source.blocks_on_other_disk) return false;
    const auto next = spool->index.blocks.lower_bound(source.next_block);
    if (next == spool->index.blocks.end()) break;
    const uint32_t number = next->first;
    source.next_block = number + 1;
    if (!Wants(source, number, next->second)) continue;
    auto read = collection_.Read(*spool, number);
    if (auto* const block = std::get_if<mailbox::SpoolBlock>(&read)) {
      work_ += SizeOf(*block);
      source.item =
          number == source.start.block && block->fragments.empty() && block->checkpoint.empty() ? source.start.item : 0;
      source.block = std::move(*block);
    } else if (std::get<Collection::Absence>(read) == Collection::Absence::kForNow) {
      return false;
    }
  }
  return true;
}

Reading::Key Reading::Source::key() const {
  const uint64_t tags = block->association.tags();
  if (block->is_table()) return {tags, Kind::kTable, UINT64_MAX - table_rank.value_or(0)};
  if (!block->checkpoint.empty()) return {tags, Kind::kCheckpoint, 0};
  if (!block->fragments.empty()) return {tags, Kind::kMessage, block->fragments.front().tsn.value};
  if (item < block->messages.size()) return {tags, Kind::kMessage, block->messages[item].tsns.first.value};
  return {tags, Kind::kSend, block->sends[item - block->messages.size()].request().value};
}

Reading::Source* Reading::FirstInOrder() {
  Source* first = nullptr;
  for (Source& source : sources_) {
    if (source.block && (first == nullptr || source.key() < first->key())) first = &source;
  }
  return first;
}

void Reading::Take(Source& source, frame::SpoolBlocks& out) {
  const mailbox::SpoolBlock& block = *source.block;
  const size_t item = source.item++;
  if (block.is_table()) return source.table_rank ? TakeTable(source, out) : void();
  if (!block.checkpoint.empty()) return TakeCheckpoint(source, out);
  if (!block.fragments.empty()) {
    if (const auto joined = joiner_.Add(lineage_, block)) TakeMessage(block.association, *joined, out);
  } else if (item < block.messages.size()) {
    TakeMessage(block.association, block.messages[item], out);
  } else {
    const sctp::Send& send = block.sends[item - block.messages.size()];
    const SpoolDigest digest = mailbox::DigestOfSend(block.association.id, send);
    if (released_.HasItem(digest) || !given_sends_.insert(digest).second) return;
    BlockFor(block.association, /*is_message=*/false, out).sends.push_back(send);
    output_ += sctp::Charge(send.message.payload.size());
  }
}

void Reading::TakeTable(const Source& source, frame::SpoolBlocks& out) {
  const mailbox::SpoolBlock& block = *source.block;
  Bytes entries = opened_.is_fork || source.repeats_table ? block.checkpoint : released_.UnreleasedEntries(block);
  output_ += entries.size();
  if (!entries.empty()) out.blocks.push_back({.checkpoint = std::move(entries)});
}

// The latest copy's hides the others', even if it has been released.
void Reading::TakeCheckpoint(const Source& source, frame::SpoolBlocks& out) {
  const mailbox::SpoolBlock& block = *source.block;
  const std::pair association(block.association.id, block.association.tags());
  if (std::exchange(last_checkpoint_, association) == association) return;
  if (!opened_.is_fork && released_.Has(block, 0)) return;
  out.blocks.push_back(block);
  output_ += SizeOf(block);
}

void Reading::TakeMessage(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& message,
                          frame::SpoolBlocks& out) {
  const uint64_t tags = association.tags();
  if (released_.HasMessage(tags, message.tsns.first) || given_messages_.HasMessage(tags, message.tsns.first)) return;
  if (!given_messages_.empty() && given_messages_.messages.front().tags != tags) given_messages_ = {};
  given_messages_.AddMessage(tags, message.tsns);
  BlockFor(association, /*is_message=*/true, out).messages.push_back(message);
  output_ += sctp::Charge(message.message.payload.size());
}

// Names the editions that were read, and not the spools: another machine's copy may have what these lack.
bool Reading::Conclude(frame::SpoolBlocks& out) const {
  out.is_last = true;
  for (const std::vector<Source>* sources : {&sources_, &skipped_}) {
    for (const Source& source : *sources) {
      const Spool* const spool = collection_.Find(source.id);
      if (spool == nullptr && source.is_leftover) continue;
      if (spool == nullptr || spool->serial != source.serial) return false;
      if (spool->index.is_leftover()) continue;
      out.spools.push_back(opened_.is_fork ? DigestOf(Mark::kForkRead, source.id) : spool->index.Edition());
    }
  }
  return true;
}

bool Reading::IsDamaged() const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    const Spool* const spool = collection_.Find(source.id);
    return spool != nullptr && spool->index.is_damaged();
  });
}

}  // namespace hitless::spool
