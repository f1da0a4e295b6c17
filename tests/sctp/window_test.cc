#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Window : public EngineTest {
 protected:
  static constexpr uint32_t kWindow = 64 * kKiB;

  Window() { group().receive_window = kWindow; }

  // Returns whether the chunk was taken.
  bool Offer(uint32_t number) {
    const uint64_t refused_before = gateway.counters.refused_chunks;
    peer.Send(peer.Data(number, std::string(1400, 'x')));
    EXPECT_EQ(peer.Take(kSack).size(), 1u);
    return gateway.counters.refused_chunks == refused_before;
  }
  // Returns the first chunk that was refused.
  uint32_t Fill(uint32_t number = 1) {
    while (Offer(number)) ++number;
    return number;
  }
};
INSTANTIATE_TEST_SUITE_P(, Window, ::testing::Bool(), NameOfRun);

TEST_P(Window, ClosesForASlowReaderAndOpensUnprompted) {
  Connect();
  gateway.StopReading();
  const uint32_t refused = Fill();
  EXPECT_EQ(LastWindow(), 0u);
  EXPECT_GE((refused - 1) * 1400, kWindow);
  EXPECT_LT((refused - 1) * 1400, kWindow + 3 * 1400);
  MaybeHandOver();
  gateway.ResumeReading();
  gateway.Flush();
  EXPECT_EQ(peer.Take(kSack).size(), 1u);
  EXPECT_EQ(LastWindow(), kWindow);
}

TEST_P(Window, InputThatWaitsNarrowsWhatIsOfferedButRefusesNothingThatWasPromised) {
  Connect();
  MaybeHandOver();
  gateway.StopReading();
  uint32_t number = 0;
  const auto run = [&](flow::Allowance allowance, int steps) {
    for (int step = 0; step < steps; ++step) {
      gateway.engine().SetAllowance(allowance);
      peer.Send(peer.Data(++number, std::string(100, 'x')));
      gateway.Advance(10ms);
    }
    gateway.Advance(60ms);
  };
  run({.most_saved = 1}, 60);
  EXPECT_EQ(gateway.counters.refused_chunks, 0u);
  ASSERT_FALSE(peer.Take(kSack).empty());
  EXPECT_LT(LastWindow(), kKiB);

  run({}, 50);
  ASSERT_FALSE(peer.Take(kSack).empty());
  EXPECT_GT(LastWindow(), kWindow / 2);
}

TEST_P(Window, PeerThatLeavesOurDataUnansweredIsOfferedMoreThanItsAllowance) {
  Connect();
  MaybeHandOver();
  gateway.engine().SetAllowance({.most_saved = 1});
  uint32_t number = 0;
  const auto window_after = [&](int rounds) {
    for (; rounds > 0; --rounds, gateway.Advance(20ms)) peer.Send(peer.Data(++number, std::string(1000, 'x')));
    peer.Take(kSack);
    return LastWindow();
  };
  EXPECT_LT(window_after(20), 2 * kKiB);
  Send(1);
  EXPECT_LT(window_after(2), 2 * kKiB);
  EXPECT_GT(window_after(2), 8 * kKiB);
  peer.Send(peer.Sack(1));
  EXPECT_LT(window_after(1), 2 * kKiB);
}

TEST_P(Window, RefusedProbeIsTakenAsSoonAsThereIsRoom) {
  Connect();
  gateway.StopReading();
  MaybeHandOver();
  const uint32_t refused = Fill();
  gateway.ResumeReading();
  gateway.Flush();
  EXPECT_EQ(peer.Take(), Lines{"SACK " + std::to_string(refused)});
}

TEST_P(Window, NoProbeIsRefusedThirtyTimesUntilABoundedReserveIsFull) {
  Connect();
  gateway.StopReading();
  uint32_t number = Fill();
  for (int sends = 1; sends < 30; ++sends) {
    if (number == 100 && sends == 11) MaybeHandOver();
    if (Offer(number)) ++number, sends = 0;
  }
  EXPECT_GT(number, 1500u);
  EXPECT_LT(gateway.store().inbound_bytes(), 3 * kMiB);
}

TEST_P(Window, ProbeIsTakenWithinTenSendsThoughEverySecondGoesToADeadAddress) {
  Connect();
  gateway.StopReading();
  const uint32_t first = Fill();
  MaybeHandOver();
  for (uint32_t number = first; number < first + 20; ++number) {
    for (int sends = 2; !Offer(number); sends += 2) ASSERT_LT(sends, 10);
  }
}

// With more than one chunk outstanding, Linux counts each refusal as an error, and aborts after ten.
class StarvedWindow : public ::testing::Test, protected GatewayAndPeer {
 protected:
  static constexpr uint32_t kOutstanding = 60;

  StarvedWindow() {
    gateway.config.receive_memory = 16 * kKiB;
    Connect();
    gateway.StopReading();
    for (uint32_t number = 1; number <= kOutstanding; ++number) Offer(number);
  }
  void Offer(uint32_t number) { peer.Send(peer.Data(number, std::string(1400, 'x'))); }
  int MostSendsOfAChunk() {
    int most = 0;
    for (size_t taken; (taken = inbox().messages.size()) < kOutstanding - 1 && most < 30;) {
      for (int sends = 1; inbox().messages.size() == taken && most < 30; ++sends) {
        Offer(static_cast<uint32_t>(taken + 1));
        most = std::max(most, sends);
      }
    }
    return most;
  }
};

TEST_F(StarvedWindow, PeerWithSeveralChunksOutstandingIsRememberedThoughTheWindowOpensForAMoment) {
  gateway.ResumeReading();
  gateway.Flush();
  gateway.StopReading();
  EXPECT_LT(MostSendsOfAChunk(), 10);
}

// journal/bug-full-memory-costs-associations.md
TEST_F(StarvedWindow, SuccessorKnowsOfAPeerWithSeveralChunksOutstanding) {
  gateway.HandOver();
  EXPECT_LT(MostSendsOfAChunk(), 10);
}

TEST_P(Window, HoleIsFilledThoughTheWindowIsClosed) {
  Connect();
  const uint32_t refused = Fill(2);
  EXPECT_EQ(LastWindow(), 0u);
  MaybeHandOver();
  EXPECT_TRUE(Offer(1));
  EXPECT_GE(inbox().messages.size(), refused - 1);
}

TEST_P(Window, LargestMessagePassesASmallWindowWithoutClosingIt) {
  Connect();
  constexpr uint32_t kFragments = kMaxMessageSize / 1024;
  for (uint32_t number = 1; number <= kFragments; ++number) {
    peer.Send(peer.Data(number, std::string(1024, 'x'), {.beginning = number == 1, .ending = number == kFragments}));
    peer.Take();
    ASSERT_EQ(LastWindow(), kWindow);
    if (number == kFragments / 2) MaybeHandOver();
  }
  ASSERT_EQ(inbox().messages.size(), 1u);
  EXPECT_EQ(inbox().messages[0].payload.size(), kMaxMessageSize);
}

TEST_P(Window, HoleIsFilledThoughWhatWaitsBehindItHasTakenTheNodesMemory) {
  group().receive_window = 2 * kMiB;
  Connect();
  gateway.config.receive_memory = 32 * kKiB;
  const uint32_t refused = Fill(2);
  EXPECT_LT(gateway.store().inbound_bytes(), 3 * kMiB / 2);
  MaybeHandOver();
  EXPECT_TRUE(Offer(1));
  EXPECT_EQ(inbox().messages.size(), refused - 1);
}

TEST_P(Window, NodeBudgetClosesWindowsButLeavesOthersALittle) {
  gateway.config.receive_memory = 32 * kKiB;
  ScriptedPeer other(gateway);
  other.port = 6000;
  other.Connect();
  Connect();
  gateway.StopReading();
  Fill();
  EXPECT_EQ(LastWindow(), 0u);
  EXPECT_LT(gateway.store().inbound_bytes(), 40 * kKiB);
  MaybeHandOver();
  other.Send(other.Data(1, "small"));
  EXPECT_EQ(other.Take(), Lines{"SACK 1"});
  EXPECT_GT(wire::Sack::Parse(other.Last(kSack))->window, 1500u);
}

}  // namespace
}  // namespace hitless::sctp::testing
