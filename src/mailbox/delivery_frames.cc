#include "mailbox/delivery_frames.h"

namespace hitless::mailbox {

DeliveryFrames::~DeliveryFrames() {
  for (const auto& each : messages_) each.content.message.payload.PrefetchCount();
}

// A joined payload takes its checksum when first asked, and so may change while another thread reads it.
void DeliveryFrames::Add(DeliveryNumber number, const Delivery& delivery) {
  delivery.Visit([&]<typename Content>(const Content& content) {
    if constexpr (std::is_same_v<Content, Received>) {
      if (rest_.empty() && !content.message.payload.joined()) {
        messages_.push_back({number, content});
        size_of_messages_ += kRecordLengthSize + EncodedSize(frame::Delivered<Received>::kType, messages_.back());
        return;
      }
    }
    AppendRecord(rest_, frame::Delivered<const Content&>{number, content});
  });
}

[[gnu::flatten]] void DeliveryFrames::WriteTo(uint8_t* to) const {
  constexpr size_t kAhead = 8;
  constexpr uint8_t kType = frame::Delivered<Received>::kType;
  size_t fetched = 0;
  for (size_t index = 0; index < messages_.size(); ++index) {
    for (; fetched < std::min(index + kAhead, messages_.size()); ++fetched)
      messages_[fetched].content.message.payload.PrefetchBytes();
    const auto length = static_cast<uint32_t>(EncodedSize(kType, messages_[index]));
    EncodeAt(std::exchange(to, to + kRecordLengthSize + length), length, kType, messages_[index]);
  }
  CopyBytes(rest_, to);
}

}  // namespace hitless::mailbox
