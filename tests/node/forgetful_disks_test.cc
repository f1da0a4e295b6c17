// Both machines lose power, and both disks forget the last moment. The log is resumed: see journal/limits.md.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

class ForgetfulDisks : public TwoDisks {
 protected:
  void SetUp() override {
    pair.Bid(Side::kA, {1}, /*credit=*/0);
    ASSERT_TRUE(IsSackedWithin(2s));
    const std::array earlier = {pair.wal(Side::kA), pair.wal(Side::kB)};
    pair.arbiter_away = true;  // Or its mark might show that the disks have forgotten.
    pair.FromApplication(Side::kA, mailbox::frame::Credit{kMiB});
    pair.RunFor(30ms);
    seen = position(Side::kA).offered;
    KillBoth();
    for (const Side side : kSides) pair.wal(side) = earlier[Index(side)];
    StartBoth();
    ASSERT_EQ(reason(), pair::Reason::kResumed);
    ASSERT_LT(position(Side::kA).offered, seen);
  }
  mailbox::Position position(Side side) { return pair.node(side).copies().front()->mailboxes.PositionOf("echo"); }

  mailbox::DeliveryNumber seen;
};

// Fails with: a log that lacks SACKed messages is served
TEST_F(TwoDisks, KnownBugThatWereBothPutBackAreNotResumedAfterAPowerCut) {
  pair.RunFor(2s);
  const std::array earlier = {pair.wal(Side::kA), pair.wal(Side::kB)};
  pair.arbiter_away = true;
  ASSERT_TRUE(IsSackedWithin(30ms));
  KillBoth();
  for (const Side side : kSides) pair.wal(side) = earlier[Index(side)];
  StartBoth(20s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart) << "a log that lacks SACKed messages is served";
}

TEST_F(ForgetfulDisks, LeaveNoExactSpool) {
  pair.PowerOff(Side::kB);
  pair.wal(Side::kB).clear();
  pair.RunFor(1s);
  pair.paused = Side::kA;
  pair.Start(Side::kB);
  pair.RunFor(5s);
  ASSERT_EQ(reason(), pair::Reason::kColdStart);
  pair.paused.reset();
  pair.RunFor(1s);
  EXPECT_GT(pair.spooled_bytes, 0U);
  EXPECT_EQ(pair.exact_spools, 0U);
}

TEST_F(ForgetfulDisks, HaveWhatTheyForgotOfferingFlaggedThoughTheRolesChangeFirst) {
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(3s);
  pair.Bid(Side::kB, {2}, /*credit=*/0);
  pair.RunFor(1s);
  ASSERT_EQ(position(Side::kB).owner.value, 2U);
  EXPECT_GE(position(Side::kB).maybe_seen, seen);
}

}  // namespace
}  // namespace hitless::node
