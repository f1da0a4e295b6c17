#pragma once

#include <deque>

#include "mailbox/mailbox.h"

// How long applications leave their messages unconsumed. Both clocks are the primary's own, and start again with it.
namespace hitless::mailbox {

// Follows the oldest message of one share. Notices do not count: an application may consume them with the next message.
class OldestMessage {
 public:
  // Among the deliveries up to `through`. After a long run of others it stops early, and returns where it stands.
  std::optional<DeliveryNumber> Find(const Mailbox& mailbox, Share share, DeliveryNumber through);

 private:
  DeliveryNumber from_{1};  // No earlier delivery is such a message.
};

// The age of a mailbox's oldest message, to within the time between two looks.
class MessageAge {
 public:
  void Look(Instant now, const Mailbox& mailbox);
  Duration age() const { return age_; }

 private:
  struct Arrival {
    DeliveryNumber through;
    Instant seen_at;
  };

  OldestMessage oldest_;
  std::deque<Arrival> arrivals_;
  Duration age_{};
};

// For how long an owner or a worker has had a message, and has consumed nothing at all.
class Idleness {
 public:
  // `consumed` counts what it has ever consumed.
  void Look(Instant now, const Mailbox& mailbox, Share share, DeliveryNumber delivered, uint64_t consumed);
  Duration length() const { return length_; }

 private:
  OldestMessage oldest_;
  uint64_t consumed_ = 0;
  std::optional<Instant> idle_at_;  // the last look, if it had a message then
  Duration length_{};
};

}  // namespace hitless::mailbox
