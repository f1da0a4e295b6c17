// Both ends of the application protocol. The input is a script: bytes for a connection, something that a peer does,
// the passing of time, or a change of role. Whatever the bytes, the gateway's log must replay to an equal store, and
// the client library's core must survive being told them as a gateway's.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/assert.h"
#include "core/core.h"
#include "gateway.h"

namespace hitless::mailbox::testing {
namespace {

constexpr Lineage kLineage{1, {1}};

// Decodes as a frame's fields do, but small numbers are likely, so that frames often fit the state.
class Improviser {
 public:
  explicit Improviser(FuzzedDataProvider& input) : input_(input) {}
  void operator()(auto&... fields) { (Fill(fields), ...); }

  template <typename Variant, size_t I = 0>
  void AppendFrame(Bytes& out, size_t index) {
    if constexpr (I < std::variant_size_v<Variant>) {
      if (index % std::variant_size_v<Variant> != I) return AppendFrame<Variant, I + 1>(out, index);
      std::variant_alternative_t<I, Variant> frame;
      Fill(frame);
      AppendRecord(out, frame);
    }
  }

 private:
  uint8_t Byte() { return input_.ConsumeIntegral<uint8_t>(); }

  template <typename T>
  void Fill(T& field) {
    if constexpr (Scalar<T>) {
      const uint8_t byte = Byte();
      field = static_cast<T>(byte < 250 ? byte % 16 : input_.ConsumeIntegral<uint64_t>());
    } else if constexpr (List<T>) {
      for (int count = Byte() % 4; count > 0; --count) Fill(field.emplace_back());
    } else {
      T::Fields(field, *this);
    }
  }
  void Fill(AssociationId& id) { id = {1'010'000 + Byte() % 8u}; }
  void Fill(std::string& text) { text = input_.ConsumeBool() ? "app" : "other"; }
  void Fill(Payload& payload) { payload = Payload(Bytes(Byte())); }
  void Fill(IpAddress&) {}
  void Fill(frame::Hello& hello) { Fill(hello.application); }
  template <typename T>
  void Fill(std::optional<T>& field) {
    if (input_.ConsumeBool()) Fill(field.emplace());
  }

  FuzzedDataProvider& input_;
};

template <typename Variant>
Bytes Improvise(FuzzedDataProvider& input) {
  const uint8_t choice = input.ConsumeIntegral<uint8_t>();
  if (choice >= 240) return input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>());
  Bytes bytes;
  Improviser(input).AppendFrame<Variant>(bytes, choice);
  return bytes;
}

void PlayPeer(FuzzedDataProvider& input, Replica& replica) {
  const uint8_t choice = input.ConsumeIntegral<uint8_t>();
  const auto id = replica.associations.NextAfter({1'010'000u + choice / 8 % 8});
  if (!id || choice % 8 == 0) {
    replica.Open(choice < 200 ? "app" : "other", 100);
  } else if (choice % 8 == 1) {
    replica.Close(*id);
  } else if (choice % 8 == 2) {
    replica.Confirm(*id);
  } else {
    replica.Arrive(*id, "message");
  }
}

void AttackGateway(FuzzedDataProvider& input) {
  Instant now{1s};
  Gateway gateway;
  gateway.Serve(now, kLineage, {1});
  std::array<ConnectionId, 3> connections{gateway.Accept(now), gateway.Accept(now), gateway.Accept(now, "other")};
  for (int steps = 0; steps < 400 && input.remaining_bytes() > 0; ++steps) {
    const uint8_t choice = input.ConsumeIntegral<uint8_t>();
    ConnectionId& connection = connections[choice % connections.size()];
    if (choice < 150) {
      gateway.server.OnBytes(now, connection, Improvise<frame::FromLibrary>(input));
    } else if (choice < 190) {
      PlayPeer(input, *gateway.replica);
    } else if (choice < 240) {
      gateway.Turn(now += (choice - 190) * 5ms);
    } else if (choice < 250) {
      gateway.server.OnClosed(now, std::exchange(connection, gateway.Accept(now)));
    } else if (choice < 254) {
      gateway.Serve(now, kLineage, {2}, gateway.replica->log);
    } else {
      gateway.Retire(now, kLineage, {2}, gateway.replica->log, /*salvaged=*/choice == 255);
    }
  }
  Replica follower;
  follower.Replay(gateway.replica->log);
  HITLESS_ASSERT(follower.mailboxes == gateway.replica->mailboxes);
}

class EagerTransport : public client::Transport {
 public:
  void Dial(size_t endpoint) override { dialled[endpoint] = true; }
  void Write(size_t endpoint, ByteView) override { HITLESS_ASSERT(open[endpoint]); }
  void HangUp(size_t endpoint) override { dialled[endpoint] = open[endpoint] = false; }

  std::array<bool, 2> dialled{};
  std::array<bool, 2> open{};
};

void AttackLibrary(FuzzedDataProvider& input) {
  Instant now{1s};
  EagerTransport transport;
  SeededRandom random(1);
  client::Core core({.application = "app", .endpoints = {"a", "b"}, .auto_commit = input.ConsumeBool()}, transport,
                    random);
  for (std::vector<client::Event> events; input.remaining_bytes() > 0; events.clear()) {
    const uint8_t choice = input.ConsumeIntegral<uint8_t>();
    const size_t endpoint = choice % 2;
    const client::Outgoing outgoing{1'010'000u + choice % 8, AsBytes("message")};
    if (std::exchange(transport.dialled[endpoint], false)) {
      transport.open[endpoint] = true;
      core.OnConnected(now, endpoint);
    } else if (choice < 128 && transport.open[endpoint]) {
      core.OnBytes(now, endpoint, Improvise<frame::FromGateway>(input));
    } else if (choice < 176) {
      core.Flush(now += choice % 16 * 15ms);
    } else if (choice < 200) {
      core.Receive(events, choice % 8);
    } else if (choice < 224) {
      std::ignore = core.Send(outgoing);
    } else if (choice < 240) {
      std::ignore = core.Commit({&outgoing, choice / 8 % 2u}, outgoing.payload);
    } else if (choice < 248) {
      std::ignore = core.Close(outgoing.association, /*abort=*/true);
    } else if (std::exchange(transport.open[endpoint], false)) {
      core.OnClosed(now, endpoint);
    }
  }
}

}  // namespace
}  // namespace hitless::mailbox::testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? hitless::mailbox::testing::AttackGateway(input)
                      : hitless::mailbox::testing::AttackLibrary(input);
  return 0;
}
