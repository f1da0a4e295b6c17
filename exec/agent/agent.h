#pragma once

#include <chrono>
#include <list>
#include <map>
#include <unordered_map>
#include <vector>

#include "agent/frames.h"
#include "agent/readers.h"
#include "preload/handles.h"

namespace hitless::exec {

// Makes the SCTP calls of a program that the library cannot be loaded into. To the sidecar it is an event loop of that
// program's.
//
// Both hold each socket, so the program's own epoll, O_NONBLOCK and timeouts work on it. A call that would block waits
// here, and is tried again whenever its socket stirs.
class Agent {
 public:
  Agent(Owned frames, Owned descriptors);

  // Returns once the other descriptor is readable.
  void ServeUntil(int other);

 private:
  using Clock = std::chrono::steady_clock;
  using Bytes = std::vector<char>;
  using Deadlines = std::multimap<Clock::time_point, int>;  // with the socket

  struct Pending {
    Goroutine caller() const;

    RequestHeader request;
    Bytes data, ancillary;
    sctp_assoc_t connecting = 0;
    std::optional<Deadlines::iterator> deadline;
  };
  struct Socket {
    Handle handle;
    std::list<Pending> waiting;
  };
  struct Outcome {
    Result result = 0;
    std::span<const char> data, ancillary;
    int flags = 0;
    bool is_socket = false;
  };

  void Watch(int descriptor, uint32_t events);
  void ReadRequests();
  void Begin(Pending call);
  void Wait(Socket& socket, Pending call);
  void Retry(int descriptor);
  Outcome Attempt(Socket& socket, Pending& call);
  Outcome TryReceive(const Handle& handle, const Pending& call);
  Outcome TryAccept(const Handle& handle, int flags);
  Result Remove(Socket& socket);
  void OnEnded(Pending call);
  void NameSuspects();
  void Finish(Pending& call, Outcome outcome);
  Result Adopt(int descriptor);
  void WriteReplies();

  Owned frames_, descriptors_, epoll_;
  std::unordered_map<int, Socket> sockets_;
  Deadlines deadlines_;
  Readers readers_;
  std::optional<Pending> asking_for_suspects_;
  Bytes requests_, replies_;
  Bytes room_ = Bytes(kMaxMessage), ancillary_room_ = Bytes(1024);
};

}  // namespace hitless::exec
