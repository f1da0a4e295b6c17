#include "core/peer_budgets.h"

namespace hitless::client {

bool PeerBudgets::SetTerms(const frame::Attached& attached) {
  send_memory_ = attached.send_memory;
  if (std::exchange(terms_, attached.peers) == attached.peers) return false;
  budgets_.clear();
  return true;
}

std::shared_ptr<PeerBudgets::Budget> PeerBudgets::Open(const IpAddress& address, bool is_dialled) {
  if (budgets_.size() >= sweep_at_size_) {
    absl::erase_if(budgets_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_size_ = 2 * budgets_.size() + 1;
  }
  const auto named = std::ranges::find_if(terms_.named, [&](const frame::PeerTerms::Named& peer) {
    return std::ranges::any_of(peer.networks, [&](const IpNetwork& network) { return network.Contains(address); });
  });
  const bool has_name = named != terms_.named.end();
  std::weak_ptr<Budget>& known = budgets_[has_name ? named->networks.front().address : address];
  std::shared_ptr<Budget> budget = known.lock();
  const auto usual = is_dialled && terms_.dials_backends ? std::nullopt : terms_.send_memory;
  if (!budget) known = budget = std::make_shared<Budget>(Budget{has_name ? named->send_memory : usual});
  return budget;
}

}  // namespace hitless::client
