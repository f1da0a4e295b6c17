#pragma once

#include <sys/eventfd.h>

#include <cerrno>
#include <mutex>
#include <vector>

#include "host/system/bell.h"
#include "host/system/mutex.h"

namespace hitless::host {

// Carries items from any threads to one, in order. A sender never waits, so it must limit what it has under way.
template <typename T>
class Channel {
 public:
  void Push(T item) {
    std::unique_lock lock(mutex_);
    items_.push_back(std::move(item));
    const bool first = items_.size() == 1;
    lock.unlock();
    if (first) Ring();
  }

  // Makes the receiver's Take return even if there is nothing to take.
  void Ring() { eventfd_write(bell_.get(), 1); }

  // Waits until descriptor() is readable, then replaces `items` with all that has been pushed.
  void Take(std::vector<T>& items) {
    eventfd_t rings = 0;
    while (eventfd_read(bell_.get(), &rings) != 0) HITLESS_ASSERT(errno == EINTR);
    items.clear();
    const std::lock_guard lock(mutex_);
    items.swap(items_);
  }

  int descriptor() const { return bell_.get(); }

 private:
  FileDescriptor bell_ = NewBell();
  Mutex mutex_;
  std::vector<T> items_;
};

}  // namespace hitless::host
