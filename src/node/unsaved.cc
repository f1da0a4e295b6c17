#include "node/unsaved.h"

namespace hitless::node {

void Unsaved::Add(replication::Position position, ByteView facts) {
  if (saved_ && position <= *saved_) return;
  const bool fills_last = !saved_ && !batches_.empty() && batches_.back().bytes < kMostUnsynced;
  Batches& batches = fills_last ? batches_.back() : batches_.emplace_back();
  batches.last = position;
  batches.bytes += facts.size();
  batches.messages.Add(Unreplicated::In(facts));
  if (!saved_ && batches.bytes >= kMostUnsynced) batches_.erase(batches_.begin(), batches_.end() - 1);
}

void Unsaved::OnSaved(replication::Position position) {
  saved_ = position;
  while (!batches_.empty() && batches_.front().last <= position) batches_.pop_front();
}

std::optional<Unreplicated> Unsaved::All() const {
  if (batches_.empty()) return std::nullopt;
  Unreplicated all;
  for (const Batches& batches : batches_) all.Add(batches.messages);
  return all;
}

}  // namespace hitless::node
