#include "world/link.h"

namespace hitless::sim {

constexpr size_t kDatagramSize = 1460;
constexpr uint64_t kToken = 1;

LinkEnd::LinkEnd(Fabric& fabric, const Path& path)
    : fabric_(fabric),
      path_(path),
      channel_(kDatagramSize, 2 * fabric.Latency(path.wire),
               path.wire == Wire::kLink ? transport::Sharing::kOurs : transport::Sharing::kShared) {}

Instant LinkEnd::Flush(Instant now) {
  size_t taken = 0;
  for (;;) {
    taken += channel_.Write(ByteView(unsent_).subspan(taken));
    const std::optional<transport::Datagram> datagram = channel_.Poll(now);
    if (!datagram) break;
    Bytes bytes;
    datagram->AppendTo(bytes, kToken);
    fabric_.CarryLog(path_, datagram->size(), [arrive = arrive_, bytes = std::move(bytes)] { arrive(bytes); });
  }
  unsent_.erase(unsent_.begin(), unsent_.begin() + static_cast<ptrdiff_t>(taken));
  return channel_.deadline();
}

Bytes LinkEnd::Receive(Instant arrived_at, ByteView datagram) {
  Bytes in_order;
  channel_.Receive(arrived_at, transport::Datagram::Parse(datagram, kToken).value(), in_order);
  return in_order;
}

Bytes LinkEnd::OnLifelineClosed() {
  Bytes in_order;
  channel_.ReceiveLastWords(last_words_, in_order);
  return in_order;
}

}  // namespace hitless::sim
