// What both machines share is blamed on neither, and is not hidden either.

#include <gmock/gmock.h>

#include <random>

#include "small_pair.h"

namespace hitless::node {
namespace {

// A protected pair on two signaling networks, and one peer that is on both. A is the primary.
class SharedFaults : public testing::Test {
 protected:
  struct Question {
    Side from;
    int network = 0;
    bool is_stateless = false;
  };

  void Form() {
    pair_.tick = kTick;
    pair_.configure_sctp = [](sctp::Config& config) {
      for (const Side side : kSides) {
        config.addresses[Index(side)].push_back(OurAddress(side, 1));
        for (const int network : {0, 1}) config.subnets.push_back({OurAddress(side, network), 16});
      }
      config.listeners[0].group.receive_window = 8 * kKiB;
    };
    pair_.second_address_of_peer = PeersAddress(1);
    pair_.on_packet = [this](Side from, const sim::Packet& packet) { OnPacket(from, packet); };
    pair_.Form();
    pair_.peer = PeersAddress(0);
    tag_ = pair_.Open(Side::kA).value();
    pair_.FromPeer(Side::kB, tag_, {sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
    Run(3s);
    ASSERT_THAT(Flaws(), testing::IsEmpty());
  }
  // No application reads.
  void FillWindow() {
    pair_.peer = PeersAddress(0);
    for (uint32_t tsn = 1; tsn <= 8; ++tsn)
      pair_.FromPeer(Side::kA, tag_, fuzz::DataChunk(tsn, fuzz::kWholeMessage | sim::kUnordered, 1000));
    Run(20ms);
  }
  // As usrsctp does behind a shut window, if it has nothing in flight for half of the time.
  bool IsNotHeldBack(const Question& question) {
    return question.is_stateless || (question.from == Side::kA && question.network == 0) || dice_() % 2 == 0;
  }

  std::vector<std::string> Flaws() const { return pair_.node(Side::kA).status().verdict.FlawNames(); }
  // Returns every flaw that the pair has had meanwhile.
  std::set<std::string> Run(Duration length) {
    std::set<std::string> seen;
    for (; length > 0s; length -= kTick) {
      for (const auto& answer : std::exchange(answers_, {})) answer();
      pair_.RunFor(kTick);
      for (const std::string& flaw : Flaws()) seen.insert(flaw);
    }
    return seen;
  }

  fuzz::SmallPair pair_;
  std::function<bool(const Question&)> is_answered_ = [](const Question&) { return true; };
  std::mt19937 dice_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is to be the same

 private:
  static constexpr Duration kTick = 4ms;

  static IpAddress OurAddress(Side side, int network) {
    return *IpAddress::Parse("10." + std::to_string(network) + (side == Side::kA ? ".0.1" : ".0.2"));
  }
  static IpAddress PeersAddress(int network) { return *IpAddress::Parse("10." + std::to_string(network) + ".1.1"); }

  void OnPacket(Side from, const sim::Packet& packet) {
    const int network = pair_.last_destination == PeersAddress(1) ? 1 : 0;
    for (const sim::Chunk& chunk : packet.chunks) {
      const bool is_stateless = chunk.type == sim::ChunkType::kShutdownAck;
      if (!is_stateless && chunk.type != sim::ChunkType::kHeartbeat) continue;
      if (!is_answered_({from, network, is_stateless})) continue;
      answers_.emplace_back([=, this, to = pair_.last_source] {
        pair_.peer = PeersAddress(network);
        pair_.service_port = packet.source_port;
        is_stateless ? pair_.FromPeer(from, packet.tag, {sim::ChunkType::kShutdownComplete, sim::kTagReflected}, to)
                     : pair_.FromPeer(from, tag_, {sim::ChunkType::kHeartbeatAck, 0, chunk.value}, to);
        pair_.service_port = fuzz::SmallPair::kPort;
      });
    }
  }

  uint32_t tag_ = 0;
  std::vector<std::function<void()>> answers_;
};

TEST_F(SharedFaults, AnswersThatAShutWindowHoldsBackAreNoFlaw) {
  Form();
  FillWindow();
  is_answered_ = [&](const Question& question) { return question.from == Side::kA || IsNotHeldBack(question); };
  EXPECT_THAT(Run(20s), testing::IsEmpty());
  is_answered_ = [&](const Question& question) { return IsNotHeldBack(question) && dice_() % 20 != 0; };
  EXPECT_THAT(Run(20s), testing::IsEmpty());
}

TEST_F(SharedFaults, ShutWindowHidesNeitherACutNorLoss) {
  Form();
  FillWindow();
  for (const auto& [percent, flaw] : {std::pair{100U, "standby-peers"}, std::pair{50U, "standby-loss"}}) {
    is_answered_ = [&, lost = percent](const Question& question) {
      return IsNotHeldBack(question) && (question.from == Side::kA || dice_() % 100 >= lost);
    };
    EXPECT_THAT(Run(2s), testing::Contains(flaw));
    is_answered_ = [&](const Question& question) { return IsNotHeldBack(question); };
    Run(3s);
    EXPECT_THAT(Flaws(), testing::IsEmpty());
  }
}

TEST_F(SharedFaults, ShutWindowHidesNoFilterThatStatelessProbesPass) {
  Form();
  FillWindow();
  is_answered_ = [](const Question& question) { return question.is_stateless || question.from == Side::kA; };
  Run(3s);
  for (int second = 0; second < 15; ++second, Run(1s)) ASSERT_THAT(Flaws(), testing::ElementsAre("standby-some-peers"));
  is_answered_ = [](const Question& question) { return question.is_stateless || question.from == Side::kB; };
  Run(2s);
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
}

TEST_F(SharedFaults, LossThatALatePrimaryIsExcusedIsNotLaidOnTheStandby) {
  Form();
  is_answered_ = [&](const Question&) { return dice_() % 10 != 0; };
  for (int spell = 0; spell < 1500; ++spell) {
    pair_.OnHostLoad(Side::kA, {.packets_wait = spell % 2 * 20ms});
    ASSERT_THAT(Run(20ms), testing::IsEmpty());
  }
}

TEST_F(SharedFaults, NetworkThatIsDownEndsTheProtectionAndMovesNoRole) {
  Form();
  for (const int network : {0, 1}) {
    is_answered_ = [=](const Question& question) { return question.network != network; };
    Run(2500ms);
    for (int second = 0; second < 30; ++second, Run(1s)) ASSERT_THAT(Flaws(), testing::ElementsAre("network"));
    is_answered_ = [](const Question&) { return true; };
    Run(1s);
    EXPECT_THAT(Flaws(), testing::IsEmpty());
  }
  EXPECT_EQ(pair_.node(Side::kA).role(), Role::kPrimary);
}

TEST_F(SharedFaults, PeerThatFailsAndReturnsIsNoNetworkThatIsDown) {
  Form();
  for (Duration length = 100ms; length < 4s; length += 390ms) {
    for (const bool lives : {false, true}) {
      is_answered_ = [=](const Question&) { return lives; };
      ASSERT_THAT(Run(length), testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace hitless::node
