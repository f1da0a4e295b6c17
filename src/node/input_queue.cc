#include "node/input_queue.h"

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

}  // namespace

size_t InputQueue::Push(AwakeTime awake, const sctp::Datagram& datagram, sctp::Arrival arrival) {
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
  return lane.packets.Push(awake, datagram, arrival);
}

void InputQueue::Pop() {
  light_went_last_ = is_lights_turn();
  (light_went_last_ ? light_ : bulk_).packets.Pop();
}

PacketQueue InputQueue::TakeAll() && {
  PacketQueue all = std::exchange(bulk_.packets, {});
  for (const PacketQueue::Entry& entry : std::exchange(light_.packets, {}))
    all.Push(entry.arrived_at, {entry.route, entry.packet}, entry.arrival);
  return all;
}

bool InputQueue::is_lights_turn() const {
  return !light_.packets.empty() && (!light_went_last_ || light_.oldest() <= bulk_.oldest());
}

}  // namespace hitless::node
