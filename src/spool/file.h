#pragma once

#include <map>

#include "base/removal.h"
#include "mailbox/spool_releases.h"
#include "spool/folder.h"
#include "spool/named_commits.h"
#include "spool/wal_reach.h"

// A spool on the disk is ID.spool, which has the same name on every machine that has a copy of it.
//
// It is a series of frames: the head, and then each block. A frame begins with the spool's id, its length and its
// CRC32c, and repeats the label. So damage that the parity of stripes.h cannot mend costs only the frames that it
// touches, and always shows. A head with many releases takes several frames, which differ only in those.
//
// ID.cursor says up to where all of it is known to have been released. The log decides that, so the file only spares
// work, and informs whoever has nothing but the disk.
namespace hitless::spool {

using mailbox::SpoolDigest;
using mailbox::SpoolId;

// Less for an older lineage. One of a new cluster begins above every epoch that its machines still know of.
using LineageRank = std::pair<Epoch, uint32_t>;
inline LineageRank RankOf(const Lineage& lineage) { return {lineage.first_epoch, lineage.cluster_id}; }

struct Label {
  static constexpr uint16_t kVersion = 1;

  uint16_t version = kVersion;
  SpoolId id;
  std::string application;  // empty if no frame could be read
  Lineage lineage;          // Each frame has its id at its end.
  Epoch epoch;
  uint32_t blocks = 0;
  bool provisional = false;  // see Copy
  WalReach wal_synced;       // Likewise. It came later than the rest, so each frame has it at its end.

  static void Fields(auto& self, auto&& visit) {
    visit(self.version, self.id, self.application, self.lineage, self.epoch, self.blocks, self.provisional);
  }
};

// Of the spool that carries the origin of a copy without mailboxes. Nobody reads it.
constexpr std::string_view kNoApplication = "(none)";

// Under this name, and no lineage, the log has the spools that were removed and the machines that were given up.
constexpr std::string_view kOperator;

// Under this name it has the notes of hand_ins.h. They end with their lineage.
constexpr std::string_view kHandedIn = "(handed in)";

// What a spool says of the copy that it was made from.
struct Origin {
  std::vector<std::string> applications;  // that have a spool of that copy, so that a missing one shows
  std::vector<MachineId> keepers;         // see mailbox::Releases::keepers
  std::vector<mailbox::Seal> seals;       // of earlier lineages
  mailbox::DeliveryNumber offered;
  // What its last commits have consumed. The blocks have that too, in case a successor went on without those.
  mailbox::ReleasedNames last_committed;
  mailbox::SpoolCount last_committed_count;
  mailbox::Owners owners;
  LogStamp revealed;  // as in node::Replica. Zero if that is not known.
  ConsumedById consumed_by_id;

  static void Fields(auto& self, auto&& visit) {
    visit(self.applications, self.keepers, self.seals, self.offered, self.last_committed, self.last_committed_count,
          self.owners, self.revealed, self.consumed_by_id);
  }
};

// What a spool says beside its blocks.
struct Head {
  mailbox::SpoolSummary summary;
  // Differs between two copies of a lineage if a WAL was resumed in between. That WAL may have been an old one, so the
  // later copy need not account for the earlier one's commits.
  uint64_t branch = 0;
  // What the application had released, in that lineage, of earlier lineages' spools, and then the operator's marks.
  std::vector<mailbox::ReleasedNames> releases;
  bool is_partial = false;   // The copy's snapshot had not ended, so its table may lack what an earlier copy's has.
  bool is_salvaged = false;  // It stems from a WAL that has lost something.
  uint64_t index = 0;        // of the log, that the copy had reached in its epoch
  std::optional<uint64_t> loss_ends_at;  // Nothing of the log was lost after that index. Zero, for a torn write.
  mailbox::DeliveryNumber
      lacks_through;             // A partial copy may lack the deliveries up to here. Zero if none, or unknown.
  std::optional<Origin> origin;  // Version 2 wrote none. Whatever carries a head appends it, and then the LastFields.
  std::vector<MachineId> maker;  // the names of the machine that had the copy. Version 3.0.0 wrote none.
  LogStamp
      went_on_from;  // Its machine became primary with an earlier epoch's log up to here. Zero if that is not known.
  bool has_holes = false;  // Only read.

  std::span<const mailbox::Seal> seals() const { return origin ? origin->seals : std::span<const mailbox::Seal>(); }
  mailbox::DeliveryNumber offered() const { return origin ? origin->offered : summary.committed; }
  mailbox::Owners owners() const { return origin ? origin->owners : mailbox::Owners(); }
  LogStamp revealed() const { return origin ? origin->revealed : LogStamp{}; }
  bool has_lost_some() const { return is_salvaged && loss_ends_at != 0U; }
  static void Fields(auto& self, auto&& visit) { visit(self.summary, self.branch, self.releases, self.is_partial); }
  // Version 2.0.0 lacks these, so whatever carries a head appends them.
  static void LaterFields(auto& self, auto&& visit) {
    visit(Appended(self.is_salvaged), Appended(self.summary.seating), Appended(self.index), Appended(self.loss_ends_at),
          Appended(self.lacks_through), Appended(self.has_holes));
  }
  static void LastFields(auto& self, auto&& visit) { visit(Appended(self.maker), Appended(self.went_on_from)); }
};

// Comes before an item of a block.
struct Place {
  uint32_t block = 1;
  uint32_t item = 0;

  friend auto operator<=>(const Place&, const Place&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.block, self.item); }
};

struct Cursor {
  // Version 1 recorded, with each spool, how far a release went in the others that were read with it.
  struct Companion {
    SpoolId id;
    Place before;

    static void Fields(auto& self, auto&& visit) { visit(self.id, self.before); }
  };

  Place before;  // Fragments do not count: the rest of their message may be yet to come.
  std::vector<Companion> companions;

  static void Fields(auto& self, auto&& visit) { visit(self.before, Appended(self.companions)); }
};

// All that is known of a spool without reading its messages.
struct Index {
  struct Entry {
    mailbox::SpoolCount count;
    std::optional<mailbox::ReleasedNames::Range> fragments;
    uint64_t offset = 0;  // of its frame
    bool is_table = false;

    static Entry Of(const mailbox::SpoolBlock& block, uint64_t offset = 0);
    bool is_checkpoint() const { return count.messages + count.sends == 0 && !fragments; }
  };

  Label label;
  std::optional<Head> head;          // nothing if it cannot be read
  std::map<uint32_t, Entry> blocks;  // those that are sound
  Cursor cursor;
  uint64_t file_size = 0;
  bool is_mended = false;  // Some of it can be read only thanks to its parity.

  bool is_damaged() const { return !head || blocks.size() < label.blocks; }
  // The application must be told that something is missing, here or in the WAL that it stems from.
  bool shows_loss() const { return is_damaged() || head->has_lost_some(); }
  // It has all that its copy had, and that was all of the state.
  bool is_whole() const { return !is_damaged() && !head->is_partial && !head->is_salvaged && !is_leftover(); }
  // It has nothing for an application. It may still pass releases on, and show older copies to be out of date.
  bool is_empty() const {
    return is_leftover() || (label.blocks == 0 && !shows_loss() && head->summary.checkpoint.empty());
  }
  LogStamp stamp() const { return {label.epoch, head ? head->index : 0}; }
  // Version 2 kept so the fragments of a spool that had been released, for a copy with the rest of their messages.
  bool is_leftover() const { return label.epoch == Epoch{} && !label.application.empty(); }
  // That is all that stays of a spool if a machine was given up, whose copy may have the rest. Only an export reads it.
  bool is_for_joining() const { return is_leftover() && head && head->is_partial; }
  // Version 1 recorded so that it had been released to its end.
  bool is_spent() const { return !is_leftover() && label.blocks > 0 && cursor.before.block > label.blocks; }
  // The same for two copies of a spool exactly if the same parts of them can be read.
  SpoolDigest Edition() const;
  mailbox::SpoolCount Unreleased() const;
  bool HasUnreleasedTable() const;
};

// The names under which the log says something of a whole spool.
enum class Mark : uint8_t {
  kRead,        // A sound copy has been read to its end. This is that copy's edition.
  kForkRead,    // Its checkpoints have been given, though a later copy has others.
  kPassedOn,    // The log has taken over the releases in its head.
  kNotice = 4,  // No mark: the id of a notice, see notices.h.
  kGivenUp,     // Of a lineage and a machine, and not of a spool: nothing waits for that machine's copy.
  kTrace,       // No mark: the id of a trace, see traces.h.
  kFragments,   // No mark: the id of what stays for joining.
  kEmptied,     // No mark: the id of what EmptyCopyOf leaves.
};
SpoolDigest DigestOf(Mark mark, SpoolId id);

std::string ToString(SpoolId id);
std::string FileName(SpoolId id);
std::string CursorName(SpoolId id);
std::string PartialName(const std::string& name);  // until it is whole
bool IsPartial(std::string_view name);
std::optional<SpoolId> IdOfFile(std::string_view name);

// An empty file of this name is the operator's word that no machine is to keep that edition of a spool.
std::string RemovalName(SpoolDigest edition);
std::optional<SpoolDigest> EditionOfRemoval(std::string_view name);

std::vector<Bytes> FramesOf(const Label& label, const Head& head);
void AppendFrame(Bytes& out, const Label& label, const mailbox::SpoolBlock& block);

// The id and the file of a spool that has that one's head, and nothing to give. In its place, it still shows older
// copies to be out of date, and passes the releases on.
std::pair<SpoolId, Bytes> EmptyCopyOf(Index index);

// Reads and checks the whole file.
Index ReadIndex(Folder& folder, SpoolId id);
// Only the first frame, if that is sound, and the cursor.
Index ReadHead(Folder& folder, SpoolId id);
std::optional<mailbox::SpoolBlock> ReadBlock(Folder& folder, SpoolId id, uint64_t offset);
Folder::Error WriteCursor(Folder& folder, const Index& index);
Folder::Error RemoveFiles(Folder& folder, SpoolId id, Permit permit);
// Renames it to ID.damaged, which nothing reads or removes.
Folder::Error SetAside(Folder& folder, SpoolId id);

}  // namespace hitless::spool
