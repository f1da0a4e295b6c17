#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// A protected pair whose log is on the management network, and whose link has just been mended.
class MovingLog : public testing::Test {
 protected:
  MovingLog() {
    pair_.tick = 2ms;
    pair_.wal_always = true;
    pair_.configure = [](pair::Config& config) { config.link_fallback = true; };
    pair_.Form();
    pair_.carries_heartbeats = [](pair::Network network) { return network != pair::Network::kLink; };
    pair_.RunFor(1s);
    pair_.carries_heartbeats = [](pair::Network) { return true; };
    pair_.RunFor(1s);
    EXPECT_EQ(node(Side::kA).status().log_network, pair::Network::kManagement);
  }

  const Node& node(Side side) const { return pair_.node(side); }
  bool EitherEverSaysUnprotected(Duration length) {
    for (; length > 0s; length -= pair_.tick) {
      if (!node(Side::kA).status().is_protected || !node(Side::kB).status().is_protected) return true;
      pair_.RunFor(pair_.tick);
    }
    return false;
  }

  fuzz::SmallPair pair_;
};

TEST_F(MovingLog, ReturnsToTheLinkWhileBothNodesSayProtected) {
  EXPECT_FALSE(EitherEverSaysUnprotected(3s));
  for (const Side side : kSides) EXPECT_EQ(node(side).status().log_network, pair::Network::kLink);
}

TEST_F(MovingLog, StaysWhereItIsUntilTheLinkCarriesMoreThanHeartbeats) {
  pair_.carries_log = [](pair::Network network) { return network != pair::Network::kLink; };
  EXPECT_FALSE(EitherEverSaysUnprotected(10s));
  for (const Side side : kSides) EXPECT_EQ(node(side).status().log_network, pair::Network::kManagement);

  pair_.carries_log = [](pair::Network) { return true; };
  EXPECT_FALSE(EitherEverSaysUnprotected(4s));
  for (const Side side : kSides) EXPECT_EQ(node(side).status().log_network, pair::Network::kLink);
}

TEST_F(MovingLog, GoesOnThoughAcknowledgementsHaveOvertakenItsHello) {
  int overtaken = 0;
  pair_.on_link = [&](Bytes& bytes) {
    ByteView rest = bytes;
    const auto raw = TakeRecord(rest);
    auto hello = raw ? DecodeRecordAs<link::Hello>(*raw) : std::nullopt;
    if (!hello) return;
    --hello->position.value;
    bytes.clear();
    AppendRecord(bytes, *hello);
    ++overtaken;
  };
  EXPECT_FALSE(EitherEverSaysUnprotected(3s));
  EXPECT_EQ(overtaken, 1);
}

// Batches, acknowledgements and relayed packets are all on their way over the old connection when it is closed.
TEST_F(MovingLog, LosesAndRepeatsNothingThatWasOnItsWay) {
  const uint32_t tag = pair_.Open(Side::kA).value_or(0);
  pair_.RunFor(100ms);
  const Counters before = node(Side::kA).counters();
  constexpr uint32_t kMessages = 700;
  for (uint32_t tsn = 1; tsn <= kMessages; ++tsn) {
    pair_.FromPeer(Side::kB, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    pair_.RunFor(pair_.tick);
  }
  pair_.RunFor(100ms);

  EXPECT_EQ(node(Side::kA).status().log_network, pair::Network::kLink);
  EXPECT_EQ(node(Side::kA).counters().sctp.messages_received, kMessages);
  EXPECT_EQ(node(Side::kA).counters().link_resumptions, before.link_resumptions + 1);
  EXPECT_EQ(node(Side::kA).counters().catch_ups, before.catch_ups);
  EXPECT_EQ(node(Side::kB).counters().malformed_from_mate, 0);
  EXPECT_EQ(node(Side::kB).status().inbound_bytes, node(Side::kA).status().inbound_bytes);
}

}  // namespace
}  // namespace hitless::node
