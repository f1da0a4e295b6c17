#pragma once

#include <absl/container/inlined_vector.h>

#include "base/deferred_bytes.h"
#include "mailbox/run.h"

namespace hitless::mailbox {

// The frames of some deliveries. It only refers to their runs, until the bytes are written.
class DeliveryFrames final : public DeferredBytes {
 public:
  void Add(Stretch&& stretch, size_t frames_size) {
    stretches_.push_back(std::move(stretch));
    size_ += frames_size;
  }
  size_t size() const override { return size_; }
  void WriteTo(uint8_t* to) const override;

 private:
  absl::InlinedVector<Stretch, 16> stretches_;
  size_t size_ = 0;
};

}  // namespace hitless::mailbox
