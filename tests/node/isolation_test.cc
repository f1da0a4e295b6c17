// A member that has long heard nobody does not act on the arbiter's word alone: see pair/isolation.h.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

// The parameter is who sleeps.
class LongSilentMember : public TwoDisks, public testing::WithParamInterface<Side> {
 protected:
  LongSilentMember() { pair.writes_spools = true; }

  void Sleep() {
    pair.paused = sleeper;
    pair.carries_heartbeats = [](pair::Network) { return false; };
    pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  }
  void Wake() {
    pair.paused.reset();
    pair.carries_heartbeats = [](pair::Network) { return true; };
    pair.on_link = [](Bytes&) {};
  }
  bool ServesFirstLineage(Side side) {
    return pair.node(side).role() == Role::kPrimary &&
           pair.node(side).copies().back()->lineage == first.record->lineage;
  }

  const Side sleeper = GetParam();
  const Side mate = Other(sleeper);
  const pair::Reading first = pair.arbiter();
};

INSTANTIATE_TEST_SUITE_P(Either, LongSilentMember, testing::ValuesIn(kSides));

TEST_P(LongSilentMember, EndsTheLineageThoughAnArbiterThatWasPutBackStillNamesIt) {
  Sleep();
  pair.RunFor(1s);
  const size_t before = pair.sacks;
  for (int i = 0; i < 2; ++i)
    pair.FromPeer(mate, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
  pair.RunFor(20s);
  ASSERT_GT(pair.sacks, before);
  pair.PowerOff(mate);
  pair.arbiter() = first;
  Wake();
  for (int step = 0; step < 1000; ++step, pair.RunFor(8ms))
    ASSERT_FALSE(ServesFirstLineage(sleeper) && !pair.arbiter().record->standby) << "a stale copy is served";
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
  EXPECT_EQ(pair.exact_spools, 0U);
  pair.Start(mate);
  pair.RunFor(3s);
  EXPECT_EQ(pair.spooled_messages, 2U + tsn);  // The sleeper's copy, and the mate's.
}

// The mate could not go on either, since the arbiter was away.
TEST_P(LongSilentMember, GoesOnWithTheNoteOfItsMatesNextProcess) {
  pair.arbiter_away = true;
  Sleep();
  pair.RunFor(20s);
  pair.Kill(mate);
  pair.arbiter_away = false;
  Wake();
  pair.Start(mate);
  pair.RunFor(3s);
  EXPECT_EQ(pair.arbiter().record->lineage, first.record->lineage);
  EXPECT_TRUE(pair.arbiter().record->standby);
  EXPECT_EQ(pair.spooled_messages, 0U);
}

TEST_P(LongSilentMember, BeginsAnewWithAMateThatHasLostEverything) {
  pair.arbiter_away = true;
  Sleep();
  pair.RunFor(20s);
  pair.PowerOff(mate);
  pair.wal(mate).clear();
  pair.arbiter_away = false;
  Wake();
  pair.Start(mate);
  pair.RunFor(8s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
  EXPECT_TRUE(pair.arbiter().record->standby);
  EXPECT_EQ(pair.spooled_messages, tsn);
}

TEST_P(LongSilentMember, ThatHasHeardItsMateAgainOutlivesIt) {
  pair.PauseBoth(20s);
  pair.RunFor(1s);
  pair.PowerOff(mate);
  pair.RunFor(1s);
  EXPECT_TRUE(ServesFirstLineage(sleeper));
  EXPECT_FALSE(pair.arbiter().record->standby);
}

// The standby has promised not to take over, which is its word.
TEST_F(TwoDisks, PrimaryInFailsafeModeKeepsItsCallsThoughItLongHearsNobody) {
  const Lineage lineage = pair.arbiter().record->lineage;
  pair.arbiter_away = true;
  pair.RunFor(3s);
  pair.PowerOff(Side::kB);
  pair.RunFor(20s);
  pair.arbiter_away = false;
  pair.RunFor(3s);
  EXPECT_EQ(pair.arbiter().record->lineage, lineage);
  EXPECT_FALSE(pair.arbiter().record->standby);
  EXPECT_TRUE(IsSackedWithin(100ms));
}

}  // namespace
}  // namespace hitless::node
