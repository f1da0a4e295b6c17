#include "sctp/state/orphans.h"

#include "sctp/types/config.h"

namespace hitless::sctp {
namespace {

// Each snapshot restates them all in one turn.
constexpr size_t kMostOrphanedBytes = 2 * kMaxMessageSize;
constexpr size_t kMostOrphanedAssociations = 256;

size_t ChargeOf(const Orphans::OfAssociation& orphans) {
  size_t bytes = 0;
  for (const Orphans::Fragment& fragment : orphans.fragments) bytes += Charge(fragment.chunk.payload.size());
  return bytes;
}

}  // namespace

void Orphans::Add(const std::string& application, AssociationInfo info, const ReassemblyQueue& held) {
  OfAssociation& added = all_.emplace_back(OfAssociation{application, std::move(info)});
  size_t bytes = 0;
  for (const auto& [tsn, chunk] : held.chunks()) {
    if (bytes + Charge(chunk.payload.size()) > kMostOrphanedBytes) break;
    bytes += Charge(chunk.payload.size());
    added.fragments.push_back({tsn, chunk});
  }
  auto oldest = all_.end() - 1;
  for (size_t kept = 1; oldest != all_.begin() && kept < kMostOrphanedAssociations; ++kept, --oldest) {
    bytes += ChargeOf(*(oldest - 1));
    if (bytes > kMostOrphanedBytes) break;
  }
  all_.erase(all_.begin(), oldest);
}

}  // namespace hitless::sctp
