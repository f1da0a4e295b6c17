// An application that sends more than the gateway reads.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;

class SlowReading : public Site {
 protected:
  static constexpr size_t kRate = 5000;  // bytes a millisecond

  // Offers that many bytes each millisecond, and returns how many the library took.
  size_t Offer(size_t rate, Duration duration) {
    static const std::string kMessage(1000, 'x');
    size_t taken = 0;
    for (const Instant end = now + duration; now < end; Run(1ms)) {
      for (size_t bytes = 0; bytes < rate && owner.Send(id, kMessage) == Status::kOk; bytes += kMessage.size()) {
        taken += kMessage.size();
      }
      a().replica->Confirm(id);
    }
    return taken;
  }

  AssociationId id = a().replica->Open("app", 1024 * kMiB);
  Application& owner = StartOwner({.auto_commit = false});
};

TEST_F(SlowReading, CommitWaitsBehindLittleAndTheGatewayIsNeverIdle) {
  owner.read_per_step = kRate;
  Offer(2 * kRate, 2s);
  const uint64_t before = a().counters.sends;
  Offer(2 * kRate, 3s);
  EXPECT_GT((a().counters.sends - before) * 1000, 3000 * kRate * 95 / 100);

  const client::Result commit = owner.core.Commit({}, std::nullopt);
  ASSERT_TRUE(commit);
  const Instant asked_at = now;
  while (owner.core.Acceptance(commit.ticket) != Status::kOk) Offer(2 * kRate, 1ms);
  EXPECT_LE(Milliseconds(now - asked_at), 160);
  Run(60ms);
  EXPECT_THAT(owner.Drain(), ::testing::Contains("writable 1"));
}

TEST_F(SlowReading, BusyAssociationIsRefusedAndAQuietOneIsNot) {
  const AssociationId quiet = a().replica->Open("app", 1024 * kMiB);
  owner.read_per_step = kRate;
  Offer(2 * kRate, 2s);
  owner.Drain();
  for (int step = 0; step < 100; ++step) {
    Offer(10 * kRate, 7ms);
    ASSERT_EQ(owner.Send(quiet, "rare"), Status::kOk) << step;
  }
  const Bytes payload(1000);
  client::Result result;
  while (result) result = owner.core.Send({.association = id.value, .payload = payload});
  EXPECT_EQ(result.full, id.value);
  EXPECT_TRUE(owner.core.HasRoom(quiet.value));
}

TEST_F(SlowReading, CommitsAreRefusedAsAWholeAndHearWhenThereIsRoom) {
  owner.read_per_step = kRate;
  Offer(2 * kRate, 2s);
  const Bytes payload(1000);
  const std::array sends{client::Outgoing{.association = id.value, .payload = payload}};
  client::Result result;
  size_t taken = 0;
  for (; result; taken += payload.size()) result = owner.core.Commit(sends, std::nullopt);
  EXPECT_EQ(result.status, Status::kQueueFull);
  EXPECT_EQ(result.full, 0);
  EXPECT_LT(taken, 160 * kRate);
  Run(60ms);
  EXPECT_THAT(owner.Drain(), ::testing::Contains("writable 0"));
}

TEST_F(SlowReading, SendsWaitLittleHoweverSlowlyTheyAreRead) {
  owner.read_per_step = kRate / 20;
  Offer(kRate / 10, 3s);
  const client::Result commit = owner.core.Commit({}, std::nullopt);
  const Instant asked_at = now;
  while (owner.core.Acceptance(commit.ticket) != Status::kOk) Offer(kRate / 10, 1ms);
  EXPECT_LE(Milliseconds(now - asked_at), 300);
}

TEST_F(SlowReading, LimitBeginsBeforeMuchHasQueued) {
  owner.read_per_step = kRate;
  EXPECT_LT(Offer(6 * kRate, 500ms), 250 * 6 * kRate);
}

TEST_F(SlowReading, WorkIsUnfinishedOnlyWhileTheApplicationConsumesNothingAndItsSendsQueue) {
  const auto run = [&](size_t rate, bool consumes) {
    int steps_blocked = 0;
    for (int step = 0; step < 200; ++step) {
      a().replica->Arrive(id, "request");
      if (consumes) owner.Drain(), owner.core.Commit({}, std::nullopt);
      Offer(rate, 10ms);
      steps_blocked += a().server.unfinished_for() > 200ms;
    }
    return steps_blocked;
  };
  owner.read_per_step = kRate;
  EXPECT_EQ(run(2 * kRate, /*consumes=*/true), 0);
  EXPECT_GT(run(2 * kRate, /*consumes=*/false), 160);
  run(0, /*consumes=*/false);
  EXPECT_EQ(a().server.unfinished_for(), 0s);
}

TEST_F(SlowReading, LimitEndsWithTheQueue) {
  owner.read_per_step = kRate;
  Offer(2 * kRate, 1s);
  owner.read_per_step = SIZE_MAX;
  Run(1200ms);
  EXPECT_EQ(Offer(8'000'000, 1ms), 8'000'000);
}

TEST_F(SlowReading, PauseOfTheGatewayCostsABurstNothing) {
  machines[0].silent = true;
  EXPECT_EQ(Offer(kRate, 400ms), 400 * kRate);
  machines[0].silent = false;
  Run(60ms);
  EXPECT_EQ(Offer(8'000'000, 1ms), 8'000'000);
}

}  // namespace
}  // namespace hitless::mailbox::testing
