#pragma once

#include "mailbox/spool_contents.h"
#include "proxy/source_ports.h"

namespace hitless::proxy {

// The messages in a pool's spool, as the pool's own list would have them: each once, and under its caller.
//
// The spool has them by leg, or in the table. A leg to a backend is known only by a source port, which the next lineage
// may give to another caller. So a send on such a leg is the caller's message, and a message on it is an unsent one.
class Spooled {
 public:
  struct Message {
    Association peer = 0;  // the caller's leg, if that is known
    mailbox::AsideItem item;
  };
  struct Source {
    uint64_t lineage = 0;
    bool is_pools = false;       // Otherwise only the legs that its table names are a pool's.
    bool is_superseded = false;  // A later copy has the table, so the requests in this one may have been answered.
  };

  Spooled(const client::Entries& table, Source source);

  // These return false if it is not a pool's.
  bool Take(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& spooled);
  bool Take(const sctp::AssociationInfo& association, const sctp::Send& send);
  std::vector<Message> InOrder() &&;  // of each caller's streams

 private:
  using Reason = mailbox::AsideItem::Reason;

  // How far a message had come. The further, the older it is.
  enum class Stage : uint8_t { kListed, kPassedOn, kParked, kWaiting };
  struct Link {
    Caller caller;
    Association peer = 0;
    uint64_t tags = 0;
    bool is_to_backend = false;
  };
  struct Placed {
    Message message;
    Stage stage = Stage::kListed;
    uint64_t tsn = 0;  // of those that have been passed on to a backend
  };

  void LoadMessages(const client::Entries& table);
  std::optional<Link> LinkOf(const sctp::AssociationInfo& association) const;
  void Add(const Link& link, Stage stage, uint64_t tsn, std::string name, Reason reason, client::Message message);

  Source source_;
  std::map<uint16_t, Caller> callers_;  // by source port
  std::map<Association, Link> legs_;
  std::vector<Placed> messages_;
};

}  // namespace hitless::proxy
