#pragma once

#include <absl/status/status.h>

#include <map>
#include <set>

#include "base/codec.h"
#include "host/system/mutex.h"
#include "mailbox/retained_block.h"
#include "spool/folder.h"

namespace hitless::host {

// The retained reads that have left the pair's state for want of room (see mailbox::RetainedReads), on one machine's
// disk. For any thread. Only the calls that say so do not wait for the disk.
//
// Each file has blocks of one run, and never changes. It goes only when its run is *released* beyond its last second.
// Releases only grow, so two machines agree by taking each other's files and releases in any order. Most are not
// stored, since to forget one only keeps a file for longer.
//
// An application's *first file* is empty, and is never released. Files are fetched from the newest to the oldest, so a
// new disk that has it has had all the others too.
//
// The operator may have fed the reads that were dropped, and a machine may return with their files at any time. So a
// drop is stored, as a *drop note*: the first file of the name APPLICATION@RUN, whose last second is the release's.
//
// A name proves no contents. A file that was found in the folder is *unchecked* until it has been read, and each
// reading decides anew whether it is *damaged*. A damaged file stays, since the rest of it may be the last copy. An
// empty *marker* stands beside each file, so one that has gone from the folder counts as damaged too.
class Archive {
 public:
  struct Run {
    std::string application;
    uint32_t number = 0;

    friend auto operator<=>(const Run&, const Run&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.application, self.number); }
  };
  // All this is in its name.
  struct File {
    uint64_t serial = 0;  // about the microseconds since 1970; it grows from file to file
    Run run;
    uint32_t last_second = 0;
    uint32_t size = 0;

    static File FirstOf(std::string application) { return {.run = {std::move(application)}}; }
    // It stands for whatever a machine that was given up may have had of that lineage. No disk has it.
    static File OfGivenUp(std::string application, uint64_t lineage) {
      return {.run = {std::move(application), static_cast<uint32_t>((lineage >> 32) + 2 * lineage) | 1U << 31}};
    }
    bool is_first() const { return run.number == 0; }
    friend auto operator<=>(const File&, const File&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.serial, self.run, self.last_second, self.size); }
  };
  struct Release {
    Run run;
    uint32_t before = 0;  // a second

    static void Fields(auto& self, auto&& visit) { visit(self.run, self.before); }
  };
  struct Inventory {
    uint64_t edition = 0;  // Zero until the folder has been listed. It changes with the files and the releases.
    std::vector<Run> at_work;
    std::vector<File> files;
    std::vector<Release> releases;
    std::vector<File> damaged;  // These are among the files.
    bool has_unchecked = false;
  };
  struct Blocks {
    std::vector<ByteView> intact;
    bool is_whole = false;
  };

  // A file is its blocks, each behind its CRC and its length. On the disk their parity follows, as in a spool.
  static Bytes Pack(std::span<const Bytes> blocks);
  static Blocks Unpack(const File& file, ByteView contents);
  static std::vector<File> DecodeFiles(ByteView encoded);  // that were encoded one after the other

  explicit Archive(spool::Folder& folder) : folder_(folder) {}

  bool Open(Instant now);  // Nothing may be added or removed before that has succeeded.
  // The files may take half of what the other files leave, and must leave `wal_room` free.
  absl::Status CheckRoom(const File& file, size_t wal_room);
  bool IsFilling();  // They have half of that half.
  absl::Status Add(Instant now, const File& file, ByteView contents);
  std::optional<Bytes> Read(const File& file);
  // Reads an unchecked file, or else each of the others in its turn. Returns whether any is still unchecked.
  bool CheckNext();

  absl::Status Apply(Instant now, std::span<const Release> releases);
  absl::Status Remove(const File& file);  // that is released, or that its pair has taken over
  // Releases the other runs of that application, and the runs of `missing`. A file cannot be sifted, so `keeps_lasting`
  // keeps all that may have a pool's held copies.
  absl::Status Drop(Instant now, const Run& spared, std::span<const File> missing = {}, bool keeps_lasting = false);
  // Releases the oldest files that their runs do not need, while they are beyond the ring or the room is short.
  absl::Status Trim(Instant now, size_t wal_room);
  void Expire(Instant now);  // the runs that have not been at work for the stated time

  // These do not wait for the disk.
  void NoteAtWork(Instant now, std::span<const Run> runs);
  // The pair should have these files. They are released like this disk's own, even if it lacks them.
  void Expect(Instant now, std::vector<File> files);
  Inventory List(uint64_t known_edition) const;  // only the edition, if that is the known one
  // These four leave out the files that are released.
  bool Has(const File& file) const;
  bool HasDamaged(const File& file) const;
  bool Lacks(const File& file) const;
  std::vector<File> ListBeyond(std::span<const File> sorted) const;
  size_t CountDamaged() const;
  bool empty() const;
  uint64_t last_serial() const;

 private:
  struct Standing {
    Instant heard_of;  // at work, or with a new file or release
    uint32_t released_before = 0;
    bool is_dropped = false;                // Then its release is never forgotten.
    std::optional<mailbox::RingSize> ring;  // once a file of it has been read; version 2.0.1 states none
  };

  bool IsReleased(const File& file) const;
  void NoteRing(const File& file, const Blocks& blocks);
  void NoteChecked(const File& file, bool is_damaged);
  void NoteDrop(const File& file);  // if it is a drop note
  std::vector<Release> ReleasesOfWholeRuns(const auto& is_meant) const;

  spool::Folder& folder_;
  mutable Mutex mutex_;  // for the rest
  uint64_t edition_ = 0;
  std::set<File> files_;
  std::set<File> unchecked_;
  std::set<File> damaged_;
  File last_in_turn_;
  std::vector<File> expected_;
  size_t bytes_ = 0;
  std::map<Run, Standing> runs_;
};

}  // namespace hitless::host
