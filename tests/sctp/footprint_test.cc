#include <malloc.h>

#include <thread>

#include "support/engine_test.h"

// The sanitizers bring their own allocator, whose sizes say nothing about ours.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__clang__)

namespace {

bool counting = false;
size_t allocations = 0;

}  // namespace

// Replaces the C library's, so that OpenSSL's allocations are counted too.
extern "C" void* __libc_malloc(size_t size);
extern "C" void* malloc(size_t size) {
  allocations += counting;
  return __libc_malloc(size);
}

namespace hitless::sctp::testing {
namespace {

size_t HeapInUse() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

// Just one engine and one store, with nothing around them that allocates.
class Footprint : public ::testing::Test, Recorder, PacketSink, Random, EventLog, User {
 protected:
  Footprint() {
    last_sent.reserve(2000);
    Record(BeginLineage(*this));
    peer.offers_asconf = true;
    peer.streams = UINT16_MAX;
  }

  void Receive(const Bytes& packet) {
    engine.OnPacket({}, {peer.route, packet}, Arrival::kDirect);
    engine.Flush({});
  }
  AssociationId Connect() {
    engine.OnPacket({}, {peer.route, peer.Build({}, peer.Init())}, Arrival::kDirect);
    unused.sent = {{.bytes = last_sent}};
    peer.Take();
    Receive(peer.Build(peer.gateway_tag, peer.CookieEcho()));
    return {store.next_id().value - 1};
  }

  void Record(const Fact& fact) override { HITLESS_ASSERT(store.Apply(fact)); }
  void Send(const Datagram& datagram) override { last_sent.assign(datagram.packet.begin(), datagram.packet.end()); }
  void SendAfterBarrier(const Datagram& datagram) override { Send(datagram); }
  uint64_t Next() override { return generator(); }
  void Write(Severity, std::string_view, std::string_view) override {}
  void OnUp(const std::string&, const AssociationInfo&) override {}
  void OnMessage(const std::string&, AssociationId, Message, Extent) override {}
  void OnConfirmed(const std::string&, AssociationId, RequestNumber) override {}
  void OnSendsFailed(const std::string&, AssociationId, UnconfirmedSends&&) override {}
  void OnDown(const std::string&, AssociationId, CloseReason, MayBeMissing, const AbortCause&) override {}

  std::mt19937_64 generator;
  Bytes last_sent;
  Config config = ListeningConfig();
  Counters counters;
  Store store{*this};
  Engine engine{config, {1}, store, *this, *this, *this, *this, counters, {}};
  Gateway unused{config};
  ScriptedPeer peer{unused};
};

TEST_F(Footprint, InitFloodAllocatesNothing) {
  peer.other_addresses = {kPeerSecond, Ip("10.0.0.1"), Ip("2001:db8::1")};
  const Bytes accepted = peer.Build({}, peer.Init());
  ++peer.gateway_port;
  const Bytes refused = peer.Build({}, peer.Init());
  for (int i = 0; i <= 1000; ++i) {
    counting = i > 0;  // The first sizes the buffers and writes the log line.
    Receive(accepted);
    Receive(refused);
  }
  counting = false;
  EXPECT_EQ(counters.inits_answered + counters.inits_refused, 2002u);
  EXPECT_EQ(allocations, 0u);
}

TEST_F(Footprint, IdleAssociationTakesUnderThreeKilobytes) {
  constexpr size_t kCount = 5000;
  const size_t before = HeapInUse();
  for (peer.port = 1; peer.port <= kCount; ++peer.port) Connect();
  ASSERT_EQ(store.associations(), kCount);
  RecordProperty("bytes", static_cast<int>((HeapInUse() - before) / kCount));
  EXPECT_LT((HeapInUse() - before) / kCount, 3 * kKiB);
}

TEST_F(Footprint, HeldBytesCostLittleMoreThanTheirCharge) {
  const auto measure = [&](uint32_t size) {
    ++peer.port;
    const AssociationId id = Connect();
    const uint32_t count = 2 * kMiB / Charge(size);
    const std::string text(size, 'x');
    const auto cost_of = [&](auto&& hold_one) {
      const size_t before = HeapInUse();
      for (uint32_t i = 0; i < count; ++i) hold_one(i);
      return static_cast<double>(HeapInUse() - before) / count;
    };
    const double inbound = cost_of([&](uint32_t i) { Receive(peer.Build(peer.gateway_tag, peer.Data(i + 2, text))); });
    const double outbound = cost_of([&](uint32_t i) { engine.Send(id, {.number = {i + 1}, .message = Text(text)}); });
    RecordProperty("inbound_" + std::to_string(size), static_cast<int>(inbound));
    RecordProperty("outbound_" + std::to_string(size), static_cast<int>(outbound));
    EXPECT_GT(std::min(inbound, outbound), size);
    EXPECT_LT(std::max(inbound, outbound), 1.1 * Charge(size));
  };
  // A new thread has a heap of its own. In the one that earlier tests have used, blocks come with odd remainders.
  std::jthread([&] {
    for (const uint32_t size : {250, 1400}) measure(size);
  }).join();
}

}  // namespace
}  // namespace hitless::sctp::testing

#endif
