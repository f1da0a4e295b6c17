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

// Fails with: no stall is told
TEST_F(Site, KnownBugStallIsToldWhenStuckPeersHoldAllSendMemory) {
  a().config.send_memory = kMiB;
  const AssociationId stuck = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  ASSERT_EQ(application.Send(stuck, std::string(kMiB, 'x')), Status::kOk);
  ASSERT_EQ(application.Send(stuck, "more"), Status::kQueueFull);
  Run(5s);
  EXPECT_GT(application.core.Send({stuck.value, AsBytes("more")}).stalled_ms, 4000) << "no stall is told";
}

// One link has spent the peer's memory, and does not read.
class PeerWithTwoLinks : public Site {
 protected:
  PeerWithTwoLinks() {
    a().config.peer_send_memory = 64 * kKiB;
    application = &StartOwner();
    application->Receive();
    EXPECT_EQ(application->Send(stuck, std::string(64 * kKiB, 'x')), Status::kOk);
    EXPECT_EQ(application->Send(other, "answer"), Status::kQueueFull);
    Run(2200ms);
  }

  AssociationId stuck = a().replica->Open();
  AssociationId other = a().replica->Open();
  Application* application = nullptr;
};

TEST_F(PeerWithTwoLinks, GoesOnWithTheOtherAfterTwoSeconds) {
  EXPECT_THAT(application->Receive(), ElementsAre("writable 2"));
  for (int count = 0; count < 100; ++count) {
    for (int send = 0; send < 2; ++send) ASSERT_EQ(application->Send(other, std::string(4 * kKiB, 'x')), Status::kOk);
    Run();
    a().replica->Confirm(other);
    Run();
  }
  EXPECT_EQ(application->Send(stuck, "more"), Status::kQueueFull);
}

TEST_F(PeerWithTwoLinks, IsStalledOnEveryLinkOnceItHasTakenALittleMore) {
  ASSERT_EQ(application->Send(other, std::string(64 * kKiB, 'x')), Status::kOk);
  const AssociationId idle = a().replica->Open();
  Run();
  application->Receive();
  const auto refusal = [&] { return application->core.Send({idle.value, AsBytes("answer")}); };
  ASSERT_EQ(refusal().status, Status::kQueueFull);
  EXPECT_EQ(refusal().stalled_ms, 0);
  Run(5s);
  EXPECT_NEAR(refusal().stalled_ms, 5000, 200);
}

}  // namespace
}  // namespace hitless::mailbox::testing
