#include "wire/print.h"

#include <fmt/core.h>

#include "wire/asconf.h"
#include "wire/data.h"
#include "wire/init.h"
#include "wire/packet.h"
#include "wire/sack.h"

namespace hitless::wire {
namespace {

constexpr std::pair<ChunkType, std::string_view> kNames[] = {
    {ChunkType::kData, "DATA"},
    {ChunkType::kInit, "INIT"},
    {ChunkType::kInitAck, "INIT-ACK"},
    {ChunkType::kSack, "SACK"},
    {ChunkType::kHeartbeat, "HEARTBEAT"},
    {ChunkType::kHeartbeatAck, "HEARTBEAT-ACK"},
    {ChunkType::kAbort, "ABORT"},
    {ChunkType::kShutdown, "SHUTDOWN"},
    {ChunkType::kShutdownAck, "SHUTDOWN-ACK"},
    {ChunkType::kError, "ERROR"},
    {ChunkType::kCookieEcho, "COOKIE-ECHO"},
    {ChunkType::kCookieAck, "COOKIE-ACK"},
    {ChunkType::kShutdownComplete, "SHUTDOWN-COMPLETE"},
    {ChunkType::kAuth, "AUTH"},
    {ChunkType::kAsconfAck, "ASCONF-ACK"},
    {ChunkType::kAsconf, "ASCONF"},
};

std::string Name(ChunkType type) {
  for (const auto& [known, name] : kNames) {
    if (known == type) return std::string(name);
  }
  return fmt::format("CHUNK-{}", static_cast<int>(type));
}

std::string Details(const Data& data) {
  return fmt::format("tsn={} stream={} ssn={} bytes={} {}{}{}{}", data.tsn.value, data.stream, data.ssn.value,
                     data.payload.size(), data.immediate ? 'I' : '-', data.unordered ? 'U' : '-',
                     data.beginning ? 'B' : '-', data.ending ? 'E' : '-');
}

std::string Details(const Init& init) {
  std::string text = fmt::format("tag={:08x} tsn={} window={} streams={}/{}", init.initiate_tag.value,
                                 init.initial_tsn.value, init.window, init.outbound_streams, init.inbound_streams);
  for (const Parameter parameter : init.parameters) {
    if (const auto address = ParseAddress(parameter)) text += " " + address->ToString();
  }
  return text;
}

std::string Details(const Sack& sack) {
  std::string text = fmt::format("cumulative={} window={}", sack.cumulative.value, sack.window);
  for (const GapBlock gap : sack.gaps) text += fmt::format(" {}-{}", gap.start, gap.end);
  for (const Tsn duplicate : sack.duplicates) text += fmt::format(" duplicate={}", duplicate.value);
  return text;
}

std::string Details(const Shutdown& shutdown) { return fmt::format("cumulative={}", shutdown.cumulative.value); }
std::string Details(const Auth& auth) { return fmt::format("key={} hmac={}", auth.key_id, auth.hmac_id); }
std::string Details(const Asconf& asconf) { return fmt::format("serial={}", asconf.serial.value); }

std::string Details(const Causes& causes) {
  std::string text;
  for (const Cause cause : causes) {
    text += fmt::format("{}cause={}", text.empty() ? "" : " ", static_cast<int>(cause.type()));
  }
  return text;
}

std::string Bracketed(const auto& parsed) { return "(" + (parsed ? Details(*parsed) : "malformed") + ")"; }

}  // namespace

std::string PrintChunk(const Chunk& chunk) {
  std::string name = Name(chunk.type());
  switch (chunk.type()) {
    case ChunkType::kData:
      return name + Bracketed(Data::Parse(chunk));
    case ChunkType::kInit:
    case ChunkType::kInitAck:
      return name + Bracketed(Init::Parse(chunk));
    case ChunkType::kSack:
      return name + Bracketed(Sack::Parse(chunk));
    case ChunkType::kShutdown:
      return name + Bracketed(Shutdown::Parse(chunk));
    case ChunkType::kAbort:
    case ChunkType::kError:
      return name + Bracketed(Causes::Parse(chunk.value()));
    case ChunkType::kAuth:
      return name + Bracketed(Auth::Parse(chunk));
    case ChunkType::kAsconf:
    case ChunkType::kAsconfAck:
      return name + Bracketed(Asconf::Parse(chunk));
    default:
      return name;
  }
}

std::string PrintPacket(ByteView bytes) {
  const auto packet = Packet::Parse(bytes);
  if (!packet) return fmt::format("malformed packet of {} bytes", bytes.size());
  const CommonHeader& header = packet->header;
  std::string text = fmt::format("{}>{} tag={:08x}", header.source_port, header.destination_port, header.tag.value);
  if (!HasValidChecksum(bytes)) text += " bad-checksum";
  for (const Chunk chunk : packet->chunks) text += " " + PrintChunk(chunk);
  return text;
}

}  // namespace hitless::wire
