#include "bridges.h"
#include "proxy/table.h"

namespace hitless::proxy {
namespace {

using ::testing::ElementsAre;

TEST_F(Bridges, ForcedDrainClosesNoLegWhileTheBackendStillRoutes) {
  Bridge &source = OpenActive(), &destination = OpenActive();
  backends.Execute({Command::Kind::kEmpty, {"one"}});
  for (int count = 0; count < 5; ++count) {
    Run(50ms);
    Say(destination, destination.backend_leg(), Saying(kData));
  }
  EXPECT_FALSE(IsClosed(source.backend_leg()) || IsClosed(destination.backend_leg()));
  Run(200ms);
  EXPECT_TRUE(IsClosed(source.backend_leg()) && IsClosed(destination.backend_leg()));
}

TEST_F(Bridges, AspThatHasLeftAContextIsReplayedBeforeTheOneThatStays) {
  Bridge &stays = Open(), &leaves = OpenActive();
  Exchange(leaves, Saying(kInactive, {0x00060008, 1}));
  Exchange(stays, Saying(kActive, {0x00060008, 1}));
  read.clear();
  EndCheck();
  EndLeg(stays);
  Run(50ms);
  EndLeg(leaves);
  Run(200ms);
  using std::pair;
  EXPECT_THAT(read, ElementsAre(pair(&stays, kUp), pair(&leaves, kUp), pair(&leaves, kActive), pair(&leaves, kInactive),
                                pair(&stays, kActive)));
}

TEST_F(Bridges, RoutesToOnePointCodeAreRegisteredInTheirFormerOrder) {
  Bridge &junior = Open(), &senior = Open();
  Exchange(senior, Saying(kRegister, {0x02070014, 0x020a0008, 1, 0x020b0008, 77}));
  Exchange(junior, Saying(kRegister, {0x02070014, 0x020a0008, 2, 0x020b0008, 77}));
  read.clear();
  EndCheck();
  EndLeg(junior);
  EndLeg(senior);
  Run(200ms);
  using std::pair;
  EXPECT_THAT(read,
              ElementsAre(pair(&junior, kUp), pair(&senior, kUp), pair(&senior, kRegister), pair(&junior, kRegister)));
}

TEST_F(Bridges, CloseAfterAnAspDownPassesThroughAtOnce) {
  Bridge &closed = OpenActive(), &other = OpenActive();
  Exchange(closed, Saying(kDown));
  EndLeg(closed);
  Run(200ms);
  EXPECT_TRUE(IsClosed(closed.peer()));
  EXPECT_FALSE(IsClosed(other.peer()));
}

TEST_F(Bridges, AbortWaitsUntilTheMessagesBeforeItAreConfirmed) {
  Bridge& bridge = OpenActive();
  Say(bridge, bridge.peer(), Saying(kData));
  bridge.OnEvent(bridge.peer(), {.what = client::Down{bridge.peer(), client::CloseReason::kPeerAborted}});
  Run(1s);
  EXPECT_EQ(read.back().second, kData);
  EXPECT_FALSE(IsClosed(bridge.backend_leg()));
}

TEST_F(Bridges, PeersMoveIfTheBackendIsBackAtOnceAndTheEndOfItsCheckComesLate) {
  Bridge &one = OpenActive(), &other = OpenActive();
  EndLeg(one);
  EndLeg(other);
  Run(3s);
  EndCheck();
  Run(10s);
  EXPECT_EQ(counters.peers_moved, 2);
  EXPECT_FALSE(IsClosed(one.peer()) || IsClosed(other.peer()));
}

TEST_F(Bridges, CloseOfAnOpenSessionPassesThroughOnceTheCheckHasOutlastedIt) {
  Bridge &one = OpenActive(), &other = OpenActive();
  EndLeg(one);
  EndLeg(other);
  Run(settings.dead_after + 10ms);
  EXPECT_TRUE(IsClosed(one.peer()) && IsClosed(other.peer()));
  EXPECT_EQ(counters.peers_moved, 0);
}

TEST_F(Bridges, PeerIsMovedIfItsBackendClosesItAndHasStoppedListening) {
  AddSecondBackend();
  Bridge& bridge = OpenActive();
  refuses = [&](const sctp::Order& dial) { return dial.addresses == settings.backends[0].addresses; };
  EndLeg(bridge);
  Run(settings.dead_after + 10ms);
  EXPECT_FALSE(IsClosed(bridge.peer()));
  EXPECT_EQ(PeersOn("two"), 1);
}

TEST_F(Bridges, PeersThatComeAndGoDoNotProlongTheWaitForAnUnansweredReplay) {
  completes_closes = true;
  Bridge &stuck = OpenActive(), &sound = OpenActive();
  unanswered = &stuck;
  RestartBackend();
  Say(sound, sound.peer(), Saying(kData));
  for (int visits = 0; visits < 9; ++visits) {
    Bridge& monitor = Arrive();
    Run(500ms);
    EndPeer(monitor);
    Run(500ms);
    EXPECT_EQ(sound.is_held_up(), visits < 4);
  }
  EXPECT_TRUE(IsClosed(stuck.peer()));
}

TEST_F(Bridges, StrangerThatItsBackendTurnsAwayHoldsUpNoAsp) {
  Bridge& stranger = Arrive();
  Run(5ms);
  EndLeg(stranger);
  EXPECT_FALSE(Open().is_held_up());
}

TEST_F(Bridges, NothingIsParkedWhileTheLastReleaseMayTakeOver) {
  format = FormatLevel::k3_0;
  Bridge& bridge = OpenActive();
  batch.full = bridge.peer();
  Say(bridge, bridge.backend_leg(), Saying(kData));
  RestartBackend();
  Run(200ms);
  EXPECT_EQ(budget.used, 0);
}

TEST_F(Bridges, BackendThatRejectsChecksIsBelievedOnlyIfItRepeatsAClose) {
  rejects_checks = true;
  EndCheck();
  Run(2s);
  Bridge& bridge = OpenActive();
  for (const bool is_believed : {false, false, true}) {
    EndLeg(bridge);
    Run(200ms);
    ASSERT_EQ(IsClosed(bridge.peer()), is_believed);
    EXPECT_EQ(read.back(), std::pair(&bridge, kActive));
  }
}

class BackendThatRejectsChecks : public Bridges {
 protected:
  // Its peer is sent a heartbeat, and the backend then closes its leg.
  Bridge& CloseAfterHeartbeat() {
    rejects_checks = true;
    EndCheck();
    Run(2s);
    Bridge& bridge = OpenActive();
    Say(bridge, bridge.backend_leg(), Saying(kBeat));
    Run(1s);
    EndLeg(bridge);
    read.clear();
    return bridge;
  }
};

TEST_F(BackendThatRejectsChecks, CanDropAPeerThatLeavesItsHeartbeatUnanswered) {
  Bridge& bridge = CloseAfterHeartbeat();
  Run(settings.dead_after + 10ms);
  EXPECT_TRUE(IsClosed(bridge.peer()));
  EXPECT_THAT(read, ::testing::IsEmpty());
}

TEST_F(BackendThatRejectsChecks, GetsThePeerBackOnceThatHasSpoken) {
  Bridge& bridge = CloseAfterHeartbeat();
  Run(settings.dead_after / 2);
  Say(bridge, bridge.peer(), Saying(kData));
  Run(settings.dead_after);
  EXPECT_FALSE(IsClosed(bridge.peer()));
  EXPECT_EQ(read.back(), std::pair(&bridge, kData));
}

TEST_F(BackendThatRejectsChecks, LosesASlowPeerToAnotherIfItHasDied) {
  AddSecondBackend();
  Bridge& bridge = CloseAfterHeartbeat();
  refuses = [&](const sctp::Order& dial) { return dial.addresses == settings.backends[0].addresses; };
  Run(settings.dead_after + 10ms);
  EXPECT_FALSE(IsClosed(bridge.peer()));
  EXPECT_EQ(PeersOn("two"), 1);
}

// Its kernel keeps the leg for the sake of its last sends, and discards what comes.
class KilledBackend : public Bridges {
 protected:
  Bridge& Kill() {
    completes_closes = true;
    Bridge& bridge = OpenActive();
    refuses = [&](const sctp::Order& dial) { return dial.addresses == settings.backends[0].addresses; };
    EndCheck();
    return bridge;
  }
};

TEST_F(KilledBackend, LosesThePeerWhoseLegItsKernelKeeps) {
  AddSecondBackend();
  Bridge& bridge = Kill();
  Run(2 * settings.dead_after);
  EXPECT_FALSE(IsClosed(bridge.peer()));
  EXPECT_EQ(PeersOn("two"), 1);
}

// Fails with: the peer stays on the dead program's leg
TEST_F(KilledBackend, KnownBugLosesThatPeerThoughAnotherProgramListensAtOnce) {
  Bridge& bridge = Kill();
  const Association leg = bridge.backend_leg();
  refuses = [](const sctp::Order&) { return false; };
  unanswered = &bridge;
  Run(3 * settings.dead_after);
  EXPECT_TRUE(IsClosed(leg)) << "the peer stays on the dead program's leg";
}

TEST_F(KilledBackend, IsNotOneThatStillSpeaks) {
  AddSecondBackend();
  Bridge& bridge = Kill();
  for (int times = 0; times < 6; ++times) {
    Say(bridge, bridge.backend_leg(), Saying(kData));
    Run(settings.dead_after / 2);
  }
  EXPECT_EQ(counters.peers_moved, 0);
}

TEST_F(KilledBackend, KeepsThePeerWhileNoOtherWouldTakeIt) {
  Bridge& bridge = Kill();
  Run(3 * settings.dead_after);
  EXPECT_FALSE(IsClosed(bridge.peer()) || IsClosed(bridge.backend_leg()));
}

TEST_F(Bridges, MoveThatHasHeldIsForgottenThoughATakeoverFollows) {
  Bridge& bridge = OpenActive();
  for (int deaths = 0; deaths < 3; ++deaths) {
    EndCheck();
    EndLeg(bridge);
    Run(11s);
    ASSERT_FALSE(IsClosed(bridge.peer())) << "The peer is closed.";
    TakeOver(bridge);
  }
  EXPECT_EQ(counters.peers_moved, 3);
}

TEST_F(Bridges, MoveThatHasHeldIsForgottenThoughTakeoversDivideItsTime) {
  Bridge& bridge = OpenActive();
  for (int deaths = 0; deaths < 3; ++deaths) {
    EndCheck();
    EndLeg(bridge);
    Run(6s);
    TakeOver(bridge);
    Run(6s);
  }
  EXPECT_EQ(counters.peers_moved, 3) << "Each successor counts the 10 s of a move anew.";
}

TEST_F(Bridges, RequestWithAnEndlessKeyTakesNoPlaceInTheTable) {
  Bridge& bridge = Open();
  const auto request = [](size_t size) { return "X SIP/2.0\r\ncseq:1\r\ni:" + std::string(size, 'x'); };
  for (const std::string& text : {request(10), request(client::kMaxMessageSize - 22)})
    Say(bridge, bridge.peer(), {text.begin(), text.end()}, /*protocol=*/4242);
  Run(1ms);
  EXPECT_EQ(counters.to_backends, 3);
  EXPECT_EQ(bridge.open_requests(), 1);
}

TEST_F(Bridges, NextBackendIsAskedAboutADestinationThatTheFormerLostAsItWasLeft) {
  constexpr uint16_t kUnavailable = 0x0201, kAvailable = 0x0202, kAudit = 0x0203;
  AddSecondBackend();
  completes_closes = true;
  Bridge& bridge = OpenActive();
  backends.Execute({Command::Kind::kEmpty, {"one"}});
  Say(bridge, bridge.backend_leg(), Saying(kUnavailable, {0x00120008, 77}));
  Run(1s);
  ASSERT_EQ(read.back().second, kAudit);
  const uint64_t passed = counters.to_peers;
  Say(bridge, bridge.backend_leg(), Saying(kAvailable, {0x00120008, 77}));
  Run(1ms);
  EXPECT_EQ(counters.to_peers, passed) << "The peer has never doubted it.";
}

TEST_F(Bridges, PeerThatIsBehindIsReplayedAtOnceAndGetsItsMessagesInOrder) {
  Bridge& bridge = OpenActive();
  const Bytes earlier = Saying(kData, {1}), later = Saying(kData, {2});
  batch.full = bridge.peer();
  Say(bridge, bridge.backend_leg(), earlier);
  RestartBackend();
  read.clear();
  Run(200ms);
  ASSERT_THAT(read, ElementsAre(std::pair(&bridge, kUp), std::pair(&bridge, kActive)));
  Say(bridge, bridge.backend_leg(), later);
  Run(1ms);
  batch.full = 0;
  Run(1ms);
  const auto last = std::span(batch.sends()).last(2);
  EXPECT_TRUE(std::ranges::equal(last[0].payload, earlier) && std::ranges::equal(last[1].payload, later));
}

TEST_F(Bridges, RejectedReplayIsTriedOnceMoreOnAFreshLeg) {
  completes_closes = true;
  Bridge& bridge = OpenActive();
  for (const size_t times : {1, 2}) {
    rejections = times;
    RestartBackend();
    Run(12s);
    EXPECT_EQ(IsClosed(bridge.peer()), times == 2);
  }
}

TEST_F(Bridges, EachSendThatTheOperatorHasFedToABackendIsListedByItself) {
  Bridge& bridge = OpenActive();
  const Association leg = bridge.backend_leg();
  for (const uint64_t name : {1, 2}) {
    const client::SendFailed failed{
        {leg, Saying(kData), 0, kM3uaIdentifier}, mailbox::kFedBackContext, client::SendOutcome::kUnknown, name};
    bridge.OnEvent(leg, {.what = failed, .sequence = 90 + name});
  }
  Run(1ms);
  client::Entries table = batch.changes();
  table.Compact();
  size_t listed = 0;
  for (const client::Entry& entry : table) listed += MayBeOfKind(entry, Kind::kListed) ? 1 : 0;
  EXPECT_EQ(listed, 2);
}

TEST_F(Bridges, SendThatComesBackLongAfterTheEndOfItsLegIsForwarded) {
  Bridge& bridge = OpenActive();
  const Association leg = bridge.backend_leg();
  answers_barriers = false;
  RestartBackend();
  Run(1s);
  ASSERT_EQ(bridge.backend_leg(), leg);
  const client::SendFailed failed{{leg, Saying(kData), 0, kM3uaIdentifier},
                                  std::bit_cast<uint64_t>(Label{.tsn = 99}),
                                  client::SendOutcome::kNeverSent};
  bridge.OnEvent(leg, {.what = failed, .sequence = 99});
  batch.OnAnswered({batch.RaiseBarrier()});
  Run(1s);
  EXPECT_EQ(read.back().second, kData);
}

Bytes DiameterRequest(uint32_t hop_by_hop) { return Words({0x01000014, 0x8000010f, 3, hop_by_hop, hop_by_hop}); }
constexpr uint32_t kDiameterIdentifier = 46;

TEST_F(Bridges, RequestsWaitUntilANodeThatReopensItsLinkHasHadThreeWatchdogsAnswered) {
  const Bytes capabilities = Words({0x01000014, 0x80000101, 0, 1, 1}),
              accepted = Words({0x01000020, 0x00000101, 0, 1, 1, 268, 0x4000000c, 2001});
  Bridge& bridge = Arrive();
  const auto hear = [&](const Bytes& message) {
    Say(bridge, bridge.backend_leg(), message, kDiameterIdentifier);
    Run(10ms);
  };
  Say(bridge, bridge.peer(), capabilities, kDiameterIdentifier);
  Run(5ms);
  hear(accepted);
  RestartBackend();
  Say(bridge, bridge.peer(), DiameterRequest(2), kDiameterIdentifier);
  Run(200ms);
  const Counters before = counters;
  hear(accepted);
  for (const uint32_t number : {7, 8, 9}) hear(Words({0x01000014, 0x80000118, 0, number, number}));
  EXPECT_EQ(counters.to_backends, before.to_backends);
  Run(50ms);
  EXPECT_EQ(counters.to_backends, before.to_backends + 1);
  EXPECT_EQ(counters.to_peers, before.to_peers);
}

TEST_F(Bridges, BackendThatAnswersNothingHoldsUpOnlyItsOwnPeers) {
  AddSecondBackend();
  budget.limit = 10 * TableBudget::kOverhead;
  Bridge &heavy = Arrive(), &light = Arrive();
  for (uint32_t count = 0; count < 20; ++count) {
    Say(heavy, heavy.peer(), DiameterRequest(count), kDiameterIdentifier);
    Run(2ms);
  }
  ASSERT_TRUE(heavy.is_held_up());
  Say(light, light.peer(), DiameterRequest(1), kDiameterIdentifier);
  Run(1ms);
  EXPECT_FALSE(light.is_held_up());
}

}  // namespace
}  // namespace hitless::proxy
