#pragma once

#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// Events on their way to the program: from an association's queue into a socket, and once read into its Reads.
class Inflow {
 public:
  explicit Inflow(Context& context) : context_(context) {}

  void OnEvent(client::Association id, client::Event event);
  // Moves an association's events on to its socket, if their time has come.
  void Pump(Association& association, bool at_once = false, size_t most = SIZE_MAX);
  // Likewise, but of a backlog only a part in each turn, so that the program is served meanwhile.
  void PumpInParts(Association& association);
  Instant PumpBacklogs();
  // Writes to the sockets what the Cadence allows. Returns when it should be asked again.
  Instant Feed();
  // For a call whose outcome must be in the socket when it returns.
  void FeedNow(Socket& socket, size_t most_messages = SIZE_MAX);

  // Has the next commit put the messages in the sockets in doubt, so that their effects need no commit each.
  void MarkUnread();

  void CollectReads();
  void CollectReads(Socket& socket);
  void Drop(Record& record);  // of a socket that has gone
  // For an event that has no record. Events are consumed in their order, so it waits for those that have.
  void Skip(Association& association, uint64_t sequence, OpenReads::Id moved = 0);

  // Of the messages that are kept on associations which have ended: those that nobody has had a socket for, unless they
  // were inherited, and as much again of those whose sockets have gone with their process.
  static constexpr size_t kMostKept = 32 * kMiB;
  bool can_leave_more() const { return left_ < kMostKept; }
  void OnDisowned() { left_ = 0; }
  Instant last_copy_read() const { return last_copy_read_; }

 private:
  void Deliver(Association& association, client::Event& event);
  bool IsForProgram(Association& association, uint64_t sequence, client::Message& message);
  bool FeedSuspect(Socket& socket);
  void OnRead(Record& record);
  void OnMessageRead(Record& record);
  void PassOvertaking(Association& association, uint64_t before);
  void GiveUp(Association& association, const client::Message& message);
  bool MayConsume(Association& association, uint64_t sequence);

  Context& context_;
  std::deque<AssociationRef> backlogs_;
  size_t left_ = 0;  // bytes
  Instant last_copy_read_ = kLongAgo;
};

}  // namespace hitless::exec
