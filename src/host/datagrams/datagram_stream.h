#pragma once

#include "host/datagrams/packet_cipher.h"
#include "host/streams/stream.h"

namespace hitless::host {

// The link over UDP. A TLS connection has authenticated the mate and yields this session's keys. It then carries
// nothing, but stays open, so that the end of either process is still noticed at once.
class DatagramStream final : public Stream {
 public:
  // The accepting end uses UDP `port`, and the dialler the number of its TCP port. Null if that is taken.
  static std::shared_ptr<Stream> Open(FileDescriptor lifeline, const TlsSession& tls, bool dialled, uint16_t port);

  DatagramStream(FileDescriptor socket, FileDescriptor lifeline, const Key& out, const Key& in, size_t datagram_size);

  ByteView Read(Scratch& scratch) override;
  void Send(ByteView bytes) override { channel_.Send(bytes); }
  void Flush() override;
  size_t backlog() const override { return channel_.backlog(); }
  bool wants_writable() const override { return false; }
  Instant deadline() const override { return channel_.deadline(); }
  int lifeline() const override { return lifeline_.get(); }

 private:
  void Write(size_t size);

  FileDescriptor lifeline_;
  PacketCipher out_;
  PacketCipher in_;
  const size_t datagram_size_;
  ReliableChannel channel_;
  Bytes wire_ = Bytes(64 * kKiB);
  Bytes in_order_;
};

}  // namespace hitless::host
