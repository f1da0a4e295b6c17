#pragma once

#include "host/streams/tls_session.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// An authenticated connection that never blocks: TLS over TCP, or a Unix socket. What is sent gathers until Flush.
class Stream {
 public:
  Stream(FileDescriptor socket, std::unique_ptr<TlsSession> tls) : socket_(std::move(socket)), tls_(std::move(tls)) {}

  // Space that all the streams of a thread share.
  class Scratch {
   public:
    static constexpr size_t kMaxRead = 32 * kKiB;  // a slice of work, for the loop

   private:
    friend class Stream;
    std::array<uint8_t, kMaxRead> received_;
    std::array<uint8_t, kMaxRead + TlsSession::kMaxRecordSize> plain_;
  };

  // Reads once. The result lies in `scratch`, and may be empty.
  ByteView Read(Scratch& scratch);
  bool drained() const { return drained_; }  // as of the last Read
  // The other end has gone or has broken the protocol. The last Read may still have returned bytes.
  bool ended() const { return ended_; }

  void Send(ByteView bytes);
  // Writes once, a bounded amount.
  void Flush();
  size_t backlog() const { return outgoing_.size() + (tls_ ? tls_->encrypted().size() : 0); }

  int descriptor() const { return socket_.get(); }

 private:
  void EncryptSome();

  FileDescriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  ByteQueue outgoing_;
  bool drained_ = true;
  bool ended_ = false;
};

}  // namespace hitless::host
