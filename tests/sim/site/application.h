#pragma once

#include "check/ledger.h"
#include "site/endpoints.h"

namespace hitless::sim {

// The kinds of message that both ends write.
struct Correspondence {
  size_t largest = 300;
  unsigned unordered_percent = 0;
  unsigned answer_percent = 50;  // of the messages that the application receives

  Letter Draw(Dice& dice, uint16_t streams) const;
};

// One instance of an application, on the real client core. One that commits names its last transaction in the
// checkpoint; one that does not relies on surviving, so all that it does is real at once.
class Application final : public Program, private Random {
 public:
  Application(Ledger& ledger, const std::vector<Machine*>& machines, Place place, bool commits,
              const Correspondence& correspondence);

  // These do nothing unless it owns the mailbox. Write and CloseOne choose an association at random.
  void Write(size_t messages);
  void ReportAssociations() const;
  void WriteToAll();
  void CloseOne(bool abort);

  void SetReading(bool reading);
  void Kill(bool with_machine);

  Place place() const { return place_; }
  bool owner() const { return owner_; }
  bool awaits_acceptance() const { return !unaccepted_.empty(); }
  bool idle() const { return unaccepted_.empty() && to_write_.empty() && consumed_.empty(); }

 private:
  Instant Turn() override;
  uint64_t Next() override { return run_.dice.Next(); }

  void Handle(client::Event event);
  void HandleNews(const client::Event& event);
  void TakeOwnership(const client::Resumed& resumed);
  void OnAccepted(client::Ticket ticket);
  void DropOwnersState();
  std::optional<client::Association> AnyAssociation();
  void EndBatch();
  bool TryCommit(std::span<const client::Outgoing> sends);
  TransactionNumber Propose(std::span<const client::Outgoing> sends);

  Ledger& ledger_;
  Place place_;
  bool commits_;
  const Correspondence& correspondence_;
  std::string name_;
  Endpoints endpoints_;
  client::Core core_;
  bool reading_ = true;

  bool owner_ = false;
  TransactionNumber carried_over_ = 0;  // the last that may consume in one lineage and be accepted in the next
  TransactionNumber head_ = 0;
  std::map<client::Association, uint16_t> streams_;  // of those that are up
  std::vector<client::Event> consumed_;              // since the last commit
  std::vector<client::Association> to_write_;
  std::deque<std::pair<client::Ticket, TransactionNumber>> unaccepted_;
};

}  // namespace hitless::sim
