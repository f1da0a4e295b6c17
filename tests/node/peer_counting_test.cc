// What operators are shown of a peer's counters runs on through takeovers.
#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class PeersCounters : public ::testing::Test {
 protected:
  PeersCounters() {
    pair.Form();
    tag = pair.Open(Side::kA).value();
  }

  void SendOneMessageTwice() {
    for (int copy = 0; copy < 2; ++copy)
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, sim::kUnordered | fuzz::kWholeMessage, 100));
  }
  sctp::PeerCounters ShownBy(Side side) const {
    return pair.node(side).store().accounts().Find(pair.peer)->Replicated();
  }
  void ExpectTheSameAfterATakeover() {
    const sctp::PeerCounters before = ShownBy(Side::kA);
    pair.Kill(Side::kA);
    pair.RunFor(1s);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
    EXPECT_EQ(ShownBy(Side::kB), before);
    EXPECT_EQ(before.messages_received, 1);
  }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
};

TEST_F(PeersCounters, ThatOnlyAPrimarySeesReachItsStandby) {
  SendOneMessageTwice();
  pair.RunFor(2 * PeerCounting::kInterval);
  EXPECT_EQ(ShownBy(Side::kA).duplicate_chunks, 1);
  ExpectTheSameAfterATakeover();
}

TEST_F(PeersCounters, AreNotShownBeforeTheyAreLogged) {
  SendOneMessageTwice();
  pair.RunFor(50ms);
  ExpectTheSameAfterATakeover();
}

TEST_F(PeersCounters, OfAnUnnamedPeerReachAStandbyThatJoinsLater) {
  pair.Kill(Side::kB);
  pair.RunFor(2s);
  SendOneMessageTwice();
  pair.RunFor(2 * PeerCounting::kInterval);
  EXPECT_EQ(ShownBy(Side::kA).duplicate_chunks, 1);
  pair.Start(Side::kB);
  pair.RunFor(3s);
  ExpectTheSameAfterATakeover();
}

}  // namespace
}  // namespace hitless::node
