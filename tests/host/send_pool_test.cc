#include "host/packets/send_pool.h"

#include <gtest/gtest.h>

#include <random>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

// The packets name no socket, so the kernel refuses them, and only the threads' bookkeeping is tried.
TEST(SendPool, OneCallToWakeIsEnoughWhateverItsThreadsAndAPasserByAreDoing) {
  std::atomic<size_t> taken = 0;
  SendPool pool(3, [&](const SendOutcome& outcome) { taken += outcome.taken; });
  const std::jthread passer_by([&](std::stop_token stop) {
    while (!stop.stop_requested()) {
      if (!pool.HelpOut()) std::this_thread::sleep_for(20us);
    }
  });

  std::mt19937 random(1);
  size_t submitted = 0;
  for (const Instant end = Now() + 500ms; Now() < end;) {
    for (size_t burst = 1 + random() % 4; burst > 0; --burst) {
      for (size_t count = 1 + random() % 80; count > 0; --count, ++submitted) {
        PacketList packets;
        packets.Add({{.socket = -1}, AsBytes("packet")});
        pool.Submit(random() % kLanes, packets);
      }
      pool.WakeOneIfNeeded();
    }
    for (const Instant limit = Now() + 10s; pool.backlog() > 0;) {
      ASSERT_LT(Now(), limit) << "work was left with every thread asleep";
      std::this_thread::yield();
    }
    ASSERT_EQ(taken, submitted);
  }
}

}  // namespace
}  // namespace hitless::host
