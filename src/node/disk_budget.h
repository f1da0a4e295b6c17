#pragma once

#include "sctp/types/config.h"

namespace hitless::node {

// How much a node may hold, so that its WAL can always be compacted. A segment is removed only once its successor has
// all that is held, so that must stay under half of the WAL's room. A WAL that has outgrown its room takes no more
// facts, not even the commits that would shrink it.
//
// So the room lowers the three limits of memory. With its reserve, the receive memory takes 31% of the room at most.
// The send memory takes 10%, and all tables 3%.
class DiskBudget {
 public:
  explicit DiskBudget(const sctp::Config& configured) { Configure(configured); }

  // The least room that lowers no limit.
  static size_t RoomFor(const sctp::Config& config);

  void Configure(const sctp::Config& configured);
  // Returns whether the limits have changed. They do not follow every small change of the room.
  bool Follow(size_t room);

  size_t receive_memory() const;
  // An application is told these as it attaches, and they are never taken back. So they go by the most room that there
  // has been, or a disk that was full for a moment would throttle it for good.
  void LimitGrants(sctp::Config& config) const;
  bool lowers_receive_memory() const { return receive_memory() < configured_.receive_memory; }

 private:
  sctp::Config configured_;
  size_t enough_ = 0;
  size_t room_ = SIZE_MAX;  // The greatest value stands for a room that is not known, or does not matter.
  std::optional<size_t> most_room_;
};

}  // namespace hitless::node
