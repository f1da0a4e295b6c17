#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/deferred_bytes.h"
#include "base/shared_bytes.h"
#include "host/streams/carrier.h"
#include "host/streams/tls_session.h"
#include "host/system/mutex.h"
#include "mailbox/frame_reader.h"

namespace hitless::host {

// An authenticated connection that never blocks: TLS over some carrier, or a bare Unix socket. What is sent gathers
// until it is written.
//
// The cipher and the carrier belong to one thread at a time, which need not be the owner's. The two share only a queue
// of plain bytes in each direction. What an application sends is decoded together with its decryption, and is queued
// as frames.
class Stream {
 public:
  Stream(std::unique_ptr<Carrier> carrier, std::unique_ptr<TlsSession> tls)
      : carrier_(std::move(carrier)), tls_(std::move(tls)) {}
  Stream(FileDescriptor socket, std::unique_ptr<TlsSession> tls)
      : Stream(std::make_unique<SocketCarrier>(std::move(socket)), std::move(tls)) {}

  // What is encrypted and written at once. It is still in the cache when the kernel copies it, and the other end can
  // begin on it meanwhile. With all its headers it fits into two batches of the link's datagrams.
  static constexpr size_t kSliceSize = 7 * TlsSession::kMaxPlainInRecord;

  // Space that all the streams of a thread share.
  class Scratch {
   public:
    static constexpr size_t kMaxRead = 32 * kKiB;  // a slice of work, for the loop

   private:
    friend class Stream;
    std::array<uint8_t, 4 * kMaxRead> received_;
    ByteBuffer plain_;
  };

  // For the owner.

  // Takes from what has been read ahead. The result lies in `scratch`, and may be empty.
  ByteView Read(Scratch& scratch, size_t most = SIZE_MAX);
  // Before the first read, this makes ReadFrames take the place of Read.
  void DecodeFrames() { frame_reader_.emplace(); }
  bool decodes_frames() const { return frame_reader_.has_value(); }
  // Returns how many bytes Read would, and appends the frames that those complete.
  size_t ReadFrames(size_t most, std::vector<mailbox::ReadFrame>& frames);
  bool has_read_ahead() const { return incoming_size_ > 0; }
  size_t unread() const { return incoming_size_ + left_in_carrier_; }  // as of the last ReadAhead
  // The other end has gone or has broken the protocol, and all that it said before has been read.
  bool ended() const { return ended_ahead_ && !has_read_ahead(); }
  void Send(ByteView bytes) { Queue(bytes); }
  void Send(const SharedBytes& bytes) { Queue(bytes); }
  void Send(std::unique_ptr<DeferredBytes> bytes);
  // When it returns, all those have been made and destroyed, by this thread or by the other.
  void FinishDeferred();
  size_t backlog() const { return backlog_; }
  transport::Quality quality() const;  // as of the last NoteQuality

  // For whoever has the carrier.

  // Decrypts one slice at least, and about `most` bytes at most, for the owner to read. Returns whether there is news.
  bool ReadAhead(Scratch& scratch, size_t most);
  bool wants_input() const { return !ended_ahead_ && incoming_size_ < (frame_reader_ ? kMostFramesAhead : kMostAhead); }
  bool has_left_input() const { return left_in_carrier_ > 0; }
  void NoteQuality();
  // Encrypts and writes about `most` bytes at most. Returns false if the carrier did not take them all.
  bool Write(size_t most);
  Carrier& carrier() const { return *carrier_; }

 private:
  struct Output {
    SharedBytes bytes;
    std::unique_ptr<DeferredBytes> then;
  };

  static constexpr size_t kMostFramesAhead = 512 * kKiB;
  // The link's acknowledgements come among its data, so a link that is not read stops sending too. This is about the
  // most that a primary lets a standby lack at the peak.
  static constexpr size_t kMostAhead = 16 * kMiB;

  void PutIncoming(ByteView bytes);
  Carrier::Received Decrypt(Scratch& scratch, size_t most);
  void Queue(const auto& bytes) {
    const std::lock_guard lock(outgoing_mutex_);
    Append(written_, bytes);
    backlog_ += bytes.size();
  }
  void TakeOutgoing();
  void GatherSlice(ByteBuffer& slice);
  size_t Offer(ByteView bytes);
  bool WriteSlice();

  // With the carrier.
  std::unique_ptr<Carrier> carrier_;
  std::unique_ptr<TlsSession> tls_;
  SharedBytes refused_;  // by the carrier, and already encrypted
  std::optional<mailbox::FrameReader> frame_reader_;
  std::vector<mailbox::ReadFrame> just_decoded_;

  // Shared. Each queue has a lock of its own, which is held for one copy.
  alignas(kCacheLine) Mutex outgoing_mutex_;
  SharedBytes written_;  // by the owner, behind all of `outgoing_`
  std::deque<Output> outgoing_;
  std::atomic<size_t> backlog_ = 0;
  alignas(kCacheLine) Mutex
      taken_mutex_;           // It is taken before the other. The owner needs it only to finish deferred bytes.
  std::deque<Output> taken_;  // from those two
  alignas(kCacheLine) mutable Mutex incoming_mutex_;
  SharedBytes incoming_;
  std::vector<mailbox::ReadFrame> incoming_frames_;
  std::atomic<size_t> incoming_size_ = 0;  // of either, in bytes as they came
  std::atomic<size_t> left_in_carrier_ = 0;
  std::atomic<bool> ended_ahead_ = false;  // behind `incoming_`
  transport::Quality quality_;

  // The owner's.
  alignas(kCacheLine) std::deque<mailbox::ReadFrame> fetched_frames_;
  uint64_t handed_out_ = 0;  // the bytes of frames, ever
};

}  // namespace hitless::host
