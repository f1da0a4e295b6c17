// What an application has left open when it receives Lost: notices that it has not committed, orders that have no
// answer, and what its library holds back for the seal.
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

// The application has taken the notice for its send "accepted".
class NoticeAtLost : public Spools, public ::testing::WithParamInterface<bool> {
 protected:
  NoticeAtLost() {
    if (GetParam()) {
      Kill(*application);
      application = &StartOwner({.per_association = true});
      application->Drain();
    }
    EXPECT_EQ(application->Send(id, "charge"), Status::kOk);
    Run();
    a().End(id);
    Run();
    EXPECT_THAT(application->Drain(), Contains(HasSubstr("charge")));
    wal = a().replica->log;
  }

  Bytes wal;
};

INSTANTIATE_TEST_SUITE_P(PerAssociation, NoticeAtLost, ::testing::Bool());

TEST_P(NoticeAtLost, ThatIsNotCommittedComesAgainFromTheSpool) {
  b().more_to_come = true;
  Lose();
  Together([&] { b().Spool(now, kFirst, {1}, wal, /*exact=*/true); });
  EXPECT_THAT(application->Drain(), Not(Contains(HasSubstr("charge"))));
  EXPECT_THAT(Read(), Contains("unknown charge").Times(1));
}

TEST_P(NoticeAtLost, ThatIsNotCommittedComesAgainFromTheLibraryIfNoCopyIsLeft) {
  ColdStart();
  Run();
  Lines events = application->Drain();
  Run(600ms);
  std::ranges::copy(application->Drain(), std::back_inserter(events));
  EXPECT_THAT(events, Contains("unknown charge (seen?)").Times(1));
}

TEST_P(NoticeAtLost, ThatIsCommittedAheadOfTheLostDoesNotComeAgain) {
  b().more_to_come = true;
  ColdStart();
  Run();
  ASSERT_EQ(application->Commit({}, "has the notice"), Status::kOk);
  application->Drain();
  Together([&] { b().Spool(now, kFirst, {1}, wal, /*exact=*/true); });
  EXPECT_THAT(application->Drain(), Not(Contains(HasSubstr("charge"))));
  EXPECT_THAT(Read(), Not(Contains(HasSubstr("charge"))));
}

// Each later lineage leaves a send of its own.
TEST_F(Spools, NoticesComeOnceThoughFortyLineagesEndBeforeTheFirstIsSealed) {
  Lines events, due = {"accepted"};
  const auto take = [&](const Lines& more) { events.insert(events.end(), more.begin(), more.end()); };
  std::vector<std::pair<Lineage, Bytes>> copies = {{kFirst, a().replica->log}};
  b().more_to_come = true;
  ColdStart();
  for (Lineage living = kSecond; copies.size() < 40;) {
    const AssociationId link = b().replica->Open();
    for (int turn = 0; turn < 4; ++turn, Run(400ms)) take(application->Drain());
    ASSERT_EQ(application->Send(link, due.emplace_back(fmt::format("send {}.", copies.size()))), Status::kOk);
    Run();
    copies.emplace_back(living, b().replica->log);
    Reboot(1);
    b().former = std::exchange(living, {.cluster_id = 1, .first_epoch = epoch = epoch.next()});
    b().Serve(now, living, epoch);
    b().more_to_come = true;
    Run(1s);
  }
  Together([&] {
    for (const auto& [lineage, log] : copies) b().Spool(now, lineage, lineage.first_epoch, log, /*exact=*/true);
  });
  for (size_t round = 0; round < 2 * copies.size(); ++round, Run(300ms)) {
    take(application->Drain());
    take(Read());
    if (status == Status::kEndOfSpool) Release();
  }
  for (const std::string& text : due) EXPECT_THAT(events, Contains(HasSubstr("unknown " + text)).Times(1)) << text;
}

TEST_F(Lineages, OrderThatHasNoAnswerAtLostIsCancelled) {
  Begin();
  const auto connect = [&](uint64_t context) {
    return application->core.Order(client::ToOrder(sctp::Order::Kind::kConnect, context, 0, {{"192.0.2.9"}, 2905}));
  };
  ASSERT_TRUE(connect(7));
  Run();
  ASSERT_THAT(application->Drain(), Contains(HasSubstr("answered 7")));
  machines[0].silent = true;
  ASSERT_TRUE(connect(8));
  ColdStart();
  Run();
  const Lines events = application->Drain();
  EXPECT_THAT(events, Contains(fmt::format("answered 8 {}", static_cast<int>(client::Answer::kCancelled))).Times(1));
  EXPECT_THAT(events, Not(Contains(HasSubstr("answered 7"))));
}

// The spool waits for a machine, and the library holds back a message and the notice of a send.
class HeldForTheSeal : public Spools {
 protected:
  explicit HeldForTheSeal(bool auto_commit = false) : Spools(auto_commit) {
    application->Drain();
    a().replica->Arrive(id, "one");
    Run();
    wal = a().replica->log;
    b().more_to_come = true;
    application->silent = true;
    ColdStart();
    Run(1s);
    application->silent = false;
    Run(1200ms);
    application->Drain();
    Run();
  }
  Lines SetAside() {
    Lines lines;
    DeliveryNumber after;
    for (const AsideQueue::Entry& entry : b().server.AsideOf("app")->List(after))
      lines.push_back(fmt::format("{} for port {}", Text(entry.item.payload), entry.item.local_port));
    return lines;
  }

  Bytes wal;
};

TEST_F(HeldForTheSeal, IsSetAsideIfTheApplicationDies) {
  EXPECT_THAT(SetAside(), IsEmpty());
  Succeed();
  EXPECT_THAT(SetAside(), ::testing::UnorderedElementsAre("one for port 2905", "accepted for port 2905"));
}

TEST_F(HeldForTheSeal, IsWithdrawnOnceTheApplicationOrTheSpoolHasIt) {
  Together([&] { b().Spool(now, kFirst, {1}, wal, /*exact=*/false); });
  EXPECT_THAT(application->Drain(), Contains(HasSubstr("accepted")));
  ASSERT_EQ(application->Commit({}, "has it"), Status::kOk);
  Run();
  Succeed();
  EXPECT_THAT(SetAside(), IsEmpty());
}

// It comes after Resumed.
class LateNotice : public HeldForTheSeal {
 protected:
  LateNotice() {
    Together([&] { b().Spool(now, kFirst, {1}, wal, /*exact=*/false); });
    for (const client::Event& event : application->Take()) {
      if (event.As<client::SendFailed>()) sequence = event.sequence;
    }
  }
  Lines AfterADeposition() {
    application->silent = true;
    StartOwner({.auto_commit = false});
    application->silent = false;
    Run(300ms);
    return application->Drain();
  }

  uint64_t sequence = 0;
};

TEST_F(LateNotice, ComesAgainIfItsOwnerIsDeposedBeforeACommit) {
  EXPECT_NE(sequence, 0U);
  EXPECT_THAT(AfterADeposition(), ElementsAre("deposed", "unknown accepted (seen?)"));
}

TEST_F(LateNotice, ComesAgainIfThatCommitIsCutOff) {
  ASSERT_EQ(application->Commit({}, "has it"), Status::kOk);
  application->Disconnect(now, machines);
  application->core.OnClosed(now, 1);
  EXPECT_THAT(AfterADeposition(), ElementsAre("deposed", "unknown accepted (seen?)"));
}

TEST_F(LateNotice, NeverComesAgainOnceACommitIsAccepted) {
  ASSERT_EQ(application->Commit({}, "has it"), Status::kOk);
  Run();
  EXPECT_THAT(AfterADeposition(), ElementsAre("deposed"));
}

TEST_F(LateNotice, ComesAgainBehindALost) {
  BeginThird();
  Run(1500ms);
  EXPECT_THAT(application->Drain(), Contains("unknown accepted (seen?)").Times(1));
}

TEST_F(LateNotice, IsSetAsideIfTheApplicationDiesBeforeACommit) {
  Run();
  Succeed();
  EXPECT_THAT(SetAside(), ElementsAre("accepted for port 2905"));
}

TEST_F(LateNotice, IsSetAsideIfTheApplicationIsDeposedAndDiesBeforeItComesAgain) {
  Start();
  Run(200ms);
  ASSERT_EQ(b().server.HandOver(now, "app"), std::nullopt);
  Run(300ms);
  Kill(*application);
  EXPECT_THAT(SetAside(), ElementsAre("accepted for port 2905"));
}

TEST_F(HeldForTheSeal, IsWithdrawnAtOnceAndAnOrderlyEndWaitsForThat) {
  b().Spool(now, kFirst, {1}, wal, /*exact=*/false);
  b().more_to_come = false;
  for (int turn = 0; application->Drain().empty(); Run(1ms)) ASSERT_LT(++turn, 1000);
  const client::Ticket commit = application->core.Commit({}, std::nullopt).ticket;
  for (int turn = 0; application->core.Acceptance(commit) != Status::kOk; Run(1ms)) ASSERT_LT(++turn, 100);
  EXPECT_FALSE(application->core.are_parked_copies_settled());
  Run();
  EXPECT_TRUE(application->core.are_parked_copies_settled());
  Kill(*application);
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(LateNotice, IsWithdrawnOnceItHasComeAgain) {
  AfterADeposition();
  Run(300ms);
  Kill(*application);
  EXPECT_THAT(SetAside(), IsEmpty());
}

class LateNoticeWithAutoCommit : public HeldForTheSeal {
 protected:
  LateNoticeWithAutoCommit() : HeldForTheSeal(/*auto_commit=*/true) {
    Together([&] { b().Spool(now, kFirst, {1}, wal, /*exact=*/false); });
    EXPECT_THAT(application->Receive(), Contains(HasSubstr("accepted")));
    Run(300ms);
  }
};

TEST_F(LateNoticeWithAutoCommit, IsSetAsideIfTheApplicationDiesBeforeItsNextReceive) {
  Succeed();
  EXPECT_THAT(SetAside(), ElementsAre("accepted for port 2905"));
}

TEST_F(LateNoticeWithAutoCommit, IsWithdrawnAtTheNextReceive) {
  EXPECT_TRUE(application->core.readable());
  EXPECT_THAT(application->Drain(), Not(Contains(HasSubstr("accepted"))));
  Run(300ms);
  Succeed();
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(LateNoticeWithAutoCommit, IsWithdrawnAtACommit) {
  ASSERT_EQ(application->Commit({}, "has it"), Status::kOk);
  Run(300ms);
  Succeed();
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Spools, SendThatFailsOnTheAssociationOfALateNoticeCanBeConsumed) {
  Kill(*application);
  application = &StartOwner({.per_association = true});
  application->Drain();
  ASSERT_EQ(application->Send(id, "late"), Status::kOk);
  b().more_to_come = application->silent = true;
  ColdStart();
  Run(1s);
  application->silent = false;
  Run(1500ms);
  application->Drain();
  Together([] {});
  ASSERT_THAT(application->Drain(), Contains(HasSubstr("late")));
  ASSERT_EQ(application->Commit({{id, "again"}}, ""), Status::kOk);
  Run();
  const client::Progress progress{id.value, application->Take().at(0).sequence};
  ASSERT_TRUE(application->core.CommitProgress({&progress, 1}, {}, std::nullopt));
  Run();
  Succeed();
  EXPECT_THAT(application->Drain(), Not(Contains(HasSubstr("again"))));
}

class HeldOverAnotherLoss : public HeldForTheSeal {
 protected:
  void EndTheSecondLineage() {
    const Bytes second = b().replica->log;
    BeginThird();
    b().more_to_come = true;
    Run(1500ms);
    application->Drain();
    b().spooled_index = 10;
    Together([&] {
      b().Spool(now, kFirst, {1}, wal, /*exact=*/false);
      b().Spool(now, kSecond, kSecond.first_epoch, second, /*exact=*/false);
    });
    ASSERT_THAT(application->Drain(), Contains(HasSubstr("accepted")));
    Run(2s);
  }
  std::vector<uint64_t> ItemsInSpoolsOfLists() {
    std::vector<uint64_t> counts;
    for (const spool::Status& each : b().spools()) {
      if (each.application == "app/aside") counts.push_back(each.unreleased.sends);
    }
    return counts;
  }
};

TEST_F(HeldOverAnotherLoss, LeavesNoSpoolOfTheList) {
  EndTheSecondLineage();
  EXPECT_THAT(ItemsInSpoolsOfLists(), IsEmpty());
}

TEST_F(HeldOverAnotherLoss, LeavesWhatElseWasSetAside) {
  const AsideItem other{.name = "other", .payload = Bytes(1)};
  ASSERT_TRUE(b().server.SetAside("app", {&other, 1}));
  EndTheSecondLineage();
  EXPECT_THAT(ItemsInSpoolsOfLists(), ElementsAre(1));
}

TEST_F(Spools, EveryHeldNoticeOutlastsTheApplicationHoweverManyThereAre) {
  constexpr size_t kSends = AsideQueue::kMostItems + 5000;
  const AssociationId roomy = a().replica->Open("app", 64 * kMiB);
  Run();
  application->Drain();
  for (size_t count = 1; count < kSends; ++count) ASSERT_EQ(application->Send(roomy, "send"), Status::kOk);
  b().more_to_come = true;
  application->silent = true;
  ColdStart();
  Run(1s);
  application->silent = false;
  Run(1500ms);
  Succeed();
  EXPECT_EQ(b().server.AsideOf("app")->size(), kSends);
}

TEST_F(HeldForTheSeal, IsNotDecidedAgainAfterAPauseThatNoReaderWouldNotice) {
  Reboot(0);
  Together([&] { b().Spool(now, kFirst, {1}, wal, /*exact=*/false); });
  application->silent = true;
  Run(40ms);
  application->core.WatchSilence(now);
  EXPECT_THAT(application->Drain(), Contains(HasSubstr("accepted")));
}

TEST_F(Spools, LeaveOutWhatAnOwnerHasHadThatIsDiallingAgainAfterAHandOver) {
  const Bytes wal = Strand({"one"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  Application& former = *std::exchange(application, &Start());
  Run(200ms);
  ASSERT_EQ(b().server.HandOver(now, "app"), std::nullopt);
  former.Disconnect(now, machines);
  former.core.OnClosed(now, 1);
  former.silent = true;
  Lines read;
  for (int turn = 0; turn < 20; ++turn, Run(20ms)) {
    former.silent = turn < 5;
    application->Drain();
    std::ranges::copy(Read(), std::back_inserter(read));
  }
  EXPECT_THAT(read, ElementsAre("up 1", "one"));
}

TEST_F(Spools, ReleaseIsAnsweredThoughItsOwnerIsReplacedAsStuckMeanwhile) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  application->Drain();
  Start();
  ASSERT_THAT(Read(2), Contains("one"));
  Run(20ms);
  ASSERT_EQ(b().server.HandOver(now, "app"), std::nullopt);
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  application->core.Flush(now);
  Run(600ms);
  EXPECT_NE(application->core.SpoolRelease(), Status::kTimedOut);
}

}  // namespace
}  // namespace hitless::mailbox::testing
