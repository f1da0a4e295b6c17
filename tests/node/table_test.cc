// An application's table on real nodes: in both memories, and on both disks.
#include "wal_fixture.h"

namespace hitless::node {
namespace {

class TableOfAPair : public WalOnDisk {
 protected:
  TableOfAPair() {
    pair.wal_always = true;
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
};

TEST_F(TableOfAPair, OutlastsTheDeathOfBothGateways) {
  PutOne();
  for (const Side side : kSides) pair.Kill(side);
  for (const Side side : kSides) pair.Start(side);
  pair.RunFor(3s);
  for (const Side side : kSides) EXPECT_EQ(EntriesOn(side), 1);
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

}  // namespace
}  // namespace hitless::node
