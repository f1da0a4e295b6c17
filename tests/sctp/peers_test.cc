#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <deque>

#include "sctp/context/work.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Peers : public EngineTest {
 protected:
  Peers() { other.route.remote = kPeerSecond; }

  void NamePeer(PeerLimits limits = {}) {
    gateway.config.peers = {{"east", {*IpNetwork::Parse("198.51.100.1"), *IpNetwork::Parse("203.0.113.0/24")}, limits}};
    gateway.engine().Reconfigure(gateway.now());
    gateway.Flush();
  }
  void Give(Directive directive, const Selector& whom) {
    EXPECT_EQ(gateway.engine().Give(gateway.now(), directive, whom), std::nullopt);
  }

  // Returns the answer to the INIT if that is a refusal.
  Lines TryToConnect(ScriptedPeer& caller) {
    caller.Take();
    caller.SendWithTag({}, caller.Init());
    if (const Lines refusal = caller.Take(kAbort); !refusal.empty()) return refusal;
    caller.Send(caller.CookieEcho());
    EXPECT_FALSE(caller.Take(kCookieAck).empty());
    return {};
  }
  size_t ConnectUntilRefused(ScriptedPeer& caller) {
    size_t opened = 0;
    for (; TryToConnect(caller).empty(); ++caller.port) ++opened;
    return opened;
  }
  // Withholds the first TSN, and ignores the window.
  void Hoard(ScriptedPeer& hoarder, size_t size) {
    const uint64_t refused_before = gateway.counters.refused_chunks;
    for (uint32_t number = 2; gateway.counters.refused_chunks < refused_before + 8; ++number) {
      hoarder.Send(hoarder.Data(number, std::string(size, 'x')));
      gateway.sent.clear();
    }
  }

  ScriptedPeer other{gateway};
};
INSTANTIATE_TEST_SUITE_P(, Peers, ::testing::Bool(), NameOfRun);

TEST_P(Peers, PeerOpensNoMoreAssociationsThanItLeavesFree) {
  gateway.config.max_associations = 16;
  EXPECT_EQ(ConnectUntilRefused(peer), 8u);
  MaybeHandOver();
  EXPECT_EQ(TryToConnect(peer), Lines{"ABORT cause 4"});
  EXPECT_EQ(ConnectUntilRefused(other), 4u);
}

TEST_P(Peers, LimitOfANamedPeerCoversAllItsAddressesAndSparesARestart) {
  NamePeer({.max_associations = 2});
  EXPECT_EQ(ConnectUntilRefused(peer), 2u);
  MaybeHandOver();
  other.route.remote = Ip("203.0.113.7");
  EXPECT_EQ(TryToConnect(other), Lines{"ABORT cause 4"});
  --peer.port;
  peer.tag = peer.tag.next();
  EXPECT_EQ(TryToConnect(peer), Lines{});
  EXPECT_TRUE(EndedBy(CloseReason::kPeerRestarted));
}

TEST_P(Peers, TimersOfAPeerHoldForItsOpenAndItsNewAssociationsAlone) {
  TryToConnect(peer);
  TryToConnect(other);
  gateway.config.peers = {{.name = "east",
                           .addresses = {*IpNetwork::Parse("198.51.100.1")},
                           .timers = PeerGroup{.rto_max = 700ms, .receive_window = 5000}}};
  gateway.engine().Reconfigure(gateway.now());
  gateway.Flush();
  MaybeHandOver();
  ++peer.port;
  TryToConnect(peer);
  std::vector<bool> is_retimed;
  const TcbTable& table = gateway.store().table();
  for (const Tcb* tcb = table.After({}); tcb; tcb = table.After(tcb->id)) {
    is_retimed.push_back(tcb->group.rto_max == 700ms);
    EXPECT_NE(tcb->group.receive_window, 5000u);
  }
  EXPECT_EQ(is_retimed, (std::vector{true, false, true}));
}

TEST_P(Peers, CookiesCollectedBeforehandDoNotPassTheLimit) {
  NamePeer({.max_associations = 1});
  other.route.remote = kPeer;
  ++other.port;
  other.SendWithTag({}, other.Init());
  other.Take();
  Connect();
  MaybeHandOver();
  other.Send(other.CookieEcho());
  EXPECT_EQ(inbox().ups.size(), 1u);
}

TEST_P(Peers, HoarderLeavesOthersRoomToConnectAndAWholeWindow) {
  gateway.config.receive_memory = 32 * kMiB;
  for (int association = 0; association < 42; ++association, ++peer.port) {
    if (association == 20) MaybeHandOver();
    ASSERT_EQ(TryToConnect(peer), Lines{});
    Hoard(peer, 60'000);
  }
  EXPECT_LT(gateway.store().inbound_bytes(), 22 * kMiB);
  EXPECT_EQ(TryToConnect(other), Lines{});
  other.Send(other.Data(1, "hello"));
  other.Take();
  EXPECT_EQ(wire::Sack::Parse(other.Last(kSack))->window, group().receive_window);
}

// usrsctp aborts after 30 sends of one chunk. The hoarders draw on their loans just often enough to keep them.
TEST_P(Peers, HoarderWithSeveralAddressesDoesNotKeepAnothersMessagesOut) {
  gateway.config.receive_memory = 128 * kMiB;
  gateway.engine().Reconfigure(gateway.now());
  gateway.Advance(2s);
  ASSERT_EQ(TryToConnect(other), Lines{});
  std::deque<ScriptedPeer> hoarders;
  for (int number = 0; number < 120; ++number) {
    ScriptedPeer& hoarder = hoarders.emplace_back(gateway);
    hoarder.route.remote = *IpAddress::Parse(fmt::format("198.51.100.{}", 101 + number % 4));
    hoarder.port += 1 + number;
    ASSERT_EQ(TryToConnect(hoarder), Lines{});
  }
  for (ScriptedPeer& hoarder : hoarders) {
    hoarder.Send(hoarder.Data(1000, "x"));
    for (uint32_t number = 960; number < 1000; ++number) hoarder.Send(hoarder.Data(number, std::string(60'000, 'x')));
    gateway.sent.clear();
  }
  ASSERT_GT(gateway.store().inbound_bytes(), gateway.config.receive_memory);

  std::map<const ScriptedPeer*, uint32_t> taken;
  const auto send_next = [&](ScriptedPeer& sender, size_t size, uint32_t last) {
    const uint64_t refused_before = gateway.counters.refused_chunks;
    const uint32_t number = taken[&sender] + 1;
    sender.Send(sender.Data(number, std::string(size, 'x'), {.beginning = number == 1, .ending = number == last}));
    if (gateway.counters.refused_chunks == refused_before) taken[&sender] = number;
    return taken[&sender] == number;
  };
  constexpr uint32_t kPieces = 8;
  while (taken[&other] < kPieces) {
    for (int sends = 1; !send_next(other, 3000, kPieces); ++sends) {
      ASSERT_LT(sends, 30);
      for (ScriptedPeer& hoarder : hoarders) send_next(hoarder, 1, /*last=*/900);
      gateway.Advance(200ms);
      gateway.sent.clear();
    }
  }
  EXPECT_EQ(inbox().messages.size(), 1u);
}

TEST_P(Peers, PeerAtItsLimitCanStillFillAHole) {
  NamePeer({.receive_memory = 256 * kKiB});
  Connect();
  Hoard(peer, 1400);
  EXPECT_LT(gateway.store().inbound_bytes(), 2 * kMiB);
  MaybeHandOver();
  peer.Send(peer.Data(1, "first"));
  EXPECT_GT(inbox().messages.size(), 100u);
}

TEST_P(Peers, WhatIsUnreadCountsAgainstAPeerThatReconnects) {
  MaybeHandOver();
  gateway.config.peer_limits.receive_memory = 64 * kKiB;
  gateway.StopReading();
  Connect();
  peer.Send(peer.Data(1, std::string(60'000, 'x')));
  peer.Send(peer.Plain(kAbort));
  Connect();
  peer.Send(peer.Data(1, "x"));
  peer.Take();
  EXPECT_LT(LastWindow(), 8 * kKiB);
  peer.Send(peer.Plain(kAbort));
  gateway.ResumeReading();
  EXPECT_EQ(gateway.store().accounts().Find(kPeer), nullptr);
}

TEST_P(Peers, NamingAnothersAddressDoesNotLockItOut) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  MaybeHandOver();
  EXPECT_EQ(TryToConnect(other), Lines{});
  other.Send(other.Data(1, "mine"));
  peer.Send(peer.Plain(kAbort));
  other.Send(other.Data(2, "still mine"));
  other.SendWithTag(other.tag, other.Plain(kAbort, {}, wire::kTagReflected));
  EXPECT_EQ(inbox().texts(), (Lines{"mine", "still mine"}));
  EXPECT_EQ(inbox().downs.size(), 2u);
}

TEST_P(Peers, NamingAnothersAddressDoesNotStopOurDialToIt) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  MaybeHandOver();
  gateway.config.dials = {{.addresses = {kPeerSecond}, .port = other.port, .local_port = kServicePort}};
  gateway.engine().Reconfigure(gateway.now());
  gateway.Flush();
  ASSERT_EQ(other.Take(kInit).size(), 1u);
  other.Send(other.Init(kInitAck));
  other.Send(other.Plain(kCookieAck));
  EXPECT_EQ(inbox().ups.size(), 2u);
}

TEST_P(Peers, AddressThatAnotherHasConfirmedCannotBeConfirmedAgain) {
  MaybeHandOver();
  peer.other_addresses = {kPeerSecond};
  Connect();
  const ByteView info = peer.Last(kHeartbeat).value();
  const Script answer = peer.Plain(kHeartbeatAck, {info.begin(), info.end()});
  other.Connect();
  peer.Send(answer);
  EXPECT_FALSE(gateway.store().table().Find(id)->addresses.list[1].confirmed);
}

TEST_P(Peers, ReloadNamesOpenAssociationsAndMovesWhatTheyHold) {
  Connect();
  peer.Send(peer.Data(2, "held"));
  NamePeer();
  MaybeHandOver();
  EXPECT_EQ(Status().peer.name, "east");
  EXPECT_EQ(gateway.store().accounts().Find(kPeer), nullptr);
  EXPECT_EQ(gateway.store().accounts().Find("east")->held_bytes, Charge(4));
}

TEST_P(Peers, CountersAndTheTimeOfOpeningOutlastATakeover) {
  gateway.config.clock_origin = 1000h;
  NamePeer();
  const Duration opened_at = 1000h + gateway.now().time_since_epoch();
  Connect();
  peer.Send(peer.Data(1, "abc"));
  Send(2, 10);
  MaybeHandOver();
  EXPECT_EQ(Status().opened_at, opened_at);
  peer.Send(peer.Plain(kAbort));
  const PeerCounters& counters = gateway.store().accounts().Find("east")->counters;
  EXPECT_EQ(std::tuple(counters.bytes_received, counters.messages_sent, counters.associations_failed),
            std::tuple(3, 2, 1));
}

TEST_P(Peers, BlockEndsAssociationsAndRefusesNewOnesUntilItIsLifted) {
  NamePeer();
  Connect();
  other.Connect();
  Send(1);
  Give(Directive::kBlock, {.name = "east"});
  if (GetParam()) gateway.HandOver();  // before any has been ended
  gateway.Flush();
  EXPECT_EQ(peer.Take(kAbort), Lines{"ABORT cause 12"});
  EXPECT_TRUE(EndedBy(CloseReason::kOperatorAborted));
  EXPECT_EQ(inbox().failed_sends.size(), 1u);
  MaybeHandOver();
  EXPECT_EQ(TryToConnect(peer), Lines{"ABORT cause 12"});
  EXPECT_NE(gateway.engine().Give(gateway.now(), Directive::kUnblock, {.address = kPeer}), std::nullopt);
  Give(Directive::kUnblock, {.name = "east"});
  MaybeHandOver();
  EXPECT_EQ(TryToConnect(peer), Lines{});
}

TEST_P(Peers, BlockOfOneAssociationSparesThePeersOthersAndHoldsAtItsOtherAddress) {
  Give(Directive::kBlock, {.address = kPeer, .peer_port = peer.port, .local_port = kServicePort});
  MaybeHandOver();
  other.other_addresses = {kPeer};
  const AssociationId association = other.Connect();
  for (int round = 0; round < 20; ++round) {
    gateway.Advance(100ms);
    other.AnswerEveryHeartbeat();
  }
  EXPECT_EQ(gateway.store().table().Find(association), nullptr);
  ++peer.port;
  EXPECT_EQ(TryToConnect(peer), Lines{});
}

TEST_P(Peers, BlockOfOneAssociationRefusesItsPeerAtEveryAddressThatItHadConfirmed) {
  other.other_addresses = {kPeer};
  other.Connect();
  for (int round = 0; round < 20; ++round) {
    gateway.Advance(100ms);
    other.AnswerEveryHeartbeat();
  }
  Give(Directive::kBlock, {.address = other.route.remote, .peer_port = other.port, .local_port = kServicePort});
  MaybeHandOver();
  gateway.Advance(100ms);
  EXPECT_EQ(TryToConnect(peer), Lines{"ABORT cause 12"});
}

TEST_P(Peers, BlockAndResetSpareAPeerThatHasMerelyListedTheAddress) {
  other.other_addresses = {kPeer};
  const AssociationId association = other.Connect();
  Give(Directive::kReset, {.address = kPeer});
  Give(Directive::kBlock, {.address = kPeer});
  MaybeHandOver();
  gateway.Advance(100ms);
  EXPECT_NE(gateway.store().table().Find(association), nullptr);
  ++other.port;
  EXPECT_EQ(TryToConnect(other), Lines{});
}

TEST_P(Peers, BlockByNameKeepsItsAddressesWhenTheNameGoes) {
  NamePeer();
  Give(Directive::kBlock, {.name = "east"});
  gateway.config.peers.clear();
  gateway.engine().Reconfigure(gateway.now());
  MaybeHandOver();
  EXPECT_EQ(TryToConnect(peer), Lines{"ABORT cause 12"});
}

TEST_P(Peers, BlockOfANetworkHoldsForEachOfItsHosts) {
  Give(Directive::kBlock, Selector::Of(kPeer.ToString() + "/8"));
  MaybeHandOver();
  EXPECT_EQ(TryToConnect(peer), Lines{"ABORT cause 12"});
}

TEST_P(Peers, BlockOfAnEarlierLineageIsInForceUntilItIsLifted) {
  gateway.config.known_blocks.in_force = {{.id = 7, .whom = {.address = kPeer}}};
  gateway.HandOver();
  gateway.Flush();
  EXPECT_EQ(TryToConnect(peer), Lines{"ABORT cause 12"});
  Give(Directive::kUnblock, {.address = kPeer});
  MaybeHandOver();
  gateway.Flush();
  EXPECT_EQ(TryToConnect(peer), Lines{});
}

TEST(Blocks, CopiesAgreeInWhicheverOrderTheyMeet) {
  const Selector east{.name = "east"}, west{.name = "west"};
  Blocks one{.in_force = {{.id = 1, .whom = east}, {.id = 2, .whom = west}}}, other = one;
  one.Lift(east);
  one.Lift(west);
  other.Lift(west);
  other.in_force.push_back({.id = 3, .whom = west});
  Blocks both = one;
  both.Merge(other);
  other.Merge(one);
  EXPECT_EQ(both, other);
  EXPECT_EQ(both.in_force, (std::vector<Block>{{.id = 3, .whom = west}}));
}

TEST(Blocks, OldestBlockCanBeLiftedThoughTheListOfLiftedOnesIsFull) {
  const Blocks note{.in_force = {{.id = 1, .whom = {.name = "east"}}}};
  Blocks blocks = note;
  for (uint64_t id = 2; id < Blocks::kMostLifted + 3; ++id) {
    blocks.in_force.push_back({.id = id, .whom = {.name = "west"}});
    blocks.Lift({.name = "west"});
  }
  blocks.Lift({.name = "east"});
  blocks.Merge(note);
  EXPECT_EQ(blocks.size(), 0u);
}

TEST_P(Peers, BlockedPeerIsNotDialled) {
  Give(Directive::kBlock, {.address = kPeer});
  StartDialing();
  MaybeHandOver(0s);
  gateway.Advance(10s);
  EXPECT_EQ(peer.Take(), Lines{});
  Give(Directive::kUnblock, {.address = kPeer});
  gateway.Advance(2ms);
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
}

TEST_P(Peers, ResetEndsOnlyWhatWasOpenAndThenLapses) {
  for (int association = 0; association < 100; ++association, ++peer.port) Connect();
  Give(Directive::kReset, {.address = kPeer});
  gateway.Flush();
  EXPECT_LT(inbox().downs.size(), 100u);
  MaybeHandOver(0s);
  EXPECT_EQ(TryToConnect(peer), Lines{});
  gateway.Advance(100ms);
  EXPECT_EQ(inbox().downs.size(), 100u);
  EXPECT_TRUE(gateway.store().directives().empty());
}

TEST_P(Peers, PacketBuysOneWalkOverWhatIsOutstandingAndPaysForIt) {
  constexpr uint16_t kOutstanding = 200;
  Connect();
  MaybeHandOver();
  Send(kOutstanding, 1);
  const auto work_of = [&](const Script& chunks) {
    const Duration before = gateway.engine().work();
    peer.Post(chunks);
    return gateway.engine().work() - before;
  };
  const Script acknowledge = peer.Sack(0, {{2, kOutstanding}}), renege = peer.Sack(0);
  const Duration walk = kOutstanding * work::kOutstandingChunk;
  EXPECT_GT(work_of(acknowledge), work::kPacket + walk);
  EXPECT_GT(work_of(renege), work::kPacket + walk);
  EXPECT_LT(work_of(acknowledge + renege + acknowledge + renege), work::kPacket + walk);
}

TEST_P(Peers, RestartedPeerMayEndTheShutdownFromAnAddressThatItNeverConfirmed) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  peer.Send(peer.Shutdown(0));
  MaybeHandOver(0s);
  other.SendWithTag(peer.tag.next(), other.Plain(kShutdownComplete, {}, wire::kTagReflected));
  EXPECT_TRUE(inbox().downs.empty());
  other.SendWithTag(peer.tag, other.Plain(kShutdownComplete, {}, wire::kTagReflected));
  EXPECT_TRUE(EndedBy(CloseReason::kShutdown));
}

}  // namespace
}  // namespace hitless::sctp::testing
