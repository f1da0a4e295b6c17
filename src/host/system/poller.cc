#include "host/system/poller.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "host/system/bell.h"

namespace hitless::host {

Poller::Poller(const char* name, std::vector<int> descriptors, Step step) : wake_(NewBell(EFD_NONBLOCK)) {
  thread_ = std::thread(&Poller::Run, this, std::move(descriptors), std::move(step));
  pthread_setname_np(thread_.native_handle(), name);
}

void Poller::Wake() { eventfd_write(wake_.get(), 1); }

void Poller::Stop() {
  stopping_ = true;
  Wake();
  if (thread_.joinable()) thread_.join();
}

void Poller::Run(const std::vector<int>& descriptors, const Step& step) {
  std::vector<pollfd> watched = {{wake_.get(), POLLIN}};
  for (const int descriptor : descriptors) watched.push_back({descriptor, POLLIN});
  while (!stopping_) {
    const Instant next = step(Now());
    const Duration wait = std::clamp<Duration>(next - Now(), 0s, 1h);
    const timespec timeout = {wait / 1s, (wait % 1s).count()};
    ppoll(watched.data(), watched.size(), &timeout, nullptr);
    eventfd_t wakes = 0;
    eventfd_read(wake_.get(), &wakes);
  }
}

}  // namespace hitless::host
