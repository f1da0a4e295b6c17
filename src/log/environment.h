#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/event_log.h"
#include "base/names.h"
#include "base/random.h"
#include "pair/revealed.h"
#include "replication/wal_format.h"
#include "transport/quality.h"

namespace hitless::log {

// The part of node::Environment that the log uses: the link, the disk and the threads.
class Environment : public EventLog, public Random {
 public:
  virtual transport::Quality Measure(ConnectionId link) = 0;
  // These three serve the link's connections and the applications'. A closed one is ignored.
  virtual void Send(ConnectionId connection, ByteView bytes) = 0;
  virtual size_t Backlog(ConnectionId connection) = 0;  // bytes that wait for room to be sent
  virtual void Close(ConnectionId connection) = 0;      // after one try to write them; the node is not told
  // As Send, but a host with threads keeps a reference in place of a copy.
  virtual void SendShared(ConnectionId connection, const SharedBytes& bytes) { Send(connection, bytes.Flat()); }

  // WAL operations take effect in order. The first append to a segment creates it; segment numbers grow.
  // Node::OnWalSynced(ticket) follows once this append and all before it are durable. After a failure
  // (Node::OnWalFailed) nothing more is written to that segment, and none of its later tickets is reported.
  virtual void AppendWal(uint64_t segment, replication::WalAppend append, uint64_t ticket) = 0;
  virtual void RemoveWal(uint64_t first_segment, uint64_t end_segment) = 0;
  // The next process is told, by Node::RecallRevealed, unless the machine boots first.
  virtual void NoteRevealed(const pair::Revealed&) {}

  // Calls `task` once with each number below `tasks`, in any order or at the same time, and returns when all calls
  // have. Task 0 runs on the caller's thread, and it alone may use the environment.
  virtual void RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task) {
    for (size_t number = 0; number < tasks; ++number) task(number);
  }

  // Destroys `garbage` where that holds up nothing: freeing gigabytes would look like a pause to the mate.
  virtual void Dispose(std::shared_ptr<void> garbage) = 0;
};

}  // namespace hitless::log
