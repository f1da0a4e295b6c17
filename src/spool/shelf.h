#pragma once

#include <set>

#include "base/event_log.h"
#include "spool/file.h"
#include "spool/orders.h"

namespace hitless::spool {

Status StatusOf(const Index& index, State state);

// One machine's spools: writes them, serves their readers, and removes them once they are released.
//
//   Keep --> writing --> on disk --> released
//               |           ^           ^
//               `--> in memory ---------'
class Shelf {
 public:
  Shelf(Folder& folder, EventLog& log) : folder_(folder), log_(log) {}

  void Execute(Order order);
  // Writes a little of some spool, so that readers need not wait for all of it.
  void Step();
  bool wants_step() const;
  Report TakeReport();

 private:
  // Of a spool that is not on the disk yet.
  struct Draft {
    std::unique_ptr<Extract> extract;
    Consignment consignment;
    uint32_t written = 0;  // blocks, in this attempt
    int failures = 0;
    int rest = 0;  // inspections before the next attempt
  };
  struct Spool {
    Index index;
    std::optional<Draft> draft;
    ConnectionId reader;
    uint32_t failed_block = 0;  // the last that an error kept from being read
    bool is_uncut = false;      // a leftover whose file the disk has failed to cut down
    bool is_cursor_unwritten = false;

    State state() const { return !draft ? State::kOnDisk : draft->failures > 0 ? State::kInMemory : State::kWriting; }
  };

  void On(Keep& keep);
  void On(const Request& request);
  void On(const Inspect&);
  void On(const Discard& discard);
  bool Load(const std::vector<std::string>& names);  // false if it must be tried again
  bool MayPass(SpoolId id);
  Folder::Error WriteSome(Spool& spool);
  void OnWriteFailed(Spool& spool, const std::string& why);
  void DropDraft(Spool& spool);
  void NoteIfSafe(Consignment consignment);
  bool NoteIfRemoved(const Spool& spool, const std::optional<std::vector<std::string>>& names);
  void NoteDamage(Spool& spool);
  bool KeepFragments(Spool& spool);  // false if it has none, or no sound file
  void CutDown(Spool& spool);
  void FinishReleases();
  void LimitLeftovers();

  // Each appends the answer.
  void Serve(Spool& spool, const mailbox::frame::OpenSpool& open, Bytes& answer);
  void Serve(Spool& spool, const mailbox::frame::ReadSpool& read, Bytes& answer);
  void Serve(Spool& spool, const mailbox::frame::ReleaseSpool& release, Bytes& answer);

  Folder& folder_;
  EventLog& log_;
  bool loaded_ = false;
  uint64_t inspections_ = 0;
  std::map<SpoolId, uint64_t> failing_since_;  // the inspection since which some read of a spool keeps failing
  std::map<SpoolId, Spool> spools_;
  std::set<SpoolId> unremoved_;  // They are released, and the disk has failed to remove their files.
  Report report_;
};

}  // namespace hitless::spool
