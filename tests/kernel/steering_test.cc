#include <filesystem>

#include "host/kernel/interface.h"
#include "site.h"

namespace hitless::host::kernel {
namespace {

class SteeringTest : public Site {
 protected:
  void PeerReaches(const FileDescriptor& socket, int host) {
    Send(at_peer_, kPeer, host);
    EXPECT_EQ(Count(socket, 1), 1);
  }

  std::unique_ptr<Kernel> StartShadowing(Side side) {
    Config config = ConfigOf(side);
    config.shadowing = true;
    auto kernel = StartServing(config);
    kernel->HoldAddresses(Other(side), true);
    EXPECT_TRUE(Eventually([&] { return Has(MachineOf(side), kA) && Has(MachineOf(side), kB); }));
    return kernel;
  }

  bool ProbeIsAnswered(Kernel& kernel) {
    answers_ = 0;
    kernel.ProbeSegment();
    std::this_thread::sleep_for(100ms);
    return answers_ > 0;
  }
};
IN_BOTH_FAMILIES(SteeringTest);

TEST_P(SteeringTest, SurvivorAnnouncesTheAdoptedAddressOnceItsFenceOpens) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto b = StartServing(ConfigOf(Side::kB));
  PeerReaches(at_a_, kA);
  a->SetFence(kLongAgo);
  b->SetFence(kLongAgo);
  b->HoldAddresses(Side::kA, true);
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(PeersIdeaOf(kA), kMacOfA);

  b->SetFence(kNever);
  EXPECT_TRUE(Eventually([&] { return PeersIdeaOf(kA) == kMacOfB; }));
  PeerReaches(at_b_, kA);
}

TEST_P(SteeringTest, LostAnnouncementsAreRepeated) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto b = StartServing(ConfigOf(Side::kB));
  PeerReaches(at_a_, kA);
  a->SetFence(kLongAgo);
  switch_.Run("bridge link set dev to-b state 0");
  b->HoldAddresses(Side::kA, true);
  std::this_thread::sleep_for(30ms);
  ASSERT_EQ(PeersIdeaOf(kA), kMacOfA);
  switch_.Run("bridge link set dev to-b state 3");
  EXPECT_TRUE(Eventually([&] { return PeersIdeaOf(kA) == kMacOfB; }));
}

TEST_P(SteeringTest, HandingAnAddressBackLosesNoPacket) {
  const auto a = Start(ConfigOf(Side::kA));
  const auto b = StartServing(ConfigOf(Side::kB));
  b->HoldAddresses(Side::kA, true);
  ASSERT_TRUE(Eventually([&] { return Has(b_, kA); }));
  PeerReaches(at_b_, kA);

  b->HoldAddresses(Side::kA, false);
  a->HoldAddresses(Side::kA, true);
  a->SetFence(kNever);
  for (int count = 0; count < 100; ++count, std::this_thread::sleep_for(200us)) Send(at_peer_, kPeer, kA);
  EXPECT_EQ(Count(at_a_, 100, 50ms) + Count(at_b_, 100, 50ms), 100);
  EXPECT_TRUE(Eventually([&] { return !Has(b_, kA); }));
  EXPECT_TRUE(Has(b_, kB));
  PeerReaches(at_a_, kA);
}

TEST_P(SteeringTest, AddressReceivesAsSoonAsItHasBeenAdded) {
  a_.Enter();
  auto interface = Interface::Open("eth0");
  const IpNetwork network = ConfigOf(Side::kA).service[0].front();
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(interface->AddAddress(network).ok());
    Send(at_a_, kA, kA);
    ASSERT_EQ(Count(at_a_, 1), 1);
    ASSERT_TRUE(interface->RemoveAddress(network.address).ok());
  }
}

TEST_P(SteeringTest, AddressThatWasGivenUpIsNotClaimedWhileItLingers) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  a->HoldAddresses(Side::kA, false);
  Send(at_peer_, kPeer, kA);
  EXPECT_TRUE(StaysSilent(at_a_));
  EXPECT_EQ(PeersIdeaOf(kA), "");
}

TEST_P(SteeringTest, FirstPacketsToAnUnknownPeerSurviveALostRequest) {
  const auto b = StartServing(ConfigOf(Side::kB));
  switch_.Run("bridge link set dev to-peer state 0");
  for (int count = 0; count < 150; ++count) Send(at_b_, kB, kPeer, b->mark());
  switch_.Run("bridge link set dev to-peer state 3");
  EXPECT_EQ(Count(at_peer_, 150, 500ms), 150) << "Linux by itself asks again after a second";
}

TEST_P(SteeringTest, ProbeIsAnsweredOnlyOverTheSegmentAndClaimsNothing) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto b = Start(ConfigOf(Side::kB));
  EXPECT_TRUE(ProbeIsAnswered(*b));
  EXPECT_EQ(a_.Run("ip neighbour show " + Address(kB)), "");
  switch_.Run("bridge link set dev to-b state 0");
  EXPECT_FALSE(ProbeIsAnswered(*b));
}

TEST_P(SteeringTest, ProbeIsAnsweredThoughTheMateHasYetToGetItsFirstAddress) {
  const auto a = StartServing(ConfigOf(Side::kA));
  Config renumbered = ConfigOf(Side::kB);
  renumbered.service[0].insert(renumbered.service[0].begin(), *IpNetwork::Parse(Network(11)));
  const auto b = Start(renumbered);
  EXPECT_TRUE(Eventually([&] { return ProbeIsAnswered(*b); }));
}

// A veth has no filter for multicast, so we look at what a card would be told to let in.
TEST_P(SteeringTest, MachinesThatShadowUnderDifferentMacsListenToBoth) {
  NEEDS_FENCE();
  const auto a = StartShadowing(Side::kA);
  Config renumbered = ConfigOf(Side::kB);
  renumbered.shadowing = true;
  renumbered.service[0].insert(renumbered.service[0].begin(), *IpNetwork::Parse(Network(11)));
  const auto b = StartServing(renumbered);
  for (const Side side : kSides)
    EXPECT_TRUE(Eventually([&] { return MachineOf(side).Run("ip maddress | grep -c ' 03:48:' || true") == "2\n"; }));
}

TEST_P(SteeringTest, WithoutASharedSubnetTheCarrierAnswers) {
  Config config = ConfigOf(Side::kA);
  config.service[1] = {*IpNetwork::Parse(ipv4() ? "198.51.100.2/24" : "2001:db8:1::2/64")};
  const auto a = Start(config);
  EXPECT_TRUE(ProbeIsAnswered(*a));
  switch_.Run("ip link set to-a down");
  EXPECT_TRUE(Eventually([&] { return !ProbeIsAnswered(*a); }));
}

TEST_P(SteeringTest, WithShadowingBothHearBothAddresses) {
  NEEDS_FENCE();
  const auto a = StartShadowing(Side::kA);
  const auto b = StartShadowing(Side::kB);
  EXPECT_TRUE(ProbeIsAnswered(*a));

  // The peer learns one address by being asked, and the other by asking.
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_EQ(Count(at_peer_, 1), 1);
  for (const int host : {kA, kB}) {
    EXPECT_TRUE(host == kB || PeersIdeaOf(host).starts_with("03:"));
    for (int count = 0; count < 50; ++count) Send(at_peer_, kPeer, host);
    EXPECT_EQ(Count(at_a_, 50), 50);
    EXPECT_EQ(Count(at_b_, 50), 50);
  }
  switch_.Run("bridge link set dev to-a state 0");
  PeerReaches(at_b_, kA);
}

TEST_P(SteeringTest, HookHearsOfEachChangeAndIsRunAgainIfItFails) {
  const std::string folder = testing::TempDir() + "hook-" + std::to_string(getpid());
  std::filesystem::create_directories(folder);
  Config config = ConfigOf(Side::kB);
  config.hook = {"sh", "-c", "cd $0; [ $1 = take ] && mkdir failed 2>/dev/null && exit 1; echo $* >>calls", folder};
  const auto calls = [&] { return b_.Run("cat " + folder + "/calls 2>/dev/null || true"); };

  auto b = Start(config);
  std::string expected = "release " + Address(kA) + "\nrelease " + Address(kB) + "\n";
  EXPECT_TRUE(Eventually([&] { return calls() == expected; }));
  b->HoldAddresses(Side::kA, true);
  expected += "take " + Address(kA) + "\n";
  EXPECT_TRUE(Eventually([&] { return calls() == expected; }));
  EXPECT_TRUE(log_.Has("hook_failed"));
  b.reset();
  EXPECT_EQ(calls(), expected + "release " + Address(kA) + "\n");
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace hitless::host::kernel
