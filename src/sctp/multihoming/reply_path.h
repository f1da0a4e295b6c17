#pragma once

#include "sctp/multihoming/paths.h"

namespace hitless::sctp {

// Chooses the path of each SACK. It is the way that the DATA came (RFC 9260, 6.4), with three exceptions.
//
// - That path is failing.
// - A duplicate hints that our last SACK was lost, so its path is avoided until it has answered a heartbeat.
// - The DATA came through the mate, and a path of our own to the same address has worked since it began to. After a
//   switchover most peers go on writing to the mate for good, and this keeps their SACKs off the link.
class ReplyPath {
 public:
  void OnData(Paths& paths, const Incoming& incoming, bool duplicate, Instant now);
  // Whether OnData would learn nothing from new DATA in this packet. `source` is the index of the peer's address.
  bool CameAsUsual(const Tcb& tcb, const Incoming& incoming, size_t source) const {
    return came_.destination == source && came_.local < tcb.local_addresses.size() &&
           tcb.local_addresses[came_.local] == incoming.route.local && came_through_mate_ == incoming.through_mate();
  }
  uint8_t came_to() const { return came_.local; }  // the index of our address
  const Path& Choose(const Paths& paths, Instant now) const;
  // The same, for a SACK that is about to be sent. It takes another path to that address if that is flawless, and
  // spares this machine a packet.
  enum class Saving : uint8_t { kNone, kWithData, kByMate };
  const Path& Take(const Paths& paths, Instant now, Saving saving = Saving::kNone);
  // The last SACK may have been lost. It was left to a mate that has since gone. Or it was diverted, or its path has
  // failed, and another would be chosen now.
  bool HasSecondThoughts(const Paths& paths, Instant now) const;

 private:
  // The indices of two addresses. If the peer renumbers its own, they mislead until its next DATA, which does no harm.
  struct Ends {
    static constexpr uint8_t kNone = UINT8_MAX;
    uint8_t local = kNone;
    uint8_t destination = kNone;

    bool AreOf(const Path& path) const { return path.local == local && path.destination == destination; }
    friend bool operator==(const Ends&, const Ends&) = default;
  };

  bool HasShortcut(const Paths& paths, Instant now) const;

  Instant came_since_ = kLongAgo;
  Ends came_;
  bool came_through_mate_ = false;
  Ends last_taken_;
  uint8_t last_stay_of_mate_ = 0;   // see Paths::StayOfMateOn
  bool last_was_diverted_ = false;  // by a doubt about the way that its DATA came
};

}  // namespace hitless::sctp
