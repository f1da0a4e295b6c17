#pragma once

#include <deque>
#include <set>

#include "check/association_book.h"
#include "check/custody.h"
#include "check/table_book.h"
#include "mailbox/spool_contents.h"

namespace hitless::sim {

TransactionNumber TransactionIn(ByteView checkpoint);
std::optional<uint32_t> LetterIn(const client::Event& event);  // a message, or a send that failed

// Follows every message from its sender to its end: promises 1 and 2, and the 3 s of promise 3.
//
// An instance of the application that dies or is deposed may have done work that never took effect. So what it
// receives and sends is checked only once its transaction is known to be real: because it was accepted, because a
// successor resumed from it, or because one of its sends came to light.
class Ledger : public Witness {
 public:
  Ledger(Run& run, const Circumstances& circumstances);

  // The peers' side.
  Letter WriteInbound(Conversation conversation, Letter form);
  uint64_t FailedDials() const override { return book_.FailedDials(); }
  Conversation OnBegan(uint16_t peer_port, uint64_t failed_dials) override {
    return book_.OnBegan(peer_port, failed_dials);
  }
  void OnEstablished(Conversation) override {}
  void OnEnded(Conversation conversation, Ending ending) override { book_.OnEnded(conversation, ending); }
  void OnAcknowledged(uint32_t letter) override;
  void OnProbeTaken(Conversation conversation, Duration waited) override;
  void OnReachedPeer(Conversation conversation, const Arrival& arrival) override;

  // The application's side.
  using Process = size_t;
  Process OnProcessStarted() {
    living_.push_back(true);
    return living_.size() - 1;
  }
  void OnProcessDied(Process process) { living_[process] = false; }
  void OnProcessDeposed(Process process) { deposed_at_[process] = run_.now(); }
  Letter WriteOutbound(Process writer, client::Association association, Letter form);
  // Only one writer's letters have an order.
  // A writer may name an association that only another lineage has. Such a send fails, and precedes none in that one.
  Letter WriteRelayed(Process writer, client::Association association, uint64_t lineage, Letter form) {
    const auto chain = relayed_chains_.try_emplace({writer, association, lineage}, ~uint64_t{relayed_chains_.size()});
    return Write({.letter = form, .association = association, .writer = writer, .is_relayed = true},
                 chain.first->second);
  }
  Instant WrittenAt(uint32_t letter) const { return entries_[letter].written; }
  void OnSeen(const client::Event& event, uint64_t living);  // the lineage that its library has moved on to
  TransactionNumber next_transaction() const { return transactions_.size(); }
  TransactionNumber Propose(TransactionNumber parent, Instant owner_since, std::vector<client::Event> events,
                            std::vector<uint32_t> sends);
  void OnReal(TransactionNumber number);
  void OnAccepted(TransactionNumber number);
  // A worker's transaction replaces the checkpoint of that association, which it believes to name `previous`.
  void OnBuildsOn(TransactionNumber number, client::Association association, TransactionNumber previous) {
    transactions_[number].builds_on.emplace_back(association, previous);
  }
  // A worker's event of an association that has ended. It is real at once, and may be told again until it is committed.
  void OnLastWord(Instant owner_since, const client::Event& event);
  void OnLastWordCommitted(uint32_t letter) { entries_[letter].committed = true; }
  void OnWrittenOff(TransactionNumber number);
  // One of those that follow Lost, which no commit covers.
  void OnLibraryNotice(Process process, const client::Event& event);

  // That process has a notice which no commit will cover. If it is the writer, its library owes it no other.
  void OnNoticeInHand(Process process, uint32_t letter) {
    entries_[letter].in_writers_hand |= entries_[letter].writer == process;
  }
  void OnSendAccepted(uint32_t letter) { OnReal(entries_[letter].transaction); }
  // A send that has come back after Deposed. If a `transaction` that had it proves real, it must still arrive or fail.
  void OnDropped(const client::Event& event, bool transaction);

  // One announcement of a spool, and what has been read since.
  struct Reading {
    uint64_t lineage = 0;
    bool exact = false;
    bool late = false;
    Instant owner_since;
    Lineage living;
    client::Up association;
    TableBook::Copy table;
    std::map<std::pair<Conversation, uint16_t>, uint32_t> latest;  // letter, by stream

    // An owner may be deposed unawares, and get round to its spool only after its successor has read one that was
    // flagged as late. So it is held to all readings but the flagged ones of later owners.
    Instant rank() const { return late ? owner_since : kLongAgo; }
  };
  Reading OnSpooled(const client::Spooled& spooled, Instant owner_since);
  void OnReadFromSpool(Reading& reading, const client::Event& event);
  void OnEndOfSpool(const Reading& reading);
  // The operator has exported a spool that came after its seal.
  void OnExported(ByteView checkpoint);
  void OnExported(const mailbox::SpoolBlock& block);
  // The instance has dealt with the letter, unless it hears that the release has failed.
  void OnReleased(uint32_t letter) { ++entries_[letter].releases; }
  void OnReleaseFailed(uint32_t letter) { --entries_[letter].releases; }
  void OnReleaseRecorded(uint32_t letter, const Lineage& in, Instant owner_since) {
    entries_[letter].release_recorded = {in, owner_since};
  }
  // The transaction that this checkpoint names and its forerunners, as far as they are not known to be real.
  std::vector<TransactionNumber> Unnoticed(ByteView checkpoint) const;
  std::vector<uint32_t> ConsumedIn(TransactionNumber number) const;  // letters and notices

  bool IsOwed(uint32_t letter) const;  // to the application
  bool IsUnseenMessage(uint32_t letter) const { return entries_[letter].conversation != 0 && !entries_[letter].seen; }
  // A machine no longer has it. That may cost nothing in the end, but only by luck.
  void OnGivenUp(uint32_t letter);
  // The gateway has vouched for this letter, by a SACK or by accepting it, and it has yet to arrive.
  std::function<void(uint32_t)> on_vouched_for;
  Custody& custody() { return custody_; }
  const Circumstances& circumstances() const { return circumstances_; }
  TableBook& table() { return table_; }
  const TableBook& table() const { return table_; }
  AssociationBook& book() { return book_; }
  const AssociationBook& book() const { return book_; }

  // What is still owed to somebody, if anything.
  std::optional<std::string> Outstanding() const;
  Duration worst_stall() const { return worst_stall_; }

 private:
  struct Entry {
    Letter letter;
    Instant written;
    Conversation conversation = 0;        // if inbound
    client::Association association = 0;  // if outbound
    Process writer = 0;                   // likewise
    bool is_relayed = false;
    uint32_t previous = 0;              // in its stream's order
    TransactionNumber transaction = 0;  // that sent it
    bool seen = false;                  // by some instance: the message if inbound, its failure notice if outbound
    bool seen_unflagged = false;
    bool acknowledged = false;
    Instant acknowledged_at;           // in full
    bool arrived = false;              // at the peer, or in a transaction that is real or written off
    TransactionNumber skipped_in = 0;  // which consumed a later one of its stream
    bool committed = false;            // in a real transaction: the message if inbound, its failure notice if outbound
    bool failed_by_library = false;
    std::optional<Process> only_flagged_in;  // the one library that has given its notice, if that was flagged
    bool in_writers_hand = false;
    bool dropped_unsent = false;
    Consumption consumed_in;  // as a message, or as a failure notice
    std::optional<client::MessageName> name;
    bool read_from_spool = false;
    Instant first_seen_by = kNever;  // the earliest of the `Reading::rank`s, or kLongAgo if in the event stream
    int releases = 0;                // from a spool
    std::optional<std::pair<Lineage, Instant>> release_recorded;  // in whose log, and by the owner since when
    bool in_spooled_checkpoint = false;
    std::optional<client::SendOutcome> failure;
  };
  struct Transaction {
    TransactionNumber parent = 0;
    std::vector<client::Event> events;
    std::vector<uint32_t> sends;
    std::optional<Instant> real;  // since when that is known
    Instant owner_since;
    bool written_off = false;
    bool continued = false;
    std::vector<std::pair<client::Association, TransactionNumber>> builds_on;
  };

  Letter Write(Entry entry, uint64_t owner);
  Entry& Identify(const Arrival& arrival, bool inbound);
  Entry& Identify(const client::Message& message, bool inbound);
  bool IsSent(const Entry& entry) const {
    return entry.transaction != 0 && transactions_[entry.transaction].real.has_value();
  }
  void ConsumeAll(TransactionNumber number);
  void OnSpooledCheckpoint(ByteView checkpoint);
  void CheckName(Entry& entry, const client::MessageName& name);
  void CheckSpooledMessage(Reading& reading, Entry& entry, const client::Event& event);
  void CheckNotice(const Entry& entry, const client::SendFailed& failure);
  void ConsumeMessage(const client::Message& message, const Occasion& occasion);
  void ConsumeFailure(const client::SendFailed& failure, const Occasion& occasion);
  void OnVouchedFor(uint32_t letter);
  void CheckStall(const Entry& entry, Conversation conversation);
  bool IsDestroyed(const Entry& entry) const;
  bool HasLostStoredCopySince(Instant instant) const { return circumstances_.stored_copy_lost_at >= instant; }
  bool MayLackLatestCopy(const Entry& entry) const;
  // Its writer knows that its library may not give it the notice.
  bool MayBeLeftToSpool(const Entry& entry) const;
  bool IsInboundSettled(const Entry& entry) const;
  bool IsOutboundSettled(const Entry& entry) const;

  Run& run_;
  const Circumstances& circumstances_;
  AssociationBook book_;
  TableBook table_{run_, *this};
  std::deque<Entry> entries_{1};  // by letter number, from 1
  std::deque<Transaction> transactions_;
  std::map<std::pair<uint64_t, uint16_t>, uint32_t> last_in_stream_;
  std::map<std::tuple<Process, client::Association, uint64_t>, uint64_t> relayed_chains_;  // their names in that
  std::map<client::Association, TransactionNumber> checkpoints_;  // as real transactions of workers have left them
  std::set<std::tuple<client::Association, uint64_t, uint32_t>> last_words_;  // with the sequence, and any letter
  std::vector<bool> living_;                                                  // by Process
  std::map<Process, Instant> deposed_at_;
  std::set<client::Association> with_late_notices_;
  Custody custody_;
  std::map<client::MessageName, uint32_t> letters_by_name_;
  // The letter, by stream and then by the rank of the reading.
  std::map<std::pair<Conversation, uint16_t>, std::map<Instant, uint32_t>> latest_from_spools_;
  std::map<Conversation, std::map<Instant, Duration>> probes_;  // what each has cost, by when it was taken
  std::map<std::pair<Conversation, bool>, Instant> moved_at_;   // under overload, and by whether it is inbound
  Duration worst_stall_{};
};

}  // namespace hitless::sim
