#pragma once

#include "wal_fixture.h"

namespace hitless::node {

class TwoDisks : public WalOnDisk {
 protected:
  explicit TwoDisks(bool optional = false) {
    pair.wal_always = true;
    pair.configure = [=](pair::Config& config) { config.wal_optional = optional; };
    pair.Form();
    tag = pair.Open(Side::kA).value();
    EXPECT_TRUE(IsSackedWithin(100ms));
    EXPECT_TRUE(is_shared());
  }
  bool is_shared() { return pair.node(Side::kA).status().shares_log; }
  WalState state(Side side) { return pair.node(side).status().wal; }
  pair::Reason reason() { return pair.arbiter().record->reason; }
  void Receive(int messages, size_t size = 1000) {
    for (int i = 0; i < messages; ++i)
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, size));
  }
  // After a boot, no log is resumed.
  void KillBoth(bool boots = true) {
    for (const Side side : kSides) boots ? pair.PowerOff(side) : pair.Kill(side);
    pair.arbiter_away = pair.disk_full = pair.disk_hangs = false;
    pair.disk_stalls.reset();
    pair.sync_takes = pair.sound_sync_takes = pair.sound_kib_takes = 0s;
    pair.disk_size = SIZE_MAX;
  }
  void StartBoth(Duration duration = 3s) {
    for (const Side side : kSides) pair.Start(side);
    pair.RunFor(duration);
  }
  size_t SpooledBy(Side side) {
    pair.spooled_messages = 0;
    pair.Start(side);
    pair.RunFor(20s);
    EXPECT_EQ(reason(), pair::Reason::kColdStart);
    EXPECT_EQ(pair.exact_spools, 0u);
    return pair.spooled_messages;
  }
  // After both machines have booted: the messages in the better of their spools.
  size_t MessagesKept() {
    size_t most = 0;
    pair.on_spool_order = [&](Side, const spool::Order& order) {
      const auto* const keep = std::get_if<spool::Keep>(&order);
      for (size_t i = 0; keep != nullptr && i < keep->copies.size(); ++i) {
        const spool::Extract extract(keep->copies[i], "echo");
        size_t messages = 0;
        for (uint32_t block = 1; block <= extract.blocks(); ++block) messages += extract.Block(block).messages.size();
        most = std::max(most, messages);
      }
    };
    StartBoth();
    pair.on_spool_order = nullptr;
    EXPECT_EQ(reason(), pair::Reason::kColdStart);
    return most;
  }
  // Of the primary, after a resumption. Nobody has read any.
  size_t MessagesResumed() {
    EXPECT_EQ(reason(), pair::Reason::kResumed);
    EXPECT_EQ(pair.spooled_messages, 0u);
    const Replica& replica = *pair.node(pair.arbiter().record->primary.side).copies().front();
    return replica.mailboxes.PositionOf("echo").last.value - 1;  // The first delivery is the Up.
  }
};

}  // namespace hitless::node
