// A log is resumed only on evidence from outside it: see pair/revealed.h.
#include "wal_fixture.h"

namespace hitless::node {
namespace {

class AfterARestart : public WalOnDisk {
 protected:
  void Serve(bool single) {
    pair.wal_always = pair.writes_spools = true;
    if (single) pair.configure = [](pair::Config& config) { config.single = true; };
    single ? pair.Start(Side::kA) : pair.Form();
    pair.RunFor(1s);
    ReceiveTwoMessages();
  }
  void Restart(std::initializer_list<Side> sides) {
    for (const Side side : kSides) pair.Kill(side);
    for (const Side side : sides) pair.Start(side);
    pair.RunFor(200ms);
  }
  pair::Reason reason() { return pair.node(Side::kA).status().reading.record->reason; }
  Duration WaitOfANewSend() {
    bool is_sent = false;
    pair.on_packet = [&](Side, const sim::Packet& packet) {
      for (const sim::Chunk& chunk : packet.chunks)
        is_sent |= chunk.type == sim::ChunkType::kData && sim::Reader{chunk.value}.U32() == pair.initial_tsn();
    };
    pair.Bid(Side::kA, {2}, kMiB);
    pair.RunFor(100ms);
    const AssociationId id = pair.node(Side::kA).Describe({}, 1).at(0).id;
    pair.FromApplication(Side::kA, mailbox::frame::Send{{1}, {id, 0, AsBytes("new")}});
    Duration waited{};
    for (; !is_sent && waited < 10s; waited += pair.tick) pair.RunFor(pair.tick);
    pair.on_packet = [](Side, const sim::Packet&) {};
    return waited;
  }
};

TEST_F(AfterARestart, OfBothProcessesNewSendsLeaveAtOnce) {
  Serve(/*single=*/false);
  for (int crash = 0; crash < 2; ++crash) {
    Restart({Side::kA, Side::kB});
    ASSERT_EQ(reason(), pair::Reason::kResumed);
  }
  EXPECT_LT(WaitOfANewSend(), 100ms);
}

TEST_F(AfterARestart, OfBothProcessesAtAnyMomentOfAChangeOfRolesTheLineageGoesOn) {
  for (int moment = 0; moment < 32; ++moment) {
    fuzz::SmallPair site;
    site.wal_always = true;
    site.sync_takes = 16ms;
    site.Form();
    site.Open(Side::kA);
    site.RunFor(3s);
    const Lineage lineage = site.arbiter().record->lineage;
    moment % 2 == 0 ? site.Kill(Side::kA) : void(site.Switchover(Side::kA));
    site.RunFor(moment / 2 * site.tick);
    for (const Side side : kSides) site.Kill(side);
    site.Form();
    EXPECT_EQ(site.arbiter().record->reason, pair::Reason::kResumed) << moment;
    EXPECT_EQ(site.arbiter().record->lineage, lineage) << moment;
  }
}

// The parameters are whether each machine boots.
class AfterABoot : public AfterARestart, public testing::WithParamInterface<std::array<bool, 2>> {};

INSTANTIATE_TEST_SUITE_P(OfEitherOrBoth, AfterABoot,
                         testing::Values(std::array{true, true}, std::array{true, false}, std::array{false, true}));

TEST_P(AfterABoot, NothingIsProvedSoTheRestartIsReportedAndBothCopiesAreSpooled) {
  Serve(/*single=*/false);
  int alarms = 0;
  pair.on_event = [&](std::string_view event) { alarms += event == "lineage_ended" ? 1 : 0; };
  for (const Side side : kSides) GetParam()[Index(side)] ? pair.PowerOff(side) : pair.Kill(side);
  Restart({Side::kA, Side::kB});
  for (int step = 0; step < 30; ++step, pair.RunFor(100ms)) ASSERT_NE(reason(), pair::Reason::kResumed);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
  EXPECT_EQ(alarms, 2);
  EXPECT_EQ(pair.spooled_messages, 2 * tsn);
}

TEST_F(AfterARestart, OfThePrimarysMachineAnEmptyDiskVouchesForNothing) {
  Serve(/*single=*/false);
  pair.PowerOff(Side::kA);
  pair.wal(Side::kB).clear();
  Restart({Side::kA, Side::kB});
  pair.RunFor(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

TEST_F(AfterARestart, OfBothMachinesALogThatOnlyOneWroteIsSpooled) {
  Serve(/*single=*/false);
  MakeSoleBesideStandby();
  pair.disk_full = false;
  for (const Side side : kSides) pair.PowerOff(side);
  Restart({Side::kA, Side::kB});
  pair.RunFor(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
  EXPECT_GE(pair.spooled_messages, tsn);
}

// In milliseconds. After the longer time a lone primary needs its mate's word, whatever its note says.
class AwayFor : public AfterARestart, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(, AwayFor, testing::Values(400, 2000));

// The standby is admitted while the primary's disk hangs, so no commit comes between.
TEST_P(AwayFor, AFormerRecordHidesNoStandbyThatWasAdmittedSince) {
  Serve(/*single=*/false);
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  pair.disk_stalls = Side::kA;
  Restart({Side::kA});
  const pair::Reading alone = pair.arbiter();
  pair.Start(Side::kB);
  for (int step = 0; step < 500 && !pair.arbiter().record->standby; ++step) pair.RunFor(1ms);
  pair.Kill(Side::kA);
  pair.disk_stalls.reset();
  pair.RunFor(GetParam() * 1ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  pair.arbiter() = alone;
  Restart({Side::kA});
  pair.RunFor(10s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

TEST_F(AfterARestart, LongAfterItsLastTurnALonePrimaryNeedsItsMatesWord) {
  Serve(/*single=*/false);
  for (const bool with_mate : {true, false}) {
    for (const Side side : {Side::kB, Side::kA}) {
      pair.Kill(side);
      pair.RunFor(2s);
    }
    with_mate ? Restart({Side::kA, Side::kB}) : Restart({Side::kA});
    pair.RunFor(5s);
    EXPECT_EQ(reason(), with_mate ? pair::Reason::kResumed : pair::Reason::kColdStart);
  }
}

TEST_F(AfterARestart, OfASingleGatewaysMachineItsSpoolLacksWhatItsLastCommitConsumed) {
  Serve(/*single=*/true);
  CommitOneAndDie();
  pair.PowerOff(Side::kA);
  Restart({Side::kA});
  EXPECT_EQ(pair.spooled_messages, 1u);
}

TEST_F(AfterARestart, OfASingleGatewaysProcessItsWalIsResumed) {
  Serve(/*single=*/true);
  Restart({Side::kA});
  EXPECT_EQ(reason(), pair::Reason::kResumed);
}

TEST_F(AfterARestart, TheMatesLogIsResumedInPlaceOfOneThatWasPutBackOrLost) {
  Serve(/*single=*/false);
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  ASSERT_TRUE(IsSackedWithin(100ms));
  const size_t held = pair.node(Side::kA).store().inbound_bytes();
  pair.wal(Side::kA) = earlier;
  Restart({Side::kA, Side::kB});
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  pair.RunFor(2s);
  pair.wal(Side::kB).clear();
  Restart({Side::kA, Side::kB});
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
  EXPECT_EQ(pair.node(Side::kA).store().inbound_bytes(), held);
}

// The parameter is whether the machines boot, and so lose their notes.
class AfterARollback : public AfterARestart, public testing::WithParamInterface<bool> {
 protected:
  void Fail(Side side) { GetParam() ? pair.PowerOff(side) : pair.Kill(side); }
  void ExpectReportedRestart(std::initializer_list<Side> sides) {
    int alarms = 0;
    pair.on_event = [&](std::string_view event) { alarms += event == "wal_unproven" || event == "wal_rolled_back"; };
    for (const Side side : kSides) Fail(side);
    Restart(sides);
    for (int step = 0; step < 100; ++step, pair.RunFor(100ms)) ASSERT_NE(reason(), pair::Reason::kResumed);
    EXPECT_EQ(reason(), pair::Reason::kColdStart);
    EXPECT_GE(pair.spooled_messages, 2u);
    EXPECT_EQ(pair.exact_spools, 0u);
    EXPECT_GT(alarms, 0);
  }
};

INSTANTIATE_TEST_SUITE_P(Boots, AfterARollback, testing::Bool());

TEST_P(AfterARollback, ASingleGatewayResumesNoWalThatWasPutBack) {
  Serve(/*single=*/true);
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.wal(Side::kA) = earlier;
  ExpectReportedRestart({Side::kA});
  EXPECT_EQ(pair.spooled_messages, 2u);
}

TEST_P(AfterARollback, ASingleGatewayServesNoLineageThatItHasEnded) {
  Serve(/*single=*/true);
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  pair.wal(Side::kA).clear();
  Restart({Side::kA});
  pair.wal(Side::kA) = earlier;
  ExpectReportedRestart({Side::kA});
}

TEST_P(AfterARollback, APairResumesNoLogsThatWereBothPutBack) {
  Serve(/*single=*/false);
  const pair::Reading record = pair.arbiter();
  const std::array earlier{pair.wal(Side::kA), pair.wal(Side::kB)};
  ASSERT_TRUE(IsSackedWithin(100ms));
  for (const Side side : kSides) pair.wal(side) = earlier[Index(side)];
  pair.arbiter() = record;
  ExpectReportedRestart({Side::kA, Side::kB});
}

TEST_P(AfterARollback, APairResumesNoLogThatWasPutBackBesideALateOne) {
  Serve(/*single=*/false);
  const pair::Reading record = pair.arbiter();
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  pair.disk_stalls = Side::kB;
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.Kill(Side::kB);
  pair.disk_stalls.reset();
  pair.wal(Side::kA) = earlier;
  pair.arbiter() = record;
  ExpectReportedRestart({Side::kA, Side::kB});
}

// The send may stay in the network for any time, so its TSN must never be used again.
TEST_P(AfterARollback, ALonePrimaryResumesNoWalThatHasForgottenASend) {
  Serve(/*single=*/false);
  pair.Kill(Side::kB);
  ASSERT_TRUE(IsSackedWithin(1s));
  const pair::Reading record = pair.arbiter();
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  ASSERT_LT(WaitOfANewSend(), 100ms);
  pair.wal(Side::kA) = earlier;
  pair.arbiter() = record;
  ExpectReportedRestart({Side::kA});
}

TEST_P(AfterARollback, OfTheArbiterNoWalIsResumedWhoseStandbyTookOverWithABadDisk) {
  Serve(/*single=*/false);
  pair.sound_disk = Side::kA;
  pair.disk_full = true;
  ASSERT_TRUE(IsSackedWithin(100ms));
  const pair::Reading record = pair.arbiter();
  Fail(Side::kA);
  pair.disk_full = false;
  pair.RunFor(5s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  pair.arbiter() = record;
  ExpectReportedRestart({Side::kA});
}

TEST_P(AfterARollback, OfTheArbiterAndTheSuccessorsWalNoLogIsResumed) {
  Serve(/*single=*/false);
  const pair::Reading record = pair.arbiter();
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kB);
  pair.Kill(Side::kA);
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  Fail(Side::kB);
  pair.arbiter() = record;
  pair.wal(Side::kB) = earlier;
  Restart({Side::kA, Side::kB});
  pair.RunFor(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

}  // namespace
}  // namespace hitless::node
