#include "host/streams/link_carrier.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "host/system/clock.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr int kBatchesPerSend = 32;

}  // namespace

absl::StatusOr<std::unique_ptr<Carrier>> LinkCarrier::Open(FileDescriptor lifeline, uint64_t token, uint8_t dscp,
                                                           transport::Sharing sharing) {
  absl::StatusOr<DatagramSocket> socket = DatagramSocket::Beside(lifeline.get());
  if (!socket.ok()) return socket.status();
  SetDscp(socket->descriptor(), dscp);
  SetDscp(lifeline.get(), dscp);
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(lifeline.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::unique_ptr<Carrier>(
      new LinkCarrier(std::move(lifeline), *std::move(socket), token, info.tcpi_rtt * 1us, sharing));
}

LinkCarrier::LinkCarrier(FileDescriptor lifeline, DatagramSocket socket, uint64_t token, Duration round_trip,
                         transport::Sharing sharing)
    : lifeline_(std::move(lifeline)),
      socket_(std::move(socket)),
      token_(token),
      channel_(socket_.datagram_size(), round_trip, sharing),
      probe_(socket_.datagram_size(), Now()) {}

LinkCarrier::~LinkCarrier() { lifeline_.Send(channel_.LastWords()); }

void LinkCarrier::OnLifelineReadable() {
  if (cut_) return;
  Bytes space(transport::Channel::kLongestLastWords);
  const Received received = lifeline_.Receive(space);
  Append(last_words_, received.bytes);
  cut_ = received.ended || last_words_.size() > 2 * space.size();
  if (!cut_) return;
  channel_.ReceiveLastWords(last_words_, in_order_);
}

Carrier::Received LinkCarrier::Receive(std::span<uint8_t> space) {
  const bool reads = !holds_unread();
  if (reads) {
    in_order_.clear();
    given_ = 0;
    socket_drained_ = socket_.Receive([&](Instant arrived_at, ByteView bytes) {
      const auto datagram = transport::Datagram::Parse(bytes, token_);
      if (!datagram) return;
      channel_.Receive(arrived_at, *datagram, in_order_);
      probe_.Receive(arrived_at, *datagram);
    });
  }
  const ByteView bytes = ByteView(in_order_).subspan(given_, std::min(space.size(), in_order_.size() - given_));
  given_ += bytes.size();
  const bool drained = socket_drained_ && !holds_unread();
  return {.bytes = bytes, .drained = drained, .ended = cut_ && reads && drained};
}

std::optional<size_t> LinkCarrier::Send(ByteView bytes) {
  size_t taken = 0;
  for (int batches = 0; batches < kBatchesPerSend; ++batches) {
    taken += channel_.Write(bytes.subspan(taken));
    FillBatch();
    if (batch_.empty()) break;
    if (!socket_.Send(batch_)) return std::nullopt;  // A new connection will find the size that fits.
  }
  return taken;
}

void LinkCarrier::FillBatch() {
  const Instant now = Now();
  const size_t batch_size = socket_.batch_size();
  for (batch_.clear(); batch_.size() < batch_size;) {
    std::optional<transport::Datagram> datagram = probe_.Poll(now);
    if (!datagram) datagram = channel_.Poll(now);
    if (!datagram) break;
    datagram->AppendTo(batch_, token_);
    if (datagram->size() < socket_.datagram_size() || transport::CapacityProbe::EndsBatch(*datagram)) break;
  }
}

Instant LinkCarrier::deadline() const { return std::min(channel_.deadline(), probe_.deadline()); }

transport::Quality LinkCarrier::quality() const {
  transport::Quality quality = channel_.quality(Now());
  quality.capacity = probe_.capacity();
  return quality;
}

}  // namespace hitless::host
