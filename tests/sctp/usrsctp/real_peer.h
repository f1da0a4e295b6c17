#pragma once

#include <deque>

#include "support/scripted_peer.h"

struct socket;

namespace hitless::sctp::testing {

// One association of the real usrsctp, with carrier timers. It runs on the test's thread and on virtual time, and
// knows of only one path.
class RealPeer {
 public:
  static constexpr Duration kTimeout = 120ms;

  explicit RealPeer(uint16_t port);
  RealPeer(const RealPeer&) = delete;
  ~RealPeer();

  // For all of them.
  static void PassTime(Duration duration);

  // Returns false if its queue is full, or the association has ended.
  bool Send(size_t size);
  // Sends a message of several packets, and has its timer thread wait for the association meanwhile, with a
  // retransmission timer that has just run out. A starved host does that by chance.
  void SendWhileItsTimerFires(size_t size);
  void SetLongestTimeout(Duration timeout);
  void SetTimeout(Duration timeout);
  void StopHeartbeats();
  void Shutdown();
  void Receive(ByteView packet);
  bool is_open() const;
  bool has_given_up_its_path() const;
  Duration smoothed_round_trip() const;

  std::deque<Bytes> sent;

 private:
  static int Output(void* self, void* packet, size_t size, uint8_t, uint8_t);

  struct socket* socket_ = nullptr;
  std::function<void()> during_next_packet_;
};

}  // namespace hitless::sctp::testing
