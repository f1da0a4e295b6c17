#pragma once

#include <memory>
#include <set>

#include "peer/association.h"

namespace hitless::sim {

// Whatever the peers' network carries packets to.
class Remote {
 public:
  virtual ~Remote() = default;
  virtual const PeerProfile& profile() const = 0;
  virtual void OnPacket(const IpAddress& from, ByteView bytes) = 0;
};

// An SCTP endpoint that keeps one association with the gateway: the handshake (RFC 9260, 5), and packets that
// belong to no association (8.4). It dials again whenever the association ends, unless it is one that listens.
class Peer final : public Remote {
 public:
  Peer(Run& run, Witness& witness, PeerProfile profile, std::vector<IpAddress> gateway, uint16_t gateway_port,
       PeerAssociation::Transmit transmit);

  void OnPacket(const IpAddress& from, ByteView bytes) override;

  // Does `action` to the association, if there is one.
  void Act(const std::function<void(PeerAssociation&)>& action);
  // Forgets the association without a word.
  void Restart();

  bool HasOffered(const Packet& echo) const {
    const auto found = offers_.find(Reader(echo.chunks.front().value).U32());
    return found != offers_.end() && found->second.terms.own_tag == echo.tag;
  }
  const PeerProfile& profile() const override { return profile_; }
  const PeerAssociation* association() const { return association_.get(); }
  Conversation conversation() const { return conversation_; }

 private:
  struct Handshake {
    Terms terms;
    Bytes cookie;  // empty in COOKIE-WAIT
    size_t tries = 0;
  };
  struct Offer {
    Terms terms;
    Conversation during;  // stands for the tie-tags
    uint64_t failed_dials;
  };

  void Dispatch(const IpAddress& from, const Packet& packet);
  bool Verifies(const Packet& packet, const Terms& terms) const;
  void OnHandshakePacket(const IpAddress& from, const Packet& packet);
  void OnInit(const IpAddress& from, const Packet& packet);
  void OnCookieEcho(const Packet& packet);
  void OnOutOfTheBlue(const IpAddress& from, const Packet& packet);

  Terms DrawTerms();
  Writer WriteInit(const Terms& terms) const;
  Bytes ReadInit(const IpAddress& from, const Packet& packet, Terms& terms) const;  // returns the cookie, if any
  void Dial();
  void Establish(const Terms& terms);
  void End(Ending ending);
  void Service();

  Run& run_;
  Witness& witness_;
  PeerProfile profile_;
  std::vector<IpAddress> gateway_;
  uint16_t gateway_port_;
  PeerAssociation::Transmit transmit_;
  std::string name_;
  Alarm alarm_;

  Conversation conversation_ = 0;
  std::optional<Handshake> handshake_;
  Instant dial_due_ = kNever;
  size_t dials_ = 0;
  std::unique_ptr<PeerAssociation> association_;
  std::map<uint32_t, Offer> offers_;  // by the gateway's tag, which also serves as the cookie
  std::set<uint32_t> offers_taken_;
};

}  // namespace hitless::sim
