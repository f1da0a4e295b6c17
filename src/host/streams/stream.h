#pragma once

#include <atomic>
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
// The cipher and the carrier belong to one thread at a time: the owner, or one that has borrowed the stream. While it
// is lent, the two share only a queue of plain bytes in each direction. What an application sends is decoded
// together with its decryption, and is queued as frames.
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

  // For the owner.

  // Reads once. The result lies in `scratch`, and may be empty. What is beyond `most`
  // is the *remainder*, which the next calls return first. No descriptor shows it.
  ByteView Read(Scratch& scratch, size_t most = SIZE_MAX);
  // Before the first read, this makes ReadFrames take the place of Read.
  void DecodeFrames() { frame_reader_.emplace(); }
  bool decodes_frames() const { return frame_reader_.has_value(); }
  // Returns how many bytes Read would, and appends the frames that those complete.
  size_t ReadFrames(Scratch& scratch, size_t most, std::vector<mailbox::ReadFrame>& frames);
  bool has_remainder() const { return remainder() > 0; }
  bool drained() const { return drained_ && !has_remainder(); }  // as of the last Read
  size_t Unread() const;
  // Read has more to give, though no descriptor may be readable.
  bool holds_unread() const { return !lent() && carrier_->holds_unread(); }
  // The other end has gone or has broken the protocol. The last Read may still have returned bytes.
  bool ended() const { return ended_ && !has_remainder(); }
  void Send(ByteView bytes) { Queue(bytes); }
  void Send(const SharedBytes& bytes) { Queue(bytes); }
  void Send(std::unique_ptr<DeferredBytes> bytes);
  // Destroys those that the borrower has made, or else makes and destroys them all.
  void ReleaseDeferred();
  void FinishDeferred();
  size_t backlog() const { return backlog_; }
  transport::Quality quality() const;

  // From now on the owner watches bell() in place of the carrier's descriptors. Fails for lack of a descriptor.
  [[nodiscard]] bool Lend();
  // Asks for it back. The bell rings when it is.
  void Reclaim();
  bool lent() const { return custody_ != Custody::kOwner; }
  int bell() const { return bell_.get(); }
  // Whether the borrower must be woken, for something that the owner has done since the last call.
  bool PollNews() { return std::exchange(has_news_, false); }
  // The owner is done with it. What has been sent is written only until the socket is full.
  void Abandon() {
    FinishDeferred();
    custody_ = Custody::kAbandoned;
  }

  // For whoever has the carrier.

  // Encrypts and writes about `most` bytes at most. Returns false if the carrier did not take them all.
  bool Write(size_t most);
  bool failed() const { return failed_; }  // to write
  Carrier& carrier() const { return *carrier_; }

  // For the borrower.

  // Decrypts about `most` bytes at most, for the owner to read. Returns false if it has drained the carrier.
  bool ReadAhead(Scratch& scratch, size_t most);
  bool wants_input() const { return !ended_ahead_ && incoming_size_ < kMostReadAhead; }
  // Ends the loan if the owner has asked for that. `full` is whether the last Write failed.
  bool TryGiveBack(bool full);

 private:
  enum class Custody : uint8_t { kOwner, kBorrower, kReclaimed, kAbandoned };

  struct Deferred {
    std::unique_ptr<DeferredBytes> bytes;
    uint8_t* place;  // that is kept for them in `outgoing_`
  };

  static constexpr size_t kMostReadAhead = 512 * kKiB;

  size_t remainder() const { return remainder_.size() + (fetched_ - handed_out_); }
  size_t FetchFrames(Scratch& scratch);
  void PutIncoming(ByteView bytes);
  void NoteTaken(size_t size);
  ByteView ReadAnew(Scratch& scratch);
  Carrier::Received Decrypt(Scratch& scratch);
  ByteView TakeIncoming(Scratch& scratch);
  void Queue(const auto& bytes) {
    const std::lock_guard lock(outgoing_mutex_);
    Append(outgoing_, bytes);
    backlog_ += bytes.size();
    has_news_ = true;
  }
  void MakeDeferred();
  void EncryptSlice();
  bool WriteSlice();

  // With the carrier.
  std::unique_ptr<Carrier> carrier_;
  std::unique_ptr<TlsSession> tls_;
  SharedBytes taken_;     // from `outgoing_`
  size_t encrypted_ = 0;  // bytes that wait in the session, as the last write left it
  bool failed_ = false;
  std::optional<mailbox::FrameReader> frame_reader_;
  std::vector<mailbox::ReadFrame> just_decoded_;

  // Shared. Each queue has a lock of its own, which is held for one copy.
  alignas(kCacheLine) Mutex outgoing_mutex_;
  SharedBytes outgoing_;
  std::vector<Deferred> to_make_;
  std::vector<Deferred> made_;
  std::atomic<size_t> backlog_ = 0;
  alignas(kCacheLine) Mutex making_mutex_;  // It is taken before the other.
  std::vector<Deferred> making_;
  alignas(kCacheLine) mutable Mutex incoming_mutex_;
  ByteQueue incoming_;
  std::vector<mailbox::ReadFrame> incoming_frames_;
  std::atomic<size_t> incoming_size_ = 0;  // of either, in bytes as they came
  std::atomic<size_t> left_in_carrier_ = 0;
  std::atomic<bool> ended_ahead_ = false;  // behind `incoming_`
  std::atomic<bool> rings_ = false;
  transport::Quality quality_;
  FileDescriptor bell_;
  std::atomic<Custody> custody_ = Custody::kOwner;

  // The owner's.
  alignas(kCacheLine) bool drained_ = true;
  bool ended_ = false;
  bool has_news_ = false;
  uint64_t rings_to_clear_ = 0;  // A ring may reach the bell after its bytes have been read.
  size_t deferred_ = 0;          // and not destroyed yet
  ByteQueue remainder_;
  std::deque<mailbox::ReadFrame> fetched_frames_;
  uint64_t fetched_ = 0;  // These two count the bytes of frames, ever.
  uint64_t handed_out_ = 0;
};

}  // namespace hitless::host
