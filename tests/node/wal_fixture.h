#pragma once

#include <gtest/gtest.h>

#include "replication/segment_reader.h"
#include "small_pair.h"

namespace hitless::node {

class WalOnDisk : public ::testing::Test {
 protected:
  WalOnDisk() { pair.wal_always = false; }  // Its tests choose.

  bool IsSackedWithin(Duration limit) {
    const size_t before = pair.sacks;
    for (int i = 0; i < 2; ++i) {
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    }
    pair.RunFor(limit);
    return pair.sacks > before;
  }

  void ReceiveTwoMessages() {
    tag = pair.Open(Side::kA).value();
    pair.Bid(Side::kA, {1}, kMiB);
    ASSERT_TRUE(IsSackedWithin(2s));
  }
  void CommitOneAndDie() {
    const fuzz::SmallPair::Wal before = pair.wal(Side::kA);
    pair.FromApplication(Side::kA, mailbox::frame::Consumed{{2}});  // The first delivery is the Up.
    while (pair.wal(Side::kA) == before) pair.RunFor(1ms);
    pair.Kill(Side::kA);
  }
  void MakeSoleBesideStandby() {
    pair.sound_disk = Side::kA;
    pair.disk_full = true;
    ASSERT_TRUE(IsSackedWithin(100ms));
    ASSERT_FALSE(pair.node(Side::kA).status().shares_log);
  }
  // As d15bcc54 writes it, or without homes as c223497 does.
  void ForgetStamps(bool keeps_homes) {
    for (auto& [segment, bytes] : pair.wal(Side::kA)) {
      const Bytes written = std::exchange(bytes, {});
      replication::SegmentReader reader(segment);
      reader.Feed(written);
      while (auto entry = reader.Next()) {
        if (auto* const batch = std::get_if<replication::WalBatch>(&*entry))
          *batch = {batch->position, batch->durable, batch->facts, keeps_homes ? batch->home : 0};
        AppendEntry(bytes, segment, *entry);
      }
    }
  }
  void SpoolAfterColdStart() {
    pair.Start(Side::kB);
    pair.RunFor(5s);
    pair.Start(Side::kA);
    pair.RunFor(1s);
  }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
  uint32_t tsn = 0;
};

}  // namespace hitless::node
