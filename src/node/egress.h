#pragma once

#include <deque>

#include "log/mate_feed.h"
#include "node/context.h"

namespace hitless::node {

// Chooses the machine by which a packet leaves, once the primary's gate has released it.
class Egress {
 public:
  Egress(Context& context, Epoch epoch, std::optional<MateFeed>& mate)
      : context_(context), epoch_(epoch), mate_(mate) {}

  void Transmit(sctp::Datagram datagram);
  void TransmitAll(const sctp::SharedPackets& packets);
  // For a packet that measures a round trip. The time that it has `waited` in the gate must not count.
  void TransmitSamples(sctp::Datagram datagram, Duration waited);
  // The fence may have dropped the last of those as the lease ran out, and the peer will never ask for them again.
  void RepeatSamplesSentSince(Instant time);

  // Whether the mate can send from its own address for us.
  bool MateServes() const;
  // Whether it should send the routine SACKs of a heavy load; see journal/standby-sends-sacks.md.
  bool MateSendsSacks() const;
  bool IsMateCutOff() const;
  bool IsOwn(const IpAddress& address) const;

 private:
  struct Samples {
    sctp::Datagram datagram;
    Bytes packet;
    Instant made_at;
    Instant sent_at;
  };

  void Send(Samples samples);
  bool HasDetours() const;
  bool TakesDetour(const sctp::Datagram& datagram);
  bool SendByMate(const sctp::Datagram& datagram);
  bool SendSacksByMate(const sctp::PacketList& sacks);
  bool ReachesPeers() const;
  bool SparesLink() const;
  bool MaySendAsMate() const;

  Context& context_;
  const Epoch epoch_;
  std::optional<MateFeed>& mate_;
  std::deque<Samples> last_samples_;
};

}  // namespace hitless::node
