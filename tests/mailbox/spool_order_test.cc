// In which order spools are offered, and when one is held back.
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

class PartialSpool : public Spools {
 protected:
  PartialSpool() {
    whole = Strand({"one"});
    Lose();
    b().lacks_mate = true;
    b().Spool(now, kFirst, {1}, whole, /*exact=*/false, /*is_partial=*/true);
    Run(2s);
  }
  std::optional<client::Spooled> Offered() {
    std::vector<client::Event> events;
    application->core.Receive(events, SIZE_MAX);
    for (const client::Event& event : events) {
      if (const auto* const spooled = event.As<client::Spooled>()) return *spooled;
    }
    return std::nullopt;
  }

  Bytes whole;
};

TEST_F(PartialSpool, WaitsForTheMachineThatHasTheOlderMessages) {
  EXPECT_FALSE(Offered());
  ComeBack(whole, /*exact=*/false);
  b().lacks_mate = false;
  Run(1s);
  EXPECT_FALSE(Offered().value().damaged);
}

TEST_F(PartialSpool, IsOfferedAsDamagedIfThatMachineStaysAway) {
  now += spool::Coordinator::kWaitForAbsentMate;
  Run(2s);
  EXPECT_TRUE(Offered().value().damaged);
  EXPECT_THAT(Read(), Contains("one"));
  EXPECT_EQ(status, Status::kSpoolDamaged);
}

// A spare has taken that machine's place, so the primary has a mate again.
class PartialSpoolBesideASpare : public Spools {
 protected:
  PartialSpoolBesideASpare() : whole_(Strand({"one"})) {
    AppendRecord(partial_, PositionRestated{"app", a().replica->mailboxes.PositionOf("app")});
    Lose();
    b().custody = {.are_all_present = true};
    b().Spool(now, kFirst, {2}, partial_, /*exact=*/false, /*is_partial=*/true);
    Run(2s);
  }

  Bytes whole_;
  Bytes partial_;
};

TEST_F(PartialSpoolBesideASpare, StillWaits) {
  EXPECT_THAT(application->Receive(), IsEmpty());
  ComeBack(whole_, /*exact=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state'"));
}

// No roll is kept of the machines that have had a side: journal/bug-partial-spool-comes-first.md
// Fails with: it waits for a machine that is back
TEST_F(PartialSpoolBesideASpare, KnownBugIsOfferedOnceTheFormerHolderIsBackWithNothing) {
  RestartWith({});
  Run(3s);
  EXPECT_THAT(application->Receive(), SizeIs(1)) << "it waits for a machine that is back";
}

TEST_F(PartialSpoolBesideASpare, SaysDamagedAtOnceIfNoMachineCanHaveTheRest) {
  b().custody.has_fixed_holders = true;
  Run(1s);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' damaged"));
}

TEST_F(Spools, WithAMessageBehindAHoleWaitsForTheMachineThatMayHaveFilledIt) {
  a().replica->ArriveBehindHole(id, "second");
  const Bytes stale = a().replica->log;
  const Bytes later = Strand({"first"});
  Lose();
  b().lacks_mate = true;
  b().Spool(now, kFirst, {1}, stale, /*exact=*/false);
  Run(2s);
  ASSERT_THAT(application->Receive(), IsEmpty());
  ComeBack(later, /*exact=*/false);
  b().lacks_mate = false;
  Run(1s);
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "first", "second"));
}

// Fails with: it is offered ahead of the messages before its hole
TEST_F(Spools, KnownBugFetchedWithAHoleWaitsForAFormerHolder) {
  a().replica->ArriveBehindHole(id, "second");
  const Bytes stale = a().replica->log;
  Lose();
  b().custody = {.are_all_present = true};
  ComeBack(stale, /*exact=*/false);
  EXPECT_THAT(application->Receive(), IsEmpty()) << "it is offered ahead of the messages before its hole";
}

// The copy is its lineage's last, and the stale mate stays away.
class LastSpoolWithAHole : public Spools {
 protected:
  LastSpoolWithAHole() {
    a().replica->ArriveBehindHole(id, "second");
    const Bytes last = a().replica->log;
    Lose();
    b().lacks_mate = true;
    b().Spool(now, kFirst, {1}, last, /*exact=*/false);
    Run(2s);
  }
};

TEST_F(LastSpoolWithAHole, IsNotCalledDamagedAfterTheWait) {
  now += spool::Coordinator::kWaitForAbsentMate;
  Run(2s);
  EXPECT_THAT(application->Receive(), Contains("spooled 'state'"));
}

// Fails with: it waits in vain
TEST_F(LastSpoolWithAHole, KnownBugDoesNotWaitForAStaleMate) {
  EXPECT_THAT(application->Receive(), Contains("spooled 'state'")) << "it waits in vain";
}

TEST_F(Spools, OfSeveralClustersComeInTheOrderOfTheirEpochs) {
  const Bytes older = Strand({"one"});
  const Bytes newer = Strand({"two"});
  Lose();
  b().Spool(now, {.cluster_id = 900, .first_epoch = {1}}, {1}, older, /*exact=*/false);
  b().Spool(now, {.cluster_id = 800, .first_epoch = {2}}, {2}, newer, /*exact=*/false);
  Run(600ms);
  application->Receive();
  EXPECT_THAT(Read(), ::testing::AllOf(Contains("one"), ::testing::Not(Contains("two"))));
}

TEST(SpooledSends, OfOneWorkerKeepTheirOrderWhetherOrNotTheyWereRelayed) {
  Replica copy;
  for (const RequestNumber number : {sctp::RelayedNumber(3, {1}), RequestNumber{2}})
    copy.mailboxes.OnSendFailed("app", {1}, {.number = number}, sctp::SendOutcome::kUnknown);
  const spool::Extract extract({nullptr, &copy.mailboxes, &copy.associations}, "app");
  EXPECT_TRUE(extract.Block(1).sends.at(0).is_relayed());
}

}  // namespace
}  // namespace hitless::mailbox::testing
