#include "host/packets/packet_sender.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>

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
      for (Instant due = kLongAgo; due <= Now();) due = pool.Dispatch(Now());
    }
    for (const Instant limit = Now() + 10s; sender.backlog() > 0;) {
      ASSERT_LT(Now(), limit) << "work was left with every thread asleep";
      std::this_thread::yield();
    }
    ASSERT_EQ(sender.packets_lost(), sender.packets_queued());
  }
}

// The packets name sockets that do not exist, so the kernel refuses them.
TEST_F(PacketSenderTest, PacketsFromTwoAddressesTakeOneStepForEachUnderLoad) {
  SendQueue queue;
  for (int count = 0; count < 30; ++count)
    queue.Add({{{.local = Address(count % 2), .remote = Address(10 + count % 3)}, AsBytes("packet")}, -1 - count % 2});
  queue.Submit();
  for (int step = 0; step < 2; ++step)
    EXPECT_EQ(queue.Serve(/*in_gso_batches=*/true, [](uint32_t) { return false; }).taken, 15u);
  EXPECT_EQ(queue.backlog(), 0u);
}

TEST_F(PacketSenderTest, PacketIsSentAgainIfTheLeaseLapsedDuringItsSystemCall) {
  static const FileDescriptor kSocket(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  sockaddr_in own{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof own;
  ASSERT_EQ(bind(kSocket.get(), reinterpret_cast<sockaddr*>(&own), size), 0);
  getsockname(kSocket.get(), reinterpret_cast<sockaddr*>(&own), &size);
  const IpAddress loopback = *IpAddress::Parse("127.0.0.1");

  Pool pool(1);
  PacketSender sender(pool, log_, [] {  // The first call to send takes 25 ms.
    pollfd arrived{kSocket.get(), POLLIN};
    return Instant{1h} + (poll(&arrived, 1, 0) > 0 ? 25ms : 0ms);
  });
  sender.Queue({{{loopback, loopback, ntohs(own.sin_port)}, AsBytes("packet")}, kSocket.get()});
  for (const Duration lease : {20ms, 45ms}) {
    sender.set_fence(Instant{1h} + lease);
    sender.Flush(Now());
    for (Instant due = kLongAgo; due <= Now();) due = pool.Dispatch(Now());
  }
  EXPECT_EQ(sender.backlog(), 0u);
  int copies = 0;
  for (char byte = 0; recv(kSocket.get(), &byte, 1, 0) > 0;) ++copies;
  EXPECT_EQ(copies, 2);
}

}  // namespace
}  // namespace hitless::host
