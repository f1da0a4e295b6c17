#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "mailbox/mailbox.h"

// How long applications leave their messages unconsumed. Both clocks are the primary's own, and start again with it.
namespace hitless::mailbox {

// Follows the oldest message of one share. Notices do not count: an application may consume them with the next message.
class OldestMessage {
 public:
  enum class Outcome : uint8_t {
    kNone,
    kFound,
    kNotKnownYet,  // It has stopped after a long run of others, and the next call goes on from there.
  };
  struct Finding {
    Outcome outcome = Outcome::kNone;
    DeliveryNumber number;  // the message, or how far there is none

    bool is_found() const { return outcome == Outcome::kFound; }
  };
  using Choice = absl::FunctionRef<bool(DeliveryNumber, AssociationId)>;

  // Among the deliveries up to `through`. It never comes back to one that it has passed.
  Finding Find(const Mailbox& mailbox, Choice counts, DeliveryNumber through);
  Finding Find(const Mailbox& mailbox, Share share, DeliveryNumber through);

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
  void Restart() { length_ = {}; }
  Duration length() const { return length_; }

 private:
  OldestMessage oldest_;
  uint64_t consumed_ = 0;
  std::optional<Instant> idle_at_;  // the last look, if it had a message then
  Duration length_{};
};

}  // namespace hitless::mailbox
