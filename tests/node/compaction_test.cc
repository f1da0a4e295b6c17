#include "wal_fixture.h"

namespace hitless::node {
namespace {

// Of many associations, one has the traffic that makes both machines compact.
class Compaction : public WalOnDisk {
 protected:
  static constexpr int kAssociations = 600;

  Compaction() {
    pair.wal_always = true;
    pair.wal_slack = 256 * kKiB;
    pair.Form();
    for (int count = 0; count < kAssociations; ++count, ++pair.peer_port) tag = pair.Open(Side::kA).value_or(0);
    --pair.peer_port;
    pair.Bid(Side::kA, {1}, 16 * kMiB);
    pair.RunFor(1s);
  }

  void Step() {
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
    if (tsn > 10) pair.FromApplication(Side::kA, mailbox::frame::Consumed{{kAssociations + tsn - 10}});
    pair.RunFor(pair.tick);
  }
  void StepUntilItBeginsOn(Side side) {
    while (pair.wal(side).size() > 1 && tsn < 2000) Step();
    while (pair.wal(side).size() == 1 && tsn < 2000) Step();
    ASSERT_EQ(pair.wal(side).size(), 2U);
  }
};

TEST_F(Compaction, IsSpreadOverManyTurnsAndLeavesAWalThatStandsAlone) {
  for (const Side side : kSides) {
    StepUntilItBeginsOn(side);
    int turns = 0;
    for (; pair.wal(side).size() > 1 && turns < 100; ++turns) {
      const uint64_t before = pair.node(side).counters().wal_bytes;
      Step();
      EXPECT_LT(pair.node(side).counters().wal_bytes - before, 32 * kKiB);
    }
    EXPECT_GT(turns, 10);
    EXPECT_LT(turns, 50);
  }
  for (const Side side : kSides) pair.Kill(side);
  pair.on_event = [](std::string_view event) { EXPECT_FALSE(event.starts_with("wal_")) << event; };
  for (const Side side : kSides) pair.Start(side);
  pair.RunFor(3s);
  EXPECT_EQ(pair.spooled_messages, 0U);
  for (const Side side : kSides) EXPECT_EQ(pair.node(side).status().associations, kAssociations);
}

}  // namespace
}  // namespace hitless::node
