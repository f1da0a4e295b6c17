#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <mutex>

#include "posix/descriptor.h"

namespace hitless::client {

// The descriptor that an application polls. It costs two calls a batch, so it rings only once someone has asked for it.
class Bell {
 public:
  explicit Bell(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  int Share() {
    wanted_ = true;
    return descriptor_.get();
  }

  // The condition is evaluated under the lock, so of two calls the later one knows better.
  void RingIf(auto&& condition) {
    if (!wanted_) return;
    const std::lock_guard lock(mutex_);
    if (rings_ == condition()) return;
    rings_ = !rings_;
    eventfd_t count = 0;
    rings_ ? eventfd_write(descriptor_.get(), 1) : eventfd_read(descriptor_.get(), &count);
  }

 private:
  Descriptor descriptor_;
  std::atomic<bool> wanted_ = false;
  std::mutex mutex_;
  bool rings_ = false;
};

}  // namespace hitless::client
