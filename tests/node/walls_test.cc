// Peers that take only the address that they have dialled, and ports that no peer is there to test.

#include <gtest/gtest.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

// The parameter is the machine whose address the first peer ignores.
class BehindAWall : public testing::TestWithParam<Side> {
 protected:
  using Filter = std::function<bool(const ProbedPair::Probe&)>;

  // The second peer has no wall.
  void Form(int peers) {
    site_ = std::make_unique<ProbedPair>(0, /*adoption=*/true);
    site_->pair.reaches_mate = [](Side, size_t) { return true; };
    site_->follows_announcements = true;
    SetFilter([](const ProbedPair::Probe&) { return true; });
    for (int peer = 0; peer < peers; ++peer) site_->AddPeer(Other(GetParam()));
  }
  void SetFilter(const Filter& passes) {
    site_->is_answered = [passes](const ProbedPair::Probe& probe) {
      return (probe.peer != 0 || probe.address != GetParam()) && passes(probe);
    };
  }
  bool IsEver(bool is_protected, Duration length) {
    return site_->Ever([&] { return site_->verdict().is_redundant() == is_protected; }, length);
  }
  void ExpectSteadily(bool is_protected) {
    site_->Run(3s);
    EXPECT_FALSE(IsEver(!is_protected, 12s)) << site_->verdict().WhyUnprotected();
  }
  bool IsLent() const { return site_->pair.announced_by[Index(Other(GetParam()))] == GetParam(); }
  // The machine that the first peer ignores drops what that peer sends it, and nothing else.
  void FilterWayIn(bool only_large = false) {
    SetFilter([=, this](const ProbedPair::Probe& probe) {
      return probe.peer != 0 || !IsLent() || (only_large && !probe.is_full_size);
    });
  }
  std::vector<std::string> WayInFlaw() const { return {GetParam() == Side::kA ? "primary-way-in" : "standby-way-in"}; }

  std::unique_ptr<ProbedPair> site_;
};
INSTANTIATE_TEST_SUITE_P(, BehindAWall, testing::ValuesIn(kSides));

TEST_P(BehindAWall, SoundPairIsProtectedAndStaysSoThroughASwitchover) {
  for (const int peers : {1, 2}) {
    Form(peers);
    ExpectSteadily(true);
    EXPECT_EQ(site_->verdict().of(GetParam())[pair::Check::kWayIn].result(), pair::Result::kPassed);
    const Side standby = Other(site_->primary());
    ASSERT_EQ(site_->pair.Switchover(site_->primary()), std::nullopt);
    ExpectSteadily(true);
    EXPECT_EQ(site_->primary(), standby);
  }
}

TEST_P(BehindAWall, SoundPairIsPartlyProtectedWhileItFirstTestsANewPeer) {
  Form(0);
  site_->is_answered = [](const ProbedPair::Probe& probe) { return probe.peer != 1 || probe.address != GetParam(); };
  site_->AddPeerThatProbesBoth();
  site_->Run(3s);
  site_->AddPeer(Other(GetParam()));
  bool has_had_caveat = false;
  site_->on_tick = [&] {
    for (const auto& caveat : site_->verdict().Caveats()) has_had_caveat |= caveat.name == "way-in-untested";
  };
  EXPECT_FALSE(IsEver(false, 5s)) << site_->verdict().WhyUnprotected();
  EXPECT_TRUE(has_had_caveat);
  EXPECT_EQ(site_->verdict().Word(), "protected");
}

// Each is too short for the test of the wall, and the peer forgets it a while before we do.
TEST_P(BehindAWall, SoundPairIsNeverUnprotectedWhileTheAssociationsOfItsOnlyPeerKeepEnding) {
  for (const Duration life : {100ms, 260ms, 420ms}) {
    for (const Duration half_open : {0ms, 200ms, 600ms}) {
      SCOPED_TRACE(fmt::format("{} ms, and {} ms half-open", life / 1ms, half_open / 1ms));
      Form(1);
      const auto is_unprotected = [&] { return site_->verdict().is_unprotected(); };
      for (int round = 0; round < 6; ++round) {
        ASSERT_FALSE(site_->Ever(is_unprotected, life)) << site_->verdict().WhyUnprotected();
        SetFilter([](const ProbedPair::Probe&) { return false; });
        ASSERT_FALSE(site_->Ever(is_unprotected, half_open)) << site_->verdict().WhyUnprotected();
        site_->AbortFirstPeer();
        ASSERT_FALSE(site_->Ever(is_unprotected, 1s)) << site_->verdict().WhyUnprotected();
        SetFilter([](const ProbedPair::Probe&) { return true; });
        site_->RestartPeer(Other(GetParam()));
      }
    }
  }
}

TEST_P(BehindAWall, AssociationIsExposedOnlyIfAMachineCannotReachThePeerFromTheAddressThatItTakes) {
  Form(2);
  site_->Run(5s);
  for (int switchovers = 0; switchovers < 2; ++switchovers) {
    EXPECT_EQ(site_->verdict().Word(), "protected");
    ASSERT_EQ(site_->pair.Switchover(site_->primary()), std::nullopt);
    site_->Run(5s);
  }
  SetFilter([](const ProbedPair::Probe& probe) { return probe.peer != 0 || probe.from != GetParam(); });
  site_->Run(5s);
  EXPECT_GT(site_->verdict().exposed_associations(), 0U);
}

TEST_P(BehindAWall, PairIsProtectedThoughThePathToThePeerIsNarrowToo) {
  site_ = std::make_unique<ProbedPair>(0, /*adoption=*/true);
  site_->pair.reaches_mate = [](Side, size_t) { return true; };
  SetFilter([](const ProbedPair::Probe& probe) { return !probe.is_full_size; });
  site_->follows_announcements = true;
  site_->AddPeer(Other(GetParam()));
  site_->on_tick = [&] { ASSERT_FALSE(site_->verdict().Fails(GetParam(), pair::Check::kWayIn)); };
  ExpectSteadily(true);
}

// Several rounds leave before the first has failed. No full-size answer ever comes to clear what they seem to show.
TEST_P(BehindAWall, FirstRoundsOnANarrowPathDoNoWorseThanTheMates) {
  Form(0);
  SetFilter([](const ProbedPair::Probe& probe) { return !probe.is_full_size; });
  site_->AddPeer(Other(GetParam()));
  for (int more = 0; more < 3; ++more) site_->AddAssociation(Other(GetParam()));
  site_->Run(500ms);
  site_->AddAssociation(Other(GetParam()));
  ExpectSteadily(true);
}

TEST_P(BehindAWall, MachinesNeedNeverHaveReachedEachOther) {
  site_ = std::make_unique<ProbedPair>(0, /*adoption=*/true);
  SetFilter([](const ProbedPair::Probe&) { return true; });
  site_->AddPeer(Other(GetParam()));
  ExpectSteadily(true);
}

TEST_P(BehindAWall, MachinesNeedNotReachEachOtherIfAnotherPeerTestsTheirPorts) {
  for (const int peers : {1, 2}) {
    Form(peers);
    site_->Run(3s);  // The first trial of the way in tests the port too.
    site_->pair.reaches_mate = [](Side, size_t) { return false; };
    ExpectSteadily(peers == 2);
  }
}

TEST_P(BehindAWall, MachineThatCannotSendToThePeerIsReported) {
  Form(2);
  ExpectSteadily(true);
  SetFilter([](const ProbedPair::Probe& probe) { return probe.peer != 0 || probe.from != GetParam(); });
  ExpectSteadily(false);
}

TEST_P(BehindAWall, MachineWhosePortTakesNoLargePacketsIsReported) {
  Form(1);
  ExpectSteadily(true);
  site_->pair.reaches_mate = [](Side from, size_t size) { return from == GetParam() || size < 600; };
  ExpectSteadily(false);
}

TEST_P(BehindAWall, MachineThatDropsOnlyThatPeersPacketsIsReportedWithinTheStatedAge) {
  for (const int peers : {1, 2}) {
    Form(peers);
    ExpectSteadily(true);
    FilterWayIn();
    site_->Run(site_->verdict().of(GetParam())[pair::Check::kWayIn].lasts());
    EXPECT_FALSE(IsEver(true, 12s));
    EXPECT_EQ(site_->verdict().FlawNames(), WayInFlaw());
    SetFilter([](const ProbedPair::Probe&) { return true; });
    EXPECT_TRUE(IsEver(true, 5s));
    ExpectSteadily(true);
    EXPECT_EQ(site_->primary(), Side::kA);
  }
}

TEST_P(BehindAWall, MachineThatDropsOnlyThatPeersLargePacketsIsReportedAtOnceToAnOperator) {
  Form(2);
  ExpectSteadily(true);
  FilterWayIn(/*only_large=*/true);
  site_->pair.AskForTrials(GetParam());
  site_->Run(25ms);
  EXPECT_FALSE(IsEver(true, 5s));
  EXPECT_EQ(site_->verdict().FlawNames(), WayInFlaw());
}

TEST_P(BehindAWall, AddressLeavesAMachineThatDropsOnlyThatPeersPackets) {
  for (const int peers : {1, 2}) {
    Form(peers);
    ExpectSteadily(true);
    SetFilter([this](const ProbedPair::Probe& probe) { return probe.peer != 0 || IsLent(); });
    Duration unserved{}, longest{}, in_all{};
    site_->on_tick = [&] {
      in_all += IsLent() ? 0s : ProbedPair::kTick;
      unserved = IsLent() ? 0s : unserved + ProbedPair::kTick;
      longest = std::max(longest, unserved);
    };
    site_->Run(2500ms);
    EXPECT_FALSE(IsEver(true, 15s)) << peers;
    EXPECT_LT(longest / 1ms, 1000) << peers;
    EXPECT_LT(in_all / 1ms, 4500) << peers;
    SetFilter([](const ProbedPair::Probe&) { return true; });
    EXPECT_TRUE(IsEver(true, 5s)) << site_->verdict().WhyUnprotected();
  }
}

// Machine A begins to drop the packets of the one peer that takes only its address.
class DeafHolder : public testing::Test {
 protected:
  void Play(Duration before, bool is_young = false) {
    ProbedPair site(0, /*adoption=*/true);
    site.pair.reaches_mate = [](Side, size_t) { return true; };
    site.follows_announcements = true;
    const auto has_moved = [&] { return site.pair.announced_by[Index(Side::kA)] == Side::kB; };
    bool drops = false;
    site.is_answered = [&](const ProbedPair::Probe& probe) {
      return probe.peer != 0 || (probe.address == Side::kA && (!drops || has_moved()));
    };
    site.AddPeer(Side::kA);
    if (is_young) site.ExchangeMessages();
    for (int peer = 1; peer < 20; ++peer) site.AddPeer(Side::kA);
    site.Run(before);
    drops = true;
    Duration reassured_at = site.now;
    site.pair.on_packet = [&, answer = site.pair.on_packet](Side from, const sim::Packet& packet) {
      if (from == Side::kB && packet.Has(sim::ChunkType::kCookieAck)) reassured_at = site.now;
      answer(from, packet);
    };
    site.on_tick = [&] { longest_silence_ = std::max(longest_silence_, site.now - reassured_at); };
    slowest_move_ =
        std::max(slowest_move_, site.RunUntil([&] { return has_moved() && site.primary() == Side::kB; }, 5s));
  }

  Duration longest_silence_{};
  Duration slowest_move_{};
};

// With a carrier's timers, usrsctp gives up after 0.7 s without a SACK or a COOKIE ACK, and Linux after 1.3 s.
TEST_F(DeafHolder, PeerIsReassuredUntilTheAddressHasMoved) {
  for (Duration before = 5s; before < 6s; before += 120ms) Play(before);
  EXPECT_LT(slowest_move_ / 1ms, 850);
  EXPECT_LT(longest_silence_ / 1ms, 550);
}

TEST_F(DeafHolder, YoungAssociationIsReassuredToo) {
  Play(1500ms, /*is_young=*/true);
  EXPECT_LT(longest_silence_ / 1ms, 550);
}

TEST_P(BehindAWall, PeerThatIsAwayForAWhileIsBlamedOnNeither) {
  Form(2);
  site_->Run(3s);
  for (Duration away = 200ms; away < 2s; away += 150ms) {
    SetFilter([](const ProbedPair::Probe& probe) { return probe.peer != 0; });
    ASSERT_FALSE(IsEver(false, away)) << site_->verdict().WhyUnprotected();
    SetFilter([](const ProbedPair::Probe&) { return true; });
    ASSERT_FALSE(IsEver(false, 2s)) << away / 1ms << ": " << site_->verdict().WhyUnprotected();
  }
}

TEST_P(BehindAWall, SoundPairLendsTheAddressBrieflyAndSeldomAndStaysProtected) {
  Form(1);
  ExpectSteadily(true);
  Duration lent{};
  site_->on_tick = [&] { lent += IsLent() ? ProbedPair::kTick : 0s; };
  EXPECT_FALSE(IsEver(false, 3min)) << site_->verdict().WhyUnprotected();
  EXPECT_GT(lent, 0s);
  EXPECT_LT(lent, 150ms);
}

TEST_P(BehindAWall, LenderTakesItsAddressBackFromABorrowerThatFreezes) {
  Form(1);
  ExpectSteadily(true);
  site_->pair.AskForTrials(GetParam());
  ASSERT_TRUE(site_->Ever([&] { return IsLent(); }, 1s));
  site_->pair.paused = GetParam();
  EXPECT_TRUE(site_->Ever([&] { return !IsLent(); }, 500ms));
}

// Any program can hold a lock of the kernel's, for which the host's probes of the segment then wait.
TEST_P(BehindAWall, StandbyWhoseHostIsLateToProbeTheSegmentKeepsItsAddress) {
  Form(1);
  ExpectSteadily(true);
  site_->on_tick = [&] { ASSERT_EQ(site_->pair.announced_by, kSides); };
  for (const Duration late_for : {250ms, 600ms, 1400ms}) {
    site_->pair.segment_is_silent = true;
    site_->Run(50ms);
    site_->pair.OnHostFaults(Side::kB, {.steers_late = true});
    ASSERT_FALSE(IsEver(false, late_for)) << site_->verdict().WhyUnprotected();
    site_->pair.OnHostFaults(Side::kB, {});
    site_->pair.segment_is_silent = false;
    ASSERT_FALSE(IsEver(false, 2s)) << site_->verdict().WhyUnprotected();
  }
}

TEST_P(BehindAWall, StandbyWhoseHostStaysLateIsReported) {
  Form(1);
  ExpectSteadily(true);
  site_->pair.segment_is_silent = true;
  site_->pair.OnHostFaults(Side::kB, {.steers_late = true});
  site_->Run(1800ms);
  EXPECT_EQ(site_->pair.announced_by[Index(Side::kB)], Side::kA);
  ExpectSteadily(false);
}

TEST_P(BehindAWall, TrialDoesNotFailWhileTheHostIsLateToMoveTheAddress) {
  Form(1);
  ExpectSteadily(true);
  site_->on_tick = [&] { ASSERT_FALSE(site_->verdict().Fails(GetParam(), pair::Check::kWayIn)); };
  site_->all_routes_lead_to = Other(GetParam());
  site_->pair.AskForTrials(GetParam());
  site_->Run(60ms);
  site_->pair.OnHostFaults(GetParam(), {.steers_late = true});
  site_->Run(1s);
  site_->pair.OnHostFaults(GetParam(), {});
  site_->all_routes_lead_to.reset();
  EXPECT_TRUE(IsEver(true, 1s));
}

// Its probes from the primary's address would all be answered, and passed on.
TEST(Wall, IsNotMistakenForAFilterOnTheStandbyThatDropsWhatOnePeerSends) {
  ProbedPair site(1, /*adoption=*/true);
  site.pair.reaches_mate = [](Side, size_t) { return true; };
  site.is_answered = [&](const ProbedPair::Probe& probe) {
    return probe.peer == 0 || site.pair.announced_by[Index(probe.address)] == Side::kA;
  };
  site.AddPeer(Side::kA);
  site.Run(2s);
  EXPECT_FALSE(site.Ever([&] { return site.verdict().ReachesAllPeers(Side::kB); }, 15s));
}

// Without its address, the standby could never show that the fault is the primary's.
TEST(Wall, IsNoReasonForAMutePrimaryToTakeTheAddressAtWhichAPeerHasJustReturned) {
  ProbedPair site(1, /*adoption=*/true);
  site.follows_announcements = true;
  site.round_trip = {20ms, 20ms};
  site.pair.segment_is_silent = true;
  site.is_answered = [](const ProbedPair::Probe&) { return false; };
  site.Run(350ms);
  ASSERT_EQ(site.pair.announced_by, kSides);
  site.is_answered = [](const ProbedPair::Probe& probe) { return probe.from == Side::kB; };
  site.RestartPeer(Side::kB);
  site.on_tick = [&] { ASSERT_EQ(site.pair.announced_by[Index(Side::kB)], Side::kB); };
  EXPECT_TRUE(site.Ever([&] { return site.primary() == Side::kB; }, 2500ms));
}

// journal/bug-peers-that-come-and-go-mislead-the-checks.md
TEST(Wall, MutePrimaryLeavesTheAddressAtWhichAPeerHasReturnedAndFallenSilent) {
  ProbedPair site(1, /*adoption=*/true);
  site.follows_announcements = true;
  site.pair.segment_is_silent = true;
  site.is_answered = [](const ProbedPair::Probe&) { return false; };
  site.Run(350ms);
  site.RestartPeer(Side::kB);
  EXPECT_FALSE(site.Ever([&] { return site.pair.announced_by[Index(Side::kB)] == Side::kA; }, 1s))
      << "the primary has taken the only address that works";
}

class PairWithoutAssociations : public testing::Test {
 protected:
  bool IsProtectedWhere(const std::function<bool(Side, size_t)>& reaches_mate) {
    site_.pair.reaches_mate = reaches_mate;
    site_.Run(2s);
    return site_.verdict().is_redundant();
  }

  ProbedPair site_{0};
};

TEST_F(PairWithoutAssociations, ReportsAPortThatDropsLargeInboundPackets) {
  EXPECT_FALSE(IsProtectedWhere([](Side from, size_t size) { return from == Side::kB || size < 600; }));
  EXPECT_EQ(site_.verdict().FlawNames(), std::vector<std::string>{"standby-port"});
  EXPECT_TRUE(IsProtectedWhere([](Side, size_t) { return true; }));
}

TEST_F(PairWithoutAssociations, ReportsAPortThatWasFilteredFromTheStart) {
  EXPECT_FALSE(IsProtectedWhere([](Side from, size_t) { return from == Side::kB; }));
  EXPECT_EQ(site_.verdict().FlawNames(), std::vector<std::string>{"standby-port"});
}

TEST_F(PairWithoutAssociations, ReportsACutBetweenMachinesOnlyIfTheyHaveReachedEachOther) {
  EXPECT_TRUE(IsProtectedWhere([](Side, size_t) { return false; }));
  EXPECT_TRUE(IsProtectedWhere([](Side, size_t) { return true; }));
  EXPECT_FALSE(IsProtectedWhere([](Side, size_t) { return false; }));
}

}  // namespace
}  // namespace hitless::node
