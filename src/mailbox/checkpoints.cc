#include "mailbox/checkpoints.h"

#include "base/codec.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kLookedAhead = 12;  // A core has about so many misses under way.

// By words, which the compiler does not find by itself.
void SwapBytes(std::span<uint8_t> one, uint8_t* other) {
  size_t at = 0;
  for (uint64_t word = 0; at + sizeof word <= one.size(); at += sizeof word) {
    std::memcpy(&word, &one[at], sizeof word);
    std::memcpy(&one[at], other + at, sizeof word);
    std::memcpy(other + at, &word, sizeof word);
  }
  std::swap_ranges(one.data() + at, one.data() + one.size(), other + at);
}

}  // namespace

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
  bytes.empty() ? present_.Erase(id) : present_.Insert(id);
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

void Checkpoints::Settle() {
  for (const std::shared_ptr<ByteBuffer>& encoded : unsettled_) Exchange(*encoded);
  unsettled_.clear();
}

// Afterwards `encoded` has what they replaced. That is in the same places, as long as no size changes.
void Checkpoints::Exchange(ByteBuffer& encoded) {
  std::optional<ByteBuffer> replaced;
  Decoder ahead(encoded);
  const auto expect_next = [&] {
    AssociationCheckpoint next;
    ahead(next);
    if (ahead.ok()) PrefetchForWriting(Find(next.association));
  };
  for (size_t count = 0; count < kLookedAhead; ++count) expect_next();
  for (Decoder decoder(encoded); !decoder.rest().empty(); expect_next()) {
    const ByteView exchanged = ByteView(encoded).first(encoded.size() - decoder.rest().size());
    AssociationCheckpoint each;
    decoder(each);
    Value* const value = Find(each.association);
    if (!replaced && value && value->size() == each.bytes.size()) {
      SwapBytes(*value, encoded.data() + (each.bytes.data() - exchanged.data()));
      continue;
    }
    if (!replaced) Append(replaced.emplace(), exchanged);
    Encoder{*replaced}(AssociationCheckpoint{each.association, Of(each.association)});
    Overwrite(each);
  }
  if (replaced) encoded = *std::move(replaced);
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
