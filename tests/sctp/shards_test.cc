#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

// What is dealt stays with its shard until the engine needs it. The test sctp.sharded has all other behaviour.
class Dealing : public ::testing::Test {
 protected:
  Dealing() { gateway.settles_at_once = false; }

  Gateway gateway{ConfigForScripts(), /*seed=*/1, /*shards=*/3};
  ScriptedPeer peer{gateway};
  AssociationId id = peer.Connect();
};

TEST_F(Dealing, PacketsAndSendsTakeEffectAtTheEndOfTheTurnOnBothCopies) {
  peer.Post(peer.Data(1, "in"));
  gateway.Send(id, Text("out"));
  EXPECT_TRUE(gateway.inbox().messages.empty());
  EXPECT_EQ(gateway.store().outbound_bytes(), 0U);
  gateway.Flush();
  EXPECT_EQ(gateway.inbox().texts(), Lines{"in"});
  EXPECT_EQ(gateway.store().outbound_bytes(), Charge(3));
  EXPECT_TRUE(gateway.store() == gateway.standby_store());
}

TEST_F(Dealing, PeersAbortOvertakesNeitherItsDataNorAnAcceptedSend) {
  peer.Post(peer.Data(1, "last"));
  gateway.Send(id, Text("accepted"));
  peer.Post(ScriptedPeer::Plain(kAbort));
  gateway.Flush();
  EXPECT_EQ(gateway.inbox().texts(), Lines{"last"});
  EXPECT_EQ(gateway.inbox().failed_sends.size(), 1U);
  EXPECT_EQ(gateway.inbox().downs.size(), 1U);
}

TEST_F(Dealing, PacketThatTheLoopReadsDoesNotOvertakeAnAcceptedSend) {
  gateway.Send(id, Text("accepted"));
  const Bytes abort = peer.Build(peer.gateway_tag, ScriptedPeer::Plain(kAbort));
  gateway.engine().OnPacket(gateway.now(), {peer.route, abort}, Arrival::kDirect);
  EXPECT_EQ(gateway.inbox().failed_sends.size(), 1U);
}

TEST_F(Dealing, DataDoesNotOvertakeAPacketThatIsLeftToTheLoop) {
  peer.Post(ScriptedPeer::Plain(kAbort));
  peer.Post(peer.Data(1, "too late"));
  gateway.Flush();
  EXPECT_TRUE(gateway.inbox().messages.empty());
  EXPECT_EQ(gateway.inbox().downs.size(), 1U);
}

TEST_F(Dealing, ShardLeavesAPeersPacketsOnceItHasHadItsSlice) {
  gateway.engine().SetPeersSlice(1ms);
  for (uint32_t number = 1; number <= 1000; ++number) peer.Post(peer.Data(number, "flood"));
  gateway.engine().Settle();
  EXPECT_NEAR(gateway.inbox().messages.size(), 200, 100);
  EXPECT_EQ(gateway.engine().dealt_packets().debtors.size(), 1U);
  gateway.Flush();
  EXPECT_EQ(gateway.inbox().messages.size(), 1000U);
}

TEST_F(Dealing, ShardLeavesThePacketsOfAPeerThatIsHeldBack) {
  gateway.store().accounts().Find(peer.route.remote)->is_held_back = true;
  peer.Post(peer.Data(1, "waits"));
  gateway.engine().Settle();
  EXPECT_TRUE(gateway.inbox().messages.empty());
  EXPECT_EQ(gateway.engine().CollectPackets().batches.at(0).left, 1U);
}

TEST_F(Dealing, ShardTakesNoPacketWithAWrongChecksum) {
  Bytes packet = peer.Build(peer.gateway_tag, peer.Data(1, "damaged"));
  packet.back() ^= 1;
  const Datagram datagram{peer.route, packet};
  gateway.engine().Deal(SortedPackets::Read({&datagram, 1}));
  gateway.Flush();
  EXPECT_TRUE(gateway.inbox().messages.empty());
  EXPECT_EQ(gateway.counters.bad_checksums, 1U);
}

TEST_F(Dealing, AssociationThatAShardEndsReturnsItsSendsAndTakesNothingMore) {
  peer.Post(peer.Data(1, ""));
  peer.Post(peer.Data(1, "after the violation"));
  gateway.Send(id, Text("accepted"));
  gateway.Flush();
  EXPECT_TRUE(gateway.inbox().messages.empty());
  EXPECT_EQ(gateway.inbox().failed_sends.size(), 1U);
  EXPECT_EQ(gateway.inbox().downs.at(0).reason, CloseReason::kProtocolViolation);
}

TEST_F(Dealing, ShutdownFollowsTheSendsBeforeIt) {
  gateway.Send(id, Text("accepted"));
  gateway.engine().Shutdown(id);
  gateway.Flush();
  EXPECT_EQ(peer.Take(kData).size(), 1U);
}

TEST_F(Dealing, SnapshotSeesAFactBeforeItIsApplied) {
  gateway.is_awaited_by_snapshot = [](const Tcb&) { return true; };
  std::optional<bool> was_queue_empty;
  gateway.before_fact = [&](const Fact& fact) {
    if (std::holds_alternative<SendQueued>(fact)) was_queue_empty = gateway.store().SendingOf(id).value().queued == 0;
  };
  gateway.Send(id, Text("live"));
  gateway.Flush();
  EXPECT_EQ(was_queue_empty, true);
}

}  // namespace
}  // namespace hitless::sctp::testing
