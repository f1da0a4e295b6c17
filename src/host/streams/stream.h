#pragma once

#include <atomic>

#include "host/streams/tls_session.h"
#include "host/system/file_descriptor.h"
#include "host/system/mutex.h"

namespace hitless::host {

// An authenticated connection that never blocks: TLS over TCP, or a Unix socket. What is sent gathers until it is
// written.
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

  void Send(ByteView bytes) { outgoing_.Push(bytes); }
  // Returns false if the last write is not over. Otherwise Write must follow, once.
  bool BeginWrite();
  // Encrypts and writes a bounded amount, with one system call. This alone may be left to another thread.
  void Write();
  size_t backlog() const { return outgoing_.size() + unwritten_; }

  int descriptor() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  Mutex tls_mutex_;
  ByteQueue outgoing_;
  ByteQueue taken_;            // from `outgoing_`, for the writer
  size_t encrypted_size_ = 0;  // as the last write left it
  std::atomic<size_t> unwritten_ = 0;
  std::atomic<bool> writing_ = false;
  bool drained_ = true;
  bool ended_ = false;
};

}  // namespace hitless::host
