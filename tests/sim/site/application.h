#pragma once

#include <set>

#include "check/ledger.h"
#include "site/endpoints.h"
#include "site/style.h"

namespace hitless::sim {

// The kinds of message that both ends write.
struct Correspondence {
  size_t largest = 300;
  unsigned unordered_percent = 0;
  unsigned answer_percent = 50;  // of the messages that the application receives
  bool relays = false;           // Its commits change the table, and send on any association.

  Letter Draw(Dice& dice, uint16_t streams) const;
};

// One instance of an application, on the real client core. One that commits names its last transaction in the
// checkpoint; one that does not relies on surviving, so all that it does is real at once.
class Application final : public Program, private Random {
 public:
  Application(Ledger& ledger, const std::vector<Machine*>& machines, Place place, Style style,
              const Correspondence& correspondence);

  // These do nothing unless it owns the mailbox. Write and CloseOne choose an association at random.
  void Write(size_t messages);
  void WriteToAll();
  void CloseOne(bool abort);
  void AbortAllBut(uint16_t peer_port);

  void SetReading(bool reading);
  void Kill(bool with_machine);

  Place place() const { return place_; }
  bool owner() const { return owner_; }
  const TableBook::Copy& table() const { return table_; }
  Lineage lineage() const { return core_.lineage(); }
  bool idle() const {
    return unaccepted_.empty() && to_write_.empty() && consumed_.empty() && last_words_.empty() && !spool_ &&
           dropped_.empty();
  }

 private:
  struct Unaccepted {
    client::Ticket ticket;
    TransactionNumber transaction;
    std::vector<uint32_t> messages;
  };

  Instant Turn() override;
  uint64_t Next() override { return run_.dice.Next(); }

  void Handle(client::Event event);
  void HandleNews(const client::Event& event);
  void TakeOwnership(const client::Resumed& resumed);
  void OnAccepted(client::Ticket ticket);
  void OnLost();
  void OnDeposed();
  void NoteTicket(client::Ticket ticket, const client::Outgoing& send) { tickets_.emplace_back(ticket, send.context); }
  bool SendPlainly(const client::Outgoing& send);
  void ReadSpool();
  void ReleaseSpool();
  void AwaitRelease();
  void KeepLateNotices();
  void NoteCommit(client::Ticket ticket);
  void DropOwnersState();
  std::optional<client::Association> AnyAssociation();
  void EndBatch();
  bool TryCommit(std::span<const client::Outgoing> sends);
  client::Result CommitShare(std::span<const client::Outgoing> sends, ByteView checkpoint, ByteView changes);
  void ConsumeLastWords();
  void SettleLastWords(client::Ticket settled);
  TransactionNumber Propose(std::span<const client::Outgoing> sends);

  Ledger& ledger_;
  Ledger::Process process_ = ledger_.OnProcessStarted();
  Place place_;
  bool commits_;
  bool is_worker_;
  const Correspondence& correspondence_;
  std::string name_;
  Endpoints endpoints_;
  client::Core core_;
  bool reading_ = true;

  bool owner_ = false;
  bool between_generations_ = false;
  uint64_t generation_ = 0;
  Instant owner_since_;
  TransactionNumber head_ = 0;
  TableBook::Copy table_;
  mailbox::Share share_;
  std::map<client::Association, uint16_t> streams_;            // of those that are up
  std::vector<client::Event> consumed_;                        // since the last commit
  std::deque<std::pair<client::Ticket, client::Event>> late_;  // each with the commit that consumes it, if any
  std::vector<client::Association> to_write_;
  std::deque<Unaccepted> unaccepted_;
  std::vector<client::Event> last_words_;  // of a worker's associations that have ended
  std::optional<client::Ticket> last_words_wait_for_;
  std::deque<std::pair<client::Ticket, uint32_t>> unaccepted_last_words_;  // letters
  std::map<client::Association, TransactionNumber> checkpoints_;           // a worker's
  std::vector<client::Association> touched_;                               // by its last commit

  std::deque<std::pair<client::Ticket, uint32_t>> tickets_;  // of this ownership's letters, until they are accepted
  std::set<uint32_t> dropped_;                               // letters that the library must return after Deposed

  std::set<uint32_t> had_;  // letters that the library must leave out of a spool
  std::optional<Ledger::Reading> spool_;
  std::set<uint32_t> unreleased_;
  std::set<uint32_t> releasing_;  // until the pair has recorded that
  struct Release {
    std::set<uint32_t> letters;
    Lineage in;
    Instant owner_since;
    bool may_hold = false;  // whatever the outcome, which is that of a later one
  } last_release_;
};

}  // namespace hitless::sim
