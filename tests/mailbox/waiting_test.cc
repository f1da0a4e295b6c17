// No call waits for what can no longer happen, and no size or limit keeps an instance out for good.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;

// The application waits in Send, and so receives nothing. Another peer's messages have used up its credit.
class WaitingForRoom : public Site {
 protected:
  void Fill() {
    application = &StartOwner({.receive_buffer = 4096});
    application->Drain();
    ASSERT_EQ(application->Send(stuck, std::string(2000, 'x')), Status::kOk);
    for (int count = 0; count < 100; ++count) a().replica->Arrive(busy, std::string(250, 'x'));
    Run();
    ASSERT_EQ(application->Send(stuck, "more"), Status::kQueueFull);
  }

  AssociationId stuck = a().replica->Open("app", 100);
  AssociationId busy = a().replica->Open();
  Application* application = nullptr;
};

TEST_F(WaitingForRoom, EndsWithTheAssociation) {
  Fill();
  a().End(stuck);
  Run();
  EXPECT_EQ(application->Send(stuck, "more"), Status::kNoAssociation);
  EXPECT_EQ(application->Commit({{stuck, "more"}}, ""), Status::kOk);
}

TEST_F(WaitingForRoom, EndsThoughATakeoverSwallowsTheWord) {
  Fill();
  application->silent = true;
  a().End(stuck);
  Run();
  TakeOver();
  application->silent = false;
  Run(20ms);
  EXPECT_EQ(application->Send(stuck, "more"), Status::kNoAssociation);
}

TEST_F(WaitingForRoom, EndsForOthersIfThatAssociationHadAllTheSendMemory) {
  a().config.send_memory = 4000;
  Fill();
  ASSERT_EQ(application->Send(busy, "other"), Status::kQueueFull);
  a().End(stuck);
  Run();
  EXPECT_EQ(application->Send(busy, "other"), Status::kOk);
}

TEST_F(Site, WhatANewOwnerInheritsWaitsForItsConnection) {
  constexpr size_t kAssociations = 3000;
  for (size_t count = 0; count < kAssociations; ++count) {
    const AssociationId id = a().replica->Open();
    a().replica->Record(CheckpointRestated{"app", id, Bytes(kMaxAssociationCheckpointSize)});
  }
  Run(300ms);
  Application& application = Start();
  while (a().counters.attachments == 0) Run(1ms);
  application.silent = true;
  Run(50ms);
  EXPECT_LT(a().pipes.rbegin()->second.to_client.size(), 10 * kMiB);
  application.silent = false;
  Run(50ms);
  EXPECT_THAT(application.Receive(1), ElementsAre("resumed ''"));
}

TEST_F(Site, LibraryMakesNoCommitThatTheGatewayMustRefuse) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner({.per_association = true});
  for (int count = 0; count < 80'000; ++count) {
    ASSERT_TRUE(application.core.Order(client::ToOrder(sctp::Order::Kind::kListen, 1, 99)));
    if (count % 1000 != 999) continue;
    Run();
    application.Drain();
  }
  ASSERT_EQ(application.Commit({{id, "letter"}}, ""), Status::kOk);
  ASSERT_TRUE(application.core.CommitProgress({}, {}, std::nullopt));
  Run(100ms);
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("letter"));
  EXPECT_EQ(a().replica->mailboxes.Find("app")->aside().size(), 0);
}

// One peer has stopped reading, and holds far more than the new limit.
class SmallerSendMemory : public Site {
 protected:
  SmallerSendMemory() {
    application.Drain();
    for (int count = 0; count < 70; ++count, Run(1ms))
      EXPECT_EQ(application.Send(stuck, std::string(kMiB, 'x')), Status::kOk);
    Run();
  }

  AssociationId stuck = a().replica->Open("app", 100 * kMiB);
  AssociationId healthy = a().replica->Open("app", 2 * kMiB, "192.0.2.11");
  Application& application = StartOwner();
};

TEST_F(SmallerSendMemory, AfterAReloadStopsNoOtherPeer) {
  a().config.send_memory = kMiB;
  StartOwner({.application = "other"});
  ASSERT_EQ(application.Send(healthy, "letter"), Status::kOk);
  Run();
  EXPECT_THAT(a().replica->Confirm(healthy), ElementsAre("letter"));
}

TEST_F(SmallerSendMemory, AfterATakeoverStopsNoOtherPeer) {
  b().config.send_memory = kMiB;
  TakeOver();
  ASSERT_EQ(application.Send(healthy, "during"), Status::kOk);
  Run();
  ASSERT_EQ(application.Send(healthy, "after"), Status::kOk);
  EXPECT_EQ(application.Send(stuck, "more"), Status::kQueueFull);
  Run();
  EXPECT_THAT(b().replica->Confirm(healthy), ElementsAre("during", "after"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
