#include "host/packets/packet_threads.h"

#include <gtest/gtest.h>

#include <random>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

// The packets name no socket, so the kernel refuses them, and only the threads' bookkeeping is tried.
TEST(PacketThreads, OneDispatchIsEnoughWhateverTheThreadsAreDoing) {
  std::atomic<size_t> taken = 0;
  PacketThreads threads(
      3, [&](const SendOutcome& outcome) { taken += outcome.taken; }, [](ReceiveSpace&) { return false; });

  std::mt19937 random(1);
  size_t submitted = 0;
  for (const Instant end = Now() + 500ms; Now() < end;) {
    for (size_t burst = 1 + random() % 4; burst > 0; --burst) {
      for (size_t count = 1 + random() % (random() % 2 ? 80 : 4000); count > 0; --count, ++submitted) {
        threads.queue(random() % threads.queue_count()).Add({{.packet = AsBytes("packet")}});
      }
      for (unsigned number = 0; number < threads.queue_count(); ++number) threads.queue(number).Submit();
      threads.SetReceiving(random() % 4 == 0);
      while (!threads.Dispatch()) continue;
    }
    for (const Instant limit = Now() + 10s; taken != submitted;) {
      ASSERT_LT(Now(), limit) << "work was left with every thread asleep";
      std::this_thread::yield();
    }
    ASSERT_EQ(threads.backlog(), 0u);
  }
}

TEST(PacketThreads, AnotherThreadHelpsOnlyWhenAllAreBehindAndTheLeaseHolds) {
  Semaphore reading, may_go_on;
  std::atomic<size_t> taken = 0;
  const auto read_slowly = [&](ReceiveSpace&) {
    reading.Release();
    may_go_on.Acquire();
    return false;
  };
  PacketThreads threads(
      1, [&](const SendOutcome& outcome) { taken += outcome.taken; }, read_slowly);
  for (int count = 0; count < 4000; ++count) threads.queue(0).Add({{.packet = AsBytes("packet")}});
  threads.queue(0).Submit();
  EXPECT_FALSE(threads.Help()) << "one of the threads is asleep";

  threads.SetReceiving(true);
  reading.Acquire();
  threads.set_fence(Now());
  EXPECT_FALSE(threads.Help());
  EXPECT_EQ(taken, 0u);
  threads.set_fence(kNever);
  EXPECT_TRUE(threads.Help());
  EXPECT_GT(taken, 0u);

  threads.SetReceiving(false);
  may_go_on.Release();
}

}  // namespace
}  // namespace hitless::host
