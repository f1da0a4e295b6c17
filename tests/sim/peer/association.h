#pragma once

#include <algorithm>
#include "peer/receiver.h"

namespace hitless::sim {

// What a handshake settles.
struct Terms {
  uint32_t own_tag = 0;
  uint32_t gateway_tag = 0;
  PeerTsn own_tsn;
  PeerTsn gateway_tsn;
  uint32_t gateway_window = 0;
  uint16_t gateway_port = 0;
  uint16_t outbound_streams = 0;
  std::vector<IpAddress> gateway_addresses;  // the one that the handshake used comes first
  Bytes shared_key;
};

// A peer's association from its establishment on: paths, heartbeats and shutdown (RFC 9260, 8 and 9).
class PeerAssociation {
 public:
  using Transmit = std::function<void(const IpAddress& to, const Packet&)>;

  PeerAssociation(Run& run, Witness& witness, const PeerProfile& profile, Conversation conversation, Terms terms,
                  Transmit transmit);
  PeerAssociation(const PeerAssociation&) = delete;

  void OnPacket(const IpAddress& from, const Packet& packet);
  // Sends all that is due, and returns when to call again.
  Instant Service();

  void Queue(const Letter& letter) { sender_.Queue(letter); }
  void Queue(uint32_t letter, const Arrival& message) { sender_.Queue(letter, message); }
  void SetReading(bool reading);
  // Meanwhile the network holds up the first chunk that is not acknowledged, and loses its copies.
  void SetWithholding(bool withholds);
  // It hears nothing more, and sends nothing.
  void FallSilent() { is_silent_ = true; }
  void Shutdown();
  void Abort(bool says_why = false);

  const Terms& terms() const { return terms_; }
  bool open() const { return state_ == State::kEstablished; }
  bool awaits_shutdown_complete() const { return state_ == State::kShutdownAckSent; }
  // It would use any of the gateway's addresses after one timeout.
  bool trusts_every_path() const {
    return std::ranges::all_of(paths_, [](const PeerPath& path) { return path.confirmed && path.errors == 0; });
  }
  const std::vector<PeerPath>& paths() const { return paths_; }
  // Whether it would send, or has in flight, a packet whose path and time of sending `match`.
  bool ReliesOn(const auto& match) const {
    return match(paths_[ActivePath(paths_, profile_)], run_.now()) || sender_.HasInFlight(match);
  }
  size_t queued() const { return sender_.queued(); }
  std::optional<Ending> ending() const { return ending_; }

 private:
  enum class State { kEstablished, kShutdownPending, kShutdownSent, kShutdownReceived, kShutdownAckSent };

  void OnChunk(size_t path, const Chunk& chunk);
  Ending MeaningOfAbort(const Chunk& chunk) const;
  void OnHeartbeatAck(const Chunk& chunk);
  void OnAsconf(size_t path, const Chunk& chunk);
  void OnShutdown(const Chunk& chunk);
  void SendData();
  Instant ServiceHeartbeat(size_t path);
  Instant ServiceShutdown();
  void Send(size_t path, std::vector<Chunk> chunks);

  Run& run_;
  const PeerProfile& profile_;
  Terms terms_;
  Transmit transmit_;
  std::vector<PeerPath> paths_;
  PeerSender sender_;
  PeerReceiver receiver_;
  State state_ = State::kEstablished;
  std::optional<Ending> ending_;
  Instant last_answer_;
  Instant sack_due_ = kNever;
  size_t sack_path_ = 0;
  Instant shutdown_due_ = kNever;
  size_t shutdowns_sent_ = 0;
  bool withholds_ = false;
  std::optional<PeerSender::Outgoing> withheld_;
  bool is_silent_ = false;
};

}  // namespace hitless::sim
