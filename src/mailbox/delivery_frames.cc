#include "mailbox/delivery_frames.h"

#include "mailbox/protocol.h"

namespace hitless::mailbox {

// Another core has written all of this. So it asks for each delivery, and then for its payload, ahead of their turn.
[[gnu::flatten]] void DeliveryFrames::WriteTo(uint8_t* to) const {
  constexpr size_t kAhead = 8;
  for (const Stretch& stretch : stretches_) PrefetchLine(stretch.run.get());
  absl::InlinedVector<std::pair<DeliveryNumber, const Delivery*>, 256> all;
  for (const Stretch& stretch : stretches_) {
    stretch.Each([&](DeliveryNumber number, const Delivery& delivery) {
      PrefetchLine(&delivery);
      all.emplace_back(number, &delivery);
    });
  }
  const uint8_t* const end = to + size_;
  for (size_t index = 0, fetched = 0; index < all.size(); ++index) {
    for (; fetched < std::min(index + kAhead, all.size()); ++fetched) all[fetched].second->PrefetchBytes();
    all[index].second->Visit([&]<typename Content>(const Content& content) {
      const frame::Delivered<const Content&> frame{all[index].first, content};
      const auto length = static_cast<uint32_t>(EncodedSize(frame.kType, frame));
      HITLESS_ASSERT(to + kRecordLengthSize + length <= end);
      EncodeAt(std::exchange(to, to + kRecordLengthSize + length), length, frame.kType, frame);
    });
  }
  HITLESS_ASSERT(to == end);
}

}  // namespace hitless::mailbox
