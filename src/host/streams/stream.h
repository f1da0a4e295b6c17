#pragma once

#include <atomic>

#include "host/streams/carrier.h"
#include "host/streams/tls_session.h"
#include "host/system/mutex.h"

namespace hitless::host {

// An authenticated connection that never blocks: TLS over some carrier, or a bare Unix socket. What is sent gathers
// until it is written.
class Stream {
 public:
  Stream(std::unique_ptr<Carrier> carrier, std::unique_ptr<TlsSession> tls)
      : carrier_(std::move(carrier)), tls_(std::move(tls)) {}
  Stream(FileDescriptor socket, std::unique_ptr<TlsSession> tls)
      : Stream(std::make_unique<SocketCarrier>(std::move(socket)), std::move(tls)) {}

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
  size_t Unread() const { return drained_ ? 0 : carrier_->Unread(); }
  // The other end has gone or has broken the protocol. The last Read may still have returned bytes.
  bool ended() const { return ended_; }

  void Send(ByteView bytes);
  // Encrypts and writes a bounded amount. Returns false if the carrier did not take it all.
  bool Write();
  size_t backlog() const { return backlog_; }

  // While the stream is lent, only the thread that borrowed it calls Write. The owner goes on with everything else.
  void Lend() { lent_ = true; }
  bool lent() const { return lent_; }
  // The borrower's call. It fails while anything that is still wanted has not been written, unless only the owner
  // can learn when there is room for it.
  bool TryGiveBack();
  // The owner is done with it. What has been sent is written only until the socket is full.
  void Abandon() { abandoned_ = true; }

  Carrier& carrier() const { return *carrier_; }

 private:
  std::unique_ptr<Carrier> carrier_;
  std::unique_ptr<TlsSession> tls_;
  Mutex tls_mutex_;
  Mutex outgoing_mutex_;
  ByteQueue outgoing_;
  std::atomic<size_t> backlog_ = 0;
  std::atomic<bool> lent_ = false;
  std::atomic<bool> abandoned_ = false;

  // For whoever writes.
  ByteQueue taken_;       // from `outgoing_`
  size_t encrypted_ = 0;  // bytes that wait in the session, as the last write left it
  bool given_up_ = false;

  bool drained_ = true;
  bool ended_ = false;
};

}  // namespace hitless::host
