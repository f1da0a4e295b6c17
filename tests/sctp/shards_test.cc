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
  EXPECT_EQ(gateway.inbox().texts(), Lines{"last"});
  EXPECT_EQ(gateway.inbox().failed_sends.size(), 1U);
  EXPECT_EQ(gateway.inbox().downs.size(), 1U);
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

TEST_F(Dealing, JoinChargesANoticeThatPrecedesAMessage) {
  gateway.inbox().reading = false;
  gateway.inbox().charges_path_changes = true;
  Store& store = *gateway.inbox().store;
  const Tcb& tcb = *store.table().Find(id);
  auto addresses = tcb.addresses;
  addresses.list[0].unreachable = true;

  StorePart part;
  ASSERT_TRUE(store.Apply(AddressesChanged{id, addresses}, part));
  ASSERT_TRUE(store.Apply(MessageReceived{id, tcb.inbound.received.cumulative().next(), Text("in")}, part));
  store.Join(part);
  EXPECT_EQ(store.inbound_bytes(), Charge(0) + Charge(2));
  EXPECT_EQ(tcb.unread.bytes, Charge(2));
}

}  // namespace
}  // namespace hitless::sctp::testing
