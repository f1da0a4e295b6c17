#include "support/scripted_peer.h"

#include <fmt/core.h>
#include <openssl/hmac.h>

#include "sctp/types/addresses.h"
#include "wire/print.h"

namespace hitless::sctp::testing {

using wire::ChunkType;
using wire::ParameterType;
using wire::Writer;

namespace {

constexpr size_t kSha1Size = 20;
constexpr size_t kAuthHeaderSize = 8;

Bytes KeyVector(const wire::Parameters& parameters) {
  Bytes vector;
  for (const ParameterType type : {ParameterType::kRandom, ParameterType::kChunkList, ParameterType::kHmacAlgorithms}) {
    if (const auto parameter = parameters.Find(type)) Append(vector, parameter->whole);
  }
  return vector;
}

}  // namespace

Config ListeningConfig() {
  return {.addresses = {{{kSideA}, {kSideB}}}, .listeners = {{.port = kServicePort, .application = "echo"}}};
}

Config ConfigForScripts() {
  Config config = ListeningConfig();
  config.probes_path_mtu = false;
  return config;
}

Script operator+(Script first, Script second) {
  return [=](Writer& writer) {
    first(writer);
    second(writer);
  };
}

Bytes ScriptedPeer::Build(VerificationTag packet_tag, const Script& chunks) const {
  Bytes packet;
  Writer writer = wire::BeginPacket(packet, {port, gateway_port, packet_tag});
  chunks(writer);
  wire::SealPacket(packet);
  return packet;
}

void ScriptedPeer::Post(const Script& chunks, Arrival arrival) {
  gateway_.Receive(route, Build(gateway_tag, chunks), arrival);
}

void ScriptedPeer::Send(const Script& chunks, Arrival arrival) { SendWithTag(gateway_tag, chunks, arrival); }

void ScriptedPeer::SendWithTag(VerificationTag packet_tag, const Script& chunks, Arrival arrival) {
  gateway_.Receive(route, Build(packet_tag, chunks), arrival);
  gateway_.Flush();
}

void ScriptedPeer::WriteKeyParameters(Writer& writer) const {
  Bytes demands = {0xc1, 0x80};
  Append(demands, demands_auth_of);
  writer.PutParameter(ParameterType::kRandom, Bytes(32, 7));
  writer.PutParameter(ParameterType::kChunkList, demands);
  writer.PutParameter(ParameterType::kHmacAlgorithms, Bytes{0, 1});
}

Script ScriptedPeer::Init(ChunkType type) const {
  return [=, this](Writer& writer) {
    writer.NestChunk(type, 0, [&] {
      wire::Init{tag, window, streams, streams, initial_tsn}.WriteFixedFields(writer);
      for (const IpAddress& address : other_addresses) wire::WriteAddress(writer, address);
      if (offers_asconf) {
        writer.PutParameter(ParameterType::kSupportedExtensions, Bytes{0xc1, 0x80, 0x0f});
        WriteKeyParameters(writer);
      }
      if (extra_parameters) extra_parameters(writer);
      if (type == ChunkType::kInitAck) writer.PutParameter(ParameterType::kStateCookie, AsBytes("biscuit"));
    });
  };
}

Script ScriptedPeer::CookieEcho() const { return Plain(ChunkType::kCookieEcho, cookie); }

Script ScriptedPeer::Data(uint32_t number, std::string text, wire::Data fields) const {
  fields.tsn = initial_tsn + (int64_t{number} - 1);
  return [=](Writer& writer) {
    wire::Data data = fields;
    data.payload = AsBytes(text);
    data.Write(writer);
  };
}

Script ScriptedPeer::Data(uint32_t number, std::string text) const {
  return Data(number, std::move(text), {.ssn = {static_cast<uint16_t>(number - 1)}});
}

Script ScriptedPeer::Sack(uint32_t cumulative, std::vector<wire::GapBlock> gaps) const {
  const wire::Sack sack{gateway_initial_tsn + (int64_t{cumulative} - 1), window, {gaps.begin(), gaps.end()}};
  return [=](Writer& writer) { sack.Write(writer); };
}

Script ScriptedPeer::Shutdown(uint32_t cumulative) const {
  return [shutdown = wire::Shutdown{gateway_initial_tsn + (int64_t{cumulative} - 1)}](Writer& writer) {
    shutdown.Write(writer);
  };
}

Script ScriptedPeer::Plain(ChunkType type, Bytes value, uint8_t flags) {
  return [=](Writer& writer) { writer.PutChunk(type, value, flags); };
}

Script ScriptedPeer::Heartbeat() { return Plain(ChunkType::kHeartbeat, {0, 1, 0, 8, 'p', 'i', 'n', 'g'}); }

Bytes ScriptedPeer::Sha1Hmac(ByteView bytes) const {
  Bytes parameters;
  Writer writer(parameters);
  WriteKeyParameters(writer);
  Bytes key = KeyVector(wire::Parameters::Parse(parameters).value());
  const bool ours_is_smaller = std::pair(key.size(), key) < std::pair(gateway_key_vector_.size(), gateway_key_vector_);
  key.insert(ours_is_smaller ? key.end() : key.begin(), gateway_key_vector_.begin(), gateway_key_vector_.end());
  Bytes hmac(kSha1Size);
  HMAC(EVP_sha1(), key.data(), static_cast<int>(key.size()), bytes.data(), bytes.size(), hmac.data(), nullptr);
  return hmac;
}

void ScriptedPeer::SendAuthenticated(const Script& chunks) {
  Bytes auth = {0, 0, 0, 1};
  auth.resize(auth.size() + kSha1Size);
  const Bytes blank = Build(gateway_tag, Plain(ChunkType::kAuth, auth) + chunks);
  const Bytes hmac = Sha1Hmac(ByteView(blank).subspan(wire::CommonHeader::kSize));
  std::copy_backward(hmac.begin(), hmac.end(), auth.end());
  Send(Plain(ChunkType::kAuth, auth) + chunks);
}

bool ScriptedPeer::IsAuthentic(const SentPacket& packet) const {
  const auto auth = wire::Packet::Parse(packet.bytes)->chunks.Find(ChunkType::kAuth);
  if (!auth) return false;
  Bytes covered(auth->whole.data(), packet.bytes.data() + packet.bytes.size());
  std::fill_n(covered.begin() + kAuthHeaderSize, kSha1Size, 0);
  return Sha1Hmac(covered) == Bytes(auth->whole.begin() + kAuthHeaderSize, auth->whole.end());
}

void ScriptedPeer::Learn(const wire::Init& init) {
  gateway_tag = init.initiate_tag;
  gateway_initial_tsn = init.initial_tsn;
  gateway_key_vector_ = KeyVector(init.parameters);
  if (const auto found = init.parameters.Find(ParameterType::kStateCookie)) {
    cookie.assign(found->value().begin(), found->value().end());
  }
}

std::string ScriptedPeer::Line(const wire::Chunk& chunk) const {
  const std::string printed = wire::PrintChunk(chunk);
  std::string line = printed.substr(0, printed.find('('));
  if (chunk.type() == ChunkType::kData) {
    line += fmt::format(" {}", wire::Data::Parse(chunk).value().tsn - gateway_initial_tsn + 1);
  } else if (chunk.type() == ChunkType::kShutdown) {
    line += fmt::format(" {}", wire::Shutdown::Parse(chunk).value().cumulative - initial_tsn + 1);
  } else if (chunk.type() == ChunkType::kSack) {
    const wire::Sack sack = wire::Sack::Parse(chunk).value();
    const int cumulative = sack.cumulative - initial_tsn + 1;
    line += fmt::format(" {}", cumulative);
    for (const wire::GapBlock gap : sack.gaps)
      line += fmt::format(" {}-{}", cumulative + gap.start, cumulative + gap.end);
    for (const wire::Tsn duplicate : sack.duplicates) line += fmt::format(" again {}", duplicate - initial_tsn + 1);
  } else if (chunk.type() == ChunkType::kAbort || chunk.type() == ChunkType::kError) {
    const wire::Causes causes = wire::Causes::Parse(chunk.value()).value();
    for (const wire::Cause cause : causes) line += fmt::format(" cause {}", static_cast<int>(cause.type()));
  }
  return line;
}

Lines ScriptedPeer::Take(std::optional<ChunkType> only) {
  taken = std::exchange(gateway_.sent, {});
  Lines lines;
  for (const SentPacket& sent : taken) {
    HITLESS_ASSERT(wire::HasValidChecksum(sent.bytes));
    const wire::Packet packet = wire::Packet::Parse(sent.bytes).value();
    for (const wire::Chunk chunk : packet.chunks) {
      if (chunk.type() == ChunkType::kInit || chunk.type() == ChunkType::kInitAck)
        Learn(wire::Init::Parse(chunk).value());
      if (!only || chunk.type() == *only) lines.push_back(Line(chunk));
    }
  }
  return lines;
}

const SentPacket& ScriptedPeer::LastPacketWith(ChunkType type) const {
  const auto found = std::find_if(taken.rbegin(), taken.rend(), [&](const SentPacket& sent) {
    return wire::Packet::Parse(sent.bytes)->chunks.Find(type);
  });
  HITLESS_ASSERT(found != taken.rend());
  return *found;
}

wire::Chunk ScriptedPeer::Last(ChunkType type) const {
  const wire::Packet packet = *wire::Packet::Parse(LastPacketWith(type).bytes);
  wire::Chunk last;
  for (const wire::Chunk chunk : packet.chunks) {
    if (chunk.type() == type) last = chunk;
  }
  return last;
}

AssociationId ScriptedPeer::Connect() {
  SendWithTag({}, Init());
  HITLESS_ASSERT(Take(ChunkType::kInitAck).size() == 1);
  Send(CookieEcho());
  HITLESS_ASSERT(!Take(ChunkType::kCookieAck).empty());
  return gateway_.inbox().ups.back().id;
}

void ScriptedPeer::AnswerEveryHeartbeat(const std::function<bool(const Route&)>& works) {
  for (SentPacket& packet : std::exchange(gateway_.sent, {})) {
    const auto heartbeat = wire::Packet::Parse(packet.bytes)->chunks.Find(wire::ChunkType::kHeartbeat);
    if (!heartbeat) {
      gateway_.sent.push_back(std::move(packet));
    } else if (works(packet.route)) {
      const Script answer =
          Plain(wire::ChunkType::kHeartbeatAck, {heartbeat->value().begin(), heartbeat->value().end()});
      const bool relayed = SideOf(gateway_.config, packet.route.local) != gateway_.config.side;
      gateway_.Receive(packet.route, Build(gateway_tag, answer), relayed ? Arrival::kRelayed : Arrival::kDirect);
    }
  }
  gateway_.Flush();
}

void ScriptedPeer::AnswerHeartbeat() {
  const ByteView info = Last(ChunkType::kHeartbeat).value();
  Send(Plain(ChunkType::kHeartbeatAck, {info.begin(), info.end()}));
}

}  // namespace hitless::sctp::testing
