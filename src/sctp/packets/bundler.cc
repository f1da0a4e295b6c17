#include "sctp/packets/bundler.h"

#include "sctp/packets/authentication.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

// An association that names no address of this machine's has nothing to try.
bool IsUntried(const Config& config, const Control& control, const IpAddress& remote) {
  const std::optional<size_t> destination = control.addresses.IndexOf(remote);
  const unsigned reached_from = destination ? control.addresses.list[*destination].reached_from : 0;
  if (reached_from + 1 == 1U << control.local_addresses.size()) return false;  // It has answered them all.
  unsigned own = 0;
  for (size_t local = 0; local < control.local_addresses.size(); ++local)
    own |= unsigned{SideOf(config, control.local_addresses[local]) == config.side} << local;
  return own != 0 && (own & reached_from) == 0;
}

}  // namespace

PacketBuilder::PacketBuilder(const Control& control, Bytes& buffer, uint16_t path_mtu)
    : control_(control),
      buffer_(buffer),
      writer_(wire::BeginPacket(buffer,
                                {control.identity.local_port, control.identity.peer_port, control.identity.peer_tag})),
      max_size_(PacketSizeFor(path_mtu == 0 ? control.path_mtu() : std::min(path_mtu, control.group.path_mtu))) {}

bool PacketBuilder::NeedsAuthBefore(wire::ChunkType type) const {
  return auth_offset_ == 0 && PeerDemandsAuth(control_.authentication, type);
}

bool PacketBuilder::HasRoomFor(wire::ChunkType type, size_t size) const {
  if (NeedsAuthBefore(type)) size += AuthChunkSize(control_.authentication);
  return writer_.size() + size <= max_size_;
}

wire::Writer& PacketBuilder::WriterFor(wire::ChunkType type) {
  if (NeedsAuthBefore(type)) {
    auth_offset_ = writer_.size();
    WriteBlankAuth(writer_, control_.authentication);
  }
  return writer_;
}

ByteView PacketBuilder::Seal() {
  if (auth_offset_ != 0) {
    writer_.Pad();
    Sign(control_.authentication, std::span(buffer_).subspan(auth_offset_));
  }
  return wire::SealPacket(buffer_);
}

wire::Writer& Bundler::Add(const Route& route, wire::ChunkType type, size_t size, bool may_wait) {
  if (route != route_ || !HasRoomFor(type, size)) EndPacket();
  may_wait_ = may_wait && (may_wait_ || !packet_);
  if (!packet_) {
    route_ = route;
    // Fragments stay small for good, but a path that is mended takes full packets of them.
    const bool is_mended = control_.lowered_mtu != 0 && context_.common.path_mtus.IsKnownToBeSound(route);
    packet_.emplace(control_, context_.packet,
                    is_mended ? control_.group.path_mtu : context_.common.path_mtus.LimitOf(route));
  }
  return packet_->WriterFor(type);
}

void Bundler::AddChunk(const Route& route, wire::ChunkType type, ByteView value) {
  Add(route, type, wire::kTlvHeaderSize + value.size()).PutChunk(type, value);
}

void Bundler::AddCause(const Route& route, wire::ChunkType type, wire::CauseCode code, ByteView information) {
  wire::Writer& writer = Add(route, type, 2 * wire::kTlvHeaderSize + information.size());
  writer.NestChunk(type, 0, [&] { writer.PutCause(code, information); });
}

void Bundler::EndPacket() {
  if (!packet_) return;
  const ByteView sealed = packet_->Seal();
  // A chunk keeps its size once it has a TSN, whatever becomes of its path (RFC 9260, 7.3).
  const uint16_t limit = context_.common.path_mtus.LimitOf(route_);
  const bool fits = limit == 0 || sealed.size() <= PacketSizeFor(limit);
  context_.Send(route_, sealed, may_wait_, control_.group.dscp, with_, perishable_,
                IsUntried(context_.config, control_, route_.remote), fits ? 0 : limit);
  packet_.reset();
}

}  // namespace hitless::sctp
