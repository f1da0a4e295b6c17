// Every ticket ends at the peer or in a notice, also when its instance is deposed.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;

// One worker with an association whose id is even, which stays its own when a second worker comes.
class NewWorker : public Site {
 protected:
  NewWorker() {
    while (id.value % 2 != 0 || id == AssociationId{}) id = a().replica->Open();
    first = &StartOwner({.worker = true, .report_acceptance = true});
    first->Drain();
    first->Commit({}, "");
    Run();
    first->Drain();
  }
  // The first worker makes a request just after it has yielded to another. Nothing fails.
  void Meanwhile(auto&& request) {
    first->silent = true;
    Start({.worker = true});
    Run(10ms);
    first->silent = false;
    first->Step(now, machines);  // It hears that it is to yield.
    first->core.Flush(now);
    request();
    Run(20ms);
  }

  AssociationId id;
  Application* first = nullptr;
};

TEST_F(NewWorker, CostsAnotherNoSendWithoutANotice) {
  Meanwhile([&] {
    ASSERT_EQ(first->Send(id, "plain"), Status::kOk);
    ASSERT_EQ(first->Commit({{id, "committed"}}, ""), Status::kOk);
  });
  EXPECT_THAT(first->Drain(), ElementsAre("deposed", "never sent plain", "never sent committed", "resumed '' 2"));
  EXPECT_THAT(a().replica->Confirm(id), IsEmpty());
}

TEST_F(NewWorker, TicketsThatWereDroppedAreToldFromThoseBeforeAndAfter) {
  const client::Ticket before = first->core.Send({id.value, AsBytes("before")}).ticket;
  Run();
  client::Ticket dropped = 0;
  Meanwhile([&] { dropped = first->core.Send({id.value, AsBytes("dropped")}).ticket; });
  EXPECT_THAT(first->Drain(), ElementsAre("accepted 2", "deposed", "never sent dropped", "resumed '' 2"));
  const client::Ticket after = first->core.Send({id.value, AsBytes("after")}).ticket;
  Run();
  EXPECT_THAT(first->Drain(), ElementsAre("accepted 4"));
  EXPECT_EQ(first->core.Acceptance(before), Status::kOk);
  EXPECT_EQ(first->core.Acceptance(dropped), Status::kNotOwner);
  EXPECT_EQ(first->core.Acceptance(after), Status::kOk);
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("before", "after"));
}

TEST_F(Site, AcceptedNeverSpansATicketThatWasDropped) {
  const AssociationId id = a().replica->Open();
  Application& owner = StartOwner({.report_acceptance = true});
  std::vector<std::pair<client::Ticket, client::Ticket>> ranges;
  const auto listen = [&] {
    Run(400ms);
    std::vector<client::Event> events;
    while (owner.core.readable()) owner.core.Receive(events, SIZE_MAX);
    for (const client::Event& event : events) {
      if (const auto* accepted = event.As<client::Accepted>()) ranges.emplace_back(accepted->first, accepted->ticket);
    }
  };
  for (int count = 0; count < 2; ++count) ASSERT_EQ(owner.Send(id, "before"), Status::kOk);
  listen();
  owner.silent = true;
  Kill(StartOwner());
  for (int count = 0; count < 2; ++count) ASSERT_EQ(owner.Send(id, "dropped"), Status::kOk);
  owner.silent = false;
  listen();
  for (int count = 0; count < 2; ++count) ASSERT_EQ(owner.Send(id, "after"), Status::kOk);
  listen();
  ColdStart();
  ASSERT_EQ(owner.Send(id, "lost"), Status::kOk);
  listen();
  EXPECT_THAT(ranges, ElementsAre(std::pair(1, 2), std::pair(5, 6), std::pair(8, 7)));
}

TEST_F(NewWorker, SendThatIsCarriedOutInTheTurnOfTheDepositionDoesNotComeBack) {
  Application& second = Start({.worker = true});
  machines[0].silent = true;
  Run(5ms);
  machines[0].silent = false;
  for (int step = 0; step < 3; ++step) second.Step(now, machines);  // Its bid waits for the end of the turn.
  ASSERT_EQ(first->Send(id, "in time"), Status::kOk);
  Run(20ms);
  EXPECT_THAT(first->Drain(), ElementsAre("accepted 2", "deposed", "resumed '' 2"));
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("in time"));
}

TEST_F(NewWorker, GetsItsShareThoughASlowOneHasConnectedAgainSinceItWasAsked) {
  a().replica->Arrive(id, "cause");
  Run();
  first->Drain();
  ASSERT_EQ(first->Send(id, "plain"), Status::kOk);
  Application& second = Start({.worker = true});
  Run(frame::YieldAsked::kPatience + 200ms);
  first->core.OnClosed(now, 0);
  Run(500ms);
  ASSERT_THAT(second.Drain(), IsEmpty());
  ASSERT_EQ(first->Commit({}, ""), Status::kOk);
  Run(100ms);
  EXPECT_THAT(second.Drain(), ElementsAre(::testing::StartsWith("resumed")));
}

TEST_F(Site, OwnerThatLearnsOfItsDepositionAfterATakeoverIsToldWhatWasAccepted) {
  const AssociationId id = a().replica->Open();
  Application& owner = StartOwner();
  owner.Drain();
  Start();
  ASSERT_EQ(owner.Send(id, "letter"), Status::kOk);
  Run(1ms);
  owner.silent = true;
  TakeOver();
  Run(150ms);
  owner.silent = false;
  Run(100ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("deposed"));
  EXPECT_THAT(b().replica->Confirm(id), ElementsAre("letter"));
}

// An owner's send is accepted, and then its twin takes over.
class DeposedWithASend : public Site {
 protected:
  DeposedWithASend() {
    first.Drain();
    EXPECT_EQ(first.Send(id, "letter"), Status::kOk);
    Run();
  }
  void Depose() {
    first.silent = true;
    second = &StartOwner();
    first.silent = false;
    Run(100ms);
    EXPECT_THAT(first.Drain(), ElementsAre("deposed"));
  }
  Lines AtTheLoss() {
    Run(100ms);
    ColdStart();
    Run(1s);
    return first.Drain();
  }

  AssociationId id = a().replica->Open();
  Application& first = StartOwner();
  Application* second = nullptr;
};

TEST_F(DeposedWithASend, GetsItBackIfTheLineageEnds) {
  Depose();
  EXPECT_THAT(AtTheLoss(), ElementsAre("unknown letter (seen?)"));
}

TEST_F(DeposedWithASend, ForgetsItOnceThePeerHasIt) {
  Depose();
  ASSERT_THAT(a().replica->Confirm(id), ElementsAre("letter"));
  EXPECT_THAT(AtTheLoss(), IsEmpty());
}

TEST_F(DeposedWithASend, GetsItBackIfTheDepositionTookItsNoticeAway) {
  a().End(id);
  Run();
  Depose();
  EXPECT_THAT(AtTheLoss(), ElementsAre("unknown letter (seen?)"));
}

TEST_F(DeposedWithASend, ForgetsItOnceItsNoticeIsCommitted) {
  Depose();
  a().End(id);
  Run();
  second->Drain();
  EXPECT_THAT(AtTheLoss(), IsEmpty());
}

// It sends a letter again whenever it comes back, so a notice always waits in the mailbox.
class Resender : public Site {
 protected:
  void Resend() {
    for (int round = 0; round < 500; ++round) {
      first.Drain();
      ASSERT_EQ(first.Commit({{id, "letter"}}, ""), Status::kOk);
      Run();
    }
    EXPECT_THAT(first.core.earlier_sends(), ::testing::AllOf(::testing::Ge(1), ::testing::Lt(20)));
  }

  AssociationId id = a().replica->Open();
  Application& first = StartOwner({.auto_commit = false});
};

TEST_F(Resender, ToAnAssociationThatHasEndedKeepsOnlyItsLastCopies) {
  a().End(id);
  Resend();
}

TEST_F(Resender, ToOneThatCannotFinishClosingKeepsOnlyItsLastCopiesAndWhatIsQueued) {
  ASSERT_EQ(first.Send(id, "stuck"), Status::kOk);
  ASSERT_TRUE(first.core.Close(id.value, /*abort=*/false));
  Resend();
  ColdStart();
  Run(1s);
  EXPECT_THAT(first.Drain(), ::testing::Contains("unknown stuck"));
}

// The WAL has all that this instance has received, but as offered to an earlier one.
class WalThatHasForgottenTheOwner : public Site {
 protected:
  void PutBack(const Bytes& old_wal) {
    Reboot(0);
    Replica wal;
    wal.Replay(old_wal);
    wal.Record(Offered{"app", wal.mailboxes.PositionOf("app").last});
    a().from_wal = true;
    a().Serve(now, kFirst, {2}, wal.log);
    Run(1s);
  }

  AssociationId id = a().replica->Open();
};

TEST_F(WalThatHasForgottenTheOwner, IsFoundOutIfItNamesThePredecessor) {
  for (const bool worker : {false, true}) {
    Kill(StartOwner({.worker = worker}));
    const Bytes old_wal = a().replica->log;
    Application& application = StartOwner({.worker = worker});
    PutBack(old_wal);
    EXPECT_THAT(a().alarms, ::testing::Contains("stale_state"));
    Kill(application);
  }
}

TEST_F(WalThatHasForgottenTheOwner, DoesNotSwallowItsSendIfItNamesAnEarlierOne) {
  Kill(StartOwner());
  const Bytes old_wal = a().replica->log;
  Kill(StartOwner());
  Application& application = StartOwner();
  ASSERT_EQ(application.Send(id, "letter"), Status::kOk);
  PutBack(old_wal);
  EXPECT_THAT(application.Drain(), ::testing::Contains("unknown letter"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
