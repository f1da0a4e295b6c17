// Plays a hostile peer, an application and the passing of time against an association, with takeovers in between.
// Checksums, tags and HMACs are made right and numbers are kept near the live ones, so that input gets past the door.
// Every fact must fit the standby's store, every packet must be well formed, and a bystander must come to no harm.

#include <fuzzer/FuzzedDataProvider.h>

#include "support/scripted_peer.h"

namespace hitless::sctp::testing {
namespace {

using wire::ChunkType;

Config SmallConfig() {
  Config config = ListeningConfig();
  config.listeners[0].group = {.heartbeat_interval = 1h, .path_mtu = 600, .receive_window = 4000};
  return config;
}

class Game {
 public:
  explicit Game(FuzzedDataProvider& input) : input_(input) {
    bystander_.port = 1;
    bystander_.Connect();
    peer_.offers_asconf = true;
    peer_.other_addresses = {kPeerSecond};
    if (!input_.ConsumeBool()) {
      peer_.Connect();
      return;
    }
    gateway_.config.dials = {{.addresses = {kPeer}, .port = peer_.port, .local_port = kServicePort}};
    gateway_.Flush();
    peer_.Take();
  }

  void Play() {
    for (int moves = 0; moves < 200 && input_.remaining_bytes() > 0; ++moves) {
      input_.ConsumeBool() ? MovePeer() : MoveGateway();
      peer_.Take();
      for (const SentPacket& packet : peer_.taken) {
        if (const auto heartbeat = wire::Packet::Parse(packet.bytes)->chunks.Find(ChunkType::kHeartbeat)) {
          heartbeat_.assign(heartbeat->value().begin(), heartbeat->value().end());
        }
      }
    }
    HITLESS_ASSERT(gateway_.store() == gateway_.standby_store());
    bystander_.Send(bystander_.Data(1, "still here"));
    HITLESS_ASSERT(gateway_.inbox().texts().back() == "still here");
  }

 private:
  uint8_t UpTo(uint8_t most) { return input_.ConsumeIntegralInRange<uint8_t>(0, most); }
  Bytes AnyBytes() { return input_.ConsumeBytes<uint8_t>(UpTo(100)); }
  IpAddress AnyAddress() { return input_.PickValueInArray({kPeer, kPeerSecond, Ip("0.0.0.0"), Ip("2001:db8::1")}); }

  Script Data() {
    const uint8_t bits = UpTo(255);
    const wire::Data fields{.stream = UpTo(4),
                            .ssn = {UpTo(8)},
                            .beginning = (bits & 1) == 0,
                            .ending = (bits & 2) == 0,
                            .unordered = (bits & 4) != 0};
    return peer_.Data(UpTo(40), std::string(bits / 8 * 18, 'x'), fields);
  }

  Script Sack() {
    std::vector<wire::GapBlock> gaps(UpTo(3));
    for (wire::GapBlock& gap : gaps) gap = {UpTo(20), UpTo(20)};
    peer_.window = UpTo(40) * 200;
    return peer_.Sack(UpTo(30), gaps);
  }

  Script Asconf() {
    Bytes value;
    wire::Writer writer(value);
    const bool is_request = input_.ConsumeBool();
    writer.Put32((is_request ? peer_.initial_tsn : peer_.gateway_initial_tsn).value + UpTo(4));
    wire::WriteAddress(writer, kPeer);
    for (int left = UpTo(4); left > 0; --left) {
      writer.NestParameter(wire::ParameterType{static_cast<uint16_t>(0xc001 + UpTo(5))}, [&] {
        writer.Put32(0);
        wire::WriteAddress(writer, AnyAddress());
      });
    }
    return ScriptedPeer::Plain(is_request ? ChunkType::kAsconf : ChunkType::kAsconfAck, value);
  }

  Script AnyChunk() {
    switch (UpTo(8)) {
      case 0:
      case 1:
        return Data();
      case 2:
        return Sack();
      case 3:
        return Asconf();
      case 4:
        return peer_.Shutdown(UpTo(30));
      case 5:
        return ScriptedPeer::Plain(ChunkType::kHeartbeatAck, heartbeat_);
      case 6:
        return peer_.CookieEcho();
      case 7:
        return peer_.Init(ChunkType::kInitAck);
      default:
        return ScriptedPeer::Plain(ChunkType{UpTo(255)}, AnyBytes(), UpTo(15));
    }
  }

  void MovePeer() {
    peer_.route = {UpTo(1) ? kSideB : kSideA, AnyAddress(), static_cast<uint16_t>(9899 + UpTo(1))};
    const uint8_t kind = UpTo(5);
    if (kind == 5) {
      peer_.tag = {0x11111111u + UpTo(1)};
      return peer_.SendWithTag({}, peer_.Init());
    }
    Script chunks = AnyChunk();
    for (int more = UpTo(3); more > 0; --more) chunks = chunks + AnyChunk();
    if (kind == 4) return peer_.SendWithTag(peer_.tag, chunks);
    if (kind == 3) return peer_.SendAuthenticated(chunks);
    kind == 2 ? peer_.Post(chunks, Arrival{UpTo(3)}) : peer_.Send(chunks);
  }

  void MoveGateway() {
    const AssociationId id = gateway_.inbox().ups.back().id;
    const auto sending = gateway_.inbox().ups.size() > 1 ? gateway_.store().SendingOf(id) : std::nullopt;
    const uint8_t kind = UpTo(7);
    if (kind <= 2 && sending && sending->open) gateway_.Send(id, {Payload(Bytes(1 + 20 * UpTo(200)))});
    if (kind == 3) gateway_.Advance(UpTo(255) * 20ms);
    if (kind == 4) gateway_.HandOver();
    if (kind == 5) input_.ConsumeBool() ? gateway_.StopReading() : gateway_.ResumeReading();
    if (kind == 6 && sending) UpTo(3) == 3 ? gateway_.engine().Abort(id) : gateway_.engine().Shutdown(id);
    gateway_.Flush();
  }

  FuzzedDataProvider& input_;
  Gateway gateway_{SmallConfig()};
  ScriptedPeer peer_{gateway_};
  ScriptedPeer bystander_{gateway_};
  Bytes heartbeat_;
};

}  // namespace
}  // namespace hitless::sctp::testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  hitless::sctp::testing::Game(input).Play();
  return 0;
}
