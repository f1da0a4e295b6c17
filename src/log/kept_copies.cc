#include "log/kept_copies.h"

namespace hitless::log {
namespace {

constexpr size_t kMostCopies = 32;

size_t BytesIn(const Replica& copy) { return copy.associations.inbound_bytes() + copy.associations.outbound_bytes(); }

}  // namespace

void KeptCopies::Keep(std::unique_ptr<Replica> copy) {
  if (!copy->associations.founded()) return;  // It never had a fact.
  HITLESS_ASSERT(copies_.empty() || copies_.back()->lineage == copy->lineage);
  copies_.push_back(std::move(copy));
}

// Each catch-up that is abandoned leaves part of a copy. On a link that is too thin they never stop, and memory must.
std::unique_ptr<Replica> KeptCopies::TakeExcess() {
  if (!IsTooMuch()) return nullptr;
  std::unique_ptr<Replica> oldest_part = std::move(copies_[1]);
  copies_.erase(copies_.begin() + 1);
  return oldest_part;
}

bool KeptCopies::IsTooMuch() const {
  if (copies_.size() < 3) return false;
  return copies_.size() > kMostCopies ||
         bytes() - BytesIn(*copies_.front()) > config_.receive_memory + config_.send_memory;
}

void KeptCopies::ReplaceWith(const Replica& later) {
  HITLESS_RULE(OnlyAWholeCopyReplacesOthers, later.whole);
  for (std::unique_ptr<Replica>& copy : TakeAll()) {
    HITLESS_ASSERT(copy->lineage == later.lineage && copy->epoch <= later.epoch);
    environment_.Dispose(std::move(copy));
  }
}

size_t KeptCopies::bytes() const {
  size_t total = 0;
  for (const auto& copy : copies_) total += BytesIn(*copy);
  return total;
}

}  // namespace hitless::log
