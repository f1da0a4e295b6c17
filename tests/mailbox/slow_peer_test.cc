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

TEST_F(Site, StallIsToldWhenStuckPeersHoldAllSendMemory) {
  a().config.send_memory = kMiB;
  const AssociationId stuck = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  ASSERT_EQ(application.Send(stuck, std::string(kMiB, 'x')), Status::kOk);
  ASSERT_EQ(application.Send(stuck, "more"), Status::kQueueFull);
  Run(5s);
  EXPECT_GT(application.core.Send({stuck.value, AsBytes("more")}).stalled_ms, 4000) << "no stall is told";
}

// A peer that does not read holds all of the send memory.
class FullSendMemory : public Site {
 protected:
  FullSendMemory() {
    a().config.send_memory = kMiB;
    application = &StartOwner();
    application->Receive();
    EXPECT_EQ(application->Send(stuck, std::string(kMiB, 'x')), Status::kOk);
    EXPECT_EQ(application->Send(other, "answer"), Status::kQueueFull);
  }
  client::Result Answer(AssociationId id) { return application->core.Send({id.value, AsBytes("answer")}); }

  AssociationId stuck = a().replica->Open();
  AssociationId other = a().replica->Open("app", 2 * kMiB, "192.0.2.11");
  AssociationId third = a().replica->Open("app", 2 * kMiB, "192.0.2.12");
  Application* application = nullptr;
};

TEST_F(FullSendMemory, LetsOtherPeersGoOnAfterTwoSecondsAndCallsNoneOfThemStalled) {
  Run(1900ms);
  EXPECT_EQ(Answer(other).stalled_ms, 0);
  Run(300ms);
  EXPECT_THAT(application->Receive(), ElementsAre("writable 0"));
  for (int count = 0; count < 500; ++count) {
    ASSERT_TRUE(Answer(other));
    EXPECT_EQ(Answer(other).stalled_ms, 0);
    Run();
    ASSERT_THAT(a().replica->Confirm(other), ElementsAre("answer"));
    Run();
  }
  EXPECT_EQ(Answer(stuck).full, stuck.value);
  EXPECT_GT(Answer(stuck).stalled_ms, 7000);
}

TEST_F(FullSendMemory, IsStalledForEveryPeerOnceAnotherHasStoppedWithTheRest) {
  Run(2200ms);
  ASSERT_EQ(application->Send(other, std::string(64 * kKiB, 'x')), Status::kOk);
  Run(5s);
  EXPECT_EQ(Answer(third).full, 0);
  EXPECT_NEAR(Answer(third).stalled_ms, 5000, 200);
  a().End(stuck);
  Run();
  EXPECT_TRUE(Answer(third));
  EXPECT_TRUE(Answer(third));
}

TEST_F(SlowPeer, StallIsToldWhenRelayedSendsHoldAllSendMemory) {
  a().config.send_memory = kMiB;
  a().Serve(now, kFirst, {2}, Bytes(a().replica->log));
  Settle();
  const std::vector<client::Outgoing> sends(600, {seconds.value, payload});
  ASSERT_TRUE(first.Commit({}, sends));
  for (int turn = 0; turn < 7; ++turn, Run(1s)) ASSERT_EQ(first.Commit({}, sends).status, Status::kQueueFull);
  EXPECT_EQ(first.Commit({}, sends).full, seconds.value);
  EXPECT_GT(first.Commit({}, sends).stalled_ms, 4000);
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
