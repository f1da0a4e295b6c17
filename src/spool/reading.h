#pragma once

#include "mailbox/fragment_joiner.h"
#include "spool/collection.h"
#include "spool/release_filter.h"

namespace hitless::spool {

// One pass over all the spools that one lineage has left for one application. It merges them into one stream, with a
// block of each in memory, and leaves out what has been released.
//
// Every spool has the same order: associations by their tags, then each one's checkpoint, its messages by TSN, and its
// sends by number. Of equal items, the latest copy's is taken. Ahead of them all comes the table of the latest whole
// copy, and then those of the partial copies since.
//
// If the copies' histories have forked, no single checkpoint accounts for all that was committed. Each earlier branch
// then gets a reading of its own first, which has nothing but its checkpoints.
class Reading {
 public:
  // `spools` are not empty. `accepted` is the last request that the reader itself saw accepted in their lineage.
  Reading(Collection& collection, const mailbox::Releases& releases, std::vector<const Spool*> spools,
          RequestNumber accepted);

  // Whether the latest of them stems from a snapshot that had not ended, and so has only each stream's newest messages.
  static bool LacksOldest(std::span<const Spool* const> spools);
  // Moreover, no other has got as far as the messages that it lacks.
  static bool HasGap(std::span<const Spool* const> spools);
  // Whether the latest of them has messages that would overtake some of a later copy's.
  static bool HasHoles(std::span<const Spool* const> spools);
  // The reader is told that something is missing, though all that is here can be read.
  void ReportDamage() { opened_.damaged = true; }

  // The caller fills in the `reading` of both.
  const mailbox::frame::SpoolOpened& opened() const { return opened_; }
  // Nothing, if the spools have changed or cannot be read just now. Another reading must then begin.
  std::optional<mailbox::frame::SpoolBlocks> Next();

 private:
  enum class Kind : uint8_t { kTable, kCheckpoint, kMessage, kSend };
  using Key = std::tuple<uint64_t, Kind, uint64_t>;

  struct Source {
    SpoolId id;
    uint64_t serial = 0;
    Place start;
    uint32_t next_block = 1;
    std::optional<mailbox::SpoolBlock> block;  // nothing at its end
    size_t item = 0;
    size_t blocks_on_other_disk = 0;  // when the reading began
    // Tables come from the highest rank down. Nothing, if a later copy has a whole one.
    std::optional<uint64_t> table_rank;
    // It may put back an entry that was released from the first table and changed by the next. So it comes in full.
    bool repeats_table = false;
    // A leftover is removed once its messages are released, as they may be amid this reading. It then just ends.
    bool is_leftover = false;

    Key key() const;
  };

  void BeginMerge(std::span<const Spool* const> spools, RequestNumber accepted);
  void RankTables();
  bool Wants(const Source& source, uint32_t number, const Index::Entry& entry) const;
  bool Fill(Source& source);  // false if the reading is broken
  Source* FirstInOrder();
  void Take(Source& source, mailbox::frame::SpoolBlocks& out);
  void TakeTable(const Source& source, mailbox::frame::SpoolBlocks& out);
  void TakeCheckpoint(const Source& source, mailbox::frame::SpoolBlocks& out);
  void TakeMessage(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& message,
                   mailbox::frame::SpoolBlocks& out);
  bool Conclude(mailbox::frame::SpoolBlocks& out) const;
  bool IsDamaged() const;

  Collection& collection_;
  Lineage lineage_;
  ReleaseFilter released_;
  mailbox::frame::SpoolOpened opened_;
  std::vector<Source> sources_;  // the latest first
  std::vector<Source> skipped_;  // behind an exact one
  mailbox::FragmentJoiner joiner_;
  // What this pass has given.
  mailbox::ReleasedNames given_messages_;  // of the present association
  absl::flat_hash_set<SpoolDigest> given_sends_;
  std::pair<AssociationId, uint64_t> last_checkpoint_;  // the id and tags of its association
  size_t work_ = 0;                                     // bytes read for this answer
  size_t output_ = 0;
};

}  // namespace hitless::spool
