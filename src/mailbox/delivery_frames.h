#pragma once

#include "base/deferred_bytes.h"
#include "mailbox/protocol.h"

namespace hitless::mailbox {

// The frames of some deliveries. Ordinary messages are only referred to, until their bytes are written.
class DeliveryFrames final : public DeferredBytes {
 public:
  explicit DeliveryFrames(size_t likely_count) { messages_.reserve(likely_count); }
  ~DeliveryFrames() override;

  void Add(DeliveryNumber number, const Delivery& delivery);
  size_t size() const override { return size_of_messages_ + rest_.size(); }
  void WriteTo(uint8_t* to) const override;

 private:
  std::vector<frame::Delivered<Received>> messages_;
  size_t size_of_messages_ = 0;
  ByteBuffer rest_;  // encoded already, from the first delivery on that is anything else
};

}  // namespace hitless::mailbox
