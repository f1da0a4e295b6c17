#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "delay_line.h"
#include "lateness.h"
#include "withholder.h"

namespace hitless::drill {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr std::size_t kSctp = 14 + 20 + 8;
constexpr std::size_t kChunk = 20;

// Ethernet, IPv4, UDP and SCTP headers, and a DATA chunk with four bytes for each TSN.
Frame DataFrame(std::uint8_t tag, std::initializer_list<std::uint8_t> tsns) {
  Frame frame(kSctp + 12);
  frame[12] = 0x08;
  frame[14] = 0x45;
  frame[23] = 17;
  frame[36] = 9899 >> 8;
  frame[37] = 9899 & 0xFF;
  frame[kSctp + 7] = tag;
  for (const std::uint8_t tsn : tsns) {
    Frame chunk(kChunk);
    chunk[3] = kChunk;
    chunk[7] = tsn;
    frame.insert(frame.end(), chunk.begin(), chunk.end());
  }
  return frame;
}

std::vector<int> Passing(Withholder& withholder, Frame frame, unsigned round) {
  std::vector<int> tsns;
  if (!withholder.Filter(frame, round)) return tsns;
  for (std::size_t at = kSctp + 12; at < frame.size(); at += kChunk) tsns.push_back(frame[at + 7]);
  return tsns;
}

TEST(Withholder, HoldsOneNewChunkOfEachAssociationUntilReleased) {
  Withholder withholder;
  EXPECT_THAT(Passing(withholder, DataFrame(1, {1}), 0), ElementsAre(1));
  EXPECT_THAT(Passing(withholder, DataFrame(1, {1, 2, 3}), 1), ElementsAre(1, 3));
  EXPECT_THAT(Passing(withholder, DataFrame(1, {2}), 1), ElementsAre());
  EXPECT_THAT(Passing(withholder, DataFrame(2, {7, 8}), 1), ElementsAre(8));
  EXPECT_THAT(Passing(withholder, DataFrame(1, {2, 4}), 0), ElementsAre(2, 4));
  EXPECT_THAT(Passing(withholder, DataFrame(1, {2, 5, 6}), 2), ElementsAre(2, 6));
}

TEST(Withholder, MendsLengthsAndChecksumOfWhatIsLeft) {
  Frame frame = DataFrame(1, {1, 2});
  ASSERT_TRUE(Withholder().Filter(frame, 1));
  EXPECT_EQ(frame[17], frame.size() - 14);
  EXPECT_EQ(frame[39], frame.size() - 34);
  std::uint32_t written = 0;
  for (int i = 0; i < 4; ++i) written |= std::uint32_t{std::exchange(frame[kSctp + 8 + i], 0)} << 8 * i;
  EXPECT_EQ(written, ~crc32_iscsi(&frame[kSctp], static_cast<int>(frame.size() - kSctp), ~0U));
}

std::vector<Frame> Through(DelayLine& line, int count) {
  for (int i = 0; i < count; ++i) line.Push({static_cast<std::uint8_t>(i >> 8), static_cast<std::uint8_t>(i)}, {});
  std::vector<Frame> frames;
  for (const TimedFrame& due : line.PopDue(DelayLine::Time(1s))) frames.push_back(due.frame);
  return frames;
}

TEST(DelayLine, HoldsAFrameForExactlyTheDelay) {
  DelayLine line({.delay_ms = 5}, 1);
  line.Push({1}, {});
  EXPECT_EQ(line.NextDue(), DelayLine::Time(5ms));
  EXPECT_EQ(line.PopDue(DelayLine::Time(5ms - 1ns)).size(), 0);
  EXPECT_EQ(line.PopDue(DelayLine::Time(5ms)).size(), 1);
}

TEST(DelayLine, LosesAndDuplicatesAtTheGivenRates) {
  DelayLine losing({.loss_percent = 10}, 1);
  DelayLine duplicating({.duplicate_percent = 10}, 1);
  EXPECT_NEAR(Through(losing, 10'000).size(), 9'000, 150);
  EXPECT_NEAR(Through(duplicating, 10'000).size(), 11'000, 150);
}

TEST(DelayLine, OnlyJitterReorders) {
  DelayLine steady({.delay_ms = 5}, 1);
  DelayLine jittery({.delay_ms = 5, .jitter_ms = 1}, 1);
  const std::vector<Frame> in_order = Through(steady, 100);
  const std::vector<Frame> shuffled = Through(jittery, 100);
  EXPECT_TRUE(std::is_sorted(in_order.begin(), in_order.end()));
  EXPECT_FALSE(std::is_sorted(shuffled.begin(), shuffled.end()));
}

TEST(Lateness, ReportsTheQuantileAndTheWorstFrameOfEachSliceAcrossThreads) {
  const Clock::time_point start(10s);
  Lateness one;
  Lateness other;
  for (int frame = 0; frame < 97; ++frame) one.Add(start, start + 50us);
  one.Add(start, start + 3ms);
  other.Add(start, start + 7ms);
  other.Add(start, start + 250ms);
  one.Add(other);
  std::ostringstream printed;
  one.Print(printed);
  EXPECT_EQ(printed.str(), "p99 7000000\nlate 10007000000 7000000\nlate 10250000000 250000000\n");
}

}  // namespace
}  // namespace hitless::drill
