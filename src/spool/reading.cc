#include "spool/reading.h"

namespace hitless::spool {
namespace {

namespace frame = mailbox::frame;

constexpr size_t kGivenPerAnswer = 512 * kKiB;
constexpr size_t kReadPerAnswer = 8 * kMiB;  // most of which may have been released

// The copies of the earliest branch whose checkpoints are yet to be given. `spools` have the latest first.
std::vector<const Spool*> UnreadFork(const mailbox::Releases& releases, std::span<const Spool* const> spools) {
  const Spool& latest = *spools.front();
  const auto is_unread_fork = [&](const Spool* spool) {
    if (spool->index.is_empty() || spool->index.is_leftover() || !spool->index.head ||
        HeadOf(*spool).branch == HeadOf(latest).branch)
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

Reading::Reading(Collection& collection, const mailbox::Releases& releases, const Selection& selection,
                 RequestNumber accepted)
    : collection_(collection),
      lineage_(selection.given.front()->index.label.lineage),
      released_(releases, selection.given.front()->index.label) {
  const std::vector<const Spool*> fork = UnreadFork(releases, selection.given);
  if (fork.empty()) {
    BeginMerge(selection, accepted);
  } else {
    opened_ = {.summary = HeadOf(*fork.front()).summary, .is_fork = true};
    opened_.summary.exact = false;
    for (const Spool* spool : fork) {
      sources_.push_back({.id = spool->id(), .serial = spool->serial, .blocks = spool->index.blocks.size()});
    }
  }
  RankTables();
}

void Reading::RankTables() {
  for (size_t rank = 0; rank < sources_.size(); ++rank) {
    sources_[rank].table_rank = rank;
    if (rank >= 2) sources_[rank - 2].repeats_table = true;
    const Spool& spool = *collection_.Find(sources_[rank].id);
    if (!spool.index.is_damaged() && !HeadOf(spool).is_partial) return;
  }
}

void Reading::BeginMerge(const Selection& selection, RequestNumber accepted) {
  opened_.summary = HeadOf(*selection.given.front()).summary;
  opened_.damaged = selection.is_damaged;
  // A WAL that was put back can pass for the last, but not with a reader that has seen more.
  opened_.summary.exact = opened_.summary.exact && !opened_.damaged && accepted <= opened_.summary.last_request;
  for (const Spool* spool : selection.given) {
    sources_.push_back({.id = spool->id(),
                        .serial = spool->serial,
                        .start = StartOf(*spool, selection.given),
                        .blocks = spool->index.blocks.size()});
    const mailbox::SpoolCount count = spool->index.Unreleased();
    opened_.unreleased.messages += count.messages;
    opened_.unreleased.sends += count.sends;
  }
  for (const Spool* spool : selection.superseded) superseded_.push_back(DigestOf(Mark::kRead, spool->id()));
  for (const SpoolId id : selection.replaced) superseded_.push_back(DigestOf(Mark::kRead, id));
  consumed_by_id_ = selection.ConsumedInPartialCopies();
  given_sends_.insert(consumed_by_id_.items.begin(), consumed_by_id_.items.end());
  const Origin* const origin = selection.FinalCommits();
  if (origin == nullptr) return;
  committed_messages_.messages = origin->last_committed.messages;
  given_sends_.insert(origin->last_committed.items.begin(), origin->last_committed.items.end());
  if (selection.whole->index.cursor.before != Place{}) return;  // They may be behind that.
  opened_.unreleased.messages -= std::min(opened_.unreleased.messages, origin->last_committed_count.messages);
  opened_.unreleased.sends -= std::min(opened_.unreleased.sends, origin->last_committed_count.sends);
}

std::optional<frame::SpoolBlocks> Reading::Next() {
  frame::SpoolBlocks out;
  work_ = output_ = 0;
  while (!out.is_last && output_ < kGivenPerAnswer && work_ < kReadPerAnswer) {
    if (!std::ranges::all_of(sources_, std::bind_front(&Reading::Fill, this))) return std::nullopt;
    if (Source* const first = FirstInOrder()) {
      Take(*first, out);
    } else {
      Conclude(out);
    }
  }
  out.damaged = opened_.damaged;
  return out;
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
  if (spool == nullptr || spool->serial != source.serial) return false;
  while (!source.block) {
    // Another copy may make up for new damage. To pass over it now would give those messages after later ones.
    if (spool->index.blocks.size() < source.blocks && !opened_.damaged) return false;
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
  const sctp::Tsn first = message.tsns.first;
  if (released_.HasMessage(association, first) || committed_messages_.HasMessage(tags, first)) return;
  if (given_messages_.HasMessage(tags, first) || consumed_by_id_.HasMessage(association.id.value, first)) return;
  if (!given_messages_.empty() && given_messages_.messages.front().tags != tags) given_messages_ = {};
  given_messages_.AddMessage(tags, message.tsns);
  BlockFor(association, /*is_message=*/true, out).messages.push_back(message);
  output_ += sctp::Charge(message.message.payload.size());
}

// Names the editions that were read, and not the spools: a machine that was given up may have what these lack.
void Reading::Conclude(frame::SpoolBlocks& out) const {
  out.is_last = true;
  out.spools = superseded_;
  for (const Source& source : sources_) {
    out.spools.push_back(opened_.is_fork ? DigestOf(Mark::kForkRead, source.id)
                                         : collection_.Find(source.id)->index.Edition());
  }
}

}  // namespace hitless::spool
