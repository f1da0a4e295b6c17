// Room returns as a slow peer reads, and a refusal says whether that peer has stopped.
#include "relays.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;

class SlowPeer : public Relays {
 protected:
  // Commits a hundred messages at a time, until one is refused. Returns how many were taken.
  size_t Fill(Keeper& worker) {
    const std::vector<client::Outgoing> sends(100, {seconds.value, payload});
    size_t taken = 0;
    for (int round = 0; round < 2; ++round, Settle()) {
      for (; worker.Commit({}, sends); Run(1ms)) taken += sends.size();
    }
    return taken;
  }
  void Read(int chunks) {
    const sctp::SendQueue& queue = a().replica->associations.table().Find(seconds)->outbound;
    sctp::Tsn through = queue.position().acknowledged;
    for (; chunks > 0; --chunks) through = through.next();
    if (queue.position().horizon <= through) a().replica->Record(sctp::HorizonMoved{seconds, through.next()});
    a().replica->Record(sctp::SendsAcknowledged{seconds, through, queue.LastConfirmedBy(through)});
    Settle();
  }
  void ExpectRoomAsItReads(Keeper& worker) {
    for (int turn = 0; turn < 12; ++turn) {
      Read(300);
      EXPECT_EQ(Fill(worker), 300);
    }
  }

  const Bytes payload = Bytes(1000, 'x');
};

TEST_F(SlowPeer, MakesRoomInAQueueThatAnEarlierInstanceHasFilled) {
  Fill(second);
  Kill(*std::exchange(second.application, nullptr));
  Settle();
  ASSERT_EQ(Fill(first), 0);
  ExpectRoomAsItReads(first);
}

TEST_F(SlowPeer, MakesRoomForRelayedSends) {
  Fill(first);
  ExpectRoomAsItReads(first);
}

TEST_F(SlowPeer, IsStalledOnlyWhileTheGatewaySaysThatItTakesNextToNothing) {
  const std::vector<client::Outgoing> sends(4000, {seconds.value, payload});
  for (Keeper* const worker : {&second, &first}) {
    ASSERT_TRUE(worker->Commit({}, sends));
    Settle();
    const auto stalled_ms = [&] {
      const client::Result refusal = worker->Commit({}, sends);
      EXPECT_EQ(refusal.status, Status::kQueueFull);
      return refusal.stalled_ms;
    };
    for (int turn = 0; turn < 20; ++turn, Read(64)) EXPECT_LE(stalled_ms(), 100);
    for (int probe = 0; probe < 10; ++probe) Read(1);
    EXPECT_NEAR(stalled_ms(), 1100, 50);
    a().gate_shut = true;
    Run(5s);
    a().gate_shut = false;
    Run();
    EXPECT_LE(stalled_ms(), 1400);
  }
}

class PeerWithTwoLinks : public Site {};

TEST_F(PeerWithTwoLinks, IsStalledOnTheIdleOneWhileTheOtherHoldsItsMemoryAndDoesNotRead) {
  a().config.peer_send_memory = 64 * kKiB;
  const AssociationId stuck = a().replica->Open();
  const AssociationId idle = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  ASSERT_EQ(application.Send(stuck, std::string(64 * kKiB, 'x')), Status::kOk);
  ASSERT_EQ(application.Send(stuck, "more"), Status::kQueueFull);
  Run(5s);
  const auto stalled_ms = [&] { return application.core.Send({idle.value, AsBytes("answer")}).stalled_ms; };
  EXPECT_EQ(stalled_ms(), 0);
  Run(2s);
  EXPECT_NEAR(stalled_ms(), 2000, 200);
}

}  // namespace
}  // namespace hitless::mailbox::testing
