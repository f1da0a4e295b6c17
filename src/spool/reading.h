#pragma once

#include "mailbox/fragment_joiner.h"
#include "spool/release_filter.h"
#include "spool/selection.h"

namespace hitless::spool {

// One pass over a Selection of spools. It merges them into one stream, with a
// block of each in memory, and leaves out what has been released.
//
// Every spool has the same order: associations by their tags, then each one's checkpoint, its messages by TSN, and its
// sends by number. Of equal items, the latest copy's is taken. Ahead of them all comes the table of the latest whole
// copy, and then those of the partial copies since.
//
// Version 2 could resume a WAL that had been put back. If the copies' histories have forked so, no single checkpoint
// accounts for all that was committed. Each earlier branch then gets a reading of its own first, which has nothing but
// its checkpoints.
class Reading {
 public:
  // `selection` is not empty. `accepted` is the last request that the reader itself saw accepted in their lineage.
  Reading(Collection& collection, const mailbox::Releases& releases, const Selection& selection,
          RequestNumber accepted);

  // The caller fills in the `reading` of both.
  const mailbox::frame::SpoolOpened& opened() const { return opened_; }
  // Nothing, if the spools have changed or cannot be read just now. Another reading must then begin.
  std::optional<mailbox::frame::SpoolBlocks> Next();
  // Another instance may release its last copies while the reader waits for it.
  void OnReleases(const mailbox::Releases& releases, const std::string& application) {
    released_.Update(releases, {.application = application, .lineage = lineage_});
  }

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
    size_t blocks = 0;  // that were sound when the reading began
    // Tables come from the highest rank down. Nothing, if a later copy has a whole one.
    std::optional<uint64_t> table_rank;
    // It may put back an entry that was released from the first table and changed by the next. So it comes in full.
    bool repeats_table = false;

    Key key() const;
  };

  void BeginMerge(const Selection& selection, RequestNumber accepted);
  void RankTables();
  bool Wants(const Source& source, uint32_t number, const Index::Entry& entry) const;
  bool Fill(Source& source);  // false if the reading is broken
  Source* FirstInOrder();
  void Take(Source& source, mailbox::frame::SpoolBlocks& out);
  void TakeTable(const Source& source, mailbox::frame::SpoolBlocks& out);
  void TakeCheckpoint(const Source& source, mailbox::frame::SpoolBlocks& out);
  void TakeMessage(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& message,
                   mailbox::frame::SpoolBlocks& out);
  void Conclude(mailbox::frame::SpoolBlocks& out) const;

  Collection& collection_;
  Lineage lineage_;
  ReleaseFilter released_;
  mailbox::frame::SpoolOpened opened_;
  std::vector<Source> sources_;          // the latest first
  std::vector<SpoolDigest> superseded_;  // A release of all names these too.
  // What the latest copy's last commits have consumed.
  mailbox::ReleasedNames committed_messages_;
  mailbox::ReleasedNames consumed_by_id_;  // in the partial copies
  mailbox::FragmentJoiner joiner_;
  // What this pass has given.
  mailbox::ReleasedNames given_messages_;               // of the present association
  absl::flat_hash_set<SpoolDigest> given_sends_;        // or committed
  std::pair<AssociationId, uint64_t> last_checkpoint_;  // the id and tags of its association
  size_t work_ = 0;                                     // bytes read for this answer
  size_t output_ = 0;
};

}  // namespace hitless::spool
