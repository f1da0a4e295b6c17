#pragma once

#include <poll.h>

#include <functional>
#include <thread>
#include <vector>

#include "host/streams/stream.h"
#include "host/system/clock.h"

namespace hitless::host {

// The thread that does the encryption and the system calls of busy streams, in both directions. Their bytes then flow
// at the network's pace, and cost the loop one copy.
class StreamThread {
 public:
  // Does a little work that is not the streams', if there is any, and says whether there was.
  using SpareWork = std::function<bool()>;

  explicit StreamThread(SpareWork spare_work = {}, const char* name = "streams");
  ~StreamThread();

  // It must have been lent. An urgent one is served before the others in each round.
  void Take(std::shared_ptr<Stream> stream, bool urgent);
  void Wake();
  // How long ago it was woken, if it has not begun a round since.
  Duration Lateness(Instant now) const { return now - std::min(woken_at_.load(), now); }
  // It has had a stream for a long time, and has not even looked at it. For the loop's thread.
  bool Hangs(Instant now);

 private:
  struct Loan {
    std::shared_ptr<Stream> stream;
    bool urgent = false;
    bool readable = true;
    bool lifeline_readable = false;
    bool full = false;
  };

  void Run();
  void AdmitArrivals();
  // Returns whether the loan has ended.
  bool Serve(Loan& loan);
  void Wait(bool briefly);

  const SpareWork spare_work_;
  FileDescriptor wake_;
  Mutex mutex_;
  std::vector<Loan> arrivals_;
  std::atomic<size_t> lent_ = 0;
  std::atomic<uint64_t> rounds_ = 0;
  std::atomic<Instant> woken_at_ = kNever;
  std::atomic<bool> stopping_ = false;

  // The loop's.
  uint64_t rounds_seen_ = 0;
  Instant moved_at_ = kNever;

  // The thread's own.
  std::vector<Loan> loans_;
  std::vector<pollfd> watched_;
  std::unique_ptr<Stream::Scratch> scratch_ = std::make_unique_for_overwrite<Stream::Scratch>();

  std::thread thread_;
};

}  // namespace hitless::host
