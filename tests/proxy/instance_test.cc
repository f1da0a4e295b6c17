// The proxy inside its gateway's gate: what it hears early, and what must not follow from that.
#include "proxy/instance.h"

#include <gmock/gmock.h>

#include "gateway.h"

namespace hitless::proxy {
namespace {

using mailbox::testing::Gateway;

constexpr Lineage kLineage{.cluster_id = 1, .first_epoch = {1}};

class InsideTheGate : public ::testing::Test, private client::Transport, private EventLog {
 protected:
  InsideTheGate() {
    for (Gateway& gateway : gateways_) gateway.config.pools = {"app"};
    own.Serve(now, kLineage, {1});
    Run(300ms);
  }

  void Run(Duration duration = 10ms) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      instance.Turn(now, /*time=*/1, /*is_beside_primary=*/true, FormatLevel::k3_1);
      for (size_t endpoint = 0; endpoint < gateways_.size(); ++endpoint) Carry(endpoint);
    }
  }
  // The proxy has a peer of which the mate knows nothing.
  void RunAhead() {
    own.gate_shut = true;
    own.replica->Open();
    Run();
    ASSERT_EQ(instance.status().value().peers, 1);
  }
  void Drain() {
    instance.Execute({Command::Kind::kDrain, {.name = "one"}},
                     [this](const std::optional<std::string>& objection) { answer = objection.value_or("done"); });
  }

 private:
  struct Wire {
    bool dialling = false;
    std::optional<ConnectionId> connection;
    Bytes unsent;
  };

  void Carry(size_t endpoint) {
    Gateway& gateway = gateways_[endpoint];
    Wire& wire = wires_[endpoint];
    if (std::exchange(wire.dialling, false)) {
      wire.connection = gateway.Accept();
      instance.core().OnConnected(now, endpoint);
    }
    if (!wire.unsent.empty()) gateway.server.OnBytes(now, wire.connection.value(), std::exchange(wire.unsent, {}));
    gateway.Turn(now);
    const Bytes frames = wire.connection ? std::exchange(gateway.pipes[*wire.connection].to_client, {}) : Bytes();
    if (!frames.empty()) instance.core().OnBytes(now, endpoint, frames);
  }
  void Dial(size_t endpoint) override { wires_[endpoint].dialling = true; }
  void Write(size_t endpoint, ByteView bytes) override { Append(wires_[endpoint].unsent, bytes); }
  void HangUp(size_t endpoint) override {
    if (const auto id = std::exchange(wires_[endpoint], {}).connection) gateways_[endpoint].server.OnClosed(*id);
  }
  void Write(Severity /*severity*/, std::string_view /*event*/, std::string_view /*message*/) override {}

  std::array<Gateway, 2> gateways_;
  std::array<Wire, 2> wires_;
  mailbox::testing::SeededRandom random_{1};

 protected:
  Instant now{1s};
  Gateway& own = gateways_[0];
  Gateway& mate = gateways_[1];
  Instance instance{{.name = "app", .backends = {{"one", {*IpAddress::Parse("192.0.2.11")}, 2905}}, .ports = {2905}},
                    {.endpoints = {"own", "mate"}, .pair = "site"},
                    *this,
                    random_,
                    *this};
  std::optional<std::string> answer;
};

TEST_F(InsideTheGate, ProxyWorksOnWhatIsNotCommittedYet) {
  RunAhead();
  const mailbox::Position& position = own.replica->mailboxes.PositionOf("app");
  EXPECT_EQ(position.committed, position.last);
}

TEST_F(InsideTheGate, ApplicationThatIsNoPoolStaysOutside) {
  own.config.pools.clear();
  own.server.OnClosed(own.pipes.rbegin()->first);
  instance.core().OnClosed(now, 0);
  Run(300ms);
  own.gate_shut = true;
  own.replica->Open();
  Run();
  EXPECT_EQ(instance.status().value().peers, 0);
}

TEST_F(InsideTheGate, MateThatTakesOverIsNotToldOfWhatItLacks) {
  RunAhead();
  mate.Serve(now, kLineage, {2}, own.replicated());
  Run(300ms);
  EXPECT_FALSE(mate.server.saw_later_state());
  EXPECT_EQ(instance.status().value().peers, 0);
}

TEST_F(InsideTheGate, NorIsItsOwnGatewayInALaterTerm) {
  RunAhead();
  const Bytes committed(own.replicated().begin(), own.replicated().end());
  own.Serve(now, kLineage, {3}, committed);
  Run(300ms);
  EXPECT_FALSE(own.server.saw_later_state());
  EXPECT_EQ(instance.status().value().peers, 0);
}

TEST_F(InsideTheGate, ProxyWithoutCopiesHoldsUpNoDropOfThem) {
  // Its name has had a run, of which this primary has not heard.
  const mailbox::Position& position = own.replica->mailboxes.PositionOf("app");
  own.server.RetainedOf("app")->Change(position.owner, {.run = 1});
  Run();
  own.Serve(now, kLineage, {2}, Bytes(own.replicated().begin(), own.replicated().end()));
  EXPECT_TRUE(own.server.RetainedOf("app")->may_have_ended());
  Run(300ms);
  EXPECT_FALSE(own.server.RetainedOf("app")->may_have_ended());
}

TEST_F(InsideTheGate, PoolThatHasLeftTheFileLeavesNeitherTableNorCheckpoint) {
  const AssociationId peer = own.replica->Open();
  Run();
  const mailbox::Store& store = own.replica->mailboxes;
  Bytes entries;
  store.FindTable("app")->Pack(0, {}, entries);
  EXPECT_TRUE(Pool::IsOwnTable(client::Entries(entries)));
  EXPECT_TRUE(Pool::IsOwnCheckpoint(store.PositionOf("app").checkpoint));

  instance.Reconfigure({.name = "app"});
  own.replica->Close(peer);
  Run(3s);
  entries.clear();
  store.FindTable("app")->Pack(0, {}, entries);
  EXPECT_THAT(entries, ::testing::IsEmpty());
  EXPECT_THAT(store.PositionOf("app").checkpoint, ::testing::IsEmpty());
}

TEST_F(InsideTheGate, CommandIsDoneOnlyOnceItIsCommitted) {
  own.gate_shut = true;
  Drain();
  Run(100ms);
  EXPECT_EQ(answer, std::nullopt);
  own.gate_shut = false;
  Run();
  EXPECT_EQ(answer, "done");
}

TEST_F(InsideTheGate, CommandThatATakeoverHasCutOffIsNotCalledDone) {
  own.gate_shut = true;
  Drain();
  Run();
  mate.Serve(now, kLineage, {2}, own.replicated());
  Run();
  EXPECT_THAT(answer, ::testing::Optional(::testing::HasSubstr("may not have taken effect")));
}

}  // namespace
}  // namespace hitless::proxy
