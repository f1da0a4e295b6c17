// Associations that follow one another on the same ports, through a firewall that tracks their tags.

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

// What Linux's connection tracking does on a path that carries no handshake. Only heartbeats and their answers teach
// it tags. It replaces one when both a heartbeat and its answer are strange, and then forgets that of the heartbeat.
class TagTracker {
 public:
  enum Direction { kToPeer, kFromPeer };

  bool Passes(Direction direction, wire::ChunkType type, VerificationTag tag) {
    std::optional<VerificationTag>& known = tags_[direction];
    if (type != kHeartbeat && type != kHeartbeatAck) return known == tag;
    if (known && known != tag) {
      if (type == kHeartbeat) {
        strange_heartbeat_ = direction;
        return true;
      }
      if (!strange_heartbeat_ || strange_heartbeat_ == direction) return false;
      tags_[*strange_heartbeat_].reset();
    }
    known = tag;
    strange_heartbeat_.reset();
    return true;
  }

 private:
  std::array<std::optional<VerificationTag>, 2> tags_;
  std::optional<Direction> strange_heartbeat_;
};

class ConnectionTracking : public ::testing::Test, protected GatewayAndPeer {
 protected:
  ConnectionTracking() {
    gateway.config.listeners[0].transport = peer.route.transport = Transport::kIp;
    peer.route.remote_udp_port = 0;
    gateway.engine().SetMateServes(gateway.now(), true);
    Open();
    PassRoundTrip();
  }

  void PassRoundTrip() {
    peer.AnswerEveryHeartbeat([&](const Route& route) {
      return route.local != kSideB || (second_path.Passes(TagTracker::kToPeer, kHeartbeat, peer.tag) &&
                                       second_path.Passes(TagTracker::kFromPeer, kHeartbeatAck, peer.gateway_tag));
    });
  }
  void Open() {
    peer.SendWithTag({}, peer.Init());
    peer.Take();
    peer.Send(peer.CookieEcho());
  }
  void Reopen(int round_trips) {
    peer.Send(peer.Plain(kAbort));
    peer.tag = peer.tag.next();
    Open();
    for (int count = 0; count < round_trips; ++count) PassRoundTrip();
  }
  void Live(Duration time) {
    for (; time > 0s; time -= 100ms, PassRoundTrip()) gateway.Advance(100ms);
  }
  bool PassesOurData() { return second_path.Passes(TagTracker::kToPeer, kData, peer.tag); }
  bool PassesPeersData() { return second_path.Passes(TagTracker::kFromPeer, kData, peer.gateway_tag); }

  TagTracker second_path;
};

TEST_F(ConnectionTracking, KnowsBothTagsOfAReopenedAssociationAfterTwoRoundTrips) {
  Reopen(/*round_trips=*/2);
  EXPECT_TRUE(PassesOurData());
  EXPECT_TRUE(PassesPeersData());
  EXPECT_EQ(peer.Take(kHeartbeat), Lines{});
}

TEST_F(ConnectionTracking, SecondPathWorksAfterABriefPredecessor) {
  Reopen(/*round_trips=*/2);
  Reopen(/*round_trips=*/2);
  Live(60s);
  EXPECT_TRUE(PassesOurData());
  EXPECT_TRUE(PassesPeersData());
}

TEST_F(ConnectionTracking, FirstAnswerMayBeBundledWithThePeersOwnHeartbeat) {
  Reopen(/*round_trips=*/0);
  peer.Take();
  const ByteView info = peer.Last(kHeartbeat).value();
  peer.route.local = kSideB;
  peer.Send(peer.Heartbeat() + peer.Plain(kHeartbeatAck, {info.begin(), info.end()}), Arrival::kRelayed);
  EXPECT_EQ(peer.Take(kHeartbeatAck).size(), 1u);
  EXPECT_EQ(peer.LastPacketWith(kHeartbeat).route, peer.route);
}

// A crowd has dialled the machine that fails, and its successor adopts that address.
class Announcements : public ::testing::Test, protected GatewayAndPeer {
 protected:
  static constexpr uint16_t kCrowd = 200;

  Announcements() {
    gateway.config.listeners[0].transport = Transport::kIp;
    for (uint16_t port = 1; port <= kCrowd; ++port) {
      ScriptedPeer& each = crowd.emplace_back(gateway);
      each.route.transport = Transport::kIp;
      each.route.remote_udp_port = 0;
      each.port = port;
      if (each.Connect().value % kCrowd == kCrowd - 1) heard = &each;
      each.Take();
    }
    silent = heard == &crowd.front() ? &crowd.back() : &crowd.front();
    gateway.HandOver();
    gateway.engine().SetHoldsMatesAddress(gateway.now(), true);
  }

  void Run(Duration lateness, Duration duration) {
    for (const Instant end = gateway.now() + duration; gateway.now() < end; gateway.Advance(1ms))
      gateway.engine().OnLateness(gateway.now(), lateness);
  }
  bool HasAnnounced(const ScriptedPeer& to) const {
    return std::ranges::any_of(gateway.sent, [&](const SentPacket& packet) {
      return packet.route.local == kSideA && wire::SeemsToBeginWith(kHeartbeat, packet.bytes) &&
             wire::CommonHeader::Read(packet.bytes).destination_port == to.port;
    });
  }

  std::deque<ScriptedPeer> crowd;
  ScriptedPeer* heard = nullptr;  // It has the last turn.
  ScriptedPeer* silent = nullptr;
};

TEST_F(Announcements, TakeTurnsOnlyWhereDataHasComeIn) {
  heard->Send(heard->Data(1, "let in"));
  Run(0ms, 15ms);
  EXPECT_FALSE(HasAnnounced(*heard));
  EXPECT_TRUE(HasAnnounced(*silent));
  Run(0ms, 2s);
  EXPECT_TRUE(HasAnnounced(*heard));
}

TEST_F(Announcements, WaitForABacklogButNotForLong) {
  Run(50ms, 190ms);
  EXPECT_FALSE(HasAnnounced(*silent));
  Run(50ms, 15ms);
  EXPECT_TRUE(HasAnnounced(*silent));
}

// Only a heavy load forks the shards.
TEST_F(Announcements, OfABusyNodeWaitIfMuchDataComesInWithoutThem) {
  for (ScriptedPeer& each : crowd) {
    if (&each != silent) each.Post(each.Data(1, "let in"));
  }
  Run(0ms, 190ms);
  EXPECT_EQ(HasAnnounced(*silent), Gateway::DefaultShards() == 1);
  Run(0ms, 15ms);
  EXPECT_TRUE(HasAnnounced(*silent));
}

// Fails with: the tracker has kept the predecessor's tag
TEST_F(ConnectionTracking, KnownBugSecondPathWorksAfterAPredecessorOfOneRoundTrip) {
  Reopen(/*round_trips=*/1);
  Reopen(/*round_trips=*/2);
  Live(60s);
  EXPECT_TRUE(PassesPeersData()) << "the tracker has kept the predecessor's tag";
}

}  // namespace
}  // namespace hitless::sctp::testing
