// Real nodes and real shelves: for which machine a spool waits.
#include <gmock/gmock.h>

#include "shelves_fixture.h"

namespace hitless::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Both machines have one unread message. Then B loses power, and A goes on alone.
class LonePrimarysLineage : public NodesWithShelves {
 protected:
  LonePrimarysLineage() {
    pair.wal_always = true;
    pair.snapshot_steps_per_turn = 1;
    pair.Form();
    RunFor(100ms);
    tag = pair.Open(Side::kA).value();
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, sim::kUnordered | fuzz::kWholeMessage, 100));
    RunFor(1s);
    pair.PowerOff(Side::kB);
    RunFor(2s);
  }

  void Boot(Side side) {
    ResetShelf(side);
    pair.Start(side);
    RunFor(20s);
  }
  void EndItWhileASleeps() {
    pair.paused = Side::kA;
    pair.carries_heartbeats = [](pair::Network) { return false; };
    Boot(Side::kB);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  }
  std::vector<std::string> AwaitedBy(Side side) { return pair.node(side).status().spools_wait_for; }

  uint32_t tag = 0;
};

TEST_F(LonePrimarysLineage, IsOfferedWithoutTheStaleMate) {
  pair.PowerOff(Side::kA);
  Boot(Side::kA);
  EXPECT_THAT(AwaitedBy(Side::kA), IsEmpty());
  EXPECT_TRUE(has_offered[Index(Side::kA)]);
}

// B catches up from A's memory, and A loses power before that snapshot has ended.
class BrokenCatchUp : public LonePrimarysLineage {
 protected:
  void Receive(uint32_t first, uint32_t last) {
    for (uint32_t tsn = first; tsn <= last; ++tsn)
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
    RunFor(20ms);
  }
  void BeginAndBreakIt() {
    ResetShelf(Side::kB);
    pair.Start(Side::kB);
    const auto has_begun = [](const Replica* copy) { return !copy->whole && copy->mailboxes.Find("echo") != nullptr; };
    for (int turns = 0; std::ranges::none_of(pair.node(Side::kB).copies(), has_begun); pair.RunFor(8ms))
      ASSERT_LT(++turns, 100);
    pair.on_link = [](Bytes& bytes) { bytes.clear(); };
    pair.PowerOff(Side::kA);
    pair.disk_stalls.reset();
    pair.on_link = [](Bytes&) {};
  }
};

TEST_F(BrokenCatchUp, IsNoDamageThoughItWasAheadOfThePrimarysDisk) {
  Receive(2, 400);
  pair.disk_stalls = Side::kA;
  Receive(401, 800);
  BeginAndBreakIt();
  const auto is_ahead_with_a_gap = [](const Replica* copy) {
    const mailbox::Mailbox* const mailbox = copy->mailboxes.Find("echo");
    return !copy->whole && mailbox != nullptr && mailbox->before_first().value > 401;
  };
  ASSERT_TRUE(std::ranges::any_of(pair.node(Side::kB).copies(), is_ahead_with_a_gap));
  RunFor(20s);
  ASSERT_THAT(AwaitedBy(Side::kB), ElementsAre("a"));
  Boot(Side::kA);
  EXPECT_TRUE(has_offered[0] || has_offered[1]);
  EXPECT_FALSE(has_told_of_damage);
}

// A's disk has yet to hear of B, so the seal does not wait for it.
TEST_F(BrokenCatchUp, ThatWasWholeAndNeverAdmittedLeavesNoLateSpool) {
  pair.disk_stalls = pair.without_arbiter = Side::kA;
  Receive(2, 5);
  ResetShelf(Side::kB);
  pair.Start(Side::kB);
  RunFor(200ms);
  ASSERT_TRUE(pair.node(Side::kB).copies().front()->whole);
  pair.paused = Side::kB;
  pair.PowerOff(Side::kA);
  pair.disk_stalls = pair.without_arbiter = std::nullopt;
  Boot(Side::kA);
  ASSERT_TRUE(has_offered[Index(Side::kA)]);
  pair.paused.reset();
  RunFor(5s);
  EXPECT_FALSE(has_late_spool);
}

TEST_F(BrokenCatchUp, ShowsTheLossOfThePrimarysDisk) {
  Receive(2, 400);
  BeginAndBreakIt();
  pair.wal(Side::kA).clear();
  Boot(Side::kA);
  EXPECT_TRUE(has_told_of_damage);
}

// B joins, and takes over while its WAL is still filling. So only A's disk has the messages, and only B's the commit.
class CommitInAFillingWal : public BrokenCatchUp {
 protected:
  static constexpr uint32_t kMessages = 1700, kCommitted = 100;

  void SetUp() override {
    Receive(2, kMessages);
    RunFor(1s);
    pair.sound_kib_takes = 1ms;
    JoinAndTakeOver(Side::kB);
    pair.Bid(Side::kB, {1}, 64 * kMiB);
    for (int turn = 0; pair.messages_delivered < kMessages; pair.RunFor(8ms)) ASSERT_LT(++turn, 100);
    pair.FromApplication(Side::kB, mailbox::frame::Commit{.first = {1}, .through = {kCommitted + 1}});  // and the Up
    ReceiveTwoMore(Side::kB);
  }
  void JoinAndTakeOver(Side side) {
    pair.sound_disk = side;
    ResetShelf(side);
    pair.Start(side);
    for (int turn = 0; pair.node(side).role() != Role::kStandby; pair.RunFor(1ms)) ASSERT_LT(++turn, 10'000);
    pair.RunFor(24ms);
    pair.PowerOff(Other(side));
    for (int turn = 0; pair.node(side).role() != Role::kPrimary; pair.RunFor(1ms)) ASSERT_LT(++turn, 10'000);
  }
  // Their SACK is behind all that came before.
  void ReceiveTwoMore(Side side) {
    const size_t sacks = pair.sacks;
    for (int each = 0; each < 2; ++each)
      pair.FromPeer(side, tag, fuzz::DataChunk(++last_tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    for (int turn = 0; pair.sacks == sacks; pair.RunFor(1ms)) ASSERT_LT(++turn, 800);
    ASSERT_EQ(pair.node(side).status().wal, WalState::kFilling);
  }
  size_t ReadAfterPowerCutOf(Side side) {
    pair.PowerOff(side);
    pair.sound_kib_takes = 0s;
    pair.disk_stalls.reset();
    ResetShelf(Side::kA);
    pair.Start(Side::kA);
    Boot(Side::kB);
    return ReadMessagesOfSpool();
  }

  uint32_t last_tsn = kMessages;
};

TEST_F(CommitInAFillingWal, IsNotRepeated) { EXPECT_EQ(ReadAfterPowerCutOf(Side::kB), last_tsn - kCommitted); }

// No batch of B's says that the commit was revealed, and A has freed it.
class CommitInTheFirstOfTwoFillingWals : public CommitInAFillingWal {
 protected:
  void SetUp() override {
    CommitInAFillingWal::SetUp();
    const fuzz::SmallPair::Wal with_the_commit_last = pair.wal(Side::kB);
    JoinAndTakeOver(Side::kA);
    pair.RunFor(600ms);  // for its disk to have the new epoch
    ASSERT_EQ(pair.node(Side::kA).status().wal, WalState::kFilling);
    pair.wal(Side::kB) = with_the_commit_last;
  }
};

TEST_F(CommitInTheFirstOfTwoFillingWals, IsNotRepeated) {
  EXPECT_EQ(ReadAfterPowerCutOf(Side::kA), last_tsn - kCommitted);
}

TEST_F(CommitInTheFirstOfTwoFillingWals, IsNotRepeatedThoughTheArbiterHasLostItsRecord) {
  pair.PowerOff(Side::kA);
  pair.arbiter() = {.arbiter = 2};
  EXPECT_EQ(ReadAfterPowerCutOf(Side::kA), last_tsn - kCommitted);
}

TEST_F(LonePrimarysLineage, WaitsForTheMateIfTheArbiterWasWiped) {
  pair.PowerOff(Side::kA);
  pair.arbiter() = {.arbiter = 2};
  Boot(Side::kA);
  EXPECT_THAT(AwaitedBy(Side::kA), ElementsAre("b"));
  EXPECT_FALSE(has_offered[Index(Side::kA)]);
}

// As if the copy's keepers named it, and the arbiter had been put back to before its time.
TEST_F(LonePrimarysLineage, AsksForASpareThatItAwaitsThoughTheRollLacksThat) {
  const std::vector<MachineId> spare = {{.name = "spare"}};
  const Lineage ended = pair.arbiter().record.value().lineage;
  alter_view = [&](spool::View& view) { view.custody.roll = Roll({{.lineage = ended, .last = spare}}); };
  pair.PowerOff(Side::kA);
  Boot(Side::kA);
  ASSERT_THAT(AwaitedBy(Side::kA), ElementsAre("spare"));
  EXPECT_TRUE(pair.arbiter().MayAwait(spare));
  ASSERT_EQ(pair.GiveUp(Side::kA, "spare"), std::nullopt);
  RunFor(1s);
  EXPECT_FALSE(pair.arbiter().MayAwait(spare));
}

// A node says nothing of custody until its shelf reports files, which a slow disk does late.
TEST_F(LonePrimarysLineage, IsNotSealedBeforeTheShelfIsToldWhoKeptIt) {
  alter_view = [](spool::View& view) {
    view.custody = {};
    view.hands_in_as.clear();
  };
  pair.PowerOff(Side::kA);
  pair.arbiter() = {.arbiter = 2};
  Boot(Side::kA);
  EXPECT_FALSE(has_offered[Index(Side::kA)]);
}

TEST_F(LonePrimarysLineage, IsNotOfferedByTheMateWhileThatPrimaryMayServeIt) {
  EndItWhileASleeps();
  EXPECT_THAT(AwaitedBy(Side::kB), ElementsAre("a"));
  EXPECT_FALSE(has_offered[Index(Side::kB)]);
  EXPECT_TRUE(pair.Open(Side::kB)) << "new calls do not wait";
  pair.paused.reset();
  pair.carries_heartbeats = [](pair::Network) { return true; };
  RunFor(5s);
  EXPECT_THAT(AwaitedBy(Side::kB), IsEmpty());
  EXPECT_TRUE(has_offered[Index(Side::kB)]);
}

TEST_F(LonePrimarysLineage, GivesItsMessageOnceThoughAnOlderArbiterConfirmsThatPrimary) {
  const pair::Reading as_it_left_it = pair.arbiter();
  EndItWhileASleeps();
  pair.PowerOff(Side::kB);
  pair.arbiter() = as_it_left_it;
  pair.paused.reset();
  RunFor(2s);
  pair.Bid(Side::kA, {1}, 65536);
  RunFor(1s);
  EXPECT_EQ(pair.messages_delivered, 1U);
  EXPECT_FALSE(has_offered[Index(Side::kB)]);
}

TEST_F(LonePrimarysLineage, IsOfferedByTheMateOnceThatPrimaryIsGivenUp) {
  EndItWhileASleeps();
  EXPECT_NE(pair.GiveUp(Side::kB, "b"), std::nullopt);
  ASSERT_EQ(pair.GiveUp(Side::kB, "a"), std::nullopt);
  RunFor(1s);
  EXPECT_THAT(AwaitedBy(Side::kB), IsEmpty());
  EXPECT_TRUE(has_offered[Index(Side::kB)]);
}

TEST_F(LonePrimarysLineage, LeavesTheRollOnceNothingOfItIsLeftToRead) {
  pair.Bid(Side::kA, {1}, 65536);
  RunFor(100ms);
  pair.FromApplication(Side::kA, mailbox::frame::Commit{.first = {1}, .through = {2}});
  RunFor(100ms);
  pair.PowerOff(Side::kA);
  Boot(Side::kA);
  const pair::Record record = pair.arbiter().record.value();
  ASSERT_EQ(record.roll.known.entries().size(), 1U);
  EXPECT_EQ(record.roll.known.entries().front().lineage, record.lineage);
  EXPECT_FALSE(has_offered[Index(Side::kA)]);
}

}  // namespace
}  // namespace hitless::node
