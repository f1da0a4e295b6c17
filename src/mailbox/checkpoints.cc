#include "mailbox/checkpoints.h"

#include "base/codec.h"

namespace hitless::mailbox {

void Checkpoints::Set(const AssociationCheckpoint& checkpoint) {
  Value* const value = Find(checkpoint.association);
  if (!value || value->size() != checkpoint.bytes.size()) return Resize(checkpoint);
  std::ranges::copy(checkpoint.bytes, value->begin());
}

void Checkpoints::Resize(const AssociationCheckpoint& checkpoint) {
  const auto& [id, bytes] = checkpoint;
  Group& group = Find(id) ? *groups_.Find(GroupOf(id)) : groups_.Add(GroupOf(id), std::make_unique<Group>());
  bytes_ = bytes_ - Find(id)->size() + bytes.size();
  Value(bytes.begin(), bytes.end()).swap(*Find(id));
  bytes.empty() ? void(ids_.erase(id)) : void(ids_.insert(id));
  if (std::ranges::all_of(group, &Value::empty)) groups_.Erase(GroupOf(id));
}

// In two passes, so that the cache fetches them all at once.
ByteBuffer Checkpoints::Replace(std::span<const AssociationCheckpoint> checkpoints) {
  size_t likely_size = 0;
  for (const AssociationCheckpoint& each : checkpoints) {
    Expect(each.association);
    likely_size += EncodedSize(each);
  }
  ByteBuffer replaced;
  replaced.reserve(likely_size);
  for (const AssociationCheckpoint& each : checkpoints) {
    Encoder{replaced}(AssociationCheckpoint{each.association, Of(each.association)});
    Set(each);
  }
  return replaced;
}

void Checkpoints::Undo(ByteView replaced) {
  std::vector<AssociationCheckpoint> earlier;
  for (Decoder decoder(replaced); !decoder.rest().empty();) decoder(earlier.emplace_back());
  for (; !earlier.empty(); earlier.pop_back()) Set(earlier.back());
}

bool operator==(const Checkpoints& a, const Checkpoints& b) {
  return a.ids_ == b.ids_ &&
         std::ranges::all_of(a.ids_, [&](AssociationId id) { return std::ranges::equal(a.Of(id), b.Of(id)); });
}

}  // namespace hitless::mailbox
