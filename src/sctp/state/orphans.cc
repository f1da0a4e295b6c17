#include "sctp/state/orphans.h"

#include "sctp/types/config.h"

namespace hitless::sctp {
namespace {

// Version 2.0.0 keeps no more than this.
constexpr size_t kOrphanedBytesInFact = 2 * kMaxMessageSize;
constexpr size_t kOrphanedAssociationsInFact = 256;
constexpr size_t kChargeOfOrphanedAssociation = 512;

size_t ChargeOf(const Orphans::OfAssociation& orphans) {
  size_t bytes = 0;
  for (const Orphans::Fragment& fragment : orphans.fragments) bytes += Charge(fragment.chunk.payload.size());
  return bytes;
}

}  // namespace

void Orphans::Add(const std::string& application, const AssociationInfo& info, const ReassemblyQueue& held) {
  std::vector<Fragment> fragments;
  size_t bytes = 0;
  for (const auto& [tsn, chunk] : held.chunks()) {
    if (bytes + Charge(chunk.payload.size()) > kOrphanedBytesInFact) {
      Add({application, info, std::exchange(fragments, {})});
      bytes = 0;
    }
    bytes += Charge(chunk.payload.size());
    fragments.push_back({tsn, chunk});
  }
  Add({application, info, std::move(fragments)});
}

void Orphans::Add(OfAssociation orphans) {
  bytes_ += kChargeOfOrphanedAssociation + ChargeOf(all_.emplace_back(std::move(orphans)));
  for (; bytes_ > kMostBytes; all_.pop_front(), ++dropped_)
    bytes_ -= kChargeOfOrphanedAssociation + ChargeOf(all_.front());
}

std::deque<Orphans::OfAssociation>::const_iterator Orphans::FirstOfNewest() const {
  auto first = all_.end();
  for (size_t count = 0, bytes = 0; first != all_.begin() && count < kOrphanedAssociationsInFact; ++count, --first) {
    bytes += ChargeOf(*(first - 1));
    if (bytes > kOrphanedBytesInFact) break;
  }
  return first;
}

const Orphans::OfAssociation* Orphans::NextToRestate(uint64_t& restated) const {
  restated = std::max(restated, dropped_);
  const auto older = static_cast<size_t>(FirstOfNewest() - all_.begin());
  return restated - dropped_ < older ? &all_[restated++ - dropped_] : nullptr;
}

}  // namespace hitless::sctp
