#include "cli/spool_filter.h"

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

// A WAL that was put back can pass for the last state, so a copy that has got further in any respect is not older.
bool IsOlder(const spool::Index& copy, const spool::Index& later) {
  const mailbox::SpoolSummary& then = copy.head->summary;
  const mailbox::SpoolSummary& at_end = later.head->summary;
  if (copy.head->branch != later.head->branch || then.last > at_end.last || then.last_request > at_end.last_request)
    return false;
  if (copy.label.epoch != later.label.epoch) return copy.label.epoch < later.label.epoch;
  return at_end.exact || (copy.head->index != 0 && copy.head->index < later.head->index);
}

// Whether all that the older copy has beyond the later one was dealt with in between.
bool Supersedes(const spool::Index& later, const spool::Index& older) {
  const std::string& application = older.label.application;
  if (later.label.application != application || later.label.lineage != older.label.lineage) return false;
  const bool is_whole = later.is_whole() && later.head->lacks_through == mailbox::DeliveryNumber{};
  if (!is_whole || older.head->is_salvaged || !IsOlder(older, later)) return false;
  if (later.head->summary.exact) return true;
  if (mailbox::RetainedReads::IsMailboxOfOne(application)) return false;
  // A stale primary may have gone on taking messages from peers, so an application's own spool needs an exact copy.
  return mailbox::AsideQueue::IsMailboxOfOne(application);
}

}  // namespace

bool SpoolFilter::LeavesOut(const mailbox::SpoolBlock& block, size_t item) const {
  return released_.Has(block, item) || (last_state_ && !last_state_->Has(block, item));
}

bool SpoolFilter::LeavesOutFragments(const mailbox::SpoolBlock& block) const {
  return !block.fragments.empty() && released_.HasMessage(block.association.tags(), block.fragments.front().tsn);
}

SpoolFilters::SpoolFilters(const host::Config& config, spool::Folder& folder, std::vector<spool::Index> spools)
    : folder_(folder), spools_(std::move(spools)), has_gateway_answered_(AddGatewaysReleases(config, releases_)) {
  for (const spool::Index& index : spools_) {
    if (!index.head) continue;
    for (const mailbox::ReleasedNames& names : index.head->releases)
      AddNames(index.label.application, names, releases_);
  }
}

SpoolFilter SpoolFilters::For(const spool::Index& index) const {
  return {spool::ReleaseFilter(releases_, index.label), LastStateAfter(index)};
}

std::optional<spool::ReleaseFilter> SpoolFilters::LastStateAfter(const spool::Index& older) const {
  if (!older.head || older.head->summary.exact) return std::nullopt;
  const auto last = std::find_if(spools_.rbegin(), spools_.rend(),
                                 [&](const spool::Index& other) { return Supersedes(other, older); });
  if (last == spools_.rend()) return std::nullopt;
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
