// The copies of a program's reads that `hitless exec` has the pair keep.

#include "mailbox/retained_block.h"
#include "site.h"
#include "spool/extract.h"

namespace hitless::mailbox::testing {
namespace {

class Retaining : public Site {
 protected:
  static uint64_t Retain(Application& application, Retention change, std::string_view text = {}) {
    if (!text.empty()) AddToBlock(change.block, 0, {.payload = AsBytes(text)});
    Bytes encoded;
    Encoder{encoded}(AsideChange{.retention = std::move(change)});
    const uint64_t number = application.core.SetAside(encoded);
    EXPECT_NE(number, 0U);
    return number;
  }
  static Lines Retained(Gateway& gateway) {
    const RetainedReads& reads = *gateway.server.RetainedOf("app");
    Lines texts;
    DeliveryNumber after;
    for (const Bytes& block : reads.List(after, reads.last())) {
      for (const AsideItem& item : ItemsInBlock(block)) texts.emplace_back(item.payload.begin(), item.payload.end());
    }
    return texts;
  }

  // They then fill four fifths of their room.
  RetainedReads& RetainASurplus() {
    a().config.receive_memory = kMiB;
    Retain(owner, {.run = 1}, "held");
    Retain(owner, {.run = 3}, large);
    Run();
    return *a().server.RetainedOf("app");
  }

  const std::string large = std::string(kMiB / 10, '.');
  Application& owner = StartOwner();
};

TEST_F(Retaining, ARunReleasesOnlyItsOwnEarlierSeconds) {
  Retain(owner, {.run = 1, .second = 1}, "of a predecessor");
  Retain(owner, {.run = 3, .second = 1}, "old");
  Retain(owner, {.run = 3, .second = 2, .released_before = 2}, "young");
  Run(500ms);
  EXPECT_THAT(Retained(a()), ElementsAre("of a predecessor", "young"));
  for (const ApplicationStatus& each : a().server.Describe()) {
    EXPECT_EQ(each.name.find('/'), std::string::npos);
    EXPECT_EQ(each.set_aside, 0U);
  }
}

// Each letter is a message, whose reader has that number.
Bytes ProxysBlock(std::string_view letters) {
  Bytes block;
  BlockNotes notes{.run = 1};
  for (const char& letter : letters) {
    AddToBlock(block, 0, {.payload = AsBytes(std::string_view(&letter, 1))});
    notes.readers.push_back(std::tolower(letter));
  }
  AddToBlock(block, 0, notes);
  return block;
}

TEST_F(Retaining, OnlyTheHeldCopiesOutlastTheirRing) {
  Retain(owner, {.run = 1, .second = 1, .block = ProxysBlock("abc")});
  Retain(owner, {.run = 1, .second = 2, .block = ProxysBlock("ABC")});
  const std::vector<Hold> holds{{.reader = 'a', .is_lost = true}, {.reader = 'b', .from_second = 2}};
  Retain(owner, {.run = 1, .second = 3, .released_before = 3, .holds = holds});
  Run(500ms);
  EXPECT_THAT(Retained(a()), ElementsAre("a", "A", "B"));

  RetainedReads& reads = *a().server.RetainedOf("app");
  DeliveryNumber after;
  reads.Drop(after, reads.last());
  EXPECT_THAT(Retained(a()), ElementsAre("B")) << "The operator has not been shown it.";
}

TEST_F(Retaining, ADropWaitsUntilTheNewPrimaryKnowsWhichCopiesAreHeld) {
  const std::vector<Hold> holds{{.reader = 'b'}};
  Retain(owner, {.run = 1, .block = ProxysBlock("ab")});
  Retain(owner, {.run = 1, .second = 3, .released_before = 3, .holds = holds});
  Run(500ms);
  TakeOver();
  const auto drop = [&] {
    RetainedReads& reads = *b().server.RetainedOf("app");
    DeliveryNumber after;
    reads.Drop(after, reads.last());
    return reads.may_have_ended();
  };
  EXPECT_TRUE(drop());
  Run(500ms);
  Retain(owner, {.run = 1, .second = 4, .released_before = 3, .holds = holds});
  Run();
  EXPECT_FALSE(drop());
  EXPECT_THAT(Retained(b()), ElementsAre("b"));
}

TEST_F(Retaining, AProxysBlockGoesToNoFileBeforeAHoldOnItCouldHaveBegun) {
  a().config.receive_memory = kMiB;
  const std::vector<Hold> none;
  Retain(owner, {.run = 1, .second = 10, .block = ProxysBlock("ab"), .holds = none});
  for (int count = 0; count < 2; ++count) Retain(owner, {.run = 1, .second = 10}, large);
  Retain(owner, {.run = 1, .second = 13, .holds = none});
  Run();
  RetainedReads& reads = *a().server.RetainedOf("app");
  EXPECT_FALSE(reads.HasSurplus() || reads.is_full());

  Retain(owner, {.run = 1, .second = 14, .holds = {{{.reader = 'b', .from_second = 10}}}});
  Run();
  while (reads.HasSurplus()) {
    reads.TakeSurplus(7);
    reads.OnSaved(now, 7, RetainedReads::Disks::kBoth);
    reads.RemoveSaved(now, /*has_mate=*/true);
  }
  EXPECT_THAT(Retained(a()), ElementsAre("b"));
}

TEST_F(Retaining, AListHasTheCopiesThatWereSparedWhileItWasMade) {
  Retain(owner, {.run = 1, .second = 1, .block = ProxysBlock("ab")});
  Run();
  const DeliveryNumber through = a().server.RetainedOf("app")->last();
  Retain(owner, {.run = 1, .second = 3, .released_before = 3, .block = ProxysBlock("c"), .holds = {{{.reader = 'a'}}}});
  Run(500ms);
  DeliveryNumber after;
  const std::vector<Bytes> page = a().server.RetainedOf("app")->List(after, through);
  ASSERT_EQ(page.size(), 1U);
  EXPECT_EQ(ItemsInBlock(page[0]).at(0).payload, Bytes{'a'});
}

TEST_F(Retaining, TheLossOfAReaderKeepsTheFilesThatItsRunHasSoFar) {
  Retain(owner, {.run = 1}, "first");
  Run();
  const uint32_t before = a().server.RetainedOf("app")->RunOfFiles();
  Retain(owner, {.run = 1, .lasting_block = ProxysBlock("a")});
  Run();
  EXPECT_NE(a().server.RetainedOf("app")->RunOfFiles(), before);
}

TEST_F(Retaining, ABlockThatIsMadeDuringATakeoverReachesTheSurvivor) {
  Retain(owner, {.run = 1}, "before");
  Run();
  a().server.Withdraw(now);
  Run();
  Retain(owner, {.run = 1}, "during");
  TakeOver();
  Run(500ms);
  EXPECT_THAT(Retained(b()), ElementsAre("before", "during"));
}

TEST_F(Retaining, ADropJustAfterATakeoverSparesTheLatestRun) {
  Retain(owner, {.run = 1}, "ended");
  Retain(owner, {.run = 3}, "at work");
  Run();
  TakeOver();
  Run(500ms);
  RetainedReads& reads = *b().server.RetainedOf("app");
  DeliveryNumber after;
  reads.Drop(after, reads.last());
  EXPECT_THAT(Retained(b()), ElementsAre("at work"));
}

TEST_F(Retaining, ADropJustAfterATakeoverSparesTheOwnersRunThoughADeposedTwinsBlockCameLast) {
  Application& twin = Start({});
  Retain(owner, {.run = 3}, "at work");
  Run();
  Retain(twin, {.run = 1}, "ended");
  Run();
  TakeOver();
  Run(500ms);
  RetainedReads& reads = *b().server.RetainedOf("app");
  DeliveryNumber after;
  reads.Drop(after, reads.last());
  EXPECT_THAT(Retained(b()), ElementsAre("at work"));
}

TEST_F(Retaining, ADropTakesTheRunOfAnOwnerThatHasStayedAway) {
  Retain(owner, {.run = 1}, "ended");
  Run();
  RetainedReads& reads = *a().server.RetainedOf("app");
  reads.NoteOwner(/*is_attached=*/false);
  reads.Sweep(now);
  EXPECT_EQ(reads.RunAtWork(), 1U);
  reads.Sweep(now + 3s);
  DeliveryNumber after;
  reads.Drop(after, reads.last());
  EXPECT_EQ(reads.bytes(), 0U);
}

TEST_F(Retaining, NoBlockIsRefusedBecauseManyAreOnTheirWay) {
  for (int count = 0; count < 700; ++count) ASSERT_NE(Retain(owner, {.run = 1}, large), 0U);
}

TEST_F(Retaining, TheBlocksOfOneSecondAreSpooledInTheirOrder) {
  Lines read, spooled;
  for (int number = 0; number < 40; ++number) Retain(owner, {.run = 1}, read.emplace_back(std::to_string(number)));
  Run(500ms);
  const spool::Extract extract({.mailboxes = &a().replica->mailboxes, .associations = &a().replica->associations},
                               "app/retained/aside");
  for (uint32_t block = 1; block <= extract.blocks(); ++block) {
    for (const sctp::Send& send : extract.Block(block).sends) {
      for (const AsideItem& item : ItemsInBlock(send.message.payload.Flat().view()))
        spooled.push_back(Text(item.payload));
    }
  }
  EXPECT_EQ(spooled, read);
}

TEST_F(Retaining, AnInstanceThatIsNotTheOwnerReleasesNothing) {
  Application& twin = Start({});
  Run();
  Retain(twin, {.run = 1, .released_before = 1}, "kept");
  Run(500ms);
  EXPECT_THAT(Retained(a()), ElementsAre("kept"));
}

TEST_F(Retaining, WhatNobodyReleasesGoesAfterThreeDays) {
  Retain(owner, {.run = 1}, "early");
  Retain(owner, {.run = 3}, "at work");
  Run(500ms);
  Retain(owner, {.run = 5}, "late");
  Run(500ms);
  RetainedReads& reads = *a().server.RetainedOf("app");
  reads.Sweep(now + 71h);
  EXPECT_THAT(Retained(a()), ElementsAre("early", "at work", "late"));
  reads.Sweep(now + 72h);
  EXPECT_THAT(Retained(a()), ElementsAre("at work", "late"));
}

TEST_F(Retaining, AtTheBoundNoCopyGoesAndTheSidecarIsTold) {
  RetainASurplus();
  const uint64_t earlier = Retain(owner, {.run = 3}), last = Retain(owner, {.run = 3}, large);
  Run(500ms);
  EXPECT_TRUE(Retained(a()) == (Lines{"held", large, large}));
  EXPECT_EQ(owner.core.SetAsideOutcome(earlier), client::Status::kOk);
  EXPECT_EQ(owner.core.SetAsideOutcome(last), client::Status::kQueueFull);
}

TEST_F(Retaining, TheOldestLeaveTheStateOnceBothDisksHaveThem) {
  RetainedReads& reads = RetainASurplus();
  ASSERT_TRUE(reads.HasSurplus());
  EXPECT_EQ(reads.TakeSurplus(7).run, 1U);
  reads.OnSaved(now, 7, RetainedReads::Disks::kOwn);
  reads.RemoveSaved(now + 1h, /*has_mate=*/true);
  EXPECT_EQ(Retained(a()).size(), 2U);
  reads.OnSaved(now, 7, RetainedReads::Disks::kBoth);
  reads.RemoveSaved(now, /*has_mate=*/true);
  Run();
  a().server.Withdraw(now);
  TakeOver();
  Run(500ms);
  EXPECT_TRUE(Retained(b()) == Lines{large});
  EXPECT_EQ(b().server.RetainedOf("app")->moved(), 1U);
}

TEST_F(Retaining, NearTheBoundOneDiskIsEnoughButNoneIsNot) {
  RetainedReads& reads = RetainASurplus();
  Retain(owner, {.run = 3}, large);
  Run();
  reads.TakeSurplus(7);
  reads.RemoveSaved(now + 1h, /*has_mate=*/false);
  reads.OnSaved(now, 7, RetainedReads::Disks::kNone);
  reads.RemoveSaved(now + 1h, /*has_mate=*/false);
  EXPECT_EQ(Retained(a()).size(), 3U);
  EXPECT_EQ(reads.TakeSurplus(8).run, 1U);
  reads.OnSaved(now, 8, RetainedReads::Disks::kOwn);
  reads.RemoveSaved(now + 1h, /*has_mate=*/true);
  EXPECT_EQ(Retained(a()).size(), 2U);
}

TEST_F(Retaining, AParcelMayBeDroppedWhileItIsWritten) {
  RetainedReads& reads = RetainASurplus();
  reads.TakeSurplus(7);
  DeliveryNumber after;
  reads.Drop(after, reads.last());
  reads.OnSaved(now, 7, RetainedReads::Disks::kBoth);
  reads.RemoveSaved(now, /*has_mate=*/true);
  EXPECT_EQ(a().replica->mailboxes.PositionOf("app/retained/aside").aside, 1U);
}

TEST_F(Retaining, AnImportedCopyDoesNotHideThatItsMessageIsUnanswered) {
  using enum AsideItem::Reason;
  for (const AsideItem::Reason reason : {kRetained, kUnanswered, kRetained}) {
    const AsideItem item{.name = "one", .reason = reason, .payload = {1}};
    EXPECT_TRUE(a().server.SetAside("app", {&item, 1}));
  }
  DeliveryNumber after;
  const std::vector<AsideQueue::Entry> entries = a().server.AsideOf("app")->List(after);
  ASSERT_EQ(entries.size(), 1U);
  EXPECT_EQ(entries.front().item.reason, kUnanswered);
}

TEST_F(Retaining, WhenTheRoomIsFullAnEndedRunKeepsOnlyItsLastSeconds) {
  a().config.receive_memory = kMiB;
  Retain(owner, {.run = 1, .second = 1, .ring_seconds = 5}, large);
  Retain(owner, {.run = 1, .second = 2, .ring_seconds = 5}, "needed");
  Retain(owner, {.run = 1, .second = 7, .ring_seconds = 5}, "last");
  Retain(owner, {.run = 3, .ring_seconds = 5}, "at work");
  Run(500ms);
  ASSERT_EQ(Retained(a()).size(), 4U);
  Retain(owner, {.run = 3, .ring_seconds = 5}, large);
  Run(500ms);
  EXPECT_THAT(Retained(a()), ElementsAre("needed", "last", "at work", large));
}

TEST_F(Retaining, TheRoomOfTheRunAtWorkReturnsAsItsCopiesAge) {
  a().config.receive_memory = kMiB;
  Retain(owner, {.run = 1, .second = 1, .ring_seconds = 5}, large);
  Retain(owner, {.run = 1, .second = 2, .ring_seconds = 5}, large);
  Retain(owner, {.run = 1, .second = 6, .ring_seconds = 5});
  Run(500ms);
  ASSERT_TRUE(a().server.RetainedOf("app")->is_full());
  Retain(owner, {.run = 1, .second = 7, .ring_seconds = 5});
  Run(500ms);
  EXPECT_THAT(Retained(a()), ElementsAre(large));
}

class ReplacedOwner : public Retaining {
 protected:
  ReplacedOwner() {
    Retain(owner, {.run = 1}, "in hand");
    Run();
  }
  static bool MayBePaused(Gateway& gateway) { return !gateway.server.RetainedOf("app")->PausedOwners().empty(); }
  void Pause() {
    owner.silent = true;
    Run(500ms);
    Retain(twin, {.run = 3});
    Run();
  }

  Application& twin = Start();
};

TEST_F(ReplacedOwner, ThatHasHungUpHasEnded) {
  EXPECT_FALSE(MayBePaused(a()));
  Kill(owner);
  Run(500ms);
  TakeOver();
  Run(2s);
  EXPECT_FALSE(MayBePaused(b()));
}

TEST_F(ReplacedOwner, ThatIsSilentMayBePausedThroughATakeoverUntilItHangsUp) {
  Pause();
  EXPECT_TRUE(MayBePaused(a()));
  TakeOver();
  Run(5s);
  EXPECT_TRUE(MayBePaused(b()));
  Kill(owner);
  Run(2s);
  EXPECT_FALSE(MayBePaused(b()));
}

TEST_F(ReplacedOwner, ThatWakesHasTimeToEndItsProgram) {
  Pause();
  owner.silent = false;
  Run(500ms);
  EXPECT_TRUE(MayBePaused(a()));
  Run(2s);
  EXPECT_FALSE(MayBePaused(a()));
}

TEST_F(ReplacedOwner, ThatIsDeposedWhileAwakeHasEndedThoughItStaysConnected) {
  const AssociationId id = a().replica->Open("app");
  a().replica->Arrive(id, "skipped");
  Run();
  Bookmark bookmark;
  const AsideQueue::Entry waiting = a().server.AsideOf("app")->ListWaiting(bookmark).at(0);
  ASSERT_EQ(a().server.Skip("app", waiting.number, waiting.item.name, 0), std::nullopt);
  Run(500ms);
  EXPECT_TRUE(MayBePaused(a()));
  Run(2s);
  EXPECT_FALSE(MayBePaused(a()));
}

}  // namespace
}  // namespace hitless::mailbox::testing
