#include "replication/segment_reader.h"

#include <gtest/gtest.h>

namespace hitless::replication {
namespace {

using Ending = SegmentReader::Ending;

constexpr uint64_t kSegment = 7;

class Segment : public testing::Test {
 protected:
  // Five batches. The first three were each synced before the next was written; the last two were written together.
  Segment() {
    AppendEntry(bytes_, kSegment, SegmentHeader{});
    for (uint64_t position = 1; position <= 5; ++position) {
      starts_.push_back(bytes_.size());
      const Position durable{std::min<uint64_t>(position - 1, 3)};
      AppendEntry(bytes_, kSegment, WalBatch{Position{position}, durable, AsBytes("some facts")});
    }
  }

  static std::pair<int, Ending> Read(ByteView bytes, uint64_t segment = kSegment) {
    SegmentReader reader(segment);
    int batches = 0;
    for (size_t at = 0; at < bytes.size(); at += 13) {
      reader.Feed(bytes.subspan(at, std::min<size_t>(13, bytes.size() - at)));
      while (const auto entry = reader.Next()) batches += std::holds_alternative<WalBatch>(*entry);
    }
    return {batches, reader.ending()};
  }

  Bytes bytes_;
  std::vector<size_t> starts_;
};

TEST_F(Segment, ZerosAfterTheLastBatchAreNoDamage) {
  bytes_.resize(4096);
  EXPECT_EQ(Read(bytes_), std::pair(5, Ending::kClean));
}

TEST_F(Segment, CutAnywhereInTheLastBatchIsATornTail) {
  for (size_t size = starts_[4] + 1; size < bytes_.size(); ++size) {
    EXPECT_EQ(Read(ByteView(bytes_).first(size)), std::pair(4, Ending::kTorn)) << size;
  }
}

// The checksum of no bytes is the segment's number, and a batch begins with its position.
TEST_F(Segment, TornBatchWhosePositionIsTheSegmentsNumberIsNoCorruption) {
  for (size_t size = 0; size < 300; ++size) {
    Bytes bytes;
    AppendEntry(bytes, /*segment=*/1, SegmentHeader{});
    const size_t start = bytes.size();
    AppendEntry(bytes, /*segment=*/1, WalBatch{Position{1}, Position{}, Bytes(size, 'x')});
    EXPECT_EQ(Read(ByteView(bytes).first(start + 20), /*segment=*/1), std::pair(0, Ending::kTorn)) << size;
  }
}

TEST_F(Segment, UnsyncedWritesThatLandedOutOfOrderAreATornTail) {
  std::fill(bytes_.begin() + starts_[3], bytes_.begin() + starts_[4], 0);
  EXPECT_EQ(Read(bytes_), std::pair(3, Ending::kTorn));
}

TEST_F(Segment, AnyFlippedBitInASyncedBatchIsCorruption) {
  for (size_t at = starts_[2]; at < starts_[3]; ++at) {
    for (int bit = 0; bit < 8; ++bit) {
      Bytes damaged = bytes_;
      damaged[at] ^= 1 << bit;
      EXPECT_EQ(Read(damaged), std::pair(2, Ending::kCorrupt)) << at << ' ' << bit;
    }
  }
}

TEST_F(Segment, AnyFlippedBitInTheLastBatchesIsCorruptionThoughNothingVouchesForThem) {
  for (size_t at = starts_[3]; at < bytes_.size(); ++at) {
    for (int bit = 0; bit < 8; ++bit) {
      Bytes damaged = bytes_;
      damaged[at] ^= 1 << bit;
      const std::pair expected(at < starts_[4] ? 3 : 4, Ending::kCorrupt);
      EXPECT_EQ(Read(damaged), expected) << at << ' ' << bit;
      damaged.resize(4096);
      EXPECT_EQ(Read(damaged), expected) << at << ' ' << bit << ", in a prepared segment";
    }
  }
}

TEST_F(Segment, NothingIsReadPastABatchThatIsMissingWhole) {
  bytes_.erase(bytes_.begin() + starts_[1], bytes_.begin() + starts_[2]);
  EXPECT_EQ(Read(bytes_), std::pair(1, Ending::kCorrupt));
}

TEST_F(Segment, BlocksOfAnotherSegmentAreNotRead) { EXPECT_EQ(Read(bytes_, kSegment + 1).first, 0); }

}  // namespace
}  // namespace hitless::replication
