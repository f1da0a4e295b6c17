#pragma once

#include <deque>

#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// Tells the closes that a program means from those that are part of its death.
//
// A runtime closes all sockets as it unwinds an uncaught exception. That must end no association, since a successor is
// to inherit them. So a close is put off until the program has shown that it goes on: it rests, asks for a port or a
// peer, exits with the status 0, or is still there a while later. If the process ends in any other way first, the
// socket has gone with that process, like one that was never closed. A shutdown is put off likewise, since Go's
// deferred Close begins with one.
class Closes {
 public:
  explicit Closes(Context& context) : context_(context) {}

  // Returns false if the caller is to close it now.
  bool PutOff(Socket& socket);
  bool PutOffShutdown(Association& association);  // likewise
  void CarryOutAll() { CarryOutThrough(kNever); }
  void CarryOutShutdowns();  // also those whose processes have ended
  void CarryOutThoseOf(pid_t process);
  void CarryOut(Socket& socket);  // whether or not the program has asked for that
  Instant Turn();

 private:
  struct Pending {
    Socket* socket = nullptr;
    pid_t process = 0;
    Instant closed_at;
    AssociationRef shut_down;  // in place of the socket
  };

  bool MayPutOff(const Socket& socket) const;
  void Add(Pending close);
  void ShutDown(Association& association);
  void CarryOutThrough(Instant closed_at);

  Context& context_;
  std::deque<Pending> pending_;  // the oldest first
  std::deque<Pending> orphans_;  // shutdowns whose processes have ended
  Instant next_look_ = kLongAgo;
  Instant rest_seen_at_ = kLongAgo;
};

}  // namespace hitless::exec
