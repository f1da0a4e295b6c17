#pragma once

#include "base/event_log.h"
#include "host/authenticator.h"
#include "host/config/config.h"
#include "host/loop/event_loop.h"
#include "host/system/bulletin.h"
#include "host/system/socket.h"

namespace hitless::host {

// The pair's heartbeats on one network: UDP datagrams, each followed by a tag. The key is bound to the pair's name,
// the network and the direction, so that a heartbeat cannot be reflected or carried anywhere else.
class HeartbeatSocket {
 public:
  using Handler = std::function<void(ByteView heartbeat)>;

  static absl::StatusOr<std::unique_ptr<HeartbeatSocket>> Open(const Config& config, pair::Network network,
                                                               EventLoop& loop, EventLog& log, Handler handler);

  void SetKeys(const Config& config);
  void Send(ByteView heartbeat);
  ByteView Sign(ByteView heartbeat);  // Returns the datagram, which lasts until the next call of either.
  // Nothing is repeated until the next heartbeat is sent.
  void StopRepeats() { latest_.Post({}); }
  // Hands over what has arrived, up to a limit. The loop calls it too.
  void Receive();
  // Whether of late the mate's address has sent only heartbeats that our keys do not verify.
  bool refuses_mate() const;
  ByteView last_refused() const { return last_refused_; }  // of those

  // These two are for any thread, and neither waits for the loop's.
  void Repeat() const;  // sends the latest heartbeat again
  Instant sent_at() const { return sent_at_; }

 private:
  static constexpr size_t kMaxDatagramSize = 2048;

  HeartbeatSocket(const Config& config, pair::Network network, FileDescriptor socket, EventLoop& loop, EventLog& log,
                  Handler handler);
  void Transmit(ByteView datagram) const;

  FileDescriptor socket_;
  SocketAddress mate_;
  const pair::Network network_;
  std::optional<Authenticator> outbound_;
  std::vector<Authenticator> inbound_;
  Bytes datagram_;
  Bulletin<kMaxDatagramSize> latest_;
  std::atomic<Instant> sent_at_ = kLongAgo;
  Instant accepted_at_ = kLongAgo;
  Instant refused_mate_at_ = kLongAgo;
  Bytes last_refused_;
  EventLog& log_;
  Handler handler_;
  Watch watch_;
};

}  // namespace hitless::host
