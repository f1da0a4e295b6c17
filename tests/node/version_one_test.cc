// During an upgrade the mate is of version 1. Its primary alone writes a WAL, and speaks of it in link::Saved.
#include "wal_fixture.h"

namespace hitless::node {
namespace {

class BesideVersionOne : public WalOnDisk {
 protected:
  BesideVersionOne() {
    pair.wal_always = true;
    pair.on_heartbeat = [](Bytes& bytes) {
      ByteView rest = bytes;
      pair::Heartbeat heartbeat = DecodeRecordAs<pair::Heartbeat>(TakeRecord(rest).value()).value();
      heartbeat.node_status.protocol = 0;
      heartbeat.node_status.vote.reset();
      bytes.clear();
      AppendRecord(bytes, heartbeat);
    };
    pair.on_link = [this](Bytes& bytes) {
      ByteView rest = bytes;
      const auto record = TakeRecord(rest);
      if (!record || !rest.empty()) return;
      EXPECT_NE(record->type, link::OnDisk::kType);
      if (const auto acknowledgement = DecodeRecordAs<link::Acknowledgement>(*record)) acknowledged = *acknowledgement;
      auto saved = DecodeRecordAs<link::Saved>(*record);
      if (!saved) return;
      saved->given_up = has_given_up;
      bytes.clear();
      AppendRecord(bytes, *saved);
    };
    pair.Form();
    tag = pair.Open(Side::kA).value();
    EXPECT_TRUE(IsSackedWithin(100ms));
  }

  bool has_given_up = false;  // as the standby hears it
  link::Acknowledgement acknowledged;
};

TEST_F(BesideVersionOne, ThePrimarysWalStaysSoleAndIsResumedOnceTheMateIsDropped) {
  EXPECT_FALSE(pair.node(Side::kA).status().shares_log);
  pair.Kill(Side::kB);
  pair.RunFor(200ms);
  pair.Kill(Side::kA);
  pair.Start(Side::kA);
  pair.RunFor(2s);
  EXPECT_EQ(pair.arbiter().record->reason, pair::Reason::kResumed);
}

// Fails with: kResumed
TEST_F(BesideVersionOne, KnownBugThePrimarysWalIsResumedAfterBothHaveCrashed) {
  for (const Side side : kSides) pair.Kill(side);
  for (const Side side : kSides) pair.Start(side);
  pair.RunFor(2s);
  EXPECT_EQ(pair.arbiter().record->reason, pair::Reason::kResumed);
}

TEST_F(BesideVersionOne, ThePrimarysWalIsSpooledWholeIfItReturnsAloneAfterBothHaveCrashed) {
  for (const Side side : kSides) pair.Kill(side);
  pair.Start(Side::kA);
  pair.RunFor(15s);
  EXPECT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
  EXPECT_EQ(pair.spooled_messages, tsn);
}

TEST_F(BesideVersionOne, APrimaryWhoseDiskHangsConfirmsNothingAndGivesWay) {
  pair.RunFor(2s);
  pair.disk_stalls = Side::kA;
  EXPECT_FALSE(IsSackedWithin(300ms));
  pair.RunFor(500ms);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
}

TEST_F(BesideVersionOne, APrimaryThatHasGivenUpItsDiskHasOnlyWhatIsOnOursAcknowledged) {
  has_given_up = true;
  ASSERT_TRUE(IsSackedWithin(100ms));
  EXPECT_TRUE(acknowledged.on_disk);
  pair.disk_stalls = Side::kB;
  EXPECT_FALSE(IsSackedWithin(80ms));
  pair.disk_stalls.reset();
  EXPECT_TRUE(IsSackedWithin(80ms));
}

}  // namespace
}  // namespace hitless::node
