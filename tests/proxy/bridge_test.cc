#include "proxy/bridge.h"

#include <gmock/gmock.h>

namespace hitless::proxy {
namespace {

using ::testing::ElementsAre;

constexpr uint32_t kM3uaIdentifier = 3;
constexpr uint16_t kUp = 0x0301, kDown = 0x0302, kActive = 0x0401, kInactive = 0x0402, kRegister = 0x0901,
                   kData = 0x0101;

Bytes Words(std::initializer_list<uint32_t> words) {
  Bytes bytes;
  for (const uint32_t word : words) {
    for (const int shift : {24, 16, 8, 0}) bytes.push_back(static_cast<uint8_t>(word >> shift));
  }
  return bytes;
}

Bytes Saying(uint16_t type, std::initializer_list<uint32_t> parameters = {}) {
  Bytes message = Words({0x01000000U | type, static_cast<uint32_t>(8 + 4 * parameters.size())});
  Append(message, Words(parameters));
  return message;
}

uint16_t TypeOf(ByteView message) { return exec::NumberAt(message, 2, 2); }

// Bridges before one backend, on virtual time. The test plays both ends, and nothing is ever committed.
class Bridges : public ::testing::Test, client::Transport, Random, EventLog {
 protected:
  Bridges() {
    backends.Reconfigure();
    Run(1ms);
  }

  // A peer that has sent its ASP Up.
  Bridge& Open() {
    const Caller caller{{*IpAddress::Parse("192.0.2.7")}, static_cast<uint16_t>(3000 + all.size()), 2905};
    const client::Up up{.association = ++last_id_, .inbound_streams = 2, .outbound_streams = 2};
    Bridge& bridge = all.emplace_back(shared_, up, caller, ports_.Assign(caller).value());
    Run(1ms);
    Exchange(bridge, Saying(kUp));
    return bridge;
  }
  Bridge& OpenActive() {
    Bridge& bridge = Open();
    Exchange(bridge, Saying(kActive));
    return bridge;
  }
  void Say(Bridge& bridge, Association leg, Bytes payload, uint32_t protocol = kM3uaIdentifier) {
    client::Message message{leg, std::move(payload), 0, protocol, false, {1, 1, 1, ++last_tsn_}};
    bridge.OnEvent(leg, {.what = std::move(message), .sequence = last_tsn_});
  }
  void Exchange(Bridge& bridge, Bytes request) {
    Say(bridge, bridge.peer(), std::move(request));
    Run(3ms);
  }
  void EndLeg(Bridge& bridge) {
    bridge.OnEvent(bridge.backend_leg(), {.what = client::Down{bridge.backend_leg()}, .sequence = ++last_tsn_});
  }
  void TakeOver(Bridge& bridge) {
    Bytes stored;
    Encoder{stored}(bridge);
    std::destroy_at(&bridge);
    std::construct_at(&bridge, shared_)->Load(stored);
  }
  void EndCheck() { backends.OnDown({backends.Named("one").check.association()}); }
  bool IsClosed(Association leg) const {
    return std::ranges::any_of(batch.requests(), [&](const auto& each) {
      const auto* const closing = std::get_if<Batch::Closing>(&each);
      return closing && closing->association == leg;
    });
  }

  void Run(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      for (Bridge& bridge : all) bridge.Step(/*has_port=*/true);
      backends.Step(*this);
      copies.Save(now, time_);
      for (; requests_seen_ < batch.requests().size(); ++requests_seen_) {
        if (const auto* const dial = std::get_if<sctp::Order>(&batch.requests()[requests_seen_])) Accept(*dial);
      }
      for (; sends_seen_ < batch.sends().size(); ++sends_seen_) Serve(batch.sends()[sends_seen_]);
    }
  }

  Instant now{1s};
  PoolSettings settings{.name = "pool", .backends = {{"one", {*IpAddress::Parse("192.0.2.11")}, 2905}}};
  Counters counters;
  client::Core core{{.application = "pool", .endpoints = {"a"}, .pair = "site"}, *this, *this};
  Batch batch{core};
  Backends backends{settings, now, batch, *this};
  Copies copies{core, *this, settings.retain_for, now, {}};
  std::deque<Bridge> all;
  std::vector<std::pair<Bridge*, uint16_t>> read;  // by the backend
  bool rejects_checks = false;

 private:
  void Accept(const sctp::Order& dial) {
    const client::Up up{++last_id_, {"192.0.2.11"}, dial.port, dial.local_port, 2, 2, 0, dial.context};
    if (backends.OnUp(up) && rejects_checks) backends.OnDown({up.association});
    for (Bridge& bridge : all) {
      if (bridge.source_port() == dial.local_port) bridge.Adopt(up);
    }
  }
  // It grants each routing key the context that is the key's identifier.
  void Serve(const client::Outgoing& send) {
    const auto bridge = std::ranges::find(all, send.association, &Bridge::backend_leg);
    if (bridge == all.end()) return;
    const uint16_t type = TypeOf(send.payload);
    read.emplace_back(&*bridge, type);
    Bytes answer(send.payload.begin(), send.payload.end());
    answer[3] += type <= kDown ? 3 : 2;
    if (const uint32_t key = exec::NumberAt(send.payload, 16, 4); type == kRegister)
      answer = Saying(0x0902, {0x0208001c, 0x020a0008, key, 0x02120008, 0, 0x00060008, key});
    if (type != kData && send.payload_protocol == kM3uaIdentifier) Say(*bridge, send.association, answer);
  }

  void Dial(size_t) override {}
  void Write(size_t, ByteView) override {}
  void HangUp(size_t) override {}
  uint64_t Next() override { return draws_ += 2; }
  void Write(Severity, std::string_view, std::string_view) override {}

  static inline uint64_t draws_ = 0;
  int64_t time_ = 1;
  TableBudget budget_;
  SourcePorts ports_{settings, batch};
  Listing listing_{core, batch, budget_, *this};
  Succession::Shared successions_{settings, now, batch};
  Bridge::Shared shared_{settings, now,     time_,    1,      *this,    *this,  counters,
                         batch,    budget_, backends, ports_, listing_, copies, successions_};
  Association last_id_ = 0;
  uint64_t last_tsn_ = 0;
  size_t requests_seen_ = 0;
  size_t sends_seen_ = 0;
};

TEST_F(Bridges, ForcedDrainKeepsTheCopiesOfWhatTheBackendMayNotHaveRead) {
  Bridge& bridge = OpenActive();
  Exchange(bridge, Saying(kData));
  const uint32_t run = copies.position().run;
  backends.Execute({Command::Kind::kEmpty, {"one"}});
  Run(200ms);
  ASSERT_TRUE(IsClosed(bridge.backend_leg()));
  EndLeg(bridge);
  Run(1ms);
  EXPECT_NE(copies.position().run, run);
}

TEST_F(Bridges, ForcedDrainClosesNoLegWhileTheBackendStillRoutes) {
  Bridge &source = OpenActive(), &destination = OpenActive();
  backends.Execute({Command::Kind::kEmpty, {"one"}});
  for (int count = 0; count < 5; ++count) {
    Run(50ms);
    Say(destination, destination.backend_leg(), Saying(kData));
  }
  EXPECT_FALSE(IsClosed(source.backend_leg()) || IsClosed(destination.backend_leg()));
  Run(200ms);
  EXPECT_TRUE(IsClosed(source.backend_leg()) && IsClosed(destination.backend_leg()));
}

TEST_F(Bridges, LegThatCarriedNoDataKeepsNobodysCopies) {
  Bridge& bridge = OpenActive();
  const uint32_t run = copies.position().run;
  EndLeg(bridge);
  EndCheck();
  Run(200ms);
  EXPECT_EQ(counters.peers_moved, 1);
  EXPECT_EQ(copies.position().run, run);
}

TEST_F(Bridges, AspThatHasLeftAContextIsReplayedBeforeTheOneThatStays) {
  Bridge &stays = Open(), &leaves = OpenActive();
  Exchange(leaves, Saying(kInactive, {0x00060008, 1}));
  Exchange(stays, Saying(kActive, {0x00060008, 1}));
  read.clear();
  EndCheck();
  EndLeg(stays);
  Run(50ms);
  EndLeg(leaves);
  Run(200ms);
  using std::pair;
  EXPECT_THAT(read, ElementsAre(pair(&stays, kUp), pair(&leaves, kUp), pair(&leaves, kActive), pair(&leaves, kInactive),
                                pair(&stays, kActive)));
}

TEST_F(Bridges, RoutesToOnePointCodeAreRegisteredInTheirFormerOrder) {
  Bridge &junior = Open(), &senior = Open();
  Exchange(senior, Saying(kRegister, {0x02070014, 0x020a0008, 1, 0x020b0008, 77}));
  Exchange(junior, Saying(kRegister, {0x02070014, 0x020a0008, 2, 0x020b0008, 77}));
  read.clear();
  EndCheck();
  EndLeg(junior);
  EndLeg(senior);
  Run(200ms);
  using std::pair;
  EXPECT_THAT(read,
              ElementsAre(pair(&junior, kUp), pair(&senior, kUp), pair(&senior, kRegister), pair(&junior, kRegister)));
}

TEST_F(Bridges, CloseAfterAnAspDownPassesThroughAtOnce) {
  Bridge &closed = OpenActive(), &other = OpenActive();
  Exchange(closed, Saying(kDown));
  EndLeg(closed);
  Run(200ms);
  EXPECT_TRUE(IsClosed(closed.peer()));
  EXPECT_FALSE(IsClosed(other.peer()));
}

TEST_F(Bridges, AbortWaitsUntilTheMessagesBeforeItAreConfirmed) {
  Bridge& bridge = OpenActive();
  Say(bridge, bridge.peer(), Saying(kData));
  bridge.OnEvent(bridge.peer(), {.what = client::Down{bridge.peer(), client::CloseReason::kPeerAborted}});
  Run(1s);
  EXPECT_EQ(read.back().second, kData);
  EXPECT_FALSE(IsClosed(bridge.backend_leg()));
}

TEST_F(Bridges, CloseOfAnOpenSessionPassesThroughOnceTheCheckHasOutlastedIt) {
  Bridge &one = OpenActive(), &other = OpenActive();
  EndLeg(one);
  EndLeg(other);
  Run(settings.dead_after + 10ms);
  EXPECT_TRUE(IsClosed(one.peer()) && IsClosed(other.peer()));
}

TEST_F(Bridges, PeersMoveIfTheBackendIsBackAtOnceAndTheEndOfItsCheckComesLate) {
  Bridge &one = OpenActive(), &other = OpenActive();
  EndLeg(one);
  EndLeg(other);
  Run(3s);
  EndCheck();
  Run(10s);
  EXPECT_EQ(counters.peers_moved, 2);
  EXPECT_FALSE(IsClosed(one.peer()) || IsClosed(other.peer()));
}

TEST_F(Bridges, BackendThatRejectsChecksIsBelievedOnlyIfItRepeatsAClose) {
  rejects_checks = true;
  EndCheck();
  Run(2s);
  Bridge& bridge = OpenActive();
  for (const bool is_believed : {false, false, true}) {
    EndLeg(bridge);
    Run(200ms);
    ASSERT_EQ(IsClosed(bridge.peer()), is_believed);
    EXPECT_EQ(read.back(), std::pair(&bridge, kActive));
  }
}

// The kernel of a killed program acknowledges what still comes, and completes the SHUTDOWN.
TEST_F(Bridges, BackendThatDiesAsItsPeerClosesKeepsTheCopies) {
  for (const bool dies : {false, true}) {
    Bridge& bridge = OpenActive();
    Exchange(bridge, Saying(kData));
    const uint32_t run = copies.position().run;
    bridge.OnEvent(bridge.peer(), {.what = client::Down{bridge.peer()}});
    Run(1ms);
    EndLeg(bridge);
    if (dies) EndCheck();
    Run(110ms);
    ASSERT_TRUE(bridge.is_over());
    EXPECT_EQ(copies.position().run != run, dies) << "The copies are not listed.";
  }
}

TEST_F(Bridges, MoveThatHasHeldIsForgottenThoughATakeoverFollows) {
  Bridge& bridge = OpenActive();
  for (int deaths = 0; deaths < 3; ++deaths) {
    EndCheck();
    EndLeg(bridge);
    Run(11s);
    ASSERT_FALSE(IsClosed(bridge.peer())) << "The peer is closed.";
    TakeOver(bridge);
  }
  EXPECT_EQ(counters.peers_moved, 3);
}

// Fails with: counts the 10 s of a move anew
TEST_F(Bridges, KnownBugMoveThatHasHeldIsForgottenThoughTakeoversDivideItsTime) {
  Bridge& bridge = OpenActive();
  for (int deaths = 0; deaths < 3; ++deaths) {
    EndCheck();
    EndLeg(bridge);
    Run(6s);
    TakeOver(bridge);
    Run(6s);
  }
  EXPECT_EQ(counters.peers_moved, 3) << "Each successor counts the 10 s of a move anew.";
}

TEST_F(Bridges, RequestWithAnEndlessKeyTakesNoPlaceInTheTable) {
  Bridge& bridge = Open();
  const auto request = [](size_t size) { return "X SIP/2.0\r\ncseq:1\r\ni:" + std::string(size, 'x'); };
  for (const std::string& text : {request(10), request(client::kMaxMessageSize - 22)})
    Say(bridge, bridge.peer(), {text.begin(), text.end()}, /*protocol=*/4242);
  Run(1ms);
  EXPECT_EQ(counters.to_backends, 3);
  EXPECT_EQ(bridge.open_requests(), 1);
}

}  // namespace
}  // namespace hitless::proxy
