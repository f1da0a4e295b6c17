#pragma once

#include "mailbox/connections.h"

namespace hitless::mailbox {

// When the workers change, each needs its new part of the table before it can go on. So the parts are sent beforehand,
// while all still work, and the libraries keep them. After the change, a load only adds what has changed since.
// It lives for one term. See journal/table-ahead.md.
class TablePreloads {
 public:
  TablePreloads(const Service& service, uint32_t term, const Connections& connections, Outbox& outbox)
      : service_(service), term_(term), connections_(connections), outbox_(outbox) {}

  // These workers are to have the seats, in this order. Returns when to be called again, and never once all are ready.
  Instant Step(Instant now, const std::string& application, std::span<const WorkerId> workers);
  // For an attachment that begins. It goes on from the preload, if that was for this share.
  TableFeed FeedFor(const Connection& connection, const frame::Attach& attach, Share share);
  void DropUnused(Instant now);
  // A worker's deletion in its own share then concerns another, and must leave a tombstone.
  bool AreUnderWay(const std::string& application) const;

 private:
  struct Preload {
    std::string application;
    TableFeed feed;
    GateMark mark;  // of its last pieces
    bool is_ready = false;
    Instant unused_at = kNever;
  };

  void Drop(ConnectionId id);

  Service service_;
  uint32_t term_;
  const Connections& connections_;
  Outbox& outbox_;
  std::map<ConnectionId, Preload> preloads_;
};

}  // namespace hitless::mailbox
