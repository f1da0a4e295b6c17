#include "node/retiree.h"

#include "base/overloaded.h"
#include "node/spent.h"

namespace hitless::node {

Retiree::Retiree(Context& context, Replica& replica) : context_(context), log_(replica) {
  if (!context_.membership.salvaging()) return;
  context_.environment.Write(Severity::kAlarm, "salvaging",
                             "This node's state may be old or incomplete, so it resumes no association. Applications "
                             "get what it has, and are told that messages may be missing.");
  const pair::Provenance& provenance = context_.membership.provenance();
  log_.Record(mailbox::Salvaged{provenance.own, provenance.shared, provenance.superseded,
                                SpentIn(replica.mailboxes, provenance.outrun_by),
                                DeposedIn(context_.arbiter.record())});
}

std::optional<mailbox::Service> Retiree::Prepare() {
  constexpr size_t kClosesPerTurn = 64;
  Replica& replica = log_.replica();
  if (serving_ || !sctp::CloseSome(replica.associations, log_, kClosesPerTurn, context_.membership.salvaging())) {
    return std::nullopt;
  }
  serving_ = true;
  const pair::Record& term = context_.membership.term();
  journal_.emplace(context_, log_, replication::JournalName{pair::kUnnamedJournal, term.lineage, term.epoch},
                   replication::Position{});
  return mailbox::Service{.lineage = term.lineage,
                          .epoch = term.epoch,
                          .store = replica.mailboxes,
                          .associations = replica.associations,
                          .recorder = log_,
                          .engine = nullptr,
                          .deposed = DeposedIn(context_.arbiter.record())};
}

Instant Retiree::EndTurn() {
  // Without the journal, a crash would at worst offer some deliveries again, flagged.
  if (journal_ && journal_->progress().failed) journal_.reset();

  const Instant now = context_.watch.now();
  gate_.EndTurn(log_.EndTurn(), now);
  if (journal_) journal_->EndTurn();
  const replication::LogIndex committed = journal_ ? journal_->Holds() : log_.latest();
  gate_.Release(committed, now,
                Overloaded{[](const replication::ToPeer&) {},
                           [&](const replication::ToApplication& out) {
                             context_.environment.Send(out.connection, out.frames);
                           }});
  return !serving_ || gate_.CanRelease(committed) || (journal_ && journal_->follower().wants_turn()) ? now : kNever;
}

}  // namespace hitless::node
