#pragma once

#include <functional>
#include <set>

#include "base/event_log.h"
#include "spool/orders.h"

namespace hitless::spool {

Status StatusOf(const Index& index, State state);
// About what it takes in memory, or in a file.
size_t SizeOf(const mailbox::SpoolBlock& block);

using Blocks = std::map<uint32_t, mailbox::SpoolBlock>;  // by number

// One spool on one machine.
//
//   made or fetched --> writing --> on disk
//                          |           ^
//                          `-> in memory
struct Spool {
  // Of one that is not on the disk yet.
  struct Draft {
    std::function<mailbox::SpoolBlock(uint32_t)> block;
    uint64_t size = 0;                       // of all that is written or to be written
    std::optional<Consignment> consignment;  // nothing, unless it was made of the node's own copy
    bool takes_room = true;
    uint32_t written = 0;  // the last block, in this attempt
    int failures = 0;
    int rest = 0;  // inspections before the next attempt
  };

  Index index;
  std::optional<Draft> draft;
  uint64_t serial = 0;                  // changes when a better copy replaces it
  bool is_on_other_disk = false;        // as the pair's other machine last said
  std::optional<Lineage> passed_on_to;  // whose log has the releases in its head
  size_t pieces_passed_on = 0;          // of those, to the living lineage's log
  bool is_finished = false;             // Nobody needs it any more, and it is about to be removed.
  bool is_cursor_unwritten = false;
  uint32_t failed_block = 0;  // the last that an error kept from being read

  SpoolId id() const { return index.label.id; }
  // Whether it may be read, and copied to another machine.
  bool IsDue(const std::optional<Lineage>& living) const {
    return !is_finished && !index.label.application.empty() && index.label.lineage != living;
  }
  State state() const { return !draft ? State::kOnDisk : draft->failures > 0 ? State::kInMemory : State::kWriting; }
};

// One machine's spools, on its disk or on their way there. It knows nothing of releases or of other machines.
class Collection {
 public:
  enum class Absence : uint8_t {
    kForNow,  // The error may pass, or the operator has removed the file.
    kDamage,
  };

  Collection(Folder& folder, EventLog& log) : folder_(folder), log_(log) {}

  void Add(const Keep& keep);
  // Of `index` it takes the label, the head and the cursor. It replaces any spool of that id.
  void Add(Index index, Blocks blocks);
  // For a new spool that arrives in parts. Writes the next `blocks`, and enters them in `index`. With the last it joins
  // the collection. False, if the disk fails or would have less than `wal_room` left: nothing of it is then there.
  bool WriteArriving(Index& index, const Blocks& blocks, bool is_last, uint64_t wal_room);
  void AbandonArriving(SpoolId id) { folder_.Remove(PartialName(FileName(id))); }
  // Notices what the operator has done, and tries again what the disk has failed.
  void Inspect();
  // Writes a little of some spool, unless all of that would leave less than `wal_room` free.
  void Step(uint64_t wal_room);
  bool wants_step() const;
  void TryAgainAtOnce();

  // Any spool that it finds removed is gone from `spools` after the next Inspect.
  std::variant<mailbox::SpoolBlock, Absence> Read(Spool& spool, uint32_t number);
  // Of one that has given nothing. A file that cannot even be opened may well be sound, so that takes longer.
  bool IsGivenUp(SpoolId id);
  void MoveCursor(Spool& spool, Place before);
  // Writes those blocks to a file that is no part of the collection: see Index::is_for_joining. False if that fails.
  bool KeepFragments(Spool& spool, const std::vector<uint32_t>& numbers);
  // Its file stays under another name, for the operator, if it may have what nobody has read.
  void Remove(SpoolId id, Permit permit, bool may_have_unread);
  void ForgetRemoval(SpoolDigest edition);

  std::map<SpoolId, Spool>& spools() { return spools_; }
  const std::map<SpoolId, Spool>& spools() const { return spools_; }
  Spool* Find(SpoolId id);
  // The editions that the operator has removed here, until the pair has heard of that.
  const std::set<SpoolDigest>& removals() const { return removals_; }
  // Counts the files and the blocks that have turned out to be missing.
  uint64_t losses() const { return losses_; }
  bool is_loaded() const { return loaded_; }
  bool has_files() const { return !spools_.empty() || !unremoved_.empty() || !removals_.empty(); }
  std::vector<SafeConsignment> TakeSafe() { return std::exchange(safe_, {}); }

 private:
  void RemovePartialFiles(const std::vector<std::string>& names);
  bool Load(const std::vector<std::string>& names);  // false if it must be tried again
  bool MayPass(SpoolId id);
  Folder::Error WriteSome(Spool& spool, uint64_t wal_room);
  Folder::Error WriteStep(Index& index, Spool::Draft& draft, uint64_t wal_room);
  Folder::Error PutInPlace(const Index& index);
  void OnWriteFailed(Spool& spool, const std::string& why);
  void DropDraft(Spool& spool);
  void NoteIfSafe(Consignment consignment);
  void NoteDamage(const Spool& spool);

  Folder& folder_;
  EventLog& log_;
  bool loaded_ = false;
  uint64_t inspections_ = 0;
  uint64_t last_serial_ = 0;
  uint64_t losses_ = 0;
  std::map<SpoolId, uint64_t> failing_since_;  // the inspection since which some read of a spool keeps failing
  std::map<SpoolId, Spool> spools_;
  // The disk has failed to remove these, or to set aside those that have no permit.
  std::map<SpoolId, std::optional<Permit>> unremoved_;
  std::set<SpoolDigest> removals_;
  std::vector<SafeConsignment> safe_;
};

}  // namespace hitless::spool
