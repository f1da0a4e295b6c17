// The kernel's poll costs 0.1 to 0.3 µs for each descriptor, and an event loop polls a few times in each step. Shared
// memory says which of our sockets are empty, so the kernel is asked only about the other descriptors. To sleep, a
// thread adds a connection to the sidecar, which closes that when it next writes to any socket.
#include "preload/polls.h"

#include <chrono>

#include "preload/calls.h"

namespace hitless::exec {
namespace {

constexpr nfds_t kFewest = 128;
// A descriptor may be replaced by a way that we do not see. So each call checks some of them, in turn, and a long sleep
// is left to the kernel.
constexpr size_t kCheckedAtOnce = 8;
constexpr int kLongestSleepMs = 20;

// The socket that a descriptor was last found to be.
struct alignas(8) Polled {
  uint32_t index = 0;
  uint32_t cookie = 0;  // its lower half; zero if it is not known
};
std::array<std::atomic<Polled>, 1 << 20> polled;
thread_local size_t next_checked = 0;
thread_local uint64_t steps_at_last_sleep = 0;

bool IsSurelyIdle(const Commons& commons, const pollfd& watch) {
  constexpr short kOfInput = POLLIN | POLLRDNORM | POLLPRI | POLLRDHUP | POLLHUP | POLLERR;
  if (static_cast<size_t>(watch.fd) >= polled.size() || (watch.events & ~kOfInput) != 0) return watch.fd < 0;
  Polled known = polled[watch.fd];
  if (known.cookie == 0) {
    const std::optional<Handle> handle = Find(watch.fd);
    if (!handle) return false;
    polled[watch.fd] = known = {handle->index, static_cast<uint32_t>(handle->cookie)};
  }
  return commons.backlogs[known.index].IsEmpty(known.cookie);
}

// Those of the caller's watches that the kernel must be asked about.
class Selection {
 public:
  explicit Selection(std::span<pollfd> watches) : watches_(watches) {}

  // Returns false if they are too many to be worth it.
  bool Choose() {
    const Commons& commons = TheCommons();
    const size_t first_checked = (next_checked += kCheckedAtOnce) % watches_.size();
    count_ = 0;
    for (size_t place = 0; place < watches_.size(); ++place) {
      pollfd& watch = watches_[place];
      watch.revents = 0;
      if (place - first_checked < kCheckedAtOnce) {
        ForgetPolled(watch.fd);
      } else if (IsSurelyIdle(commons, watch)) {
        continue;
      }
      if (count_ == kMost) return false;
      places_[count_] = place;
      chosen_[count_++] = watch;
    }
    return true;
  }

  // It also returns, with zero, when the sidecar closes that connection.
  int Poll(int timeout_ms, int connection = -1) {
    chosen_[count_] = {connection, POLLIN};
    const int ready = HITLESS_NEXT(poll)(chosen_.data(), count_ + 1, timeout_ms);
    if (ready <= 0) return ready;
    for (size_t i = 0; i < count_; ++i) watches_[places_[i]].revents = chosen_[i].revents;
    return ready - (chosen_[count_].revents != 0 ? 1 : 0);
  }

 private:
  static constexpr size_t kMost = 400;

  std::span<pollfd> watches_;
  std::array<pollfd, kMost + 1> chosen_;
  std::array<uint32_t, kMost> places_;
  size_t count_ = 0;
};

// Returns zero if it has found nothing, or cannot tell.
[[gnu::noinline]] int PollSelected(std::span<pollfd> watches, int timeout_ms, CallStart call) {
  Commons& commons = TheCommons();
  const uint32_t feeds = commons.feeds;
  Selection selection(watches);
  if (!selection.Choose()) return 0;
  if (const int ready = selection.Poll(0); ready != 0 || timeout_ms == 0) return ready;
  // A loop that only its timers wake must not keep the sidecar from finding the program quiet.
  if (const uint64_t steps = commons.steps; std::exchange(steps_at_last_sleep, steps) == steps) return 0;
  const DeferredSignals deferred;
  const Answer answer = Ask({}, {.call = Call::kAwaitInput, .first = static_cast<int>(feeds), .is_news = true});
  const int connection = answer.enclosure.get();
  if (connection < 0) return 0;
  const auto sleep = [&] {
    return selection.Poll(call.is_interrupted() ? 0 : std::min<unsigned>(timeout_ms, kLongestSleepMs), connection);
  };
  if (const Result ready = deferred.AdmitDuring(sleep, connection)) return static_cast<int>(ready);
  return selection.Choose() ? selection.Poll(0) : 0;
}

}  // namespace

int PollMany(pollfd* watches, nfds_t count, int timeout_ms) {
  const CallStart call;
  using Clock = std::chrono::steady_clock;
  if (count >= kFewest && watches && HasCommons()) {
    const int saved = errno;
    const Clock::time_point began = Clock::now();
    const int ready = PollSelected({watches, count}, timeout_ms, call);
    if (ready >= 0) errno = saved;
    if (ready != 0) return ready;
    const int64_t spent_ms = (Clock::now() - began) / std::chrono::milliseconds(1);
    if (timeout_ms > 0) timeout_ms = static_cast<int>(std::max<int64_t>(timeout_ms - spent_ms, 0));
  }
  if (timeout_ms != 0 && call.is_interrupted()) return errno = EINTR, -1;
  return HITLESS_NEXT(poll)(watches, count, timeout_ms);
}

void ForgetPolled(int descriptor) {
  if (static_cast<size_t>(descriptor) < polled.size()) polled[descriptor] = Polled{};
}

}  // namespace hitless::exec
