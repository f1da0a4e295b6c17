#include "two_ends.h"

namespace hitless::transport {
namespace {

constexpr double kRated = 19e6;  // bytes a second of the log

Duration P99(const std::vector<Duration>& waits) { return waits.at(waits.size() * 99 / 100); }

TEST_F(TwoEnds, StreamArrivesWholeAndInOrderWhateverTheNetworkDoes) {
  SetBothWays(4ms, 0.2);
  out_.jitter = back_.jitter = 30ms;
  out_.duplication = back_.duplication = 0.2;
  Run(1s, 1e6);
  Run(20s);
  EXPECT_EQ(arrived_, offered_);
}

TEST_F(TwoEnds, LossOnAShortLinkCostsOnlyTheRoundTripsThatMendIt) {
  SetBothWays(1ms, 0.02);
  EXPECT_LT(P99(Run(2s, kRated)), 4ms);
  EXPECT_NEAR(a_.channel.quality(now_).loss, 0.02, 0.005);
}

TEST_F(TwoEnds, LossOnALongLinkDoesNotCloseTheWindow) {
  SetBothWays(20ms, 0.02);
  Run(500ms, kRated);
  EXPECT_LT(P99(Run(2s, kRated)), 75ms);
  EXPECT_LT(offered_ - arrived_, kRated / 10);
  EXPECT_NEAR(Milliseconds(a_.channel.quality(now_).round_trip), 20, 0.1);
}

TEST_F(TwoEnds, LossyLinkOfOurOwnThatSuddenlyTakesLongerStillCarriesTheLog) {
  SetBothWays(1ms, 0.02);
  Run(200ms, kRated);
  SetBothWays(4ms, 0.02);
  EXPECT_LT(P99(Run(2s, kRated)), 20ms);
}

TEST_F(TwoEnds, LinkThatSuddenlyLosesAThirdOfItsFramesStillCarriesTheLog) {
  Run(200ms, kRated);
  SetBothWays(1ms, 0.3);
  EXPECT_LT(Run(1s, kRated).back(), 250ms);
  EXPECT_LT(P99(Run(1s, kRated)), 20ms);
}

TEST_F(TwoEnds, SoDoesOneThatLosesWholeBatchesAndThatIsNotTakenForReordering) {
  SetBothWays(100us, 0);
  Run(200ms, kRated);
  out_.loss_of_turns = back_.loss_of_turns = 0.3;
  for (int burst = 0; burst < 100; ++burst) {
    Offer(100'000);
    ASSERT_LT(Run(50ms, kRated / 4).back(), 40ms);
  }
  EXPECT_EQ(arrived_ / kMiB, offered_ / kMiB);
}

TEST_F(TwoEnds, QueueThatHasDrainedDoesNotDelayTheRepeatOfALostLastDatagram) {
  out_.bytes_per_s = 1e6;
  out_.queue = 250ms;
  Run(100ms, 1e5);
  Offer(200'000);
  Run(300ms);
  out_.cut = true;
  Offer(100);
  Run(kTurn);
  out_.cut = false;
  EXPECT_LT(Run(1s).at(0), 15ms);
}

TEST_F(TwoEnds, LostLastDatagramIsSentAgainWithinAFewMilliseconds) {
  Run(100ms, 1e5);
  Run(10ms);
  out_.cut = true;
  Offer(100);
  Run(kTurn);
  out_.cut = false;
  EXPECT_LT(Run(1s).at(0), 4ms);
}

TEST_F(TwoEnds, LogFlowsAgainSoonAfterACutHoweverLongThatWas) {
  Run(100ms, kRated);
  out_.cut = true;
  Run(190ms, kRated / 100);
  out_.cut = false;
  Run(15ms);
  EXPECT_EQ(arrived_, offered_);
}

TEST_F(TwoEnds, ReorderingIsSoonToldFromLoss) {
  out_.jitter = 2ms;
  Run(500ms, kRated);
  out_.carried = 0;
  EXPECT_LT(P99(Run(1s, kRated)), 5ms);
  EXPECT_LT(out_.carried, 1.05 * kRated);
}

TEST_F(TwoEnds, ThinLinkIsFilledButNotFloodedWhetherItsQueueIsLongOrShort) {
  out_.bytes_per_s = 10e6;
  for (const Duration queue : {20ms, 1ms}) {
    out_.queue = queue;
    Run(500ms, kRated);
    const size_t before = arrived_;
    out_.carried = 0;
    Run(1s, kRated);
    EXPECT_GT(arrived_ - before, 0.9 * out_.bytes_per_s);
    EXPECT_LT(out_.carried, 1.1 * out_.bytes_per_s);
  }
}

TEST_F(TwoEnds, ThinLinkThatAlsoLosesIsStillFilled) {
  SetBothWays(6ms, 0.02);
  out_.bytes_per_s = 10e6;
  Run(2s, kRated);
  EXPECT_GT(arrived_, 2 * 0.8 * out_.bytes_per_s);
}

TEST_F(TwoEnds, LastWordsMakeUpForWhatWasLost) {
  Offer(10'000);
  out_.loss = 0.5;
  Run(3 * kTurn);
  ASSERT_LT(arrived_, offered_);
  const Bytes words = a_.channel.LastWords();
  b_.channel.ReceiveLastWords(ByteView(words).first(words.size() - 1), b_.received);
  b_.channel.ReceiveLastWords(words, b_.received);
  CheckArrivals();
  EXPECT_EQ(arrived_, offered_);
}

TEST_F(TwoEnds, NonsenseWithTheRightTokenBreaksNothingButTheConnection) {
  Run(10ms, kRated);
  const auto near = [&] {
    return static_cast<uint32_t>(kFirstNumber + random_() % (random_() % 2 ? 400 : UINT32_MAX));
  };
  Bytes body, ignored;
  for (int forged = 0; forged < 20'000; ++forged, now_ += 10us) {
    body.assign(random_() % 40, static_cast<uint8_t>(random_()));
    const Header header{.kind = static_cast<Header::Kind>(random_() % 5),
                        .tells_of_gaps = true,
                        .held_us = static_cast<uint32_t>(random_() >> random_() % 32),
                        .number = static_cast<uint32_t>(kFirstNumber + 100 + forged),
                        .segment = near(),
                        .acknowledged = near(),
                        .latest = near()};
    a_.channel.Receive(now_, {header, body}, ignored);
    a_.channel.Write(body);
    while (const auto datagram = a_.channel.Poll(now_)) ASSERT_LE(datagram->size(), kDatagramSize);
  }
}

TEST(Receiver, HoldsNoSegmentLargerThanAnySenderMakes) {
  Receiver receiver;
  Bytes in_order;
  receiver.OnSegment({}, kFirstNumber + 1, Bytes(kLargestDatagram + 1), in_order);
  EXPECT_FALSE(receiver.has_gaps());
  receiver.OnSegment({}, kFirstNumber + 1, Bytes(kLargestDatagram - sizeof(Header)), in_order);
  EXPECT_TRUE(receiver.has_gaps());
}

TEST(Datagram, OfAnotherConnectionIsNotTaken) {
  Bytes bytes;
  Datagram{}.AppendTo(bytes, 1);
  EXPECT_TRUE(Datagram::Parse(bytes, 1));
  EXPECT_FALSE(Datagram::Parse(bytes, 2));
  EXPECT_FALSE(Datagram::Parse(ByteView(bytes).first(bytes.size() - 1), 1));
}

class Capacity : public TwoEnds, public testing::WithParamInterface<double> {};

TEST_P(Capacity, IsFoundWithinSecondsAndHoldsUpTheLogOnlyBriefly) {
  SetBothWays(2ms, 0.01);
  out_.bytes_per_s = GetParam();
  a_.probe.emplace(kDatagramSize, now_);
  b_.probe.emplace(kDatagramSize, now_);
  EXPECT_LT(Run(9s, 1e5).back(), 20ms);
  EXPECT_NEAR(a_.probe->capacity(), GetParam(), GetParam() / 10);
}

TEST_P(Capacity, IsSeenToHalveSoonAfterTheNextBurst) {
  SetBothWays(2ms, 0);
  out_.bytes_per_s = 2 * GetParam();
  a_.probe.emplace(kDatagramSize, now_);
  b_.probe.emplace(kDatagramSize, now_);
  Run(6s, 1e5);
  out_.bytes_per_s = GetParam();
  Run(11s, 1e5);
  EXPECT_NEAR(a_.probe->capacity(), GetParam(), GetParam() / 10);
}

INSTANTIATE_TEST_SUITE_P(Rates, Capacity, testing::Values(2.5e6, 31e6, 1.25e9));

}  // namespace
}  // namespace hitless::transport
