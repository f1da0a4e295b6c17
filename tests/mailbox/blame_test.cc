// With max_deliveries, only a crash counts against a message, and only against those that the instance had.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::IsSupersetOf;

class Blame : public Site {
 protected:
  Blame() {
    a().config.max_deliveries = {{"app", 2}};
    if (even.value % 2 != 0) std::swap(even, odd);
  }

  Lines SetAside() {
    DeliveryNumber after;
    Lines texts;
    for (const auto& [number, item] : a().server.AsideOf("app")->List(after)) texts.push_back(Text(item.payload));
    return texts;
  }
  // All take their events, and consume none.
  void Hold(Duration duration = 50ms) {
    for (const Instant end = now + duration; now < end; Run()) {
      for (Application& each : applications) each.Drain();
    }
  }

  AssociationId even = a().replica->Open();
  AssociationId odd = a().replica->Open();
};

TEST_F(Blame, WorkersThatJoinSetNothingAside) {
  a().replica->Arrive(even, "good");
  StartOwner({.worker = true});
  for (int count = 0; count < 8; ++count, Hold()) Start({.worker = true});
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, HandOversSetNothingAside) {
  a().replica->Arrive(even, "good");
  StartOwner({.auto_commit = false});
  Start({.auto_commit = false});
  for (int count = 0; count < 4; ++count) {
    Hold();
    ASSERT_EQ(a().server.HandOver(now, "app"), std::nullopt);
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, SkipsSetNothingElseAside) {
  for (const char* text : {"good", "3", "2", "1"}) a().replica->Arrive(even, text);
  StartOwner({.auto_commit = false});
  for (int count = 0; count < 3; ++count) {
    Hold();
    DeliveryNumber after;
    const AsideQueue::Entry last = a().server.AsideOf("app")->ListWaiting(after).back();
    ASSERT_EQ(a().server.Skip("app", last.number, last.item.name, 0), std::nullopt);
  }
  EXPECT_THAT(SetAside(), ElementsAre("1", "2", "3"));
}

TEST_F(Blame, CrashesOfOtherWorkersNeitherBlameNorHoldUpAMessage) {
  StartOwner({.worker = true});
  for (const char* text : {"slow", "next"}) a().replica->Arrive(even, text);
  for (int count = 0; count < 4; ++count) {
    Application& other = Start({.worker = true});
    Hold();
    Kill(other);
    Run(50ms);
    EXPECT_THAT(applications.front().Drain(), IsSupersetOf({"slow (seen?)", "next (seen?)"}));
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, InstancesThatDieBeforeTheyReceiveBlameNothing) {
  a().replica->Arrive(even, "good");
  for (int count = 0; count < 4; ++count) {
    Application& instance = Start();
    Run(300ms);
    Kill(instance);
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, OwnerThatComesBackOnANewConnectionHasNotCrashed) {
  a().replica->Arrive(even, "good");
  Application& owner = StartOwner({.auto_commit = false});
  for (int count = 0; count < 3; ++count) {
    Hold();
    owner.Disconnect(now, machines);
    for (size_t endpoint : {0, 1}) owner.core.OnClosed(now, endpoint);
  }
  Hold();
  Kill(owner);
  StartOwner();
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, MessageThatKillsWorkersIsSetAsideWhileAnotherHoldsAnOlderOne) {
  Application& holder = StartOwner({.worker = true});
  Application* victim = &Start({.worker = true});
  Hold();
  a().replica->Arrive(even, "older");
  a().replica->Arrive(odd, "bad");
  Hold();
  ASSERT_EQ(holder.Send(even, "plain"), client::Status::kOk);  // So it keeps its share, and only the other seat passes.
  for (int count = 0; count < 2; ++count) {
    Kill(*victim);
    Hold(1100ms);
    victim = &Start({.worker = true});
    Hold();
  }
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, MessageThatSilencesOrHangsItsInstancesIsSetAside) {
  a().config.stuck_after = {{"app", 500ms}};
  a().replica->Arrive(even, "bad");
  Application& first = StartOwner({.auto_commit = false});
  for (int count = 0; count < 2; ++count) Start({.auto_commit = false});
  Hold();
  first.silent = true;
  Hold(400ms);
  EXPECT_THAT(SetAside(), IsEmpty());
  Hold(400ms);
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, InstancesThatFinishOrHaveNothingInHandAsTheyCloseBlameNothing) {
  a().replica->Arrive(even, "good");
  for (const bool finishes : {true, true, true, false, false, false}) {
    Application& instance = StartOwner({.auto_commit = false});
    if (finishes) {
      Hold();
      instance.core.OnFinished();
    }
    instance.core.OnClosing();
    Run(1ms);
    Kill(instance);
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, InstancesThatDieAfterAFinishAmidTheirWorkHaveCrashed) {
  a().replica->Arrive(even, "bad");
  for (int count = 0; count < 3; ++count) {
    Application& instance = StartOwner({.auto_commit = false});
    Hold();
    instance.core.OnFinished();
    Run(1ms);
    Kill(instance);
  }
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, OwnerOnWhichTheGatewayHangsUpKeepsItsMailboxForAWhile) {
  a().replica->Arrive(even, "good");
  Application& owner = StartOwner({.auto_commit = false});
  Application& twin = Start({.auto_commit = false});
  const auto hang_up_for = [&](Duration absence) {
    Hold();
    for (auto& [id, pipe] : a().pipes) {
      pipe.closed = true;
      a().server.OnHungUp(now, id);
    }
    owner.silent = true;
    Run(absence);
    owner.silent = false;
    Run(100ms);
  };
  hang_up_for(1s);
  EXPECT_THAT(owner.Drain(), IsEmpty());
  EXPECT_THAT(twin.Drain(), IsEmpty());
  hang_up_for(1300ms);
  EXPECT_THAT(twin.Drain(), IsSupersetOf({"good (seen?)"}));
}

}  // namespace
}  // namespace hitless::mailbox::testing
