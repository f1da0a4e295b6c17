#include "node/input_queue.h"

#include "wire/data.h"
#include "wire/packet.h"

namespace hitless::node {
namespace {

constexpr size_t kSlots = 8192;
constexpr size_t kLightOfOne = 4 * kKiB;
constexpr size_t kLightOfAll = 4 * kMiB;

uint32_t TagOf(const sctp::Datagram& datagram) {
  if (datagram.packet.size() < wire::CommonHeader::kSize) return 0;
  return wire::CommonHeader::Read(datagram.packet).tag.value;
}

// A packet that asks for an answer. It is named by its first TSN, or as a heartbeat by its path.
struct Question {
  uint64_t name = 0;
  uint32_t chunks = 0;  // of DATA, with consecutive TSNs
};

// A packet that was replayed or overheard may get no answer, so it cannot stand for its repeats.
std::optional<Question> QuestionIn(const sctp::Datagram& datagram, sctp::Arrival arrival) {
  if (arrival != sctp::Arrival::kDirect && arrival != sctp::Arrival::kRelayed) return std::nullopt;
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet) return std::nullopt;
  const uint64_t tag = uint64_t{packet->header.tag.value} << 32;
  if (packet->chunks.front().type() == wire::ChunkType::kHeartbeat && packet->chunks.has_just_one())
    return Question{tag | (Crc32c(datagram.route.local.bytes()) + 3 * Crc32c(datagram.route.remote.bytes()))};
  uint32_t first = 0, chunks = 0;
  for (const wire::Chunk chunk : packet->chunks) {
    if (chunk.type() == wire::ChunkType::kSack && chunks == 0) continue;
    const auto data = chunk.type() == wire::ChunkType::kData ? wire::Data::Parse(chunk) : std::nullopt;
    if (data && chunks == 0) first = data->tsn.value;
    if (!data || data->tsn.value != first + chunks++) return std::nullopt;
  }
  return chunks > 0 ? std::optional(Question{tag | first, chunks}) : std::nullopt;
}

}  // namespace

InputQueue::Pushed InputQueue::Push(AwakeTime awake, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  const std::optional<Question> question = QuestionIn(datagram, arrival);
  Place* const place = question ? &questions_[question->name] : nullptr;
  if (place && place->lane && place->lane->Holds(place->number)) {
    if (question->chunks > place->chunks && datagram.IsIntact()) {
      place->chunks = question->chunks;
      place->lane->packets.Replace(place->lane->IndexOf(place->number), datagram, arrival);
    }
    return {.repeats = ++place->repeats};
  }

  const uint32_t tag = TagOf(datagram);
  slots_.resize(kSlots);
  Slot& slot = slots_[tag % kSlots];
  if (!light_.Holds(slot.last_in_light)) slot.light_bytes = 0;
  slot.light_bytes += datagram.packet.size();
  // An INIT has no tag, and must not overtake the end of the association before it.
  const bool is_light = tag != 0 && !bulk_.Holds(replay_size_) && !bulk_.Holds(slot.last_in_bulk) &&
                        slot.light_bytes <= kLightOfOne && light_.packets.bytes() < kLightOfAll;
  Lane& lane = is_light ? light_ : bulk_;
  (is_light ? slot.last_in_light : slot.last_in_bulk) = ++lane.pushed;
  if (place) *place = {&lane, lane.pushed, question->chunks};
  return {.dropped = lane.packets.Push(awake, datagram, arrival)};
}

void InputQueue::Pop() {
  if (const auto question = QuestionIn({front().route, front().packet}, front().arrival))
    questions_.erase(question->name);
  light_went_last_ = is_lights_turn();
  (light_went_last_ ? light_ : bulk_).packets.Pop();
  if (empty()) questions_.clear();  // Some were dropped to make room.
}

bool InputQueue::is_lights_turn() const {
  return !light_.packets.empty() && (!light_went_last_ || light_.oldest() <= bulk_.oldest());
}

}  // namespace hitless::node
