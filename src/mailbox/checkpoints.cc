#include "mailbox/checkpoints.h"

#include "base/codec.h"

namespace hitless::mailbox {

void Checkpoints::Set(const AssociationCheckpoint& checkpoint) {
  const auto& [id, bytes] = checkpoint;
  Value* value = by_id_.Find(id);
  if (bytes.empty()) {
    by_id_.Erase(id);
    ids_.erase(id);
  } else if (value && value->bytes.size() == bytes.size()) {
    std::ranges::copy(bytes, value->bytes.begin());
  } else {
    if (ids_.insert(id).second) value = &by_id_.Add(id, std::make_unique<Value>());
    value->bytes.assign(bytes.begin(), bytes.end());
    value->bytes.shrink_to_fit();
  }
}

// In three passes, so that the cache fetches them all at once.
ByteBuffer Checkpoints::Replace(std::span<const AssociationCheckpoint> checkpoints) {
  for (const AssociationCheckpoint& each : checkpoints) Expect(each.association);
  size_t likely_size = 0;
  for (const AssociationCheckpoint& each : checkpoints) {
    PrefetchLine(by_id_.Find(each.association));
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
