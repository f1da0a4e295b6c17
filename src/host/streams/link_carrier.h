#pragma once

#include <atomic>

#include "host/streams/carrier.h"
#include "host/streams/datagram_socket.h"
#include "transport/capacity_probe.h"
#include "transport/channel.h"

namespace hitless::host {

// The link's bytes over UDP, because TCP takes every loss for congestion; see journal/link-transport.md.
//
// The TCP connection that made the TLS handshake stays open as the *lifeline*, so that the end of either process is
// still noticed at once. It carries only the last words of an end that closes.
class LinkCarrier final : public Carrier {
 public:
  // Both ends must have the same `token`, and nobody else.
  static absl::StatusOr<std::unique_ptr<Carrier>> Open(FileDescriptor lifeline, uint64_t token, uint8_t dscp,
                                                       transport::Sharing sharing);
  ~LinkCarrier() override;

  Received Receive(std::span<uint8_t> space) override;
  size_t Unread() const override { return in_order_.size() - given_ + socket_.Unread(); }
  std::optional<size_t> Send(ByteView bytes) override;
  void ShutDown() override { lifeline_.ShutDown(); }
  int descriptor() const override { return socket_.descriptor(); }

  bool needs_tending() const override { return true; }
  Instant deadline() const override;
  bool holds_unread() const override { return given_ < in_order_.size(); }
  std::optional<int> lifeline() const override { return lifeline_.descriptor(); }
  void OnLifelineReadable() override;
  transport::Quality quality() const override;

 private:
  LinkCarrier(FileDescriptor lifeline, DatagramSocket socket, uint64_t token, Duration round_trip,
              transport::Sharing sharing);
  void FillBatch();

  SocketCarrier lifeline_;
  DatagramSocket socket_;
  const uint64_t token_;

  transport::Channel channel_;
  transport::CapacityProbe probe_;

  Bytes batch_;
  Bytes in_order_;
  size_t given_ = 0;
  bool socket_drained_ = true;
  Bytes last_words_;
  bool cut_ = false;
};

}  // namespace hitless::host
