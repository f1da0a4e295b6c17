#pragma once

#include <memory>

#include "transport/channel.h"
#include "world/fabric.h"

namespace hitless::sim {

// One end of a connection of the link: the gateway's real transport, over the fabric's datagrams. It is part of the
// process, so it does nothing unless that runs. Its instants are by that machine's clock.
class LinkEnd {
 public:
  LinkEnd(Fabric& fabric, const Path& path);

  // `arrive` is called at the other end, for each datagram that gets there.
  void SetDestination(std::function<void(Bytes)> arrive) { arrive_ = std::move(arrive); }

  void Write(ByteView bytes) { Append(unsent_, bytes); }
  // Returns when to call it again.
  Instant Flush(Instant now);
  // Returns what is now in order.
  Bytes Receive(Instant arrived_at, ByteView datagram);

  // What goes over the lifeline before it closes, and what has come that way.
  Bytes LastWords() const { return channel_.LastWords(); }
  void OnLifelineBytes(ByteView bytes) { Append(last_words_, bytes); }
  Bytes OnLifelineClosed();

  size_t backlog() const { return unsent_.size(); }
  transport::Quality quality(Instant now) const { return channel_.quality(now); }

 private:
  Fabric& fabric_;
  Path path_;
  transport::Channel channel_;
  std::function<void(Bytes)> arrive_;
  Bytes unsent_;
  Bytes last_words_;
};

}  // namespace hitless::sim
