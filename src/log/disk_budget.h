#pragma once

#include "log/replica.h"
#include "sctp/types/config.h"

namespace hitless::log {

// For a WAL, with what it has taken. The greatest value stands for a room that is not known, or does not matter.
struct DiskRoom {
  size_t now = SIZE_MAX;
  size_t at_most = SIZE_MAX;  // if all other files were removed
};

// What a snapshot of that copy restates beyond the charges of its messages and sends, and the usual size of its images.
size_t UnchargedBytesOf(const Replica& copy);

// How much a node may hold, so that its WAL can always be compacted. A segment is removed only once its successor has
// all that is held, so that must stay under half of the WAL's room. A WAL that has outgrown its room takes no more
// facts, not even the commits that would shrink it.
//
// So the room lowers the three limits of memory. Received messages, tables and checkpoints share a quarter of it, and
// their reserves take another tenth. Sends have a tenth too.
class DiskBudget {
 public:
  explicit DiskBudget(const sctp::Config& configured) { Configure(configured); }

  // The least room that lowers no limit.
  static size_t RoomFor(const sctp::Config& config);
  // The least in which a WAL can be rewritten while so many bytes are held. A backlog within the limits never needs
  // more than there is.
  static size_t RoomToHold(size_t held, size_t wal_slack) { return std::max(2 * held + held / 8, wal_slack); }

  void Configure(const sctp::Config& configured);
  // Returns whether the limits may have changed. They do not follow every small change of the room, or of the copy.
  bool Follow(DiskRoom room, const Replica& copy);

  // The sends have outgrown their share of a room that has shrunk, and the WAL could soon not be compacted.
  static bool IsOutgrownBySends(DiskRoom room, const Replica& copy, size_t snapshot_size);

  size_t receive_memory() const;
  // Sets the limits that applications are told. No grant of send memory is taken back. So they go by the most room that
  // there has been, or a disk that was full for a moment would throttle an application for good.
  void LimitGrants(sctp::Config& config) const;

 private:
  bool FollowRoom(DiskRoom disk);
  bool FollowCopy(const Replica& copy);

  sctp::Config configured_;
  std::set<std::string> applications_;
  size_t enough_ = 0;
  size_t room_ = SIZE_MAX;
  std::optional<size_t> most_room_;
  // As of the last change that was followed.
  size_t inbound_bytes_ = 0;
  std::map<std::string, size_t> table_bytes_;
  size_t standing_bytes_ = 0;
};

}  // namespace hitless::log
