// An application's table on real nodes: in both memories, on both disks, and never with a mate of version 1.
#include "wal_fixture.h"

namespace hitless::node {
namespace {

class TableOfAPair : public WalOnDisk {
 protected:
  TableOfAPair() {
    pair.wal_always = true;
    pair.on_heartbeat = [this](Bytes& bytes) {
      ByteView rest = bytes;
      pair::Heartbeat heartbeat = DecodeRecordAs<pair::Heartbeat>(TakeRecord(rest).value()).value();
      if (b_is_old && heartbeat.node_status.member.side == Side::kB) heartbeat.node_status.protocol = 0;
      bytes.clear();
      AppendRecord(bytes, heartbeat);
    };
    pair.Form();
    pair.Bid(Side::kA, {1}, kMiB);
    pair.RunFor(500ms);
  }

  void PutOne() {
    Bytes changes;
    mailbox::TableEntry{{}, AsBytes("key"), AsBytes("value")}.AppendTo(changes);
    pair.FromApplication(Side::kA, mailbox::frame::RelayCommit{{.first = {1}}, changes});
    pair.RunFor(100ms);
  }
  size_t EntriesOn(Side side) const {
    const mailbox::Table* const table = pair.node(side).copies().back()->mailboxes.FindTable("echo");
    return table == nullptr ? 0 : table->entries();
  }

  bool b_is_old = false;
};

TEST_F(TableOfAPair, OutlastsTheDeathOfBothGateways) {
  PutOne();
  for (const Side side : kSides) pair.Kill(side);
  for (const Side side : kSides) pair.Start(side);
  pair.RunFor(3s);
  for (const Side side : kSides) EXPECT_EQ(EntriesOn(side), 1);
}

TEST_F(TableOfAPair, IsNotBegunBesideAMateOfVersion1) {
  b_is_old = true;
  pair.RunFor(100ms);
  PutOne();
  EXPECT_EQ(EntriesOn(Side::kA), 0);
}

TEST_F(TableOfAPair, KeepsAMateOfVersion1OutUntilThatIsUpgraded) {
  PutOne();
  pair.Kill(Side::kB);
  pair.wal(Side::kB).clear();
  pair.RunFor(500ms);
  b_is_old = true;
  pair.Start(Side::kB);
  pair.RunFor(2s);
  EXPECT_EQ(EntriesOn(Side::kB), 0);
  EXPECT_FALSE(pair.arbiter().record->standby);
  b_is_old = false;
  pair.RunFor(3s);
  EXPECT_EQ(EntriesOn(Side::kB), 1);
}

TEST_F(TableOfAPair, IsOfferedInEveryRoleOfANewPrimary) {
  size_t roles = 0;
  pair.on_role = [&](const mailbox::frame::Role& role) {
    roles += role.serving ? 1 : 0;
    EXPECT_EQ(role.table_room.has_value(), role.serving);
  };
  pair.Kill(Side::kA);
  for (int turn = 0; turn < 200; ++turn, pair.RunFor(pair.tick)) pair.Greet(Side::kB, "echo");
  EXPECT_GT(roles, 100);
}

TEST_F(TableOfAPair, IsOfferedAsSoonAsTheMateIsUpgraded) {
  bool is_offered = true;
  pair.on_role = [&](const mailbox::frame::Role& role) {
    if (role.serving) is_offered = role.table_room.has_value();
  };
  for (int turn = 0; turn < 8; ++turn) {
    b_is_old = !b_is_old;
    pair.RunFor(3 * pair.tick);
    EXPECT_NE(is_offered, b_is_old);
  }
}

}  // namespace
}  // namespace hitless::node
