#pragma once

#include <deque>

#include "log/replica.h"

// A fact makes sense only after the facts before it. A message's fact, for one, has neither its association's tags nor
// its place in the mailbox. So the WAL's batches also carry *signposts*, from which node::Salvage learns those if the
// disk has destroyed earlier batches, and node::Recovery what a WAL lacks that never became whole.
namespace hitless::log {

struct AssociationNamed {
  static constexpr uint8_t kType = 1;
  std::string application;
  sctp::AssociationInfo info;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.info); }
};

// As of the end of its batch.
struct MailboxStanding {
  static constexpr uint8_t kType = 2;
  std::string application;
  mailbox::DeliveryNumber consumed;  // Every delivery up to here is.
  mailbox::DeliveryNumber last;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.consumed, self.last); }
};

// Of commits up to the end of its batch, while output relies on a WAL that is filling: see spool::ConsumedById.
struct CommitsNamed {
  static constexpr uint8_t kType = 3;
  std::string application;
  mailbox::ReleasedNames consumed;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.consumed); }
};

// In each batch of a WAL that is filling, once its machine has been primary. Only node::Recovery reads it.
struct WentOnFrom {
  static constexpr uint8_t kType = 4;
  LogStamp end;  // as in spool::Head
  static void Fields(auto& self, auto&& visit) { visit(self.end); }
};

using Signpost = std::variant<AssociationNamed, MailboxStanding, CommitsNamed>;

// Writes those of one segment.
class Signposts {
 public:
  explicit Signposts(const Replica& replica) : replica_(replica) {}

  void BeginSegment();
  // The segment's snapshot has restated that.
  void OnRestated(const sctp::Fact& fact);
  void OnRestated(const mailbox::Fact& fact);
  // The same for images, in two steps. The first is for a fork, and an association that is up.
  void Name(const sctp::Tcb& tcb, Bytes& names) const;
  void Add(ByteView names) { Append(new_names_, names); }
  // For the next batch, which ends at that index of the log.
  void NameCommitsThrough(uint64_t index);
  void SayWhereItWentOn();  // likewise
  // For the batch that begins at `offset`, and has so many bytes of facts. They are valid until the next call.
  ByteView OfBatch(size_t offset, size_t facts);

 private:
  // Names are repeated in every batch until one begins so far away that a single bad block cannot take them all.
  struct Names {
    Bytes records;
    size_t until_offset = 0;
  };

  void Name(AssociationId id);
  void NameNewAssociations();
  void AddStandings(size_t offset);
  void NameOthersInTurn(size_t offset);

  const Replica& replica_;
  AssociationId first_unseen_;
  std::vector<AssociationId> handshakes_;  // They have no name until they are up.
  size_t associations_up_ = 0;
  Bytes new_names_;
  std::deque<Names> repeated_;
  size_t standings_due_at_ = 0;
  AssociationId named_in_turn_;
  size_t turn_due_at_ = 0;
  uint64_t commits_named_through_ = 0;
  Bytes named_commits_;
  Bytes encoded_;
};

}  // namespace hitless::log
