// Both ends of the application protocol. The input is a script: forged frames or noise for either end, something that a
// peer or the application does, the passing of time, or a change of role. Whatever the bytes, neither end may crash,
// and the gateway's log must replay to an equal store.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/assert.h"
#include "core/core.h"
#include "gateway.h"

namespace hitless::mailbox::testing {
namespace {

// Decodes as a frame's fields do, but small numbers are likely, so that frames often fit the state.
class Improviser {
 public:
  explicit Improviser(FuzzedDataProvider& input) : input_(input) {}
  void operator()(auto&&... fields) { (Fill(fields), ...); }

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
  void Fill(ByteView& bytes) {
    static constexpr std::array<uint8_t, UINT8_MAX> kZeros{};
    bytes = ByteView(kZeros).first(Byte());
  }
  void Fill(IpAddress&) {}
  void Fill(Instant& instant) { instant = Instant(Duration(input_.ConsumeIntegral<int64_t>())); }
  void Fill(Duration& duration) { duration = Duration(input_.ConsumeIntegral<int64_t>()); }
  void Fill(frame::Hello& hello) { Fill(hello.application); }
  template <size_t kSize>
  void Fill(std::array<uint8_t, kSize>& bytes) {
    bytes.fill(Byte());
  }
  template <typename T>
  void Fill(Appended<T>& appended) {
    Fill(appended.field);
  }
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

void PlayPeer(FuzzedDataProvider& input, Gateway& gateway) {
  Replica& replica = *gateway.replica;
  const uint8_t choice = input.ConsumeIntegral<uint8_t>();
  const auto id = replica.associations.NextAfter({1'010'000u + choice / 8 % 8});
  if (!id || choice % 8 == 0) {
    replica.Open(choice < 200 ? "app" : "other", 100);
  } else if (choice % 8 == 1) {
    gateway.End(*id);
  } else if (choice % 8 == 2) {
    replica.Confirm(*id);
  } else {
    replica.Arrive(*id, "message");
  }
}

// A real library and a real gateway, with a vandal between them. Left to find the handshake by chance, the fuzzer
// reached no delivery in ten minutes.
class Scene : client::Transport {
 public:
  explicit Scene(FuzzedDataProvider& input)
      : input_(input),
        core_({.application = "app", .endpoints = {"gateway"}, .auto_commit = input.ConsumeBool(), .pair = "site"},
              *this, random_) {
    gateway_.Serve(now_, lineage_, epoch_);
    gateway_.replica->Arrive(gateway_.replica->Open(), "message");
    stranger_ = gateway_.Accept();
    for (int round = 0; round < 5; ++round) Pass(100ms);
    core_.Receive(events_, 1);
    HITLESS_ASSERT(events_.at(0).As<client::Resumed>());
  }

  void Step() {
    const uint8_t choice = input_.ConsumeIntegral<uint8_t>();
    if (choice < 40) return Pass(choice % 8 * 15ms);
    if (choice < 80) return gateway_.serving() ? PlayPeer(input_, gateway_) : void();
    if (choice < 130) return PlayApplication(choice);
    if (choice < 160) return gateway_.server.OnBytes(now_, stranger_, Improvise<frame::FromLibrary>(input_));
    if (choice < 164) return gateway_.server.OnClosed(std::exchange(stranger_, gateway_.Accept()));
    if (choice < 172) return ChangeRole(choice);
    if (!connection_) return;
    if (choice < 214) return gateway_.server.OnBytes(now_, *connection_, Improvise<frame::FromLibrary>(input_));
    core_.OnBytes(now_, 0, Improvise<frame::FromGateway>(input_));
  }

  void CheckLog() const {
    Replica follower;
    follower.Replay(gateway_.replica->log);
    HITLESS_ASSERT(follower.mailboxes == gateway_.replica->mailboxes);
  }

 private:
  void Dial(size_t) override { dialling_ = true; }
  void Write(size_t, ByteView bytes) override { gateway_.server.OnBytes(now_, connection_.value(), bytes); }
  void HangUp(size_t) override {
    dialling_ = false;
    if (connection_) gateway_.server.OnClosed(*std::exchange(connection_, std::nullopt));
  }

  void Pass(Duration time) {
    core_.Flush(now_ += time);
    gateway_.Turn(now_);
    if (std::exchange(dialling_, false)) {
      connection_ = gateway_.Accept();
      core_.OnConnected(now_, 0);
    }
    if (connection_) core_.OnBytes(now_, 0, std::exchange(gateway_.pipes[*connection_].to_client, {}));
    if (!connection_ || !gateway_.pipes[*connection_].closed) return;
    connection_.reset();
    core_.OnClosed(now_, 0);
  }

  void PlayApplication(uint8_t choice) {
    const client::Outgoing outgoing{1'010'001u + choice / 5 % 3, AsBytes("message")};
    if (choice % 5 == 0) core_.Receive(events_, choice % 8);
    if (choice % 5 == 1) std::ignore = core_.Send(outgoing);
    if (choice % 5 == 2) std::ignore = core_.Commit({&outgoing, 1}, outgoing.payload);
    if (choice % 5 == 3) std::ignore = core_.Commit({}, std::nullopt);
    if (choice % 5 == 4) std::ignore = core_.Close(outgoing.association, /*abort=*/choice % 2 == 0);
  }

  void ChangeRole(uint8_t choice) {
    constexpr Epoch kLastEpoch{4};  // Each replays the log, which is slow.
    if (epoch_ == kLastEpoch) return;
    epoch_ = epoch_.next();
    const Bytes log = gateway_.replica->log;
    if (choice % 4 == 0) return gateway_.Serve(now_, lineage_, epoch_, log);
    if (choice % 4 > 1) gateway_.Spool(now_, lineage_, {epoch_.value - 1}, log, /*exact=*/choice % 4 == 2);
    gateway_.Serve(now_, lineage_ = {lineage_.cluster_id, epoch_}, epoch_);
  }

  FuzzedDataProvider& input_;
  Instant now_{1s};
  Epoch epoch_{1};
  Lineage lineage_{1, epoch_};
  Gateway gateway_;
  SeededRandom random_{1};
  client::Core core_;
  std::vector<client::Event> events_;
  bool dialling_ = false;
  std::optional<ConnectionId> connection_;
  ConnectionId stranger_;
};

}  // namespace
}  // namespace hitless::mailbox::testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  hitless::mailbox::testing::Scene scene(input);
  for (int steps = 0; steps < 200 && input.remaining_bytes() > 0; ++steps) scene.Step();
  scene.CheckLog();
  return 0;
}
