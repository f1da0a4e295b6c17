#include "mailbox/disputes.h"

#include <fmt/core.h>

#include "mailbox/aside_queue.h"
#include "mailbox/vouchers.h"
#include "sctp/engine.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {

void Disputes::OnLaterState(const std::string& application, const frame::Attach& attach) {
  Add(application, "later state than this node holds", Proves(attach, application));
}

void Disputes::OnLineageEnded(const std::string& application, const frame::LineageVoucher& successor,
                              std::span<const sctp::Secret> keys, const std::string& pair) {
  const auto has_sealed_it = [&](const sctp::Secret& key) {
    return SealsMatch(successor.seal, SealOf(successor, key, pair));
  };
  const bool proven = successor.ShowsEndOf(service_.lineage) && std::ranges::any_of(keys, has_sealed_it);
  if (proven && successor.lineage.cluster_id == service_.lineage.cluster_id)
    later_lineage_began_ = std::max(later_lineage_began_, successor.lineage.first_epoch);
  Add(application, "the end of this node's lineage", proven);
}

// A voucher has passed the gate, so every sound copy of the mailbox has got as far.
bool Disputes::Proves(const frame::Attach& attach, const std::string& application) const {
  const Position& position = service_.store.PositionOf(application);
  const frame::MailboxVoucher& voucher = attach.voucher;
  const RequestNumber last_request = position.LastRequestOf(attach.worker, attach.instance, voucher.generation);
  const bool ahead = voucher.offered > position.offered || voucher.maybe_seen > position.maybe_seen ||
                     voucher.accepted > last_request || voucher.generation > position.generation;
  const sctp::Secret& secret = service_.associations.secret();
  return ahead && SealsMatch(voucher.seal, SealOf(voucher, secret, application, attach.instance, attach.worker));
}

void Disputes::Add(const std::string& application, std::string_view what, bool proven) {
  if (proven) is_believed_ = true;
  if (!disputers_.try_emplace(application, AssociationId{}).second) return;
  log_.Write(Severity::kAlarm, "stale_state",
             fmt::format("Application '{}' {} that it has seen {}.", application, proven ? "proves" : "says", what));
}

void Disputes::BelieveIfUnanimous(const std::set<std::string>& disputing, const std::set<std::string>& configured) {
  const auto disputes = [&](const std::string& application) { return disputing.contains(application); };
  const auto its_owner_disputes = [&](const auto& named_mailbox) {
    return disputes(named_mailbox.first) || AsideQueue::IsMailboxOfOne(named_mailbox.first);
  };
  is_believed_ |= !disputing.empty() && std::ranges::all_of(service_.store.mailboxes(), its_owner_disputes) &&
                  std::ranges::all_of(configured, disputes);
}

// A disputer may be right, so its next instance must hear that messages may be missing.
bool Disputes::EndAssociations() {
  constexpr int kStepsPerTurn = 128;
  if (is_believed_) return false;
  for (auto& [application, last] : disputers_) {
    for (int step = 0; last; ++step) {
      if (step == kStepsPerTurn) return true;
      last = service_.associations.NextAfter(*last);
      if (last && service_.associations.SendingOf(*last).value().application == application) {
        service_.engine.AbortInDoubt(*last);
      }
    }
  }
  return false;
}

}  // namespace hitless::mailbox
