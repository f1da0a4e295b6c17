#include "cli/spool_filter.h"

#include <ranges>

#include "cli/pair.h"
#include "mailbox/aside_queue.h"
#include "mailbox/retained_reads.h"

namespace hitless::cli {
namespace {

void AddNames(const std::string& application, const mailbox::ReleasedNames& names, mailbox::Releases& releases) {
  for (mailbox::ReleasedNames& piece : names.Split()) {
    const uint64_t sequence = releases.last() + 1;
    if (releases.Apply(
            mailbox::SpoolReleased{.sequence = sequence, .application = application, .names = std::move(piece)}))
      std::ignore = releases.Apply(mailbox::ReleasesSettled{sequence});
  }
}

bool AddGatewaysReleases(const host::Config& config, mailbox::Releases& releases) {
  if (config.away) return false;
  for (uint64_t after = 0;;) {
    const Json asked = {{"after", after}};
    const absl::StatusOr<std::string> reply = host::AdminClient::Local(config).Command("/spool/releases", asked.dump());
    if (!reply.ok() || reply->empty()) return reply.ok();
    mailbox::ReleasePieceRestated piece;
    if (!DecodeFields(AsBytes(*reply), piece)) return false;
    if (!piece.awaits) AddNames(piece.application, piece.names, releases);
    after = piece.serial;
  }
}

// No application reads the spools of set-aside messages and of retained reads.
bool IsForOperator(const spool::Index& index) {
  return mailbox::AsideQueue::IsMailboxOfOne(index.label.application) ||
         mailbox::RetainedReads::IsMailboxOfOne(index.label.application);
}

// A WAL that was put back can pass for the last state, so a copy that has got further in any respect is not older.
bool IsOlder(const spool::Index& copy, const spool::Index& later) {
  const mailbox::SpoolSummary& then = copy.head->summary;
  const mailbox::SpoolSummary& at_end = later.head->summary;
  if (copy.head->branch != later.head->branch || then.last > at_end.last || then.last_request > at_end.last_request)
    return false;
  if (copy.label.epoch != later.label.epoch) return copy.label.epoch < later.label.epoch;
  return at_end.exact || (copy.head->index != 0 && copy.head->index < later.head->index);
}

// Of spools for the operator: whether all that the older copy has beyond the later one was dealt with in between.
bool Supersedes(const spool::Index& later, const spool::Index& older) {
  const std::string& application = older.label.application;
  if (later.label.application != application || later.label.lineage != older.label.lineage) return false;
  const bool is_whole = later.is_whole() && later.head->lacks_through == mailbox::DeliveryNumber{};
  if (!is_whole || older.head->is_salvaged || !IsOlder(older, later)) return false;
  return later.head->summary.exact || !mailbox::RetainedReads::IsMailboxOfOne(application);
}

}  // namespace

std::optional<std::vector<mailbox::Seal>> AskForSeals(const host::AdminClient& gateway) {
  const absl::StatusOr<std::string> reply = gateway.Command("/spool/seals", "{}");
  if (!reply.ok()) return std::nullopt;
  std::vector<mailbox::Seal> seals;
  Decoder decoder(AsBytes(*reply));
  decoder(seals);
  return decoder.ok() ? std::optional(std::move(seals)) : std::nullopt;
}

bool ComesBefore(const spool::Index& one, const spool::Index& other) {
  const auto seniority = [](const spool::Index& index) {
    const bool lacks_oldest = index.head && (index.head->is_salvaged || index.head->is_partial);
    return std::tuple(spool::RankOf(index.label.lineage), lacks_oldest, index.stamp(),
                      index.head ? index.head->summary.last : mailbox::DeliveryNumber{}, index.label.id);
  };
  return seniority(one) < seniority(other);
}

bool SpoolFilter::LeavesOut(const mailbox::SpoolBlock& block, size_t item) const {
  if (item < block.messages.size() &&
      consumed_by_id_.HasMessage(block.association.id.value, block.messages[item].tsns.first)) {
    return true;
  }
  return released_.Has(block, item) || (last_state_ && !last_state_->Has(block, item));
}

bool SpoolFilter::LeavesOutFragments(const mailbox::SpoolBlock& block) const {
  return !block.fragments.empty() && released_.HasMessage(block.association.tags(), block.fragments.front().tsn);
}

SpoolFilters::SpoolFilters(const host::Config& config, spool::Folder& folder, std::vector<spool::Index> spools)
    : folder_(folder), has_gateway_answered_(AddGatewaysReleases(config, releases_)) {
  if (!config.away) seals_ = AskForSeals(host::AdminClient::Local(config)).value_or(seals_);
  for (spool::Index& each : spools) {
    const spool::Index& index = spools_.emplace_back(spool::Spool{.index = std::move(each)}).index;
    if (!index.head) continue;
    for (const mailbox::ReleasedNames& names : index.head->releases)
      AddNames(index.label.application, names, releases_);
  }
}

SpoolFilter SpoolFilters::For(const spool::Index& index) const {
  mailbox::Releases dealt_with = releases_;
  mailbox::ReleasedNames by_id;
  if (!IsForOperator(index)) {
    const spool::Selection selection = SelectAmongCopiesOf(index);
    by_id = selection.ConsumedInPartialCopies();
    mailbox::ReleasedNames committed{.items = by_id.items};
    if (const spool::Origin* const origin = selection.FinalCommits()) committed.AddAll(origin->last_committed);
    committed.lineage = index.label.lineage;
    if (!committed.empty()) AddNames(index.label.application, committed, dealt_with);
  }
  return {spool::ReleaseFilter(dealt_with, index.label), LastStateAfter(index), std::move(by_id)};
}

bool SpoolFilters::MayBeStale(const spool::Index& index) const {
  const spool::Spool* const whole = SelectAmongCopiesOf(index).whole;
  if (whole != nullptr && spool::HeadOf(*whole).summary.exact) return false;
  const auto seal = std::ranges::find(seals_, index.label.lineage, &mailbox::Seal::lineage);
  if (seal == seals_.end() || seal->has_given_up) return true;
  const mailbox::Seal::Share* const share = seal->Find(index.label.application);
  const spool::Index* const latest = LatestAfter(index);  // An older copy gives only what that has too.
  const spool::SpoolId given = (latest != nullptr ? *latest : index).label.id;
  if (share == nullptr || std::ranges::count(share->spools, given) == 0) return true;
  const auto is_here = [&](spool::SpoolId id) {
    return id == index.label.id || std::ranges::count(spools_, id, &spool::Spool::id) > 0;
  };
  return !std::ranges::all_of(share->to_be_read(), is_here);
}

spool::Selection SpoolFilters::SelectAmongCopiesOf(const spool::Index& index) const {
  std::vector<const spool::Spool*> copies;
  for (const spool::Spool& each : spools_) {
    const spool::Label& label = each.index.label;
    if (label.application == index.label.application && label.lineage == index.label.lineage &&
        !each.index.is_for_joining())
      copies.push_back(&each);
  }
  return spool::Selection(std::move(copies));
}

const spool::Index* SpoolFilters::LatestAfter(const spool::Index& older) const {
  if (!IsForOperator(older)) {
    const spool::Selection selection = SelectAmongCopiesOf(older);
    const bool is_superseded = std::ranges::count(selection.superseded, older.label.id, &spool::Spool::id) > 0;
    return is_superseded ? &selection.whole->index : nullptr;
  }
  if (!older.head || older.head->summary.exact) return nullptr;
  const auto last = std::find_if(spools_.rbegin(), spools_.rend(),
                                 [&](const spool::Spool& other) { return Supersedes(other.index, older); });
  return last == spools_.rend() ? nullptr : &last->index;
}

std::optional<spool::ReleaseFilter> SpoolFilters::LastStateAfter(const spool::Index& older) const {
  const spool::Index* const last = LatestAfter(older);
  if (last == nullptr) return std::nullopt;
  mailbox::ReleasedNames names{.lineage = last->label.lineage};
  for (const auto& [number, entry] : last->blocks) {
    const std::optional<mailbox::SpoolBlock> block = spool::ReadBlock(folder_, last->label.id, entry.offset);
    if (!block) return std::nullopt;
    for (const mailbox::SpooledMessage& message : block->messages)
      names.AddMessage(block->association.tags(), message.tsns);
    for (const sctp::Send& send : block->sends) names.AddItem(mailbox::DigestOfSend(block->association.id, send));
  }
  mailbox::Releases held;
  AddNames(last->label.application, names, held);
  return spool::ReleaseFilter(held, last->label);
}

}  // namespace hitless::cli
