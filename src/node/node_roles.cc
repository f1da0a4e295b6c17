// What happens to a node's state and connections when its role changes. When it changes is pair/membership.h's matter.

#include <fmt/core.h>

#include "node/joining.h"
#include "node/node.h"
#include "node/primary.h"

namespace hitless::node {
namespace {

const char* Explain(pair::Reason reason) {
  switch (reason) {
    case pair::Reason::kFirstStart:
      return "the pair's first start";
    case pair::Reason::kTakeover:
      return "a takeover";
    case pair::Reason::kSwitchover:
      return "a planned switchover";
    case pair::Reason::kGaveWay:
      return "the primary giving way to a fitter standby";
    case pair::Reason::kResumed:
      return "a resumption from the WAL";
    case pair::Reason::kColdStart:
      return "a cold start, which inherited no association";
    case pair::Reason::kEnded:
      return "the end of a lineage that nobody could continue";
  }
  return "something that this version does not know";
}

}  // namespace

void Node::ChangeRole(Role former) {
  if (primary()) primary()->engine().SetDealing(false);
  const Instant now = context_.watch.now();
  if (role() != former) AnnounceRole(former);
  const Side standbys = role() == Role::kPrimary ? Other(context_.config.pair.side) : context_.config.pair.side;
  context_.steering.OnRoleChanged(role(), context_.membership.term().reason,
                                  context_.verdict.ReachesAllPeers(standbys));
  if (role() == Role::kPrimary) context_.peers.Inherit(context_.verdict.of(standbys));
  // What the host has yet to send is of an epoch that is over, even if we were only to forward it. The fence keeps it
  // in.
  if (primary() || role() == Role::kPrimary || role() == Role::kJoining)
    context_.environment.SetFence(fence_ = kLongAgo);
  if (primary()) server_.Withdraw(now);

  const Replica* const copy = replica_->associations.founded() ? replica_.get() : nullptr;
  switch (role()) {
    case Role::kJoining:
      if (former == Role::kPrimary) server_.OnSteppedAside(replica_->lineage);
      if (const auto end = context_.membership.PollEnd()) SpoolCopies(*end);
      context_.membership.has_remains() ? StopWork() : DiscardState();
      break;
    case Role::kCatchingUp:
      if (former != Role::kStandby) BeginCatchingUp();  // One that was demoted goes on from its place in the log.
      break;
    case Role::kStandby:
      if (former == Role::kPrimary) BecomeStandby();
      break;
    case Role::kPrimary:
      BecomePrimary(former);
      break;
  }
  if (copy) CheckCopyIsKept(copy, former);
}

void Node::CheckCopyIsKept(const Replica* copy, Role former) const {
  if (former == Role::kJoining && role() == Role::kCatchingUp) {
    HITLESS_RULE(CatchUpKeepsTheEarlierCopy, !kept_.empty() && kept_.copies().back().get() == copy);
  } else if (former == Role::kStandby && role() == Role::kCatchingUp) {
    HITLESS_RULE(DemotedStandbyKeepsItsCopy, replica_.get() == copy);
  } else if (former != Role::kJoining) {
    HITLESS_RULE(DeposedNodeKeepsItsCopy, replica_.get() == copy);
  }
}

void Node::BecomePrimary(Role former) {
  const bool resuming = former == Role::kJoining && context_.membership.term().reason == pair::Reason::kResumed;
  if (former == Role::kJoining && !resuming) DiscardState();
  context_.counters.takeovers += former == Role::kStandby;

  if (standby()) context_.load.Inherit(context_.watch.now(), standby()->packets_per_second());
  Standby::Legacy legacy = standby() ? TakeWork()->AsStandby()->Promote() : Standby::Legacy{};
  context_.link.CloseAllBut(legacy.session);
  work_ = std::make_unique<Primary>(context_, *local_, std::move(legacy));
  if (resuming) kept_.ReplaceWith(*replica_);
  if (former == Role::kJoining && !resuming) {
    // A new lineage has the level of the last one, unless the mate has gone back to an earlier version since.
    const pair::Mate& mate = context_.mate;
    primary()->log().RaiseFormat(mate.alive() ? std::min(former_format_, mate.format()) : former_format_);
  }
  server_.Serve(context_.watch.now(), primary()->service());
}

void Node::BecomeStandby() {
  std::unique_ptr<Work> former = TakeWork();
  Primary::HandedOver handed_over = former->AsPrimary()->HandOver();
  work_ = std::make_unique<Standby>(context_, *local_, handed_over.session);
  standby()->SetMissed(std::move(handed_over.unprocessed));
  standby()->SetUnreplicated(std::move(handed_over.unreplicated));
  context_.environment.Dispose(std::move(former));  // The successor is waiting for this turn to end.
  context_.link.CloseAllBut(standby()->session());
}

std::unique_ptr<Replica> Node::ReplaceCopy(std::unique_ptr<Replica> next) {
  if (replica_->whole) former_format_ = replica_->format;
  local_ = std::make_unique<LocalLog>(context_.log, *next);
  return std::exchange(replica_, std::move(next));
}

std::unique_ptr<Work> Node::TakeWork() {
  context_.load.OnRoleChanged();
  return std::exchange(work_, std::make_unique<Joining>(context_));
}

void Node::StopWork() {
  PacketQueue missed = TakeWork()->TakeMissed();
  work_ = std::make_unique<Joining>(context_, std::move(missed));
  context_.link.CloseAllBut(std::nullopt);
}

void Node::BeginCatchingUp() {
  PacketQueue missed = work_->TakeMissed();
  kept_.Keep(ReplaceCopy(std::make_unique<Replica>()));
  ShedExcessCopies();
  if (kept_.empty()) EraseWal();  // Nothing could be read from it.
  work_ = std::make_unique<Standby>(context_, *local_, std::nullopt, kept_.copies());
  standby()->SetMissed(std::move(missed));
}

// Reuse moves payloads from copy to copy, so any of them may have the only second copy of a message.
void Node::ShedExcessCopies() {
  while (std::unique_ptr<Replica> copy = kept_.TakeExcess()) {
    context_.environment.Write(
        Severity::kAlarm, "partial_copy_dropped",
        "Catch-ups keep failing, and there is no room in memory for all that they have left. Check the link.");
    if (context_.mate.node_status().has_whole_wal) {
      context_.environment.Dispose(std::move(copy));
    } else {
      std::vector<Spooler::Ended> one;
      one.push_back({.copy = std::move(copy), .provisional = true});
      spooler_.Keep(std::move(one), context_.log.first_segment, Spooler::Source::kMemory);
    }
  }
}

void Node::EraseWal() {
  const bool has_copy = !kept_.empty() || replica_->associations.founded();
  const bool is_disk_required = standby() == nullptr || standby()->disk().writes();
  std::optional<Permit> permit = PermitRemoval(proof::CopiesSaved{has_copy});
  if (!permit) permit = PermitRemoval(proof::MemoryInstead{is_disk_required, replica_->whole});
  HITLESS_RULE(WalOutlastsKeptCopies, permit.has_value());
  local_->EraseWal(*permit);
}

void Node::SpoolCopies(pair::LineageEnd end) {
  HITLESS_ASSERT(!primary() && !standby());
  if (end.lineage_lives && stopping()) {
    context_.environment.Write(Severity::kWarning, "saving",
                               "No mate is known to go on with this node's copy, so it goes to the spool first.");
  } else if (end.lineage_lives) {
    context_.environment.Write(
        Severity::kWarning, "displaced",
        "Another machine holds this side. This node's old copy goes to the spool, in case the later ones are lost.");
  } else {
    context_.environment.Write(
        Severity::kAlarm, "lineage_ended",
        "Nobody can continue the associations that this node has a copy of. What is left of them goes to the spool.");
  }
  if (!end.lineage_lives) context_.revealed.OnEnded(replica_->lineage);
  const size_t held = copies().size();
  std::vector<Spooler::Ended> ended;
  for (std::unique_ptr<Replica>& copy : kept_.TakeAll()) ended.push_back({std::move(copy), false, end.lineage_lives});
  const bool exact = end.exact && !replica_->associations.was_resumed();  // It lacks whatever that WAL had lost.
  const bool recovered = local_->is_as_recovered();
  ended.push_back({ReplaceCopy(std::make_unique<Replica>()), exact, end.lineage_lives, end.no_successor});
  for (const Spooler::Ended& each : ended) {
    const std::optional<uint64_t> index = end.epoch_ends.Of(each.copy->epoch);
    if (index && each.copy->whole) each.copy->mailboxes.SettleCommits(*index);
    if (index) each.copy->named_commits.Settle({each.copy->epoch, *index});
  }
  HITLESS_RULE(EveryCopyIsSpooled, ended.size() == held);
  spooler_.Keep(std::move(ended), context_.log.next_segment,
                recovered ? Spooler::Source::kWal : Spooler::Source::kMemory);
}

void Node::DiscardState() {
  HITLESS_ASSERT(kept_.empty());
  struct Garbage {
    std::unique_ptr<Replica> replica;  // first, so that it is destroyed last
    std::unique_ptr<LocalLog> local;
    std::unique_ptr<Work> work;
  };
  context_.link.CloseAllBut(std::nullopt);
  EraseWal();
  std::unique_ptr<LocalLog> local = std::move(local_);
  context_.environment.Dispose(
      std::make_shared<Garbage>(Garbage{ReplaceCopy(std::make_unique<Replica>()), std::move(local), TakeWork()}));
}

void Node::AnnounceRole(Role former) {
  ++context_.counters.role_changes;
  context_.environment.ReportRole(role());
  const std::optional<pair::Record>& record = context_.arbiter.record();
  const std::string epoch =
      record ? fmt::format(" Epoch {} began with {}.", record->epoch.value, Explain(record->reason)) : "";
  const bool routine = role() == Role::kStandby || role() == Role::kCatchingUp;
  context_.environment.Write(routine ? Severity::kInfo : Severity::kWarning, "role_changed",
                             fmt::format("Now {}, was {}.{}", ToString(role()), ToString(former), epoch));
}

}  // namespace hitless::node
