#include "mailbox/checkpoints.h"

#include "base/codec.h"

namespace hitless::mailbox {

void Checkpoints::Set(const AssociationCheckpoint& checkpoint) {
  Settle();
  Overwrite(checkpoint);
}

void Checkpoints::Overwrite(const AssociationCheckpoint& checkpoint) {
  Value* const value = Find(checkpoint.association);
  if (!value || value->size() != checkpoint.bytes.size()) return Resize(checkpoint);
  std::copy(checkpoint.bytes.begin(), checkpoint.bytes.end(), value->begin());
}

void Checkpoints::Resize(const AssociationCheckpoint& checkpoint) {
  const auto& [id, bytes] = checkpoint;
  Group& group = Find(id) ? *groups_.Find(GroupOf(id)) : groups_.Add(GroupOf(id), std::make_unique<Group>());
  bytes_ = bytes_ - Find(id)->size() + bytes.size();
  Value(bytes.begin(), bytes.end()).swap(*Find(id));
  bytes.empty() ? void(ids_.erase(id)) : void(ids_.insert(id));
  uint64_t& present = present_[id.value / 64];
  present = (present & ~(uint64_t{1} << id.value % 64)) | uint64_t{!bytes.empty()} << id.value % 64;
  if (present == 0) present_.erase(id.value / 64);
  if (std::ranges::all_of(group, &Value::empty)) groups_.Erase(GroupOf(id));
}

std::shared_ptr<const ByteBuffer> Checkpoints::Replace(std::span<const AssociationCheckpoint> checkpoints) {
  if (checkpoints.empty()) return nullptr;
  ByteBuffer& encoded = *unsettled_.emplace_back(std::make_shared<ByteBuffer>());
  size_t size = 0;
  for (const AssociationCheckpoint& each : checkpoints) size += EncodedSize(each);
  encoded.reserve(size);
  for (const AssociationCheckpoint& each : checkpoints) Encoder{encoded}(each);
  return unsettled_.back();
}

// In two passes, so that the cache fetches them all at once.
void Checkpoints::Settle() {
  std::vector<AssociationCheckpoint> all;
  for (const std::shared_ptr<ByteBuffer>& encoded : unsettled_) {
    all.clear();
    for (Decoder decoder(*encoded); !decoder.rest().empty();) {
      decoder(all.emplace_back());
      PrefetchForWriting(Find(all.back().association));
    }
    ByteBuffer replaced;
    replaced.reserve(encoded->size());
    for (const AssociationCheckpoint& each : all) {
      Encoder{replaced}(AssociationCheckpoint{each.association, Of(each.association)});
      Overwrite(each);
    }
    *encoded = std::move(replaced);
  }
  unsettled_.clear();
}

void Checkpoints::Undo(ByteView replaced) {
  HITLESS_ASSERT(unsettled_.empty());
  std::vector<AssociationCheckpoint> earlier;
  for (Decoder decoder(replaced); !decoder.rest().empty();) decoder(earlier.emplace_back());
  for (; !earlier.empty(); earlier.pop_back()) Set(earlier.back());
}

bool operator==(const Checkpoints& a, const Checkpoints& b) {
  return a.ids_ == b.ids_ &&
         std::ranges::all_of(a.ids_, [&](AssociationId id) { return std::ranges::equal(a.Of(id), b.Of(id)); });
}

}  // namespace hitless::mailbox
