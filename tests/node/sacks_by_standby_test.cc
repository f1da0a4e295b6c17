// Which machine sends a SACK under a heavy load.

#include <gtest/gtest.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

// The peer writes to A, which is the primary, and has answered both machines.
class SacksOfAHeavyLoad : public testing::Test {
 protected:
  SacksOfAHeavyLoad() {
    site_.pair.forks = true;
    Restart(Side::kB);
    Restart(Side::kA);
    EXPECT_EQ(site_.pair.Switchover(Side::kB), std::nullopt);
    site_.Run(2s);
    site_.pair.on_packet = [this, answer = site_.pair.on_packet](Side from, const sim::Packet& packet) {
      if (packet.Has(sim::ChunkType::kSack)) {
        senders_.push_back(from);
        EXPECT_EQ(site_.pair.last_source.octets.back(), 1 + Index(from)) << "each machine sends from its own address";
      }
      answer(from, packet);
    };
    std::tie(port_, tag_) = site_.AddAssociation(Side::kA);
    site_.Run(1s);
  }

  void Restart(Side side) {
    site_.pair.Kill(side);
    site_.Run(500ms);
    site_.pair.Start(side);
    site_.Run(3s);
  }
  Side SenderOfSackFor(uint32_t tsn) {
    constexpr uint8_t kUnordered = 4;
    senders_.clear();
    const uint16_t first_port = std::exchange(site_.pair.peer_port, port_);
    site_.pair.FromPeer(Side::kA, tag_, fuzz::DataChunk(tsn, fuzz::kWholeMessage | kUnordered, 4));
    site_.pair.peer_port = first_port;
    site_.Run(40ms);
    EXPECT_EQ(senders_.size(), 1);
    return senders_.at(0);
  }
  Side SenderOfRoutineSack() { return SenderOfSackFor(++tsn_); }

  ProbedPair site_{1, /*adoption=*/true};
  uint16_t port_ = 0;
  uint32_t tag_ = 0;
  uint32_t tsn_ = 0;
  std::vector<Side> senders_;
};

TEST_F(SacksOfAHeavyLoad, LeaveByTheStandbyOnlyIfTheyAreRoutine) {
  EXPECT_EQ(SenderOfRoutineSack(), Side::kB);
  EXPECT_EQ(SenderOfSackFor(tsn_ + 2), Side::kA);
}

TEST_F(SacksOfAHeavyLoad, AvoidAStandbyThatIsBehindWithItsSending) {
  site_.pair.OnHostLoad(Side::kB, {.threads_wait = 20ms});
  site_.Run(20ms);
  EXPECT_EQ(SenderOfRoutineSack(), Side::kA);
  site_.pair.OnHostLoad(Side::kB, {});
  site_.Run(20ms);
  EXPECT_EQ(SenderOfRoutineSack(), Side::kB);
}

TEST_F(SacksOfAHeavyLoad, AvoidAStandbyThatWouldSkipThem) {
  site_.pair.formats[Index(Side::kB)] = FormatLevel::k3_0;
  Restart(Side::kB);
  EXPECT_EQ(SenderOfRoutineSack(), Side::kA);
}

}  // namespace
}  // namespace hitless::node
