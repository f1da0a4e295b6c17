#pragma once

#include <map>

#include "mailbox/spool_contents.h"
#include "spool/folder.h"
#include "spool/wal_reach.h"

// A spool on the disk is ID.spool, which never changes, and ID.cursor once some of it has been released.
//
// The first is a series of frames: the summary, and then each block. A frame begins with the spool's id, its length and
// its CRC32c, and repeats the label. So damage costs only the frames that it touches, and always shows.
namespace hitless::spool {

using mailbox::SpoolId;

struct Label {
  static constexpr uint16_t kVersion = 1;

  uint16_t version = kVersion;
  SpoolId id;
  std::string application;  // empty if no frame could be read
  Lineage lineage;
  Epoch epoch;
  uint32_t blocks = 0;
  bool provisional = false;  // see Copy
  WalReach wal_synced;       // Likewise. It came later than the rest, so each frame has it at its end.

  static void Fields(auto& self, auto&& visit) {
    visit(self.version, self.id, self.application, self.lineage, self.epoch, self.blocks, self.provisional);
  }
};

// All that is known of a spool without reading its messages.
struct Index {
  struct Entry {
    mailbox::SpoolCount count;
    uint64_t offset = 0;  // of its frame
    bool has_fragments = false;
  };

  Label label;
  mailbox::SpoolSummary summary;
  std::map<uint32_t, Entry> blocks;  // those that are sound
  mailbox::SpoolPlace cursor;
  std::vector<mailbox::SpoolCursor> companions;  // of the spools that were read with it, kept with its own cursor
  uint64_t file_size = 0;
  bool damaged = false;

  mailbox::SpoolCount Unreleased() const;
  // Returns whether any cursor has moved.
  bool Release(mailbox::SpoolPlace before, std::span<const mailbox::SpoolCursor> others);
  // It has been released, and stays only for its fragments.
  bool is_leftover() const { return label.blocks > 0 && cursor.block > label.blocks && !damaged; }
  // Its readers then get no more than its Leftover would give them.
  void HideAllButFragments();
};

// A spool that is cut down to its fragments.
struct Leftover {
  static constexpr size_t kMostBytes = 4 * kMiB;

  Index index;
  Bytes file;
};

std::string ToString(SpoolId id);
std::string FileName(SpoolId id);
std::string CursorName(SpoolId id);
std::string PartialName(const std::string& name);  // until it is whole
bool IsPartial(std::string_view name);
std::optional<SpoolId> IdOfFile(std::string_view name);

void AppendFrame(Bytes& out, const Label& label, const mailbox::SpoolSummary& summary);
void AppendFrame(Bytes& out, const Label& label, const mailbox::SpoolBlock& block);

// Reads and checks the whole file.
Index ReadIndex(Folder& folder, SpoolId id);
// Only the label of the first frame, if that is sound, and the cursor.
Index ReadHead(Folder& folder, SpoolId id);
std::optional<mailbox::SpoolBlock> ReadBlock(Folder& folder, SpoolId id, uint64_t offset);
Folder::Error WriteCursor(Folder& folder, const Index& index);
Folder::Error RemoveFiles(Folder& folder, SpoolId id);
// Of a spool that has been released to its end. Nothing if its fragments cannot be read.
std::optional<Leftover> CutToFragments(Folder& folder, const Index& index);
Folder::Error WriteLeftover(Folder& folder, const Leftover& leftover);
// Renames it to ID.damaged, which nothing reads or removes.
Folder::Error SetAside(Folder& folder, SpoolId id);

}  // namespace hitless::spool
