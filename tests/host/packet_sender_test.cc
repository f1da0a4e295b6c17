#include "host/packets/packet_sender.h"

#include <gtest/gtest.h>

#include <random>

#include "host/system/clock.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

using PacketSenderTest = LoopbackPair;

// The packets name no socket, so the kernel refuses them, and only the threads' bookkeeping is tried.
TEST_F(PacketSenderTest, OneDispatchIsEnoughWhateverTheWorkersAreDoing) {
  Pool pool(4);
  PacketSender sender(pool, log_);
  std::atomic<bool> reads = false;
  Pool::Job reader(pool, 100us, [&] { return reads ? Pool::TickAfter(Now()) : kNever; });

  std::mt19937 random(1);
  for (const Instant end = Now() + 500ms; Now() < end;) {
    for (size_t burst = 1 + random() % 4; burst > 0; --burst) {
      for (size_t count = 1 + random() % (random() % 2 ? 80 : 4000); count > 0; --count)
        sender.Queue({{{.remote = Address(static_cast<int>(random() % 200))}, AsBytes("packet")}});
      reads = random() % 4 == 0;
      reader.Wake();
      sender.Flush(Now());
      while (pool.Dispatch(Now()) <= Now()) continue;
    }
    for (const Instant limit = Now() + 10s; sender.backlog() > 0;) {
      ASSERT_LT(Now(), limit) << "work was left with every thread asleep";
      std::this_thread::yield();
    }
    ASSERT_EQ(sender.packets_lost(), sender.packets_queued());
  }
}

}  // namespace
}  // namespace hitless::host
