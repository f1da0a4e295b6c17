#pragma once

#include <memory>

#include "mailbox/store.h"
#include "sctp/state/store.h"
#include "spool/deletions.h"
#include "spool/file.h"

namespace hitless::spool {

// A copy of an ended lineage's state, whole or partial. Nothing changes it any more.
struct Copy {
  std::shared_ptr<const void> owner;  // of the two stores
  const mailbox::Store* mailboxes = nullptr;
  const sctp::Store* associations = nullptr;
  Lineage lineage;
  Epoch epoch;
  bool exact = false;
  // Its lineage lives on without this machine. It is kept in case the later copies are lost, and one of them replaces
  // it.
  bool provisional = false;
  bool no_successor = false;  // Nobody went on from it. That holds for an exact one, and for the last primary's WAL.
  WalReach wal_synced;        // as its primary last said. No copy that stems from less of that WAL replaces it.
  bool is_partial = false;
  bool is_salvaged = false;  // These two are as in Head.
  std::optional<uint64_t> loss_ends_at;
  LogStamp revealed;             // as in Origin
  std::vector<MachineId> maker;  // as in Head
  LogStamp went_on_from;         // likewise
  const Deletions* deletions = nullptr;
  const NamedCommits* named_commits = nullptr;

  uint64_t branch() const { return associations->first_since_wal().value; }
  uint64_t index() const { return mailboxes->last_stamp(); }
  size_t bytes() const {
    return associations->inbound_bytes() + associations->outbound_bytes() + mailboxes->table_bytes();
  }
};

// What a copy holds for one application, laid out as a spool: every message that is whole and not committed, whether or
// not its turn had come, and every send that is neither confirmed nor committed as failed. It also has what its last
// commits consumed, since a successor may have gone on without them. Another copy may have the rest of a message, so
// one that is not exact also has its fragments. It copies no payload.
class Extract {
 public:
  Extract(Copy copy, const std::string& application);
  // Each gets a spool, even an empty one, since that shows an older copy's messages to have been committed. So does a
  // whole copy that has no mailbox, under a name that no application can have.
  static std::vector<std::string> ApplicationsOf(const Copy& copy);

  const Head& head() const { return head_; }
  uint32_t blocks() const { return static_cast<uint32_t>(slices_.size()); }
  mailbox::SpoolBlock Block(uint32_t number) const;

 private:
  struct Message {
    sctp::Extent tsns;
    const sctp::Message* message;
    bool offered;
  };
  struct Fragment {
    sctp::Tsn tsn;
    const sctp::HeldChunk* chunk;
  };
  using Fragments = std::span<const Fragment>;
  struct Remnant {
    sctp::AssociationInfo info;
    ByteView checkpoint;
    std::vector<Message> messages;
    std::vector<const sctp::Send*> sends;
    std::vector<Fragment> fragments;  // of no whole message
  };
  // With none of the three, it stands for the checkpoint. Without a remnant, it is a step through the table.
  struct Slice {
    const Remnant* of;
    std::span<const Message> messages;
    std::span<const sctp::Send* const> sends;
    Fragments fragments;
    uint64_t table_after = 0;
    ByteView deletions;  // in place of that step
  };

  void NameCommits(ConsumedById consumed);
  void TakeDeliveries(const mailbox::Mailbox& mailbox);
  void NoteLastCommitted(const mailbox::Delivery& delivery);
  void TakeAssociation(const sctp::Tcb& tcb);
  void TakeOrphans(const sctp::Orphans::OfAssociation& orphans);
  static void Sort(Remnant& remnant);
  void CutTable(const std::string& application);
  void Cut(const Remnant& remnant);
  void CutMessages(const Remnant& remnant, std::span<const Message> messages);
  static Fragments TakeRun(Fragments& fragments);

  Copy copy_;
  const mailbox::Table* table_;
  Head head_;
  std::map<AssociationId, Remnant> remnants_;
  std::deque<sctp::Message> assembled_;                        // from held chunks
  std::vector<const mailbox::Store::Consumed*> last_commits_;  // that no successor is known to have lacked
  std::vector<Bytes> deletions_;
  std::vector<Slice> slices_;
};

}  // namespace hitless::spool
