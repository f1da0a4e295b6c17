// What a node measures of its own machine, and how the primary makes the pair's verdict of both machines' findings.

#include <fmt/core.h>

#include "node/node.h"
#include "node/primary.h"
#include "node/standby.h"

namespace hitless::node {

using pair::Check;

// The checks that need no comparison with the mate.
pair::Findings Node::Measure() const {
  pair::Findings findings;
  const pair::Config& config = context_.config.pair;
  if (config.single) return findings;
  self_test_.Measure(findings);
  findings.Set(Check::kDisk, self_test_.disk().finding());
  if (primary()) findings.Note(Check::kLinkRate, !primary()->link_is_too_slow());
  findings.Note(Check::kUnsavedSpool, !spooler_.has_single_copy());
  findings.Note(Check::kUnsavedReads, !has_unsaved_reads_);
  findings.Note(Check::kArbiter, !context_.arbiter.lost(), context_.arbiter.silence(),
                context_.arbiter.longest_unseen_loss());
  return findings;
}

// The last word of a mate that is silent, or not in the record, shows nothing of the present.
pair::Verdict Node::Judge(std::optional<std::string> why_out_of_sync) const {
  const Side self = context_.config.pair.side;
  std::array<pair::Findings, 2> findings;
  findings[Index(self)] = findings_;
  if (self_test_.IsPaired() && context_.mate.alive()) {
    findings[Index(Other(self))] = context_.mate.node_status().findings;
    self_test_.Compare(findings);
  }
  return {self, std::move(why_out_of_sync), std::move(findings)};
}

// A standby repeats its primary's verdict.
void Node::UpdateVerdict() {
  findings_ = Measure();
  std::optional<std::string> why_out_of_sync = context_.membership.WhyOutOfSync(standby() && standby()->linked());
  const pair::NodeStatus& mate = context_.mate.node_status();
  const bool follows = role() == Role::kStandby && self_test_.IsPaired() && context_.mate.alive();
  if (primary()) {
    context_.verdict = Judge(std::move(why_out_of_sync));
  } else if (follows && mate.verdict) {
    context_.verdict = *mate.verdict;
    if (why_out_of_sync) context_.verdict.Doubt(*std::move(why_out_of_sync));
  } else {
    context_.verdict = {Other(context_.config.pair.side), why_out_of_sync.value_or("the roles are changing"), {}};
  }
  ExposureCount& exposure = self_test_.exposure();
  if (!primary()) {
    exposure.Assume(mate.exposed_associations);
  } else if (!self_test_.IsPaired()) {
    exposure.Assume(store().associations());
  } else {
    exposure.Step([this](AssociationId after, size_t limit) { return Describe(after, limit); });
  }
  context_.verdict.SetExposedAssociations(exposure.count());
  LogVerdict();
}

void Node::RelayToStandby(const sctp::Datagram& datagram) {
  const std::optional<Session> session = primary() ? primary()->session() : std::nullopt;
  if (session) context_.link.Offer(session->connection, link::Relay{datagram});
}

void Node::Recheck() {
  context_.steering.TryStandby();
  self_test_.AskPeers();
}

bool Node::HasHeardArbiterSince(Instant since) {
  if (context_.verdict.is_unprotected() || context_.arbiter.confirmed_at() >= since) return true;
  context_.arbiter.ReadSoon();
  return false;
}

// A new standby has flaws until its first tests are done, and those are not worth a line in the log.
void Node::LogVerdict() {
  constexpr Duration kLookEvery = 100ms;
  if (context_.watch.AwakeSince(verdict_seen_at_) < kLookEvery) return;
  verdict_seen_at_ = context_.watch.awake();
  if (!context_.verdict.in_sync()) return;
  const std::string flaws = context_.verdict.DescribeFlaws();
  if (std::exchange(flaws_seen_, flaws) != flaws || std::exchange(flaws_logged_, flaws) == flaws) return;
  flaws.empty()
      ? context_.environment.Write(Severity::kInfo, "fit", "Both machines have shown that they could serve.")
      : context_.environment.Write(Severity::kAlarm, "unfit", fmt::format("The standby is in sync, but {}.", flaws));
}

void Node::TellOfHealth(pair::NodeStatus& status) {
  self_test_.OnShutWindows(primary() ? primary()->engine().peers_with_shut_windows() : 0);
  self_test_.FillIn(status);
  if (primary()) {
    status.verdict = context_.verdict;
    status.exposed_associations = context_.verdict.exposed_associations();
  } else {
    status.findings = findings_;
  }
  status.gives_way = self_test_.GivesWay();
}

// By the primary alone, so that the two nodes' counts add up to the pair's.
void Node::CountUnprotectedTime() {
  const AwakeTime awake = context_.watch.awake();
  const Duration passed = awake - std::exchange(protection_counted_at_, awake);
  using enum pair::Verdict::Standing;
  const pair::Verdict::Standing standing = context_.config.pair.single ? kProtected : context_.verdict.standing();
  Counters& counters = context_.counters;
  if (primary() && standing == kUnprotected) counters.unprotected += passed;
  counters.protected_for = primary() && standing == kProtected ? counters.protected_for + passed : 0s;
}

}  // namespace hitless::node
