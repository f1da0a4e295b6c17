#pragma once

#include "proxied/book.h"
#include "site/site.h"

namespace hitless::sim {

// A program on one SCTP endpoint: a peer, or one association of a backend.
class Speaker final : public Witness {
 public:
  Speaker(Site& site, ProxyBook& book, const PeerProfile& profile, ProxyBook::Talk talk);

  void Write(size_t messages);
  void SetReading(bool reading);
  // The program is gone, with what it has not read. A `kernel` that lives on ends its association.
  void Kill(bool has_kernel);

  Peer& stack() { return stack_; }
  bool is_ready() const;  // for data
  bool is_reading() const { return is_reading_; }
  ProxyBook::Talk* talk() { return stack_.association() ? &book_[conversation_] : nullptr; }

  bool is_dead = false;
  bool is_powered = true;
  bool ignores_resets = false;
  bool is_rejected = false;  // The program closes each association at once.
  std::function<void(ProxyBook::Talk&)> on_began;

 private:
  uint64_t FailedDials() const override { return 0; }
  Conversation OnBegan(uint16_t, uint64_t) override;
  void OnEstablished(Conversation conversation) override;
  void OnEnded(Conversation conversation, Ending ending) override;
  void OnAcknowledged(uint32_t letter) override { book_.OnAcknowledged(letter); }
  void OnProbeTaken(Conversation, Duration) override {}
  void OnReachedPeer(Conversation conversation, const Arrival& arrival) override;

  void ReadAll();
  void Read(const Saying& saying);
  void Send(Saying saying);

  Site& site_;
  Run& run_;
  ProxyBook& book_;
  ProxyBook::Talk first_talk_;
  Peer stack_;
  Conversation conversation_ = 0;
  Instant established_at_ = kLongAgo;
  bool was_slow_to_open_ = false;  // It has sent several INITs.
  bool is_reading_ = true;
  std::deque<std::pair<Conversation, Saying>> unread_;
};

// A server: any number of associations on one port.
class Backend final : public Remote {
 public:
  enum class State : uint8_t { kListening, kKilled, kPoweredOff };

  Backend(Site& site, ProxyBook& book, const PeerProfile& profile, size_t index)
      : site_(site), book_(book), profile_(profile), index_(index) {}

  const PeerProfile& profile() const override { return profile_; }
  void OnPacket(const IpAddress& from, ByteView bytes) override;

  void Become(State state);
  State state() const { return state_; }
  std::vector<Speaker*> speakers() const;  // that are alive, and have an association

  size_t backlog = SIZE_MAX;  // Linux aborts a handshake that finds so many associations waiting to be accepted.
  Duration accept_takes{};
  bool rejects_checks = false;  // as osmo-stp does
  bool is_shedding = false;     // The operator has asked for its peers to be moved, and may have taken that back.

 private:
  Site& site_;
  ProxyBook& book_;
  const PeerProfile& profile_;
  size_t index_;
  State state_ = State::kListening;
  std::deque<Instant> accepts_at_;  // the accept queue
  std::set<uint32_t> refused_dials_;
  std::deque<Speaker> all_;
  std::map<uint16_t, Speaker*> by_port_;
};

}  // namespace hitless::sim
