#include "host/daemon/gateway.h"

#include "frozen_thread.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

// Dials the gateway as its mate, and says something.
struct Caller : Connections::Observer {
  Caller(const Config& config, EventLoop& loop, EventLog& log) : connections(pool, loop, log, *this) {
    EXPECT_EQ(connections.acceptor().Start(config), absl::OkStatus());
    connections.OpenLink(pair::Network::kLink);
  }
  void OnOpened(Party party, ConnectionId id, std::string) override {
    connections.Send(id, AsBytes("hello"));
    connections.Flush(party);
    spoke = true;
  }
  void OnBytes(Party, ConnectionId, ByteView) override {}
  void OnClosed(Party, ConnectionId) override {}

  Pool pool{1};
  Connections connections;
  bool spoke = false;
};

using GatewayTest = LoopbackPair;

TEST_F(GatewayTest, LoopThatWaitsForAHungHelperStillSleeps) {
  Config config = ConfigOf(Side::kA);
  config.threads = 2;
  config.state_dir = folders_[0].path();
  config.arbiter.endpoints = {Address(7).ToString() + ":7413"};
  Gateway gateway(config, loop_, log_);
  ASSERT_EQ(gateway.Start(), absl::OkStatus());
  const FrozenThread frozen("pool");
  const sctp::Route route{Address(5), Address(6), Ports().sctp_udp};
  for (int count = 0; count < 5000; ++count) gateway.peers().Send({route, Bytes(100)}, 0);
  EXPECT_TRUE(RunUntil([&] { return gateway.Turn(), log_.Has("stands still"); }));

  // A node without a role closes the link unread.
  const Caller mate(ConfigOf(Side::kB), loop_, log_);
  EXPECT_TRUE(RunUntil([&] { return gateway.Turn(), mate.spoke; }));
  int turns = 0;
  for (const Instant end = Now() + 100ms; Now() < end; ++turns) {
    gateway.Wait(gateway.Turn());
    gateway.TakeInput(Now());
  }
  EXPECT_LT(turns, 200);
}

}  // namespace
}  // namespace hitless::host
