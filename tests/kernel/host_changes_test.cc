// What an operator, or the host's own tools, may do to a machine while its gateway runs.

#include <fmt/core.h>
#include <sys/resource.h>

#include <filesystem>

#include "host/kernel/hook.h"
#include "host/kernel/identity.h"
#include "host/kernel/inspection.h"
#include "site.h"

namespace hitless::host::kernel {
namespace {

using HostChanges = Site;
IN_BOTH_FAMILIES(HostChanges);

TEST_P(HostChanges, AddressThatSomethingHasRemovedIsSoonBack) {
  const auto a = StartServing(ConfigOf(Side::kA));
  a->SetFence(kLongAgo);  // So no announcement brings it back.
  std::this_thread::sleep_for(100ms);
  a_.Run("ip address flush dev eth0 scope global");
  EXPECT_TRUE(Eventually([&] { return Has(a_, kA); }));
}

TEST_P(HostChanges, InterfaceThatIsMadeAnewGetsItsAddressAndItsFence) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  switch_.Run(fmt::format("ip link delete to-a; ip link add to-a up master switch type veth peer name eth0 netns {}",
                          a_.path()));
  a_.Run("ip link set eth0 up");
  ASSERT_TRUE(Eventually([&] { return Has(a_, kA); }));
  EXPECT_TRUE(Eventually([&] {
    Send(at_a_, kA, kPeer, a->mark());
    return Count(at_peer_, 1, 100ms) == 1;
  }));
  EXPECT_TRUE(Inspection::Of(ConfigOf(Side::kA)).interfaces.at(0).fence);
}

TEST_P(HostChanges, FenceAndRulesThatSomethingHasRemovedArePutBack) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  a_.Run("nft flush ruleset; tc qdisc delete dev eth0 clsact");
  EXPECT_TRUE(Eventually([&] { return a_.Run("nft list tables inet").find("hitless-pair-a") != std::string::npos; }));
  EXPECT_TRUE(Eventually([&] { return Inspection::Of(ConfigOf(Side::kA)).interfaces.at(0).fence; }));
  a->SetFence(kLongAgo);
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_TRUE(StaysSilent(at_peer_));
}

TEST_P(HostChanges, RulesThatAreTakenOutOfTheirTableArePutBack) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto count_rules = [&] { return a_.Run("nft list ruleset inet | grep -c drop || true"); };
  const std::string all = count_rules();
  const std::string table = "inet hitless-pair-a";
  const std::string first = "$(nft -a list table " + table + " | grep -m 1 drop | sed 's/.*#//')";
  for (const std::string& change : {"flush table " + table, "delete rule " + table + " output " + first}) {
    a_.Run("nft " + change);
    ASSERT_TRUE(Eventually([&] { return count_rules() == all; })) << change;
  }
}

TEST_P(HostChanges, FenceThatCannotBePutBackIsReported) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  // The gateway may get in between the two.
  a_.Run("until tc qdisc delete dev eth0 clsact; tc qdisc add dev eth0 ingress; do :; done 2> /dev/null");
  EXPECT_TRUE(Eventually([&] { return a->damaged() && !a->fenced(); }));
  a_.Run("tc qdisc delete dev eth0 ingress");
  EXPECT_TRUE(Eventually([&] { return !a->damaged() && a->fenced(); }));
}

TEST_P(HostChanges, ProcessThatHasRunOutOfDescriptorsGoesOn) {
  const auto a = StartServing(ConfigOf(Side::kA));
  FILE* const firewall = popen("sleep 0.3; nft flush ruleset", "r");  // It looks at its rules when they change.
  rlimit usual;
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{3, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  std::this_thread::sleep_for(1200ms);
  const bool damaged = a->damaged();
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(pclose(firewall), 0);
  EXPECT_FALSE(damaged);
  EXPECT_TRUE(Eventually([&] { return Inspection::Of(ConfigOf(Side::kA)).rules == true; }));
}

TEST_P(HostChanges, InspectionNamesAFenceAndRulesThatAreGone) {
  NEEDS_FENCE();
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  a_.Run("nft flush ruleset; tc qdisc delete dev eth0 clsact");
  const Inspection found = Inspection::Of(ConfigOf(Side::kA));
  EXPECT_FALSE(found.interfaces.at(0).fence);
  EXPECT_EQ(found.rules, false);
}

// In an upgrade, the command's own version may have rules that the running gateway's lacks.
TEST_P(HostChanges, InspectionTakesTheRulesOfAnotherVersionForRules) {
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  const std::string table = "inet " + TableName(ConfigOf(Side::kA));
  a_.Run("nft 'flush chain " + table + " output; add rule " + table + " output meta l4proto sctp drop'");
  EXPECT_EQ(Inspection::Of(ConfigOf(Side::kA)).rules, true);
}

TEST_P(HostChanges, FenceIsNotClaimedBesideAnIngressQdisc) {
  NEEDS_FENCE();
  a_.Run("tc qdisc delete dev eth0 clsact 2> /dev/null || true; tc qdisc add dev eth0 ingress");
  EXPECT_FALSE(StartServing(ConfigOf(Side::kA))->fenced());
  EXPECT_EQ(a_.Run("tc filter show dev eth0 ingress"), "");
}

TEST_P(HostChanges, DeadProcessesHostDoesNotAnswerByAnotherInterface) {
  NEEDS_FENCE();
  switch_.Run(fmt::format("ip link add to-a1 up master switch type veth peer name eth1 netns {}", a_.path()));
  a_.Run("ip link set eth1 up");
  ASSERT_TRUE(Eventually([&] { return switch_.Run("bridge link | grep -c forwarding || true") == "4\n"; }));
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  Send(at_peer_, kPeer, kA);
  EXPECT_TRUE(StaysSilent(at_a_));
  EXPECT_EQ(PeersIdeaOf(kA), "");
}

TEST_P(HostChanges, InterfaceThatIsNamedByAnAlternativeNameIsAnsweredOn) {
  a_.Run("ip link property add dev eth0 altname enp0s3");
  Config config = ConfigOf(Side::kA);
  config.interfaces = {"enp0s3"};
  const auto a = StartServing(config);
  Send(at_peer_, kPeer, kA);
  EXPECT_EQ(Count(at_a_, 1), 1);
  // An announcement may have stood in for the reply.
  EXPECT_EQ(a_.Run("nft list ruleset arp | grep -c 'packets [1-9]' || true"), "0\n");
}

TEST_P(HostChanges, HookTakesAnAddressAgainThatTheMateMayHaveTaken) {
  const std::string calls = testing::TempDir() + "calls-" + std::to_string(getpid());
  Config config = ConfigOf(Side::kA);
  config.hook = {"sh", "-c", "echo $1 >> $0", calls};
  const auto takes = [&] { return a_.Run("grep -c take " + calls + " 2> /dev/null || true"); };
  auto a = Start(config);
  for (const char* expected : {"1\n", "2\n"}) {
    a->HoldAddresses(Side::kB, true);
    EXPECT_TRUE(Eventually([&] { return takes() == expected; }));
  }
  a.reset();
  unlink(calls.c_str());
}

TEST_P(HostChanges, HookThatFailsIsReportedAndHasTakenNothing) {
  const std::string mended = testing::TempDir() + "mended-" + std::to_string(getpid());
  Config config = ConfigOf(Side::kA);
  config.hook = {"sh", "-c", "test -e $0", mended};
  auto a = Start(config);
  a->HoldAddresses(Side::kA, true);
  EXPECT_TRUE(Eventually([&] { return a->hook_fails(); }));
  EXPECT_TRUE(a->awaits_hook());
  a_.Run("touch " + mended);
  EXPECT_TRUE(Eventually([&] { return !a->hook_fails() && !a->awaits_hook(); }));
  a.reset();
  unlink(mended.c_str());
}

TEST_P(HostChanges, HookThatHasBrokenSinceItsLastRunIsReported) {
  const std::string broken = testing::TempDir() + "broken-" + std::to_string(getpid());
  Config config = ConfigOf(Side::kA);
  config.hook = {"sh", "-c", "test ! -e $0", broken};
  config.hook_check_interval = 1s;
  auto a = Start(config);
  a->HoldAddresses(Side::kA, true);
  ASSERT_TRUE(Eventually([&] { return !a->awaits_hook() && a->hook_checked_at() != kLongAgo; }));
  std::filesystem::create_directory(broken);
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(a->hook_fails()) << "it goes unseen";
  std::filesystem::remove(broken);
}

TEST_P(HostChanges, HooksCheckThatHangsHoldsUpNeitherATakeNorTheExit) {
  Config config = ConfigOf(Side::kA);
  config.hook = {"sh", "-c", "[ $1 != check ] || sleep 60", "hook"};
  config.hook_check_interval = 1s;
  const Instant began_at = Now();
  auto a = Start(config);
  a->HoldAddresses(Side::kA, true);
  EXPECT_TRUE(Eventually([&] { return !a->awaits_hook(); }));
  a.reset();
  EXPECT_LT(Now() - began_at, kHookTimeLimit);
}

TEST_P(HostChanges, HookTakesTheMatesAddressBeforeItTakesItsOwnAgain) {
  const std::string calls = testing::TempDir() + "calls-" + std::to_string(getpid());
  Config config = ConfigOf(Side::kA);
  config.hook = {"sh", "-c", "[ $1 = take ] || exit 0; echo $2 >> $0; until [ -e $0.go ]; do sleep 0.01; done", calls};
  const auto takes = [&] { return a_.Run("cat " + calls + " 2> /dev/null || true"); };
  auto a = Start(config);
  a->HoldAddresses(Side::kA, true);
  ASSERT_TRUE(Eventually([&] { return !takes().empty(); }));
  for (const Side side : kSides) a->HoldAddresses(side, true);
  a_.Run("touch " + calls + ".go");
  EXPECT_TRUE(Eventually([&] { return takes().starts_with(Address(kA) + "\n" + Address(kB) + "\n"); })) << takes();
  a.reset();
  a_.Run("rm " + calls + " " + calls + ".go");
}

}  // namespace
}  // namespace hitless::host::kernel
