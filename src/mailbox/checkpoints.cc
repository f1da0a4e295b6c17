#include "mailbox/checkpoints.h"

#include "base/codec.h"
#include "sctp/containers/prefetch.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kHeaderSize = sizeof(AssociationId) + sizeof(uint32_t);  // of an encoded AssociationCheckpoint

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
  size_t size = 0;
  for (const AssociationCheckpoint& each : checkpoints) size += EncodedSize(each);
  uint8_t* to = Extend(*unsettled_.emplace_back(std::make_shared<ByteBuffer>()), size);
  for (const AssociationCheckpoint& each : checkpoints) EncodeAt(std::exchange(to, to + EncodedSize(each)), each);
  return unsettled_.back();
}

void Checkpoints::Settle() {
  for (const std::shared_ptr<ByteBuffer>& encoded : unsettled_) Exchange(*encoded);
  unsettled_.clear();
}

// Afterwards `encoded` has what they replaced. That is in the same places, as long as no size changes.
void Checkpoints::Exchange(ByteBuffer& encoded) {
  Decoder rest{ByteView(encoded).subspan(ExchangeInPlace(encoded))};
  if (rest.rest().empty()) return;
  ByteBuffer replaced(ByteView(encoded).first(encoded.size() - rest.rest().size()));
  for (AssociationCheckpoint each; !rest.rest().empty(); Overwrite(each)) {
    rest(each);
    Encoder{replaced}(AssociationCheckpoint{each.association, Of(each.association)});
  }
  encoded = std::move(replaced);
}

// Each value is cold, and so is the entry of its group. So a few dozen are looked up before any is exchanged.
size_t Checkpoints::ExchangeInPlace(std::span<uint8_t> encoded) {
  struct Place {
    AssociationId id;
    std::span<uint8_t> bytes;
    Value* value;
  };
  std::array<Place, sctp::kLookAhead> places;  // NOLINT(*-member-init)
  uint8_t* const end = encoded.data() + encoded.size();
  for (uint8_t* at = encoded.data(); at != end;) {
    size_t count = 0;
    for (; count < places.size() && at != end; ++count) {
      uint32_t size = 0;
      std::memcpy(&places[count].id, at, sizeof(AssociationId));
      std::memcpy(&size, at + sizeof(AssociationId), sizeof size);
      places[count].bytes = {at + kHeaderSize, size};
      at += kHeaderSize + size;
      groups_.Prefetch(GroupOf(places[count].id));
    }
    for (Place& place : std::span(places).first(count)) PrefetchForWriting(place.value = Find(place.id));
    for (const auto& [id, bytes, value] : std::span(places).first(count)) {
      if (!value || value->size() != bytes.size()) return bytes.data() - kHeaderSize - encoded.data();
      SwapBytes(*value, bytes.data());
    }
  }
  return encoded.size();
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
