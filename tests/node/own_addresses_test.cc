// journal/bug-probe-from-a-foreign-address.md

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// One peer has two associations, with listeners that share none of our addresses.
class DifferentAddressesOfOurs : public testing::Test {
 protected:
  DifferentAddressesOfOurs() { pair_.adoption = false; }

  using ChunkType = sim::ChunkType;
  struct Association {
    std::array<IpAddress, 2> ours;  // by Side
    uint16_t port;
    uint32_t tag = 0;
  };

  void SetUp() override {
    pair_.configure_sctp = [this](sctp::Config& config) {
      for (const Side side : kSides) config.addresses[Index(side)].push_back(associations_[1].ours[Index(side)]);
      config.listeners.push_back(config.listeners.front());
      for (const size_t each : {0, 1})
        config.listeners[each].local_addresses.assign(associations_[each].ours.begin(), associations_[each].ours.end());
    };
    pair_.on_packet = [this](Side from, const sim::Packet& packet) { OnPacket(from, packet); };
    pair_.Form();
    for (Association& each : associations_) {
      pair_.peer_port = each.port;
      each.tag = pair_.Open(Side::kA, each.ours[0]).value();
      pair_.RunFor(8ms);
      Send(Side::kB, each.ours[1], each, {ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
    }
    ASSERT_TRUE(IsEver(true, 2s));
  }

  bool IsEver(bool is_protected, Duration duration) {
    bool ever = false;
    for (; duration > 0s; duration -= 8ms) {
      for (const auto& answer : std::exchange(answers_, {})) answer();
      pair_.RunFor(8ms);
      ever |= pair_.node(Side::kA).status().is_protected == is_protected;
    }
    return ever;
  }

  void Send(Side side, const IpAddress& to, const Association& on, sim::Chunk chunk) {
    pair_.peer_port = on.port;
    pair_.FromPeer(side, chunk.type == ChunkType::kAbort ? kPeersTag : on.tag, std::move(chunk), to);
  }

  static constexpr uint32_t kPeersTag = 1;
  std::array<Association, 2> associations_{{{{*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2")}, 5000},
                                            {{*IpAddress::Parse("10.0.0.11"), *IpAddress::Parse("10.0.0.12")}, 5001}}};
  fuzz::SmallPair pair_;
  uint16_t forgotten_port_ = 0;           // The peer rejects the heartbeats of that association.
  std::optional<size_t> standby_passes_;  // nothing larger

 private:
  void OnPacket(Side from, const sim::Packet& packet) {
    const auto on = std::ranges::find(associations_, packet.destination_port, &Association::port);
    if (on == associations_.end() || !packet.Has(ChunkType::kHeartbeat)) return;
    EXPECT_EQ(pair_.last_source, on->ours[Index(from)]);
    const Bytes& information = packet.chunks.front().value;
    if (from == Side::kB && information.size() > standby_passes_.value_or(SIZE_MAX)) return;
    answers_.push_back([=, this] {
      const sim::Chunk answer{ChunkType::kHeartbeatAck, 0, information},
          rejection{ChunkType::kAbort, wire::kTagReflected, {}};
      Send(from, on->ours[Index(from)], *on, on->port == forgotten_port_ ? rejection : answer);
    });
  }

  std::vector<std::function<void()>> answers_;
};

TEST_F(DifferentAddressesOfOurs, RaiseNoFalseAlarm) {
  EXPECT_FALSE(IsEver(false, 30s));
  EXPECT_EQ(pair_.node(Side::kA).role(), Role::kPrimary);
}

TEST_F(DifferentAddressesOfOurs, DoNotHideAPortThatDropsLargePackets) {
  standby_passes_ = 600;
  IsEver(true, 2s);
  EXPECT_FALSE(IsEver(true, 10s));
  standby_passes_.reset();
  EXPECT_TRUE(IsEver(true, 1s));
}

TEST_F(DifferentAddressesOfOurs, AbortThatAnswersAPacketFromTheWrongOneEndsNothing) {
  const auto reflect_to = [&](const IpAddress& address) {
    Send(Side::kA, address, associations_[0], {ChunkType::kAbort, wire::kTagReflected, {}});
    pair_.RunFor(8ms);
    return pair_.node(Side::kA).status().associations;
  };
  EXPECT_EQ(reflect_to(associations_[1].ours[0]), 2);
  EXPECT_EQ(reflect_to(associations_[0].ours[0]), 1);
}

TEST_F(DifferentAddressesOfOurs, AbortStillEndsItThroughTheStandbyAndAtTheDeadMatesAddress) {
  const sim::Chunk reflected{ChunkType::kAbort, wire::kTagReflected, {}};
  forgotten_port_ = associations_[0].port;
  Send(Side::kB, associations_[0].ours[1], associations_[0], reflected);
  IsEver(true, 100ms);
  EXPECT_EQ(pair_.node(Side::kA).status().associations, 1);
  pair_.Kill(Side::kA);
  pair_.RunFor(500ms);
  ASSERT_EQ(pair_.node(Side::kB).status().associations, 1);
  Send(Side::kB, associations_[1].ours[0], associations_[1], reflected);
  pair_.RunFor(100ms);
  EXPECT_EQ(pair_.node(Side::kB).status().associations, 0);
}

}  // namespace
}  // namespace hitless::node
