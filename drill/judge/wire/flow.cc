#include "judge/wire/flow.h"

#include <algorithm>
#include <utility>

namespace hitless::judge {
namespace {

using State = Flow::Association::State;

constexpr size_t kMostRemembered = 128;

template <typename Item>
void PushBounded(std::vector<Item>& items, const Item& item) {
  if (items.size() == kMostRemembered) items.erase(items.begin());
  items.push_back(item);
}

bool ReflectsTag(const Sighting& chunk) {
  return (chunk.type == ChunkType::kAbort || chunk.type == ChunkType::kShutdownComplete) &&
         (chunk.flags & kTagReflected) != 0;
}

}  // namespace

Flow::Event Flow::Follow(const Sighting& chunk, Direction direction) {
  if (chunk.type == ChunkType::kInit || chunk.type == ChunkType::kInitAck) {
    Remember(chunk);
    const bool is_new = chunk.type == ChunkType::kInit && chunk.initiation.tag != latest_.tags[Opposite(direction)];
    return is_new && IsLive() ? Event::kInit : Event::kStray;
  }
  if (chunk.tag == latest_.tags[ReflectsTag(chunk) ? Opposite(direction) : direction]) {
    return OnOwnChunk(chunk, direction);
  }
  if (std::count(past_tags_.begin(), past_tags_.end(), chunk.tag) != 0) return Event::kStray;
  if (chunk.type == ChunkType::kCookieEcho) return OnCookieEcho(chunk, direction);
  // An unused offer's tag is that of a handshake which lost to another (RFC 9260, 5.2).
  return IsLive() && FindOffer(chunk.tag) == nullptr ? Event::kTagChange : Event::kStray;
}

Flow::Event Flow::OnOwnChunk(const Sighting& chunk, Direction direction) {
  const bool was_live = IsLive();
  switch (chunk.type) {
    case ChunkType::kCookieAck:
      if (latest_.state == State::kOpening) latest_.state = State::kEstablished;
      return Event::kStray;
    case ChunkType::kShutdown:
      if (latest_.state != State::kEstablished) return Event::kOnAssociation;
      latest_.state = State::kClosing;
      return Event::kShutdown;
    case ChunkType::kShutdownComplete:
      latest_.state = State::kClosed;
      if (direction == kOutbound || !ReflectsTag(chunk)) return Event::kStray;
      return std::exchange(latest_.disowned, true) ? Event::kStray : Event::kDisowned;
    case ChunkType::kAbort:
      latest_.state = State::kClosed;
      return was_live ? Event::kAbort : Event::kStray;
    default:
      return Event::kOnAssociation;
  }
}

// The echo says which of the INIT-ACKs the initiator took, and that one says which INIT it answered.
Flow::Event Flow::OnCookieEcho(const Sighting& echo, Direction direction) {
  const Offer* responder = FindOffer(echo.tag);
  const Offer* initiator = responder != nullptr ? FindOffer(responder->answers) : nullptr;
  const Event event = IsLive() ? Event::kTagChange : Event::kStray;
  if (initiator == nullptr) return event;
  for (const uint32_t past : latest_.tags) PushBounded(past_tags_, past);
  latest_ = {.state = State::kOpening, .opened = TimeOf(echo.time_ns)};
  latest_.tags[direction] = responder->tag;
  latest_.tags[Opposite(direction)] = initiator->tag;
  latest_.data[direction] = TsnWindow(initiator->initial_tsn);
  latest_.data[Opposite(direction)] = TsnWindow(responder->initial_tsn);
  return event;
}

bool Flow::IsLive() const { return latest_.state == State::kEstablished || latest_.state == State::kClosing; }

const Flow::Offer* Flow::FindOffer(uint32_t tag) const {
  const auto offer = std::find_if(offers_.rbegin(), offers_.rend(), [&](const Offer& o) { return o.tag == tag; });
  return offer == offers_.rend() ? nullptr : &*offer;
}

void Flow::Remember(const Sighting& initiation) {
  PushBounded(offers_, {initiation.initiation.tag, initiation.initiation.initial_tsn, initiation.tag});
}

}  // namespace hitless::judge
