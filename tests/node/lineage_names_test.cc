// The arbiter comes back older, or damaged, under the same identity.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

class ForgetfulArbiter : public TwoDisks {
 protected:
  Lineage ColdStartOf(Side side) {
    KillBoth();
    pair.Start(side);
    pair.RunFor(10s);
    EXPECT_EQ(pair.node(side).role(), Role::kPrimary);
    return pair.arbiter().record->lineage;
  }

  // A sleeps, and B takes over and acknowledges seven messages more.
  void GoOnWithoutA() {
    pair.paused = Side::kA;
    pair.carries_heartbeats = [](pair::Network) { return false; };
    pair.RunFor(1s);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
    for (int i = 0; i < 7; ++i)
      pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    pair.RunFor(1s);
  }
  // A is alone and sleeps. B makes a cold start, and later restarts together with an empty arbiter.
  void EndLineageOfSleepingA(bool in_empty_store) {
    pair.writes_spools = true;
    pair.PowerOff(Side::kB);
    pair.RunFor(1s);
    pair.paused = Side::kA;
    pair.carries_heartbeats = [](pair::Network) { return false; };
    if (in_empty_store) pair.arbiter() = {.arbiter = 2};
    pair.Start(Side::kB);
    pair.RunFor(10s);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
    pair.PowerOff(Side::kB);
    pair.arbiter() = {.arbiter = 3};
    pair.Start(Side::kB);
    pair.RunFor(200ms);
  }
  void ExpectLineageToEndAsAWakes() {
    pair.paused.reset();
    pair.carries_heartbeats = [](pair::Network) { return true; };
    pair.RunFor(100ms);
    const Node& woken = pair.node(Side::kA);
    EXPECT_FALSE(woken.role() == Role::kPrimary && woken.copies().back()->lineage == earlier.record->lineage);
    pair.RunFor(15s);
    ASSERT_TRUE(pair.arbiter().record);
    EXPECT_NE(pair.arbiter().record->lineage, earlier.record->lineage);
    EXPECT_TRUE(pair.arbiter().record->standby);
    EXPECT_EQ(pair.exact_spools, 0U);
  }

  const pair::Reading earlier = pair.arbiter();
};

TEST_F(ForgetfulArbiter, MakesNoMachineFoundItsLineageAgain) {
  const Lineage forgotten = ColdStartOf(Side::kA);
  pair.arbiter() = earlier;
  EXPECT_GT(ColdStartOf(Side::kA).first_epoch, forgotten.first_epoch);
}

TEST_F(ForgetfulArbiter, MakesNoMachineFoundTheLineageOfItsAbsentMate) {
  pair.writes_spools = true;
  const Lineage forgotten = ColdStartOf(Side::kA);
  tag = pair.Open(Side::kA).value();
  tsn = 0;
  Receive(7);
  pair.RunFor(1s);
  pair.arbiter() = earlier;
  EXPECT_NE(ColdStartOf(Side::kB).number(), forgotten.number());  // Messages are named by that alone.
  pair.spooled_messages = 0;
  pair.Start(Side::kA);
  pair.RunFor(3s);
  EXPECT_EQ(pair.spooled_messages, 7U);
}

TEST_F(ForgetfulArbiter, HidesNoCopyBehindALineageOfTheSameNumber) {
  pair.writes_spools = true;
  pair.PowerOff(Side::kB);
  pair.RunFor(1s);
  // B's WAL becomes that of a lineage which A has forgotten, and whose number it has drawn again.
  for (auto& [segment, bytes] : pair.wal(Side::kB)) {
    ByteView rest = bytes;
    auto header = std::get<replication::SegmentHeader>(*replication::DecodeEntry(segment, *TakeRecord(rest)));
    ASSERT_TRUE(header.name.lineage.id.is_known());
    ++header.name.lineage.id.low;
    Bytes changed;
    replication::AppendEntry(changed, segment, header);
    std::ranges::copy(changed, bytes.begin());
  }
  pair.Start(Side::kB);
  pair.RunFor(3s);
  EXPECT_EQ(pair.spooled_messages, 2U);
}

TEST_F(ForgetfulArbiter, MakesNoMachineGiveUpALaterCopyForAStalePrimary) {
  GoOnWithoutA();
  pair.PowerOff(Side::kB);
  pair.arbiter() = earlier;
  pair.Start(Side::kB);
  pair.RunFor(200ms);
  ExpectLineageToEndAsAWakes();
  EXPECT_EQ(pair.spooled_messages, 9U + 2U);  // B's copy, and A's
}

TEST_F(ForgetfulArbiter, LetsNoBootingMachineEndTheLineageOfThePrimaryThatIsAhead) {
  pair.PowerOff(Side::kA);
  pair.RunFor(1s);
  pair.Start(Side::kA);
  pair.RunFor(3s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kStandby);
  pair.PowerOff(Side::kA);
  pair.RunFor(1s);
  pair.paused = Side::kB;
  pair.arbiter() = earlier;
  pair.Start(Side::kA);
  pair.RunFor(1s);
  pair.paused.reset();
  pair.RunFor(15s);
  EXPECT_EQ(pair.arbiter().record->lineage, earlier.record->lineage) << "the lineage has ended";
}

TEST_F(ForgetfulArbiter, LetsNoStalePrimaryHideALaterSpool) {
  GoOnWithoutA();
  pair.PowerOff(Side::kB);
  pair.wal(Side::kB).clear();
  pair.spools = {{.application = "echo", .lineage = earlier.record->lineage, .epoch = pair.arbiter().record->epoch}};
  pair.arbiter() = earlier;
  pair.Start(Side::kB);
  pair.RunFor(200ms);
  ExpectLineageToEndAsAWakes();
}

TEST_F(ForgetfulArbiter, IsNotGivenTheRecordOfAnEndedLineage) {
  EndLineageOfSleepingA(/*in_empty_store=*/false);
  ExpectLineageToEndAsAWakes();
}

TEST_F(ForgetfulArbiter, IsNotGivenTheRecordOfAnEndedCluster) {
  EndLineageOfSleepingA(/*in_empty_store=*/true);
  ExpectLineageToEndAsAWakes();
}

TEST_F(ForgetfulArbiter, RenamesNoLivingLineageByAFlippedBit) {
  pair.arbiter().record->lineage.cluster_id ^= 1;
  pair.RunFor(5s);
  EXPECT_EQ(pair.arbiter().record->lineage, earlier.record->lineage);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(1s);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_EQ(pair.node(Side::kB).copies().front()->lineage, earlier.record->lineage);
}

}  // namespace
}  // namespace hitless::node
