#pragma once

#include "sctp/context/context.h"

namespace hitless::sctp {

// One packet of an association, with an AUTH chunk before the first chunk for which the peer demands one.
class PacketBuilder {
 public:
  // `path_mtu` is that of its path, if that is known to be less than the association's.
  PacketBuilder(const Control& control, Bytes& buffer, uint16_t path_mtu = 0);

  bool HasRoomFor(wire::ChunkType type, size_t size) const;
  // The caller writes exactly one chunk of that type.
  wire::Writer& WriterFor(wire::ChunkType type);
  ByteView Seal();

 private:
  bool NeedsAuthBefore(wire::ChunkType type) const;

  const Control& control_;
  Bytes& buffer_;
  wire::Writer writer_;
  size_t max_size_;
  size_t auth_offset_ = 0;  // zero while there is no AUTH chunk
};

// Packs an association's chunks into as few packets as their routes and the MTU allow (RFC 9260, 6.10).
// It sends the last one when it is destroyed. Only one may exist at a time.
class Bundler {
 public:
  Bundler(Context& context, const Control& control) : context_(context), control_(control) {}
  Bundler(const Bundler&) = delete;
  Bundler& operator=(const Bundler&) = delete;
  ~Bundler() noexcept(false) {
    if (packet_ && std::uncaught_exceptions() == 0) EndPacket();  // A fault may have left it half written.
  }

  // Makes room for a chunk of `size` bytes, which the caller then writes.
  wire::Writer& Add(const Route& route, wire::ChunkType type, size_t size, bool may_wait = false);

  void AddChunk(const Route& route, wire::ChunkType type, ByteView value = {});
  // An ERROR or an ABORT with one cause.
  void AddCause(const Route& route, wire::ChunkType type, wire::CauseCode code, ByteView information = {});

  bool HasRoomFor(wire::ChunkType type, size_t size) const { return !packet_ || packet_->HasRoomFor(type, size); }
  void EndPacket();
  // The chunks from here on reveal no fact of a later turn than that. With none, they may again.
  void SendWith(GateMark turn) {
    if (turn == with_) return;
    EndPacket();
    with_ = turn;
  }
  // The chunks from here on are round-trip samples, which a long wait spoils, if they go with such a turn.
  void BeginPerishable() {
    EndPacket();
    perishable_ = true;
  }

 private:
  Context& context_;
  const Control& control_;
  Route route_;
  std::optional<PacketBuilder> packet_;
  GateMark with_;
  bool may_wait_ = false;  // every chunk of that packet
  bool perishable_ = false;
};

}  // namespace hitless::sctp
