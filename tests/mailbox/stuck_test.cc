// An application whose library lives, and which consumes nothing.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Ge;
using ::testing::HasSubstr;
using ::testing::Le;
using ::testing::Optional;

class Stuck : public Site {
 protected:
  Duration Age() { return a().server.Describe().front().oldest_unconsumed; }
  InstanceId Owner() { return a().replica->mailboxes.PositionOf("app").owner; }

  AssociationId id = a().replica->Open();
};

TEST_F(Stuck, AgeIsThatOfTheOldestMessageWithOrWithoutAnOwner) {
  Run(1s);
  EXPECT_EQ(Age(), 0s);  // Its Up is no message.
  a().replica->Arrive(id, "old");
  Run(2s);
  a().replica->Arrive(id, "young");
  Application& owner = StartOwner({.auto_commit = false});
  EXPECT_THAT(Age(), AllOf(Ge(2200ms), Le(2300ms)));
  ASSERT_EQ(owner.Receive(2).back(), "old");
  owner.Commit({}, "");
  Run(700ms);
  EXPECT_THAT(Age(), AllOf(Ge(900ms), Le(1s)));
  owner.Drain();
  owner.Commit({}, "");
  Run(100ms);
  EXPECT_EQ(Age(), 0s);
}

TEST_F(Stuck, AgeOfAMessageThatIsSetAsideGrowsWhileOthersPass) {
  const AssociationId other = a().replica->Open();
  Application& owner = StartOwner({.per_association = true});
  a().config.stuck_after = {{"app", 200ms}};
  Start();
  a().replica->Arrive(id, "kept");
  const client::Progress progress{other.value, UINT64_MAX};
  for (int round = 0; round < 1200; ++round) {
    a().replica->Arrive(other, "passing");
    Run(50ms);
    owner.Drain();
    ASSERT_TRUE(owner.core.CommitProgress({&progress, 1}, {}, std::nullopt));
  }
  EXPECT_THAT(Age(), AllOf(Ge(59900ms), Le(60s)));
  EXPECT_THAT(a().alarms, IsEmpty());
}

TEST_F(Stuck, TwinTakesOverAfterTheDeadlineAndTheStuckOneBidsOnlyOnceItReceives) {
  a().config.stuck_after = {{"app", 500ms}};
  Application& owner = StartOwner();
  Application& twin = Start();
  Run(2s);
  a().replica->Arrive(id, "waits");
  Run(490ms);
  EXPECT_THAT(twin.Drain(), IsEmpty());
  Run(120ms);
  EXPECT_THAT(twin.Receive(), ElementsAre("resumed ''", "up 1 (seen?)", "waits (seen?)"));
  EXPECT_THAT(a().alarms, ElementsAre("application_stuck"));

  const InstanceId successor = Owner();
  Run(2s);  // The twin is stuck as well now.
  EXPECT_EQ(Owner(), successor);
  EXPECT_THAT(owner.Receive(), ElementsAre("deposed"));
  Run(100ms);
  EXPECT_THAT(owner.Drain(), Contains("waits (seen?)"));
}

TEST_F(Stuck, WithoutADeadlineOrALiveTwinTheOwnerStays) {
  Application& owner = StartOwner();
  Application& twin = Start();
  a().replica->Arrive(id, "waits");
  Run(2s);
  twin.silent = true;
  a().config.stuck_after = {{"app", 500ms}};
  Run(2s);
  EXPECT_THAT(owner.Drain(), ElementsAre("up 1", "waits"));
}

TEST_F(Stuck, GatewaysOwnPauseIsNotHeldAgainstTheOwner) {
  a().config.stuck_after = {{"app", 500ms}};
  Application& owner = StartOwner({.silence_timeout = 10s});
  Start({.silence_timeout = 10s});
  a().replica->Arrive(id, "waits");
  Run(100ms);
  machines[0].silent = true;
  Run(2s);
  machines[0].silent = false;
  Run(100ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("up 1", "waits"));
}

TEST_F(Stuck, WorkerLosesItsShareUntilItReceivesAgain) {
  a().config.stuck_after = {{"app", 500ms}};
  const AssociationId other = a().replica->Open();
  Application& stuck = StartOwner({.worker = true});
  Application& sound = Start({.worker = true});
  Run(50ms);
  for (const AssociationId each : {id, other}) a().replica->Arrive(each, "waits");
  const auto seats_after_work = [&] {
    for (int round = 0; round < 100; ++round, Run(10ms)) {
      sound.Drain();
      sound.Commit({}, "");
    }
    return a().replica->mailboxes.PositionOf("app").seats.size();
  };
  EXPECT_EQ(seats_after_work(), 1);
  EXPECT_EQ(Age(), 0s);
  stuck.Drain();
  EXPECT_EQ(seats_after_work(), 2);
}

TEST_F(Stuck, OperatorHandsTheMailboxOverOrIsToldWhyNot) {
  EXPECT_THAT(b().server.HandOver(now, "app"), Optional(HasSubstr("not the primary")));
  EXPECT_THAT(a().server.HandOver(now, "app"), Optional(HasSubstr("no instance")));
  Application& owner = StartOwner();
  EXPECT_THAT(a().server.HandOver(now, "app"), Optional(HasSubstr("no twin")));
  Application& twin = Start();
  Run(20ms);
  EXPECT_EQ(a().server.HandOver(now, "app"), std::nullopt);
  Run();
  EXPECT_THAT(twin.Receive(1), ElementsAre("resumed ''"));
  EXPECT_THAT(owner.Drain(), ElementsAre("deposed"));
  Run(100ms);
  EXPECT_EQ(a().server.HandOver(now, "app"), std::nullopt);
  Run();
  EXPECT_THAT(owner.Receive(1), ElementsAre("resumed ''"));
}

TEST_F(Stuck, IdleWorkerIsNotBlamedForAnothersLongBacklog) {
  Application& first = StartOwner({.worker = true});
  Application& second = Start({.worker = true});
  Application& busy = id.value % 2 == 0 ? first : second;
  for (int count = 0; count < 160'000; ++count) a().replica->Arrive(id, "x");
  Run(50ms);
  a().config.stuck_after = {{"app", 200ms}};
  for (int round = 0; round < 100; ++round, Run(10ms)) {
    busy.Receive(3);
    busy.Commit({}, "");
  }
  EXPECT_THAT(a().alarms, IsEmpty());
}

TEST_F(Stuck, WorkerIsNotBlamedWhileItsLibraryHoldsItsMessagesBack) {
  a().config.stuck_after = {{"app", 200ms}};
  a().replica->Open();
  const AssociationId flowing = a().replica->Open();
  Application& first = StartOwner({.worker = true});
  Application& second = Start({.worker = true});
  Run(50ms);
  for (const AssociationId each : {id, id.next()}) a().replica->Arrive(each, "kept");
  const std::array ids{flowing, a().replica->Open()};
  for (int round = 0; round < 300; ++round) {
    for (const AssociationId each : ids) a().replica->Arrive(each, "passing");
    Run(10ms);
    for (const AssociationId each : ids) {
      Application& worker = each.value % 2 == 0 ? first : second;
      worker.Drain();
      if (round == 0) worker.Send(each, "plain");
      const client::Progress progress{each.value, UINT64_MAX};
      std::ignore = worker.core.CommitProgress({&progress, 1}, {}, std::nullopt);
    }
    if (round == 0) Start({.worker = true});
  }
  EXPECT_THAT(a().alarms, IsEmpty());
}

}  // namespace
}  // namespace hitless::mailbox::testing
