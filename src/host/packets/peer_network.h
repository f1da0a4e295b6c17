#pragma once

#include <deque>

#include "flow/pace.h"
#include "host/config/config.h"
#include "host/kernel/config.h"
#include "host/loop/event_loop.h"
#include "host/packets/intake.h"
#include "host/packets/omitted_checksums.h"
#include "host/packets/packet_sender.h"
#include "host/packets/peer_socket.h"
#include "host/packets/uplink.h"
#include "host/system/secure_random.h"

namespace hitless::host {

// The peers' side of the gateway: sockets for each service address and transport, and the rings that they share.
class PeerNetwork {
 public:
  PeerNetwork(
      Pool& pool, EventLoop& loop, EventLog& log, BatchHandler handler,
      std::function<void(const sctp::Datagram&)> on_protocol_unreachable = [](const sctp::Datagram&) {});

  // Opens the sockets that `config` needs and that are not open yet.
  absl::Status Open(const Config& config, bool also_bare_ip = false);
  // For when an interface has been made anew.
  void FollowInterfaces();

  void Send(const sctp::Datagram& datagram, uint32_t mark);
  void SendAll(const sctp::SharedPackets& packets, uint32_t mark);  // None of these is for the mate.
  // Carries out its part of the pace, until the next call.
  void SetPace(const flow::Pace& pace, bool heartbeats_may_wait = false);
  // Call it before each turn of the node.
  void PollHeartbeats();
  // Call it every turn.
  void WatchBacklog(Instant now);
  // How long packets have waited to be sent, or a socket for the pool, as when that gets no core.
  Duration WaitForThreads(Instant now) const;
  // How long the packets of established associations wait for the loop.
  Duration Behind(Instant now) const;

  PacketSender& sender() { return sender_; }
  const PacketSender& sender() const { return sender_; }
  uint64_t packets_received() const { return received_; }

 private:
  // For packets whose IP headers are ours.
  struct RawWay {
    int socket = -1;
    IpAddress routed_as;  // by the kernel
    uint16_t mtu = 0;
  };

  const PeerSocket* Find(const IpAddress& local, sctp::Transport transport) const;
  absl::Status Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port, int vrf);
  void LoadRings();
  void ReadFrom(PacketSource source, PacketQueue queue, const PeerSocket* with_errors = nullptr);
  absl::Status OpenUplinks(const kernel::Config& config);
  OutgoingPacket BlankPacket(const PeerSocket& socket, unsigned queue, uint32_t mark);
  const Uplink* UplinkToMate(const sctp::Route& route) const;
  void SendWithHeaders(const PeerSocket& socket, const sctp::Datagram& datagram, uint32_t mark, const RawWay& way);
  void ReceiveHandshakes(const PacketSource& source, PacketQueue queue, const PeerSocket* with_errors);

  Pool& pool_;
  EventLoop& loop_;
  EventLog& log_;
  BatchHandler handler_;
  const std::function<void(const sctp::Datagram&)> on_protocol_unreachable_;
  ReceiveSpace space_;
  uint64_t received_ = 0;
  std::array<Instant, kPacketQueues.size()> served_at_{};
  std::deque<PeerSocket> sockets_;
  std::vector<Uplink> uplinks_;  // These two only on a routed site with adoption.
  std::vector<IpNetwork> mates_addresses_;
  std::unique_ptr<PacketRings> rings_;  // null without the privilege
  OmittedChecksums omitted_checksums_;
  std::vector<std::unique_ptr<Intake>> intakes_;
  std::vector<Intake*> heartbeat_intakes_;
  flow::Pace pace_;
  std::deque<Watch> handshake_watches_;
  uint32_t last_fragmented_ = static_cast<uint32_t>(RandomNumber());  // its IP identification
  uint64_t marked_ = 0;                                               // so many packets had been queued
  Instant marked_at_;
  PacketSender sender_;  // last, since its jobs use the rest
};

}  // namespace hitless::host
