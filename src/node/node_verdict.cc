// What a node measures for the verdict, and what it does for the probes.

#include "node/node.h"
#include "node/primary.h"
#include "node/standby.h"

namespace hitless::node {

using pair::Check;

void Node::UpdateVerdict() {
  pair::Findings findings;
  if (!context_.config.pair.single) {
    findings.Set(Check::kDisk, disk_trial_.finding());
    if (primary()) findings.Note(Check::kLinkRate, !primary()->link_is_too_slow());
    findings.Note(Check::kUnsavedSpool, !spooler_.has_single_copy());
    findings.Note(Check::kUnsavedReads, !has_unsaved_reads_);
  }
  self_test_.Conclude({.findings = std::move(findings),
                       .why_out_of_sync = context_.membership.WhyOutOfSync(standby() && standby()->linked()),
                       .is_primary = primary() != nullptr,
                       .associations = store().associations()},
                      [this](AssociationId after, size_t limit) { return Describe(after, limit); });
}

void Node::SendProbe(const sctp::Datagram& probe) {
  context_.environment.SendPacket(probe);
  ++context_.counters.probes_sent;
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

void Node::TellOfHealth(pair::NodeStatus& status) {
  self_test_.OnShutWindows(primary() ? primary()->engine().peers_with_shut_windows() : 0);
  self_test_.FillIn(status, primary() != nullptr);
}

// By the primary alone, so that the two nodes' counts add up to the pair's.
void Node::CountUnprotectedTime() {
  const AwakeTime awake = context_.watch.awake();
  const Duration passed = awake - std::exchange(protection_counted_at_, awake);
  using enum health::Verdict::Standing;
  const health::Verdict::Standing standing = context_.config.pair.single ? kProtected : context_.verdict.standing();
  Counters& counters = context_.counters;
  if (primary() && standing == kUnprotected) counters.unprotected += passed;
  counters.protected_for = primary() && standing == kProtected ? counters.protected_for + passed : 0s;
}

}  // namespace hitless::node
