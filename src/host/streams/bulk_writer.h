#pragma once

#include <vector>

#include "host/streams/stream.h"
#include "host/system/poller.h"

namespace hitless::host {

// A thread that encrypts and writes for the loop. It keeps each stream that it is lent until that has nothing left to
// write, so a backlog flows at the reader's pace and not at that of the loop's turns.
class BulkWriter {
 public:
  explicit BulkWriter(const char* name);

  void Take(std::shared_ptr<Stream> stream);
  // It has had a stream for a long time, and has not even tried to write. For the loop's thread.
  bool Hangs(Instant now);

 private:
  struct Loan {
    std::shared_ptr<Stream> stream;
    bool awaits_room = false;
  };

  Instant Step(Instant now);
  void AwaitRoom(Loan& loan, bool awaits);

  FileDescriptor writable_;  // an epoll set of the sockets that were found full
  Mutex mutex_;
  std::vector<Loan> arrivals_;
  std::vector<Loan> loans_;  // the thread's own
  std::atomic<size_t> lent_ = 0;
  std::atomic<uint64_t> steps_ = 0;
  uint64_t steps_seen_ = 0;
  Instant moved_at_ = kNever;
  Poller poller_;
};

}  // namespace hitless::host
