#pragma once

#include "proxy/backends.h"
#include "proxy/source_ports.h"
#include "replay/protocol.h"

namespace hitless::proxy {

// Which backend one peer is on. While the peer has no leg, it chooses a backend, waits for its turn there and dials.
//
// The peers of some protocols *go together*, on one backend. A peer's protocol shows only in its first message, and the
// dial does not wait for that. So it goes by the last peer of the same listener, and is corrected before any message
// passes.
class Placement {
 public:
  struct Shared {
    const PoolSettings& settings;
    const Instant& now;
    Random& random;
    Batch& batch;
    Backends& backends;
    SourcePorts& source_ports;
    absl::flat_hash_map<uint16_t, bool> goes_together;  // by listener
  };
  // What a dial needs to know of the peer.
  struct Peer {
    Association association = 0;
    uint16_t listener = 0;
    uint16_t source_port = 0;
    uint16_t inbound_streams = 0;
    uint16_t outbound_streams = 0;
  };
  struct Progress {
    Instant wake_at = kNever;
    const char* why_hopeless = nullptr;
  };

  explicit Placement(Shared& shared) : shared_(shared) {}
  void Begin(const Peer& peer);  // once it is new, or loaded
  void NoteProtocol(exec::Protocol protocol);
  // The peer has shown its protocol, and has passed no message yet. If it belongs elsewhere, it then `is_misplaced`.
  void Reconsider();

  void SetSourcePort(uint16_t port) { peer_.source_port = port; }
  void BeginSeeking();
  Progress Seek();
  void OnTurn(const Backend& backend);
  void OnFailedDial(client::Answer answer);
  // Returns false unless that is the leg which it wants.
  bool Adopt(const client::Up& up);
  // The backend counts the leg while it `stays`, and the bytes that the table has for the peer.
  void Count(bool stays, size_t owed_bytes);
  void Clear() { SetBackend(nullptr); }

  Backend* backend() const { return backend_; }
  uint64_t dial() const { return dial_; }
  bool is_misplaced() const;
  bool TakeChanged() { return std::exchange(is_changed_, false); }

  // These are in the bridge's entry.
  std::string backend_id;       // It is chosen before its leg is dialled.
  bool follows_others = false;  // It was placed with the peers that go together, so it moves when they do.

 private:
  struct Counted {
    bool leg = false;
    bool leg_together = false;
    size_t owed_bytes = 0;
  };

  bool goes_together() const;
  void Choose();
  void SetBackend(Backend* backend);

  Shared& shared_;
  Peer peer_;
  std::optional<bool> routes_;  // between peers: whether its protocol does, once that is known
  Backend* backend_ = nullptr;
  Counted counted_;
  bool is_changed_ = false;

  Instant seeking_since_;
  std::optional<Instant> none_since_;
  bool awaits_turn_ = false;
  uint64_t dial_ = 0;  // its context, while it is under way
  Instant dialled_at_;
  Instant dial_at_ = kLongAgo;
  uint32_t failures_ = 0;     // of its own dials
  uint8_t ports_in_use_ = 0;  // So many dials in a row were told that.
  std::string shunned_;       // a backend that takes others, and not this peer
};

}  // namespace hitless::proxy
