// How the server treats an application which says that it has seen more of the lineage than this node holds.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"
#include "mailbox/vouchers.h"
#include "sctp/engine.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {

void Server::OnLineageEnded(Connection& connection, const frame::LineageEnded& ended) {
  const bool proven = Proves(ended);
  if (const Lineage& later = ended.successor.lineage; proven && later.cluster_id == service_->lineage.cluster_id)
    later_lineage_began_ = std::max(later_lineage_began_, later.first_epoch);
  OnDispute(connection, "the end of this node's lineage", proven);
}

bool Server::Proves(const frame::LineageEnded& ended) const {
  const auto has_sealed_it = [&](const sctp::Secret& key) {
    return SealsMatch(ended.successor.seal, SealOf(ended.successor, key, pair_));
  };
  return ended.successor.ShowsEndOf(service_->lineage) && std::ranges::any_of(keys_, has_sealed_it);
}

// A voucher has passed the gate, so every sound copy of the mailbox has got as far.
bool Server::Proves(const frame::Attach& attach, const std::string& application) const {
  const Position& position = service_->store.PositionOf(application);
  const frame::MailboxVoucher& voucher = attach.voucher;
  const RequestNumber last_request = position.LastRequestOf(attach.worker, attach.instance, voucher.generation);
  const bool ahead = voucher.offered > position.offered || voucher.maybe_seen > position.maybe_seen ||
                     voucher.accepted > last_request || voucher.generation > position.generation;
  const sctp::Secret& secret = service_->associations.secret();
  return ahead && SealsMatch(voucher.seal, SealOf(voucher, secret, application, attach.instance, attach.worker));
}

// An application may be lying. Its word ends the lineage only if a voucher bears it out, or if no application is left
// that it could wrong. Otherwise it ends only that application's associations, and is not served on that connection.
void Server::OnDispute(Connection& connection, std::string_view what, bool proven) {
  connection.disputes = true;
  if (proven) saw_later_state_ = true;
  if (!disputers_.try_emplace(connection.application, AssociationId{}).second) return;
  log_.Write(Severity::kAlarm, "stale_state",
             fmt::format("Application '{}' {} that it has seen {}.", connection.application, proven ? "proves" : "says",
                         what));
}

bool Server::DoAllDispute() const {
  std::set<std::string_view> disputing;
  for (const auto& [id, connection] : connections_) {
    if (connection->disputes) disputing.insert(connection->application);
  }
  const auto disputes = [&](const std::string& application) { return disputing.contains(application); };
  const auto its_owner_disputes = [&](const auto& named_mailbox) {
    return disputes(named_mailbox.first) || AsideQueue::IsMailboxOfOne(named_mailbox.first);
  };
  return !disputing.empty() && std::ranges::all_of(service_->store.mailboxes(), its_owner_disputes) &&
         std::ranges::all_of(ConfiguredApplications(), disputes);
}

// It may be right, so its next instance must hear that messages may be missing. Returns whether more are left.
bool Server::EndDisputersAssociations() {
  constexpr int kStepsPerTurn = 128;
  for (auto& [application, last] : disputers_) {
    for (int step = 0; last; ++step) {
      if (step == kStepsPerTurn) return true;
      last = service_->associations.NextAfter(*last);
      if (last && service_->associations.SendingOf(*last).value().application == application) {
        service_->engine.AbortInDoubt(*last);
      }
    }
  }
  return false;
}

}  // namespace hitless::mailbox
