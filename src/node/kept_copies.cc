#include "node/kept_copies.h"

namespace hitless::node {

void KeptCopies::Keep(std::unique_ptr<Replica> copy) {
  if (!copy->associations.founded()) return;  // It never had a fact.
  HITLESS_ASSERT(copies_.empty() || copies_.back()->lineage == copy->lineage);
  copies_.push_back(std::move(copy));
}

void KeptCopies::ReplaceWith(const Replica& later) {
  HITLESS_ASSERT(later.whole);
  for (std::unique_ptr<Replica>& copy : TakeAll()) {
    HITLESS_ASSERT(copy->lineage == later.lineage && copy->epoch <= later.epoch);
    environment_.Dispose(std::move(copy));
  }
}

size_t KeptCopies::bytes() const {
  size_t total = 0;
  for (const auto& copy : copies_) total += copy->associations.inbound_bytes() + copy->associations.outbound_bytes();
  return total;
}

}  // namespace hitless::node
