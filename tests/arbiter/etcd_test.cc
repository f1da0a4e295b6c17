#include <fmt/core.h>
#include <gtest/gtest.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "host/arbiter/etcd_cluster.h"
#include "host/arbiter/etcd_store.h"
#include "host/arbiter/store.h"
#include "host/system/clock.h"
#include "servers.h"

namespace hitless::host::arbiter {
namespace {

// A frozen member is the hard case: its kernel still accepts connections and requests.
TEST(Etcd, SwapGetsPastStuckReadsAndAFrozenMember) {
  Etcd etcd(3, /*tls=*/true);
  etcd.Start();
  const auto arbiter = Must(Connect(etcd.ConfigFor("pair")));
  pair::Reading reading = Must(arbiter->Read());
  uint32_t epoch = 0;
  for (size_t member = 0; member < 3; ++member) {
    etcd.Signal(member, SIGSTOP);
    for (int count = 0; count < 100; ++count) arbiter->Ask({}, [](auto) {});
    // If that was the leader, what was sent to it is lost. So this asks as a node does: again, without waiting.
    const auto landed = std::make_shared<std::atomic<bool>>(false);
    const pair::Record record = RecordOfEpoch(++epoch);
    for (const Instant deadline = Now() + 3s; !*landed && Now() < deadline; std::this_thread::sleep_for(100ms)) {
      arbiter->Ask({0, reading, record},
                   [=](auto reply) { *landed = *landed || (reply.ok() && reply->record == record); });
    }
    ASSERT_TRUE(*landed) << "member " << member;
    reading = Must(TrySwap(*arbiter, reading, record));
    etcd.Signal(member, SIGCONT);
    std::this_thread::sleep_for(500ms);
  }
}

// The first swap is forwarded to the frozen leader and lost. Nobody has to ask a third time.
TEST(Etcd, SwapThatIsRepeatedDuringAnElectionLandsWhenThatEnds) {
  Etcd etcd(3, /*tls=*/false, "--heartbeat-interval 10 --election-timeout 300 --pre-vote");
  etcd.Start();
  const auto arbiter = Must(Connect(etcd.ConfigFor("pair")));
  const pair::Reading reading = Must(arbiter->Read());
  etcd.Signal(etcd.Leader(), SIGSTOP);
  arbiter->Ask({0, reading, RecordOfEpoch(1)}, [](auto) {});
  EXPECT_EQ(Must(TrySwap(*arbiter, reading, RecordOfEpoch(1))).record, RecordOfEpoch(1));
}

// As when a background read has found the restored cluster, and a swap was made for the one before.
TEST(Etcd, ConnectionThatOpenedAfterTheGivenTimeIsRefusedUnused) {
  Etcd etcd;
  etcd.Start();
  const Config config = etcd.ConfigFor("pair");
  HttpLoop loop(config);
  const auto post = [&](const char* path, std::optional<Instant> open_since) {
    const HttpRequest request{config.endpoints[0] + path, R"({"key": "a2V5"})", "", open_since};
    return Await<HttpResponse>([&](auto done) { loop.After(0s, [&, done] { loop.Post(request, done); }); });
  };
  const Instant before = Now();
  const Instant answered = Must(post("/v3/kv/range", std::nullopt)).asked_at;
  EXPECT_TRUE(post("/v3/kv/range", answered).ok());
  EXPECT_TRUE(absl::IsAborted(post("/v3/kv/put", before).status()));
  EXPECT_EQ(Must(post("/v3/kv/range", std::nullopt)).body.find("kvs"), std::string::npos);
}

TEST(Etcd, PasswordIsNeverSentInClearUnasked) {
  EXPECT_FALSE(EtcdCluster::Check({.endpoints = {"http://one"}, .user = "pair", .password = "secret"}).ok());
  for (const char* disguised : {"http://127.0.0.1.example", "http://127.0.0.1:2379@one", "http://localhost.example"}) {
    EXPECT_TRUE(ExposesPassword({.endpoints = {"https://one", disguised}, .user = "pair"})) << disguised;
  }
  EXPECT_FALSE(ExposesPassword({.endpoints = {"https://one", "http://127.0.0.1:2379"}, .user = "pair"}));
}

TEST(Etcd, SilenceDrawsInOnlyAMajorityAtFirst) {
  const auto sleep_in_steps = [](Duration left) {  // A stall of the host uses up only one.
    for (; left > 0s; left -= 10ms) std::this_thread::sleep_for(10ms);
  };
  std::atomic<int> asked = 0, asked_early = 0;
  EtcdCluster cluster({.endpoints = {"http://one", "http://two", "http://three"}});
  const Instant early = Now() + 250ms;
  const auto count = [&, early](EtcdMember&, EtcdMember::Done) { ++asked, asked_early += Now() <= early; };
  cluster.Ask(1ms, count, [](auto) {});
  sleep_in_steps(250ms);
  EXPECT_GE(asked, 2);
  sleep_in_steps(500ms);
  EXPECT_EQ(asked, 3);
  EXPECT_LE(asked_early, 2);
}

TEST(Etcd, PatientPairAsksOneMemberAtFirst) {
  std::atomic<int> asked = 0;
  EtcdCluster cluster({.endpoints = {"http://one", "http://two", "http://three"}, .timeout = 1min});
  cluster.Ask(
      1ms, [&](EtcdMember&, EtcdMember::Done) { ++asked; }, [](auto) {});
  std::this_thread::sleep_for(250ms);
  EXPECT_EQ(asked, 1);
}

// Answers each call after `wait`, at whichever member it is asked. Returns how many members were asked.
int AskSlowCluster(EtcdCluster& cluster, Duration wait) {
  const auto asked = std::make_shared<std::atomic<int>>();
  const auto first = std::make_shared<std::promise<EtcdMember::Done>>();
  std::promise<void> ended;
  const auto attempt = [asked, first](EtcdMember&, EtcdMember::Done done) {
    if (++*asked == 1) first->set_value(std::move(done));
  };
  cluster.Ask(1ms, attempt, [&](auto) { ended.set_value(); });
  const EtcdMember::Done answer = first->get_future().get();
  std::this_thread::sleep_for(wait);
  cluster.Ask(
      1min, [answer](EtcdMember&, EtcdMember::Done done) { answer(nlohmann::json()), done(absl::UnknownError("")); },
      [](auto) {});
  ended.get_future().get();
  return *asked;
}

TEST(Etcd, ClusterThatIsAlwaysSlowIsAskedAtOneMemberButOneSlowAnswerDelaysNothing) {
  EtcdCluster cluster({.endpoints = {"http://one", "http://two", "http://three"}});
  EXPECT_GE(AskSlowCluster(cluster, 1100ms), 2);
  EXPECT_GE(AskSlowCluster(cluster, 1100ms), 2);
  AskSlowCluster(cluster, 1100ms);
  AskSlowCluster(cluster, 1100ms);
  EXPECT_EQ(AskSlowCluster(cluster, 1100ms), 1);
}

TEST(Etcd, SilentMemberOfASlowClusterIsNotAskedFirstAgain) {
  EtcdCluster cluster({.endpoints = {"http://one", "http://two", "http://three"}, .timeout = 1min});
  std::vector<const EtcdMember*> asked;
  for (int call = 0; call < 2; ++call) {
    std::promise<void> ended;
    cluster.Ask(
        1ms, [&](EtcdMember& member, EtcdMember::Done) { asked.push_back(&member); }, [&](auto) { ended.set_value(); });
    ended.get_future().get();
  }
  ASSERT_EQ(asked.size(), 2);
  EXPECT_NE(asked[0], asked[1]);
}

TEST(Etcd, FleetSpreadsEvenlyOverTheMembersThatAreLeft) {
  for (const char* lost : {"one", "two", "three"}) {
    std::map<std::string, int> share;
    for (int pair = 0; pair < 300; ++pair) {
      auto order = InOrderOfAsking({.pair = fmt::format("pair{}", pair), .endpoints = {"one", "two", "three"}});
      std::erase(order, lost);
      ++share[order.front()];
    }
    for (const auto& [member, pairs] : share) EXPECT_NEAR(pairs, 150, 25) << member << " without " << lost;
  }
}

TEST(Etcd, ReadsThatFindEveryMemberBusyWaitForIt) {
  Etcd etcd;
  etcd.Start();
  const auto arbiter = Must(Connect(etcd.ConfigFor("pair")));
  Must(arbiter->Read());
  std::array<std::promise<bool>, 4> answered;
  for (auto& each : answered) arbiter->Ask({}, [&each](const auto& reading) { each.set_value(reading.ok()); });
  for (auto& each : answered) EXPECT_TRUE(each.get_future().get());
}

// A client that always gave up first would have the member make a TLS handshake for each read, and answer none.
TEST(Etcd, MemberThatNeedsLongerThanItsCallerWaitsIsHeardInTheEnd) {
  Etcd etcd;
  etcd.Start();
  const Config config = etcd.ConfigFor("pair");
  auto loop = std::make_unique<HttpLoop>(config);
  EtcdLogin login(config, *loop);
  EtcdMember member(config.endpoints[0], login, *loop);
  etcd.Signal(0, SIGSTOP);
  std::promise<bool> answered;
  loop->After(0s, [&] { member.Poll("{}", [&](const auto& reply) { answered.set_value(reply.ok()); }); });
  std::this_thread::sleep_for(3 * kGiveUpAfter);
  etcd.Signal(0, SIGCONT);
  EXPECT_TRUE(answered.get_future().get());
  loop.reset();
}

TEST(Etcd, MemberWithoutAMajorityAnswersNoRead) {
  Etcd etcd(3);
  etcd.Start();
  const auto arbiter = Must(Connect(etcd.ConfigFor("pair")));
  Must(arbiter->Read());
  etcd.Signal(1, SIGKILL);
  etcd.Signal(2, SIGKILL);
  std::this_thread::sleep_for(50ms);
  EXPECT_FALSE(arbiter->Read().ok());
}

TEST(Etcd, EachEndChecksTheOthersCertificate) {
  Etcd etcd(1, /*tls=*/true);
  etcd.Start();
  const Config good = etcd.ConfigFor("pair");
  EXPECT_TRUE(Must(Connect(good))->Read().ok());

  Config anonymous = good;
  anonymous.certificate_file = anonymous.private_key_file = "";
  EXPECT_FALSE(Must(Connect(anonymous))->Read().ok());
  Config distrustful = good;
  distrustful.ca_file = std::filesystem::path(good.ca_file).replace_filename("stranger.pem");
  EXPECT_FALSE(Must(Connect(distrustful))->Read().ok());
}

TEST(Etcd, TrialFailsUnlessEveryKeyOfATakeoverMayBeWritten) {
  Etcd etcd(1, /*tls=*/true);
  etcd.Start();
  etcd.Run(fmt::format("{0} user add one:secret; {0} role add one; {0} user grant-role one one", etcd.Etcdctl()));
  for (const std::string& prefix : EtcdPrefixes("one"))
    etcd.Run(fmt::format("{} role grant-permission one --prefix readwrite {}", etcd.Etcdctl(), prefix));
  etcd.Run(fmt::format("{0} user add root:root; {0} auth enable", etcd.Etcdctl()));
  Config config = etcd.ConfigFor("one");
  config.user = "one";
  config.password = "secret";
  const auto arbiter = Must(Connect(config));
  pair::Reading trial = Must(TrySwap(*arbiter, Must(arbiter->Read()), RecordOfEpoch(1)));
  trial.revision = pair::ArbiterRequest::kNoRevision;
  EXPECT_TRUE(TrySwap(*arbiter, trial, RecordOfEpoch(1)).ok());

  etcd.Run(etcd.Etcdctl() + "--user root:root role revoke-permission one --prefix /hitless/history/one/");
  EXPECT_FALSE(TrySwap(*Must(Connect(config)), trial, RecordOfEpoch(1)).ok());
}

TEST(Etcd, OnePairsUserDoesNotChangeAnothersRecord) {
  Etcd etcd(1, /*tls=*/true);
  etcd.Start();
  for (const std::string pair : {"one", "one-more"}) {
    etcd.Run(
        fmt::format("{0} user add {1}:secret; {0} role add {1}; {0} user grant-role {1} {1}", etcd.Etcdctl(), pair));
    for (const std::string& prefix : EtcdPrefixes(pair)) {
      etcd.Run(fmt::format("{} role grant-permission {} --prefix readwrite {}", etcd.Etcdctl(), pair, prefix));
    }
  }
  etcd.Run(fmt::format("{0} user add root:root; {0} auth enable", etcd.Etcdctl()));
  const auto login = [&](const std::string& pair, const std::string& user, const std::string& password) {
    Config config = etcd.ConfigFor(pair);
    config.user = user;
    config.password = password;
    return Must(Connect(config));
  };

  const auto owner = login("one-more", "one-more", "secret");
  const pair::Reading reading = Must(TrySwap(*owner, Must(owner->Read()), RecordOfEpoch(1)));
  EXPECT_TRUE(login("one", "one", "secret")->Read().ok());
  EXPECT_FALSE(TrySwap(*login("one-more", "one", "secret"), reading, RecordOfEpoch(2)).ok());
  EXPECT_FALSE(TrySwap(*login("one-more", "one-more", "guess"), reading, RecordOfEpoch(2)).ok());
  EXPECT_FALSE(TrySwap(*login("one-more", "", ""), reading, RecordOfEpoch(2)).ok());

  etcd.Run(etcd.Etcdctl() + "--user root:root auth disable; " + etcd.Etcdctl() + "auth enable");  // voids all tokens
  EXPECT_EQ(Must(TrySwap(*owner, reading, RecordOfEpoch(3))).record, RecordOfEpoch(3));
}

TEST(Etcd, ClientCarriesOnWhileAuthenticationIsSwitchedOffAndOn) {
  Etcd etcd;
  etcd.Start();
  etcd.Run(etcd.Etcdctl() + "user add root:root");
  Config config = etcd.ConfigFor("pair");
  config.user = config.password = "root";
  const auto arbiter = Must(Connect(config));
  pair::Reading reading = Must(arbiter->Read());
  for (uint32_t epoch = 1; const char* command : {"auth enable", "--user root:root auth disable", "auth enable"}) {
    etcd.Run(etcd.Etcdctl() + command);
    reading = Must(TrySwap(*arbiter, reading, RecordOfEpoch(epoch)));
    EXPECT_EQ(reading.record, RecordOfEpoch(epoch++));
  }
}

TEST(Etcd, TokenFromBeforeARestoreIsReplaced) {
  Etcd etcd;
  etcd.Start();
  Config config = etcd.ConfigFor("pair");
  const auto early = Must(Connect(config));
  pair::Reading before = Must(early->Read());
  for (uint32_t epoch = 1; epoch <= 100; ++epoch) before = Must(TrySwap(*early, before, RecordOfEpoch(epoch)));
  etcd.Run(fmt::format("{0} user add root:root; {0} auth enable", etcd.Etcdctl()));
  config.user = config.password = "root";
  const auto arbiter = Must(Connect(config));
  Must(arbiter->Read());

  etcd.RestoreFromCopy();
  absl::StatusOr<pair::Reading> after = arbiter->Read();
  for (const Instant deadline = Now() + 15s; !after.ok() && Now() < deadline;) after = arbiter->Read();
  EXPECT_NE(Must(std::move(after)).arbiter, before.arbiter);
}

TEST(Etcd, ListsEveryPairEvenIfOneRecordIsGarbage) {
  Etcd etcd;
  etcd.Start();
  const auto arbiter = Must(Connect(etcd.ConfigFor("good")));
  Must(TrySwap(*arbiter, Must(arbiter->Read()), RecordOfEpoch(4)));
  etcd.Run(etcd.Etcdctl() + "put /hitless/pairs/bad/record {}");

  const auto pairs = Must(ListPairs(etcd.ConfigFor("")));
  ASSERT_EQ(pairs.size(), 2);
  EXPECT_EQ(pairs.at("good")->record, RecordOfEpoch(4));
  EXPECT_EQ(pairs.at("good")->machines[1].admin, "203.0.113.2:7412");
  EXPECT_FALSE(pairs.at("bad").ok());
  EXPECT_FALSE(Must(Connect(etcd.ConfigFor("bad")))->Read().ok());
}

}  // namespace
}  // namespace hitless::host::arbiter
