#include "host/heartbeat_socket.h"

#include "loopback_pair.h"

namespace hitless::host {
namespace {

class HeartbeatSocketTest : public LoopbackPair {
 protected:
  std::unique_ptr<HeartbeatSocket> Open(const Config& config, pair::Network network = pair::Network::kLink) {
    return HeartbeatSocket::Open(config, network, loop_, log_, [this](ByteView bytes) { Append(heard_, bytes); })
        .value();
  }

  void ExpectRefused(const Config& sender, pair::Network network = pair::Network::kLink) {
    const auto receiver = Open(ConfigOf(Side::kB));
    Open(sender, network)->Send(AsBytes("x"));
    EXPECT_TRUE(RunUntil([&] { return log_.Has("heartbeat_refused"); }));
    EXPECT_TRUE(heard_.empty());
  }

  Bytes heard_;
};

TEST_F(HeartbeatSocketTest, MateIsHeard) {
  const auto receiver = Open(ConfigOf(Side::kB));
  Open(ConfigOf(Side::kA))->Send(AsBytes("x"));
  EXPECT_TRUE(RunUntil([&] { return heard_ == Bytes{'x'}; }));
}

TEST_F(HeartbeatSocketTest, RepeatIsOfTheLatestHeartbeat) {
  const auto receiver = Open(ConfigOf(Side::kB));
  const auto sender = Open(ConfigOf(Side::kA));
  sender->Repeat();
  for (const char* heartbeat : {"x", "y", "z"}) sender->Send(AsBytes(heartbeat));
  sender->Repeat();
  EXPECT_TRUE(RunUntil([&] { return heard_ == Bytes{'x', 'y', 'z', 'z'}; }));
  EXPECT_FALSE(log_.Has("heartbeat_refused"));
}

TEST_F(HeartbeatSocketTest, AnotherPairWithTheSameKeyIsRefused) {
  Config other = ConfigOf(Side::kA);
  other.pair = "other";
  ExpectRefused(other);
}

TEST_F(HeartbeatSocketTest, WrongKeyIsRefused) {
  Config forger = ConfigOf(Side::kA);
  forger.key.bytes[0] ^= 1;
  ExpectRefused(forger);
}

TEST_F(HeartbeatSocketTest, OwnHeartbeatReflectedIsRefused) {
  Config mirror = ConfigOf(Side::kA);
  mirror.machines[0].name = "b";
  ExpectRefused(mirror);
}

TEST_F(HeartbeatSocketTest, HeartbeatCarriedOverFromTheOtherNetworkIsRefused) {
  Config crossed = ConfigOf(Side::kA);
  crossed.machines[1].management = *crossed.machines[1].link;
  ExpectRefused(crossed, pair::Network::kManagement);
}

}  // namespace
}  // namespace hitless::host
