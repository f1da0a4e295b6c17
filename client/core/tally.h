#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "core/convert.h"
#include "core/fifo.h"

namespace hitless::client {

// For an application that commits each association by itself: the events that it has taken, and not yet consumed.
//
// The mailbox still has one cursor. A commit moves that as far as the latest event that it consumes, and names the
// others on the way, which the gateway sets aside. A later commit releases those by number.
class Tally {
 public:
  struct Step {
    mailbox::DeliveryNumber through;
    mailbox::Selection selection;
  };

  using Checkpoints = absl::flat_hash_map<uint64_t, Bytes>;  // by the association's tags

  // A worker leaves the cursor to the gateway. With this for one, it names all that it consumes.
  static constexpr uint64_t kAllAside = UINT64_MAX;

  // For a new ownership, whose cursor stands there.
  void Reset(mailbox::DeliveryNumber committed);
  void OnTaken(const Event& event, uint64_t last_tsn);

  // What has been taken and not consumed, among the events up to some number.
  enum class Held : uint8_t {
    kNothing,
    kOnlyAdvice,  // PathChanged and Answered
    kWork,        // Only the application may consume these.
  };
  Held HeldThrough(mailbox::DeliveryNumber number) const;
  bool HoldsAnswerThrough(mailbox::DeliveryNumber number) const;
  std::vector<Progress> Everything(uint64_t through = UINT64_MAX) const;
  size_t size() const { return size_; }
  size_t CountReleased(std::span<const Progress> progress) const;
  static bool LimitsAnswers(const Progress& progress) { return progress.association == 0 && !progress.checkpoint; }
  // It also consumes the events of no association: up to `answers`, unless an entry of `progress` says how far.
  Step Consume(Ticket ticket, std::span<const Progress> progress, uint64_t answers = UINT64_MAX);
  // The gateway delivers only so far beyond the cursor, so that must move even while nothing is consumed.
  bool is_far_behind() const { return consumed_.size() >= kMaxUncommittedEvents / 8; }
  Step SetAllAside() { return MoveCursor(consumed_.size(), {}); }

  // Visits the messages and failed sends that the commits up to `ticket` consumed, named as in Taken.
  void Settle(Ticket ticket, bool accepted, absl::FunctionRef<void(const MessageName&, uint64_t last_tsn)> visit);
  // The last that was committed for each association of which a message was. A spool leaves those messages out.
  Checkpoints LastCheckpoints() const;
  std::vector<uint64_t> HeldNotices() const;  // the names of the SendFailed that are taken and not consumed

 private:
  struct Taken {
    mailbox::DeliveryNumber number;
    MessageName name;       // all zero for a notice
    uint64_t last_tsn = 0;  // or the name of a SendFailed
    bool is_down = false;
    bool is_advice = false;
  };
  struct Kept {
    uint64_t tags = 0;
    std::optional<absl::InlinedVector<uint8_t, 48>> checkpoint;
  };
  // Most associations have one or two in hand, and only until the next commit.
  struct Queue {
    absl::InlinedVector<Taken, 2> taken;
    size_t first = 0;

    std::span<const Taken> UpTo(uint64_t sequence) const;
  };

  Step MoveCursor(size_t count, mailbox::Selection selection);

  absl::flat_hash_map<Association, Queue> queues_;  // zero has the events of no association
  size_t size_ = 0;
  mailbox::DeliveryNumber cursor_;
  std::deque<bool> consumed_;  // for each event beyond it
  Fifo<std::pair<Ticket, Taken>> unsettled_;
  absl::flat_hash_map<Association, Kept> kept_;  // until a commit of its Down is accepted
  std::deque<std::pair<Ticket, Association>> unsettled_downs_;
};

}  // namespace hitless::client
