// What a pool does beside its bridges: it listens, and it looks after the associations that are no peer's legs.
#include "bridges.h"
#include "proxy/listeners.h"
#include "proxy/strays.h"

namespace hitless::proxy {
namespace {

class Straying : public Bridges {
 protected:
  void Hear(Association association) {
    strays.OnEvent({.what = client::Message{association, {1}, 0, 0, false, {1, 1, 1, association}}, .sequence = 1});
    strays.Step();
  }

  Strays strays{now, time, batch, backends, ports, listing};
};

TEST_F(Straying, WhatAnApplicationHasLeftInTheMailboxIsListed) {
  strays.OnUp({.association = 70, .peer_addresses = {"192.0.2.7"}, .peer_port = 6000, .local_port = 2905});
  Hear(70);
  strays.OnEvent({.what = client::SendFailed{.message = {70, {2}}, .name = 1}, .sequence = 2});
  strays.Step();
  EXPECT_EQ(listing.size(), 2);
}

TEST_F(Straying, SoAreTheReadsThatHitlessExecHasLeftOpen) {
  Bytes key, read;
  Encoder{key}(uint8_t{'R'}, uint64_t{1});
  Encoder{read}(uint64_t{1}, uint32_t{2}, uint32_t{3}, uint64_t{4}, uint16_t{0}, uint32_t{46}, false, Bytes{9},
                std::string("192.0.2.7"), uint16_t{6000}, uint16_t{2905}, time, /*may_repeat=*/true, true, uint8_t{0},
                uint64_t{0});
  client::Entries table;
  table.Add({70, key, read});
  strays.Load(table);
  strays.Step();
  EXPECT_EQ(listing.size(), 1);
  EXPECT_TRUE(std::ranges::any_of(batch.changes(), [](const auto& each) { return each.association == 70; }));
}

TEST_F(Straying, WhatABackendSaysToACheckIsForNobody) {
  strays.OnUp({.association = 70, .peer_addresses = {"192.0.2.11"}, .local_port = 65300, .context = 1});
  Hear(70);
  EXPECT_EQ(listing.size(), 0);
}

TEST_F(Straying, UnwantedLegStaysOpenUntilItsBackendHasHadTimeToAcceptIt) {
  strays.CloseLater(70);
  now = strays.Step() - 1ms;
  strays.Step();
  EXPECT_FALSE(IsClosed(70));
  now += 1ms;
  strays.Step();
  EXPECT_TRUE(IsClosed(70));
}

TEST_F(Bridges, BackendThatIsPutBackInTheFileServesThoughItsPeersWereStillLeaving) {
  OpenActive();
  const auto configured = std::exchange(settings.backends, {BackendAt("typo", "192.0.2.99")});
  backends.Reconfigure();
  settings.backends = configured;
  backends.Reconfigure();
  EXPECT_TRUE(backends.WithId("one").takes_peers());
}

TEST_F(Bridges, OperatorsRemovalOutlastsAReload) {
  OpenActive();
  backends.Execute({Command::Kind::kRemove, {"one"}});
  backends.Reconfigure();
  EXPECT_FALSE(backends.WithId("one").takes_peers());
}

TEST_F(Bridges, CheckIsReplacedOnceWhenItsPatienceChangesAndStillVouchesForOlderLegs) {
  const Association leg = OpenActive().backend_leg();
  const HealthCheck& check = backends.WithId("one").check;
  const Association former = check.association();
  const size_t dialled = checks;
  settings.dead_after = 30s;
  Run(5s);
  EXPECT_EQ(checks, dialled + 1);
  EXPECT_NE(check.association(), former);
  EXPECT_THAT(backends.TakeSpentChecks(), ::testing::ElementsAre(former));
  EXPECT_TRUE(check.HasStoodSince(leg));
}

TEST_F(Bridges, PoolThatCannotListenSaysSoAndAsksAgain) {
  std::vector<uint16_t> ordered;
  Listeners listeners(settings, batch, *this, ordered);
  for (const client::Answer answer : {client::Answer::kInUse, client::Answer::kDone}) {
    const size_t requests = batch.requests().size();
    listeners.Step(now, /*takes_peers=*/true);
    ASSERT_EQ(batch.requests().size(), requests + 1);
    ASSERT_TRUE(listeners.OnAnswered(now, {std::get<sctp::Order>(batch.requests().back()).context, answer}));
    EXPECT_EQ(listeners.accepts(), answer == client::Answer::kDone);
    now += 1s;
  }
}

}  // namespace
}  // namespace hitless::proxy
