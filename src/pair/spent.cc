#include "pair/spent.h"

#include <algorithm>
#include <utility>

namespace hitless::pair {
namespace {

// Each step gives up this share of what is left, so that a backlog of millions drains in a few hundred swaps.
constexpr uint64_t kStepsPerBacklog = 16;

auto FindLead(auto& leads, const Lineage& lineage) {
  return std::find_if(leads.begin(), leads.end(), [&](const Lead& lead) { return lead.lineage == lineage; });
}

bool Contains(std::span<const uint64_t> instances, uint64_t instance) {
  return std::find(instances.begin(), instances.end(), instance) != instances.end();
}

// A horizon begins at the last commit, so that a reader that has stopped loses nothing.
std::vector<Horizon> FirstHorizons(std::span<const MailboxProgress> mailboxes, uint64_t least_step) {
  std::vector<Horizon> horizons;
  for (const MailboxProgress& mailbox : mailboxes) {
    if (mailbox.last - mailbox.committed > least_step && horizons.size() < Spent::kMaxHorizons) {
      horizons.push_back({mailbox.key, mailbox.committed, mailbox.last});
    }
  }
  return horizons;
}

// It moves on when half a step is left, so that the swap has mostly landed before it is needed.
void Advance(Horizon& horizon, uint64_t committed, uint64_t least_step) {
  const uint64_t step = std::max(least_step, (horizon.end - std::min(committed, horizon.end)) / kStepsPerBacklog);
  if (committed != horizon.through && committed + step / 2 > horizon.through) horizon.through = committed + step;
}

}  // namespace

uint64_t Lead::SpentThrough(MailboxKey key) const {
  for (const Horizon& horizon : horizons) {
    if (horizon.key == key) return horizon.through;
  }
  return UINT64_MAX;
}

const Lead* Spent::Find(const Lineage& lineage) const {
  const auto found = FindLead(leads, lineage);
  return found == leads.end() ? nullptr : &*found;
}

Lead& Spent::Open(const Lineage& lineage) {
  if (const auto found = FindLead(leads, lineage); found != leads.end()) return *found;
  // The oldest stays: a mate that has been away all along holds that lineage.
  if (leads.size() >= kMaxLeads) leads.erase(leads.begin() + 1);
  return leads.emplace_back(Lead{lineage});
}

void Spent::RunAhead(const Lineage& lineage, Side side, std::span<const MailboxProgress> mailboxes,
                     uint64_t least_step) {
  Lead& lead = Open(lineage);
  std::vector<Horizon>& horizons = lead.horizons;
  if (std::exchange(lead.side, side) != side) horizons = FirstHorizons(mailboxes, least_step);
  for (Horizon& horizon : horizons) {
    for (const MailboxProgress& mailbox : mailboxes) {
      if (mailbox.key == horizon.key) Advance(horizon, mailbox.committed, least_step);
    }
  }
  std::erase_if(horizons, [](const Horizon& horizon) { return horizon.through >= horizon.end; });
}

void Spent::NoteEnd(const Lineage& lineage, const JournalMark& journal) { Open(lineage).journal = journal; }

void Spent::NoteDeposed(std::span<const uint64_t> instances) {
  std::erase_if(deposed, [&](uint64_t instance) { return Contains(instances, instance); });
  deposed.insert(deposed.end(), instances.begin(), instances.end());
  if (deposed.size() > kMaxDeposed) deposed.erase(deposed.begin(), deposed.end() - kMaxDeposed);
}

bool Spent::Covers(const Lineage& lineage, Side side, std::span<const MailboxProgress> mailboxes,
                   std::span<const uint64_t> instances) const {
  const Lead* const lead = Find(lineage);
  const auto is_within = [&](const MailboxProgress& mailbox) {
    return mailbox.committed <= lead->SpentThrough(mailbox.key);
  };
  return lead && lead->side == side && std::all_of(mailboxes.begin(), mailboxes.end(), is_within) &&
         (instances.empty() || Contains(deposed, instances.back()));
}

}  // namespace hitless::pair
