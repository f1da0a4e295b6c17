#pragma once

#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// The program's writes on their way to an association's dues, and the credit for them.
class Outflow {
 public:
  explicit Outflow(Context& context) : context_(context) {}

  void CollectWrites();
  // Afterwards a write wakes the sidecar, unless it can wait until then.
  bool MaySleepUntil(Instant due);
  void Drain(Socket& socket);  // of its writes, and then of its reads
  void Route(Socket& socket, Write write);
  bool GiveBack(Association& association);  // Returns whether it has room.
  void SetResponseAside(const Socket& socket, const Endpoint& client, const Write& write);
  void OnWrite(Socket& socket, Association& association, Write write);
  // A message of the sidecar's own. Returns whether the association takes it.
  bool SendOwn(Association& association, Letter letter);
  // It comes back to the program, or else is set aside. `sequence` is that of the gateway's notice, if there is one.
  void FailWrite(Association& association, const client::SendFailed& failed, uint64_t sequence = 0);
  void FailWrite(Association& association, const Write& write);
  void SetFailuresAside();  // that the program has yet to read, and of which no gateway could tell a successor

  // Afterwards the association has credit, or the socket is full. Zero stands for all of the socket's.
  // Returns an errno, or zero.
  int MakeRoom(Socket& socket, sctp_assoc_t id, uint16_t stream);
  bool Grant(Association& association);
  void ReleaseFull();

  // When the program last wrote what may be a part of an answer. Each message of a signaling protocol stands alone.
  Instant last_part() const { return last_part_; }

 private:
  void CollectPosted();
  void Take(Socket& socket, Write write);
  bool ReadWrites(Socket& socket);
  void Queue(Association& association, Write write);
  void NotePart(Association& association);
  size_t SendBufferOf(const Association& association) const;
  size_t MostUncommitted(const Association& association) const;
  bool HasRoom(const Association& association);
  void Congest(Socket& socket, Association& association);

  Context& context_;
  std::deque<WriteOutbox::Cell*> posted_;  // by their steps
  Instant last_part_ = kLongAgo;
};

}  // namespace hitless::exec
