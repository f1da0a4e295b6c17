// A sender with Linux's rules for its error count, behind a window that is closed for want of memory.

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

// It always has several chunks outstanding, so a SACK that acknowledges nothing does not clear its count.
class LinuxWaits : public ::testing::Test, protected GatewayAndPeer {
 protected:
  static constexpr Duration kTimeout = 200ms;
  static constexpr Duration kStep = 10ms;
  static constexpr int kMostErrors = 10;

  LinuxWaits() {
    gateway.config.receive_memory = 16 * kKiB;
    Connect();
    gateway.StopReading();
  }

  void SendUpTo(uint32_t last) {
    for (uint32_t number = acknowledged + 1; number <= last; ++number) Offer(number);
  }
  void Run(Duration duration) {
    for (; duration > 0s && most_errors <= kMostErrors; duration -= kStep) {
      gateway.Advance(kStep);
      Listen();
      if (gateway.now() < times_out_at_) continue;
      most_errors = std::max(most_errors, ++errors_);
      times_out_at_ = gateway.now() + kTimeout;
      Offer(acknowledged + 1);
    }
  }

  size_t size = 1400;
  uint32_t acknowledged = 0;
  int most_errors = 0;
  int restarts = 0;
  bool restarts_timer = true;

 private:
  void Offer(uint32_t number) {
    peer.Send(peer.Data(number, std::string(size, 'x')));
    Listen();
  }
  void Listen() {
    for (const SentPacket& packet : gateway.sent) {
      const auto parsed = wire::Packet::Parse(packet.bytes);
      for (const wire::Chunk chunk : parsed->chunks) {
        if (chunk.type() == kSack) OnSack(*wire::Sack::Parse(chunk));
        if (chunk.type() == kShutdown) OnSack({.cumulative = wire::Shutdown::Parse(chunk)->cumulative});
      }
    }
    peer.AnswerEveryHeartbeat();
    gateway.sent.clear();
  }
  void OnSack(const wire::Sack& sack) {
    const uint32_t cumulative = sack.cumulative - peer.initial_tsn + 1;
    const bool has_probe = !sack.gaps.empty() && sack.gaps.front().start == 1;
    EXPECT_GE(inbox().messages.size(), cumulative + has_probe) << "a gap block has a chunk that was not taken";
    restarts += has_probe;
    const bool advances = std::exchange(acknowledged, cumulative) < cumulative;
    if (advances || has_probe) errors_ = 0;
    if (advances || (has_probe && restarts_timer)) times_out_at_ = gateway.now() + kTimeout;
  }

  int errors_ = 0;
  Instant times_out_at_ = kNever;
};

TEST_F(LinuxWaits, ForAnyTimeAndInBoundedMemory) {
  SendUpTo(4000);
  Run(30min);
  EXPECT_LE(most_errors, kMostErrors);
  EXPECT_LT(gateway.store().inbound_bytes(), kMiB);
  gateway.ResumeReading();
  Run(kStep);
  EXPECT_EQ(acknowledged, inbox().messages.size());
}

TEST_F(LinuxWaits, WithJumboFrames) {
  size = 8900;
  SendUpTo(4000);
  Run(30min);
  EXPECT_LE(most_errors, kMostErrors);
}

// A parked probe lies outside the budgets, so its size is limited.
// Fails with: (most_errors) <= (kMostErrors)
TEST_F(LinuxWaits, KnownBugWithChunksLargerThanAJumboFrame) {
  size = 20'000;
  SendUpTo(400);
  Run(30min);
  EXPECT_LE(most_errors, kMostErrors);
}

TEST_F(LinuxWaits, WhileOurOwnCloseWaits) {
  SendUpTo(4000);
  gateway.engine().Shutdown(inbox().ups.front().id);
  Run(30min);
  EXPECT_LE(most_errors, kMostErrors);
  EXPECT_TRUE(inbox().downs.empty());
  EXPECT_LT(gateway.store().inbound_bytes(), kMiB);
}

TEST_F(LinuxWaits, ThoughItsOtherChunksWereLost) {
  while (gateway.counters.refused_chunks == 0) SendUpTo(acknowledged + 1);
  Run(1min);
  EXPECT_LE(most_errors, kMostErrors);
}

TEST_F(LinuxWaits, ThroughChangesOfPrimary) {
  SendUpTo(4000);
  for (int changes = 0; changes < 20; ++changes) {
    Run(10s);
    gateway.HandOver();
    peer.route.local = own_address();
  }
  EXPECT_LE(most_errors, kMostErrors);
}

TEST_F(LinuxWaits, StackThatKeepsItsTimerCostsNoMemoryAndFewPackets) {
  restarts_timer = false;
  SendUpTo(100);
  Run(10s);
  const size_t held = gateway.store().inbound_bytes();
  restarts = 0;
  Run(1min);
  EXPECT_EQ(gateway.store().inbound_bytes(), held);
  EXPECT_LE(restarts, 4 * (1min / kTimeout));
}

}  // namespace
}  // namespace hitless::sctp::testing
