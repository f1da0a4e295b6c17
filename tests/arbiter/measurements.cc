// The figures in the journal: arbiter_tests --gtest_also_run_disabled_tests --gtest_filter='Measure*'

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>

#include "host/arbiter/etcd_cluster.h"
#include "host/system/clock.h"
#include "pair/config.h"
#include "servers.h"

namespace hitless::host::arbiter {
namespace {

Duration TimeSwap(Arbiter& arbiter, pair::Reading& reading) {
  const Instant start = Now();
  const pair::Record record = RecordOfEpoch(reading.record ? reading.record->epoch.value + 1 : 1);
  while (reading.record != record) reading = TrySwap(arbiter, reading, record).value_or(reading);
  return Now() - start;
}

void Report(std::string_view what, std::vector<Duration> samples) {
  std::sort(samples.begin(), samples.end());
  fmt::print("{}: median {:.2f} ms, worst {:.2f} ms of {}\n", what, Milliseconds(samples[samples.size() / 2]),
             Milliseconds(samples.back()), samples.size());
}

void MeasureSwaps(std::string_view what, Server& server) {
  server.Start();
  const auto arbiter = Must(Connect(server.ConfigFor("pair")));
  pair::Reading reading = Must(arbiter->Read());
  std::vector<Duration> warm, cold, crowd(150);
  for (int count = 0; count < 200; ++count) warm.push_back(TimeSwap(*arbiter, reading));
  for (int count = 0; count < 50; ++count) cold.push_back(TimeSwap(*Must(Connect(server.ConfigFor("pair"))), reading));

  std::vector<std::thread> pairs;
  const Instant together = Now() + 5s;
  for (size_t index = 0; index < crowd.size(); ++index) {
    pairs.emplace_back([&, index, client = Must(Connect(server.ConfigFor(fmt::format("pair-{}", index))))] {
      pair::Reading own = Must(client->Read());
      std::this_thread::sleep_for(together - Now());
      crowd[index] = TimeSwap(*client, own);
    });
  }
  for (std::thread& pair : pairs) pair.join();
  Report(fmt::format("{}, warm", what), warm);
  Report(fmt::format("{}, cold", what), cold);
  Report(fmt::format("{}, 150 pairs at once", what), crowd);
}

TEST(Measure, DISABLED_Swaps) {
  Embedded embedded;
  MeasureSwaps("embedded", embedded);
  Etcd etcd(3, /*tls=*/true);
  MeasureSwaps("etcd", etcd);
}

TEST(Measure, DISABLED_SwapsAsEachMemberFreezes) {
  Etcd etcd(3, /*tls=*/true);
  etcd.Start();
  for (size_t member = 0; member < 3; ++member) {
    Config config = etcd.ConfigFor("pair");
    while (InOrderOfAsking(config)[0] != config.endpoints[member]) config.pair += "x";
    const auto arbiter = Must(Connect(config));
    pair::Reading reading = Must(arbiter->Read());
    std::this_thread::sleep_for(1s);
    etcd.Signal(member, SIGSTOP);
    std::this_thread::sleep_for(30ms);
    const Duration first = TimeSwap(*arbiter, reading);
    fmt::print("member {} frozen: {:.1f} ms, then {:.1f} ms\n", member, Milliseconds(first),
               Milliseconds(TimeSwap(*arbiter, reading)));
    etcd.Signal(member, SIGCONT);
    std::this_thread::sleep_for(1s);
  }
}

// Asks as a standby does: from its suspicion onwards, again after each failure or timeout.
Duration TimeTakeover(Arbiter& arbiter, const pair::Reading& reading) {
  const pair::Config node;
  const Instant start = Now();
  const pair::Record record = RecordOfEpoch(reading.record ? reading.record->epoch.value + 1 : 1);
  const auto landed = std::make_shared<std::atomic<bool>>(false);
  for (std::this_thread::sleep_for(node.suspect_after);; std::this_thread::sleep_for(10ms)) {
    const auto failed = std::make_shared<std::atomic<bool>>(false);
    arbiter.Ask({0, reading, record}, [landed, failed](auto result) { *(result.ok() ? landed : failed) = true; });
    for (const Instant expiry = Now() + node.arbiter_timeout; !*failed && Now() < expiry;) {
      std::this_thread::sleep_for(5ms);
      if (*landed) return Now() - start;
    }
  }
}

TEST(Measure, DISABLED_TakeoverAsTheLeaderFreezes) {
  for (const char* timers :
       {"--heartbeat-interval 100 --election-timeout 1000", "--heartbeat-interval 25 --election-timeout 250 --pre-vote",
        "--heartbeat-interval 10 --election-timeout 150 --pre-vote"}) {
    Etcd etcd(3, /*tls=*/true, timers);
    etcd.Start();
    const auto arbiter = Must(Connect(etcd.ConfigFor("pair")));
    std::vector<Duration> samples;
    while (samples.size() < 25) {
      std::this_thread::sleep_for(3s);  // for what was stuck to time out
      const pair::Reading reading = Must(arbiter->Read());
      const size_t leader = etcd.Leader();
      etcd.Signal(leader, SIGSTOP);
      samples.push_back(TimeTakeover(*arbiter, reading));
      etcd.Signal(leader, SIGCONT);
    }
    Report(timers, samples);
  }
}

// Run it on few cores, so that etcd is the limit.
TEST(Measure, DISABLED_CrowdTakesOverAsAFollowerFreezes) {
  Etcd etcd(3, /*tls=*/true, "--heartbeat-interval 10 --election-timeout 150 --pre-vote");
  etcd.Start();
  std::vector<std::unique_ptr<Arbiter>> clients;
  std::vector<pair::Reading> readings;
  while (clients.size() < 300) {
    clients.push_back(Must(Connect(etcd.ConfigFor(fmt::format("pair-{}", clients.size())))));
    readings.push_back(Must(clients.back()->Read()));
  }
  std::this_thread::sleep_for(8s);  // for the connections to be warmed
  etcd.Signal((etcd.Leader() + 1) % 3, SIGSTOP);
  std::vector<Duration> samples(clients.size());
  std::vector<std::jthread> pairs;
  for (size_t index = 0; index < clients.size(); ++index) {
    pairs.emplace_back([&, index] { samples[index] = TimeTakeover(*clients[index], readings[index]); });
  }
  pairs.clear();
  Report("300 pairs", samples);
}

}  // namespace
}  // namespace hitless::host::arbiter
