#pragma once

#include <atomic>
#include <map>
#include <set>
#include <vector>

#include "agent/frames.h"
#include "channel.h"

namespace hitless::exec {

// The goroutines that are at work on a message, each of which keeps the program from resting.
//
// One that has been given a message is at work until it asks that socket for the next, or ends. If the socket has been
// closed, any other will do. Only the program can see a goroutine end, and to look is costly. So it looks only for the
// *suspects*, which may never come back, since their socket has been closed or has got another reader.
//
// Where a rest needs no proof, the program names no goroutine. All readers of a socket then count as one.
class Readers {
 public:
  static constexpr Goroutine kUnnamed = 0;

  void OnGiven(Goroutine reader, int socket, std::atomic<Work>* mark);
  void OnAsks(Goroutine reader, int socket);
  void OnClosed(int socket);
  void OnEnded(Goroutine reader);
  const std::set<Goroutine>& suspects() const { return suspects_; }

 private:
  static constexpr int kClosed = -1;

  void EndWork(Goroutine reader, int socket);

  std::map<std::pair<int, Goroutine>, std::atomic<Work>*> marks_;  // by socket
  std::set<std::pair<Goroutine, int>> sockets_;                    // the same, the other way round
  std::set<Goroutine> suspects_;
};

}  // namespace hitless::exec
