#pragma once

#include "pair/membership.h"
#include "replication/position.h"

namespace hitless::node {

// How a node that has been asked to stop gets to where it may.
//
// To exit is to free every copy. So it leaves only when a mate that stays has just shown that it serves with this
// state and has a whole WAL of it, or when its own disk has all that it holds. Until then it stays, however long
// that takes.
class Departure {
 public:
  // While the disk takes nothing, the operator is called this often.
  static constexpr Duration kAlarmInterval = 30s;
  // For the mate's WAL, whose progress is not known here. After that the node relies on its own disk.
  static constexpr Duration kMateWalTimeout = 10s;

  // What would be lost with the process.
  struct Belongings {
    bool copy = false;   // of the state, that is not on the disk
    bool spool = false;  // likewise
    uint64_t saved = 0;  // grows whenever the disk gets further with either
    replication::LogIndex latest;
    std::optional<replication::LogIndex> in_wal;  // if that is whole, and keeps up
    replication::LogIndex whole_on_disk;          // even if the WAL has failed since
  };
  enum class Step {
    kWait,
    kWriteWal,  // and take no more input
    kSpool,     // leave the pair, and hand every copy to the spool
    kLeave,
    kAlarm,  // and wait on
  };

  Departure(const pair::Context& context, pair::Membership& membership) : context_(context), membership_(membership) {}

  // At the end of each turn.
  Step Next(const Belongings& belongings);

 private:
  // Each returns kLeave if the copy is no reason to stay.
  Step AsPrimary(const Belongings& belongings);
  Step AsFollower(const Belongings& belongings);
  Step SaveInput(const Belongings& belongings);
  Step SaveCopy(const Belongings& belongings);
  bool MateServesOurState() const;
  bool MateMayNotKeepIt() const;
  bool MayYetHandOver() const;
  bool MayYetTakeOver() const;

  const pair::Context context_;
  pair::Membership& membership_;
  bool primary_ = membership_.role() == pair::Role::kPrimary;
  bool relieved_ = false;                     // It has been primary since it was asked.
  AwakeTime since_ = context_.watch.awake();  // it was asked, or `primary_` changed
  Instant ready_at_ = kNever;                 // Since then, only the mate's answer is missing.
  AwakeTime served_at_ = since_;              // the last time that the mate was seen to serve our state
  std::optional<replication::LogIndex> saves_through_;
  std::optional<std::pair<replication::LogIndex, Instant>> last_input_;  // of a primary that takes no more
  uint64_t saved_ = 0;
  AwakeTime progress_at_ = since_;
};

}  // namespace hitless::node
