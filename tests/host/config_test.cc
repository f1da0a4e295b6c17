#include "host/config/config.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "host/config/objections.h"
#include "host/config/parts.h"
#include "host/config/settings.h"
#include "scratch_folder.h"

namespace hitless::host {
namespace {

constexpr std::string_view kPair = R"(pair = "site-1"
node = "b"
key_file = "pair.key"
nodes.a = {service = "192.0.2.1/24", interface = "peers0", link = "198.51.100.1", management = "203.0.113.1"}
nodes.b = {service = "192.0.2.2/24", interface = "peers0", link = "198.51.100.2", management = "203.0.113.2"}
arbiter.endpoints = ["203.0.113.9:7413"]
[[application]]
name = "echo"
)";  // Whatever a test adds begins on line 9.

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { folder_.Write("pair.key", "0123456789abcdef\n"); }

  absl::StatusOr<Config> Load(std::string_view text) { return LoadConfig(folder_.Write("h.toml", text)); }
  absl::StatusOr<Config> LoadPairWith(std::string_view more) { return Load(std::string(kPair).append(more)); }
  std::string ProblemWith(std::string_view more) {
    return std::string(LoadPairWith(more).status().message()).erase(0, folder_.path().string().size() + 1);
  }

  ScratchFolder folder_;
};

TEST_F(ConfigTest, EmptyListOfThoseWhoMayIsNotTakenForEveryone) {
  for (const char* table : {"[[listener]]\nport = 7\n", "[[permit]]\n"}) {
    EXPECT_TRUE(ProblemWith(std::string(table) + "application = 'echo'\nallow = []").ends_with("to allow everyone"));
  }
  EXPECT_FALSE(Load("monitors = []\n" + std::string(kPair)).ok());
}

TEST_F(ConfigTest, KeysAndPasswordsAreTheSameAfterAVisitToWindows) {
  const std::string text = "arbiter.user = 'u'\narbiter.password_file = 'password'\n" + std::string(kPair);
  folder_.Write("password", "secret\n");
  const Config clean = Load(text).value();
  folder_.Write("arbiter.key", "\xef\xbb\xbf" + DerivedKeyText(clean.key, "arbiter") + "\r\n");
  folder_.Write("pair.key", std::string("\xef\xbb\xbf") + "0123456789abcdef\r\n");
  folder_.Write("password", "\xef\xbb\xbfsecret\r\n");
  const Config saved = Load(text).value();
  EXPECT_EQ(SettingsOf(saved), SettingsOf(clean));
  EXPECT_EQ(ArbiterPart(saved).password, "secret");
  EXPECT_EQ(ReadDerivedKey(folder_.path() / "arbiter.key", "arbiter").value(), ArbiterKey(clean.key));
  folder_.Write("password", "another");
  EXPECT_EQ(Differences(SettingsOf(Load(text).value()), SettingsOf(clean)), std::vector<std::string>{"arbiter.files"});
  folder_.Write("password", "\r\n");
  EXPECT_THAT(std::string(Load(text).status().message()), testing::EndsWith("it is empty"));
}

TEST_F(ConfigTest, WhatLoadsAndCouldNotWorkMeetsAnObjection) {
  const auto objections = [&](const std::string& before, const std::string& after = "") {
    const Config config = Load(before + "\n" + std::string(kPair) + after).value();
    return fmt::to_string(fmt::join(ObjectionsTo(config, std::chrono::system_clock::now()), "\n"));
  };
  using testing::HasSubstr;
  EXPECT_EQ(objections("on_role_change = ['sh', '-c', 'true']\nfailover.suspect_after_ms = 2800"), "");
  EXPECT_THAT(objections("failover.suspect_after_ms = 5000"), HasSubstr("5020 ms when the primary hangs"));
  EXPECT_THAT(objections("failover.max_timeout_ms = 2990"), HasSubstr("3010 ms when the primary hangs"));
  EXPECT_THAT(objections("failover.slow_standby_ms = 1400"), HasSubstr("3050 ms when the standby is slow"));
  EXPECT_EQ(objections("failover = {suspect_after_ms = 5000, max_stall_ms = 6000}"), "");
  EXPECT_THAT(objections("on_role_change = 'sh -c true'"), HasSubstr("as a list"));
  EXPECT_THAT(objections("steering.hook = ['/etc/passwd']"), HasSubstr("no program"));
  EXPECT_THAT(objections("state_dir = 'pair.key/state'"), HasSubstr("is no folder"));
  EXPECT_THAT(objections("dial = [{addresses = '224.0.0.1', port = 7, application = 'echo'}]"), HasSubstr("one host"));
  EXPECT_THAT(objections("arbiter.user = 'u'\narbiter.password_file = 'pair.key'"), HasSubstr("embedded arbiter"));
  folder_.Write("echo.key", "pair site-2\n0123456789abcdef");
  EXPECT_THAT(objections("", "key_file = 'echo.key'"), HasSubstr("`pair site-2`"));
}

TEST_F(ConfigTest, ApplicationMayBeAbsentForEverOrForAtLeastTwoSeconds) {
  EXPECT_THAT(ProblemWith("absent_after_ms = 1999"), testing::HasSubstr("give 2000 or more, or 0 for never"));
  const Config never = LoadPairWith("absent_after_ms = 0").value();
  EXPECT_EQ(never.node.sctp.absent_after.at("echo"), 0s);
  EXPECT_NE(DigestsForMate(never).others, DigestsForMate(Load(kPair).value()).others);
}

TEST_F(ConfigTest, SidesFollowTheOrderOfNames) {
  const Config config = LoadPairWith("").value();
  EXPECT_EQ(config.node.pair.side, Side::kB);
  EXPECT_EQ(config.node.sctp.side, Side::kB);
  EXPECT_FALSE(config.node.pair.single);
  EXPECT_EQ(config.mate().name, "a");
  EXPECT_EQ(config.node.sctp.addresses[1].at(0).ToString(), "192.0.2.2");
}

TEST_F(ConfigTest, MachineThatServesAnotherPairDoesNotOfferItUnderTheUsualSocket) {
  const Config config = LoadPairWith("").value();
  EXPECT_EQ(Seated(config, {.own_pair = true}).application_socket(), "/run/hitless/application.sock");
  EXPECT_EQ(Seated(config, {.own_pair = false}).application_socket(), "/run/hitless/for-site-1.sock");
  EXPECT_EQ(config.node.pair_name, "site-1");
}

TEST_F(ConfigTest, AddressMayTakeAsLongToMoveAsItsHookMayRun) {
  EXPECT_LT(LoadPairWith("[steering]\nadoption = true").value().node.pair.address_move, 1s);
  EXPECT_GT(LoadPairWith("[steering]\nadoption = true\nhook = ['/bin/true']").value().node.pair.address_move, 5s);
}

TEST_F(ConfigTest, OneNodeIsASingleGatewayWithoutLinkOrArbiter) {
  const auto config = Load(R"(pair = "p"
node = "x"
key_file = "pair.key"
nodes.x = {service = ["2001:db8::1/64", "192.0.2.1/24"], interface = "lo", management = "::1"})");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_TRUE(config->node.pair.single);
  EXPECT_EQ(config->node.sctp.addresses[0].size(), 2);
}

TEST_F(ConfigTest, KeysOfTheFirstReleaseGoOnWorkingButNotBesideTheirNewNames) {
  const Config config = LoadPairWith("[journal]\nalways = true\n[failover]\nafresh_after_ms = 9000").value();
  EXPECT_TRUE(config.node.pair.wal_always);
  EXPECT_EQ(config.node.pair.cold_start_after, 9s);
  EXPECT_FALSE(LoadPairWith("[journal]\nalways = true\n[wal]\nalways = false").ok());
}

TEST_F(ConfigTest, EachServiceAddressHasItsInterface) {
  const auto load = [&](std::string_view interface) {
    return Load(fmt::format(R"(pair = "p"
node = "x"
key_file = "pair.key"
nodes.x = {{service = ["192.0.2.1/24", "198.51.100.1/24"], interface = {}, management = "::1"}})",
                            interface));
  };
  using Names = std::vector<std::string>;
  EXPECT_EQ(load("'eth1'").value().self().interfaces, (Names{"eth1", "eth1"}));
  EXPECT_EQ(load("['eth1', 'eth1.20']").value().self().interfaces, (Names{"eth1", "eth1.20"}));
  EXPECT_TRUE(load("['a', 'b', 'c']").status().ToString().ends_with("or one for each address in `service`"));
}

TEST_F(ConfigTest, NamedPeerHasItsOwnLimitsOrEverybodysAndStandsForItsAddresses) {
  const sctp::Config config = LoadPairWith(R"([limits]
peer_max_associations = 64
peer_receive_memory = 1000000
peer_send_memory = 2000000
[peer.east]
addresses = ["10.1.0.0/24", "2001:db8::7"]
max_associations = 8
[[listener]]
port = 2905
application = "echo"
allow = ["east", "10.9.0.1"])")
                                  .value()
                                  .node.sctp;
  EXPECT_EQ(config.peers.at(0).limits, (sctp::PeerLimits{8, 1000000}));
  EXPECT_EQ(config.peers.at(0).send_memory, 2000000);
  EXPECT_EQ(config.listeners.at(0).allow.size(), 3);
}

TEST_F(ConfigTest, PeersMayNotOverlapAndAllowKnowsOnlyTheirNames) {
  EXPECT_EQ(ProblemWith("[peer.a]\naddresses = ['10.0.0.9']\n[peer.b]\naddresses = ['10.0.0.0/8']"),
            "h.toml:12: `addresses` has 10.0.0.0/8, which overlaps those of [peer.a]");
  EXPECT_TRUE(ProblemWith("[[listener]]\nport = 1\napplication = 'echo'\nallow = ['north']")
                  .starts_with(R"(h.toml:12: `allow` has "north")"));
}

TEST_F(ConfigTest, ListenerThatChoosesItsAddressesNeedsOneOfEachMachine) {
  const std::string listener = "[[listener]]\nport = 1\napplication = 'echo'\nlocal_addresses = ";
  EXPECT_EQ(LoadPairWith(listener + "['192.0.2.2', '192.0.2.1']").value().node.sctp.listeners[0].local_addresses.size(),
            2);
  EXPECT_TRUE(
      ProblemWith(listener + "['192.0.2.1']").ends_with("an address of each node, and the same families for both"));
  EXPECT_TRUE(ProblemWith(listener + "['192.0.2.9']").ends_with("has 192.0.2.9, which is no node's `service`"));
}

TEST_F(ConfigTest, ListenerMayHaveOneFloatingAddressWhereItIsAdopted) {
  const auto config = LoadPairWith(
      "[steering]\nadoption = true\nhook = ['/bin/true']\n"
      "[[listener]]\nport = 1\napplication = 'echo'\nlocal_addresses = ['192.0.2.2']");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->node.sctp.listeners[0].local_addresses.size(), 1);
}

TEST_F(ConfigTest, ListenersTakeTheirGroupsTimers) {
  const Config config = LoadPairWith(R"(
[[listener]]
port = 2905
transport = "ip"
application = "echo"
group = "fast"
[group.fast]
rto_min_ms = 0.5e2
rto_initial_ms = 100)")
                            .value();
  const sctp::Listener& listener = config.node.sctp.listeners.at(0);
  EXPECT_EQ(listener.transport, sctp::Transport::kIp);
  EXPECT_EQ(listener.group.rto_min, 50ms);
  EXPECT_EQ(listener.group.rto_initial, 100ms);
}

TEST_F(ConfigTest, MisspeltKeyIsNamedWithItsLineAndTheMend) {
  EXPECT_EQ(ProblemWith("[link]\nfalback = true"), "h.toml:10: [link] has no key `falback`; did you mean `fallback`?");
}

TEST_F(ConfigTest, ValueOutOfRangeIsNamedWithTheRange) {
  EXPECT_EQ(ProblemWith("[ports]\nlink = 70000"), "h.toml:10: `link` must be a whole number from 1 to 65535");
}

TEST_F(ConfigTest, LeaseMustLeaveTimeToSendBetweenHeartbeats) {
  const std::string brisk = "[failover]\nheartbeat_interval_ms = 0.5\nsuspect_after_ms = ";
  EXPECT_TRUE(ProblemWith(brisk + "2").starts_with("h.toml:11: `suspect_after_ms` must be at least 3 with"));
  EXPECT_TRUE(LoadPairWith(brisk + "3").ok());
}

TEST_F(ConfigTest, LeaseMustOutlastOneLostHeartbeat) {
  EXPECT_TRUE(ProblemWith("[failover]\nsuspect_after_ms = 11")
                  .starts_with("h.toml:10: `suspect_after_ms` must be at least 12 with"));
  EXPECT_TRUE(LoadPairWith("[failover]\nsuspect_after_ms = 12").ok());
}

TEST_F(ConfigTest, LonePrimarysLeaseMustHoldTheReserveAndSpanTwoHeartbeats) {
  const pair::Config slowest =
      LoadPairWith("[failover]\nheartbeat_interval_ms = 1000\nsuspect_after_ms = 16000").value().node.pair;
  EXPECT_LE(slowest.lease_reserve(), pair::kLoneLease);
  EXPECT_TRUE(ProblemWith("[failover]\nsuspect_after_ms = 16001").ends_with("to 16000"));
  EXPECT_TRUE(ProblemWith("[failover]\nheartbeat_interval_ms = 1001\nsuspect_after_ms = 16000").ends_with("to 1000"));
}

TEST_F(ConfigTest, ArbitersTimeoutCannotOutlastItsClients) {
  EXPECT_TRUE(Load("arbiter.timeout_ms = 2000\n" + std::string(kPair)).ok());
  EXPECT_TRUE(Load("arbiter.timeout_ms = 2001\n" + std::string(kPair))
                  .status()
                  .ToString()
                  .ends_with("`timeout_ms` must be a number of milliseconds from 10 to 2000"));
}

TEST_F(ConfigTest, FreshStartMustWaitForTwoReadsOfTheRecord) {
  EXPECT_TRUE(ProblemWith("[failover]\ncold_start_after_ms = 2249")
                  .starts_with("h.toml:10: `cold_start_after_ms` must be at least 2250:"));
  EXPECT_TRUE(LoadPairWith("[failover]\ncold_start_after_ms = 2250").ok());
}

TEST_F(ConfigTest, FreshStartMustWaitUntilTheMateCountsAsGone) {
  EXPECT_TRUE(ProblemWith("[failover]\nsuspect_after_ms = 5000\ncold_start_after_ms = 4000")
                  .starts_with("h.toml:11: `cold_start_after_ms` must be at least 10250:"));
}

TEST_F(ConfigTest, StandbyMustBeAllowedOrdinaryLateness) {
  EXPECT_TRUE(LoadPairWith("[failover]\nslow_standby_ms = 50").ok());
  EXPECT_TRUE(ProblemWith("[failover]\nslow_standby_ms = 50\nmax_timeout_ms = 0")
                  .starts_with("h.toml:10: `slow_standby_ms` must be at least 150 unless"));
}

TEST_F(ConfigTest, TimerThatIsNotGivenGrowsToWhatTheOthersNeed) {
  EXPECT_EQ(LoadPairWith("[failover]\nheartbeat_interval_ms = 100").value().node.pair.suspect_after, 300ms);
  EXPECT_EQ(LoadPairWith("[failover]\nmax_timeout_ms = 10000").value().node.pair.cold_start_after, 20250ms);
}

TEST_F(ConfigTest, MissingKeyIsShownByExample) {
  EXPECT_EQ(ProblemWith("[[listener]]\napplication = 'echo'"),
            "h.toml:9: [[listener]] needs a line such as `port = 2905`");
}

TEST_F(ConfigTest, ListenerMustNameAKnownApplication) {
  EXPECT_EQ(ProblemWith("[[listener]]\nport = 1\napplication = 'x'"),
            "h.toml:11: `application` is unknown; add an [[application]] named \"x\"");
}

TEST_F(ConfigTest, BadSyntaxIsNamedWithItsLine) {
  EXPECT_TRUE(ProblemWith("\n[oops").starts_with("h.toml:10: this is not TOML"));
}

TEST_F(ConfigTest, ShortKeyIsRefused) {
  folder_.Write("pair.key", "secret          \n");
  EXPECT_TRUE(ProblemWith("").starts_with("h.toml:3: cannot use"));
}

TEST_F(ConfigTest, ThePairsNameIsNoPartOfAKeysSecret) {
  const auto is_key = [&](const std::string& text) { return Key::Read(folder_.Write("app.key", text)).ok(); };
  EXPECT_FALSE(is_key("pair north-site-01\n"));
  EXPECT_FALSE(is_key("\xef\xbb\xbf\r\n pair north-site-01\r\n\r\n"));
  EXPECT_FALSE(is_key("pair north-site-01\n0123456789abcde\n"));
  EXPECT_FALSE(is_key("pair north-site-01\npair north-site-01\n"));
  EXPECT_TRUE(is_key("pair north-site-01\n0123456789abcdef\n"));
}

TEST_F(ConfigTest, ThousandsOfDialsLoadButNoneTwice) {
  std::string dials;
  const auto add = [&](int port) {
    dials += fmt::format("[[dial]]\naddresses = ['192.0.2.9']\nport = {}\napplication = 'echo'\n", port);
  };
  for (int port = 1; port <= 5000; ++port) add(port);
  EXPECT_EQ(LoadPairWith(dials).value().node.sctp.dials.size(), 5000);
  add(7);
  EXPECT_TRUE(ProblemWith(dials).starts_with("h.toml:20010: `addresses` has 192.0.2.9, which is dialled"));
}

}  // namespace
}  // namespace hitless::host
