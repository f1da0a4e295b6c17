#include "sctp/context/recent_shutdowns.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Strangers : public EngineTest {};
INSTANTIATE_TEST_SUITE_P(, Strangers, ::testing::Bool(), NameOfRun);

TEST_P(Strangers, OutOfTheBluePacketIsAbortedWithItsOwnTagBehindTheBarrier) {
  MaybeHandOver();
  peer.SendWithTag({7}, peer.Data(1, "x"));
  ASSERT_EQ(peer.Take(), Lines{"ABORT"});
  EXPECT_TRUE(peer.taken[0].after_barrier);
  EXPECT_EQ(peer.Last(kAbort).flags(), wire::kTagReflected);
  EXPECT_EQ(wire::Packet::Parse(peer.taken[0].bytes)->header, (wire::CommonHeader{kServicePort, peer.port, {7}}));
}

TEST_P(Strangers, SomeOutOfTheBluePacketsGetNoAbort) {
  MaybeHandOver();
  for (const wire::ChunkType type : {kAbort, kShutdownComplete, kCookieAck, kError, kShutdownAck}) {
    peer.SendWithTag({7}, peer.Plain(type));
  }
  peer.SendWithTag({7}, peer.Data(1, "x"), Arrival::kReplayed);
  peer.route.remote = Ip("224.0.0.1");
  peer.SendWithTag({7}, peer.Data(1, "x"));
  EXPECT_EQ(peer.Take(), Lines{"SHUTDOWN-COMPLETE"});
}

TEST_P(Strangers, WrongTagAddressOrChecksumChangesNothing) {
  Connect();
  MaybeHandOver();
  peer.SendWithTag(peer.gateway_tag.next(), peer.Data(1, "x"));
  peer.SendWithTag(peer.tag, peer.Plain(kAbort));
  peer.Send(peer.Plain(kAbort, {}, wire::kTagReflected));
  Bytes corrupt = peer.Build(peer.gateway_tag, peer.Data(1, "x"));
  corrupt.back() ^= 1;
  gateway.Receive(peer.route, corrupt);
  peer.route.remote = kPeerSecond;
  peer.Send(peer.Plain(kAbort));
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_TRUE(inbox().messages.empty() && inbox().downs.empty());
  EXPECT_EQ(gateway.counters.wrong_tags, 3u);
  EXPECT_EQ(gateway.counters.bad_checksums, 1u);
}

TEST_P(Strangers, AbortWithTheReflectedTagEndsTheAssociation) {
  Connect();
  ProveStandbysPaths();
  MaybeHandOver();
  peer.SendWithTag(peer.tag, peer.Plain(kAbort, {}, wire::kTagReflected));
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
  EXPECT_EQ(peer.Take(), Lines{});
}

TEST_P(Strangers, UnknownChunksAreTreatedAsTheirHighBitsSay) {
  Connect();
  MaybeHandOver();
  const auto answer_to = [&](uint8_t type) {
    peer.Send(peer.Plain(wire::ChunkType{type}) + peer.Heartbeat());
    return peer.Take();
  };
  EXPECT_EQ(answer_to(0x3e), Lines{});
  EXPECT_EQ(answer_to(0x7e), Lines{"ERROR cause 6"});
  EXPECT_EQ(answer_to(0xbe), Lines{"HEARTBEAT-ACK"});
  EXPECT_EQ(answer_to(0xfe), (Lines{"ERROR cause 6", "HEARTBEAT-ACK"}));
}

TEST_P(Strangers, PacketFullOfHeartbeatsGetsOnlyAFewAnswers) {
  Connect();
  MaybeHandOver();
  peer.Send([](wire::Writer& writer) {
    for (int i = 0; i < 1000; ++i) ScriptedPeer::Heartbeat()(writer);
  });
  EXPECT_EQ(peer.Take(), Lines(32, "HEARTBEAT-ACK"));
}

TEST_P(Strangers, FloodIsCountedButLoggedOnce) {
  MaybeHandOver();
  for (int i = 0; i < 1000; ++i) gateway.Receive(peer.route, AsBytes("this is not an SCTP packet"));
  EXPECT_EQ(gateway.counters.bad_checksums, 1000u);
  EXPECT_EQ(gateway.events, Lines{"bad_checksum"});
}

TEST_P(Strangers, CookieEchoBundledWithAbortOpensNothing) {
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  MaybeHandOver();
  peer.Send(peer.CookieEcho() + peer.Plain(kAbort));
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_TRUE(inbox().ups.empty());
}

TEST_P(Strangers, StrayPacketGoesUnansweredOnlyJustAfterAGracefulClose) {
  Connect();
  gateway.Advance(10s);
  peer.Send(peer.Shutdown(0));
  peer.Send(peer.Plain(kShutdownComplete));
  MaybeHandOver(0s);
  peer.Take();
  gateway.Advance(RecentShutdowns::kLately - 1ms);
  peer.Send(peer.Data(1, "late"));
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.Advance(1ms);
  peer.Send(peer.Data(1, "stray"));
  EXPECT_EQ(peer.Take(), Lines{"ABORT"});
}

TEST_P(Strangers, ProtocolUnreachableEndsAnAssociationOnlyIfItQuotesThePeersTag) {
  Connect();
  ProveStandbysPaths();
  MaybeHandOver();
  Send(1);
  peer.Take();
  const SentPacket data = peer.LastPacketWith(kData);
  Bytes forged = data.bytes;
  forged[4] ^= 1;
  gateway.engine().OnProtocolUnreachable(gateway.now(), {data.route, forged});
  EXPECT_TRUE(inbox().downs.empty());
  gateway.engine().OnProtocolUnreachable(gateway.now(), {data.route, ByteView(data.bytes).first(8)});
  gateway.Flush();
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
  EXPECT_EQ(peer.Take(), Lines{});
}

}  // namespace
}  // namespace hitless::sctp::testing
