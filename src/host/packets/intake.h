#pragma once

#include <deque>

#include "host/loop/arrears.h"
#include "host/loop/event_loop.h"
#include "host/packets/peer_socket.h"
#include "host/packets/send_pool.h"
#include "host/system/worker.h"

namespace hitless::host {

// Brings the packets of one socket's established associations to the loop, in order.
//
// Usually the loop reads the socket itself. When packets pour in, that takes a sixth of its time, so it lends the
// socket to a helper, which hands them over in bundles and gives the socket back once they thin out. Between reads
// the helper lends a hand with sending.
class Intake {
 public:
  // All of these must outlive it.
  Intake(const PeerSocket& socket, bool may_lend, EventLoop& loop, ReceiveSpace& space, const PacketHandler& handler,
         SendPool& senders);
  ~Intake() { stopping_ = true; }

  // kNever unless the socket is lent.
  Instant helper_read_at() const { return helper_read_at_; }
  const Arrears& arrears() const { return arrears_; }

 private:
  struct Loan {};

  void WatchSocket();
  void ReadSocket();
  void ReadBundles();
  void Borrow();
  void Pause();
  size_t BundleSome(ReceiveSpace& space);

  const PeerSocket& socket_;
  EventLoop& loop_;
  ReceiveSpace& space_;
  const PacketHandler& handler_;
  SendPool& senders_;
  std::optional<Watch> socket_watch_;  // none while the socket is lent
  Arrears arrears_;

  Channel<Bytes> bundles_;  // of encoded datagrams; an empty one gives the socket back
  Watch bundles_watch_;
  std::deque<Bytes> taken_;
  std::atomic<size_t> unread_bytes_ = 0;
  std::atomic<Instant> helper_read_at_ = kNever;
  std::atomic<bool> stopping_ = false;
  std::optional<Worker<Loan>> helper_;
};

}  // namespace hitless::host
