#pragma once

#include <absl/container/flat_hash_map.h>

#include "judge/evidence/findings.h"
#include "judge/evidence/id_set.h"
#include "judge/messages/waits.h"

namespace hitless::judge {

// What one end says about one association, through all the times that it was opened.
struct Account {
  IdSet sent;
  IdSet sent_before_failure;  // Sent on an association that was then aborted or lost.
  IdSet never_sent;           // Listed in a failure notice, as are the next.
  IdSet outcome_unknown;
  IdSet returned;  // Given back by the library after a loss of state, whether or not a commit followed.
  IdSet received;
  IdSet glimpsed;        // Received by an instance of the application that did not live to commit them.
  uint64_t played = 0;   // Fell due, and were sent or refused.
  uint64_t refused = 0;  // Fell due, and were not offered or were dropped from the sender's queue.

  std::vector<uint32_t> openings;  // For each time that it came up, the first id that could be sent on it.
  uint32_t endings = 0;
  uint32_t abrupt_endings = 0;
  uint32_t failures = 0;       // The abrupt endings that this end was not told to cause.
  uint32_t failed_closes = 0;  // The failures that came after this end had been told to close.
  Time first_failure = kNever;
  bool told_of_missing = false;
  uint32_t fresh_starts = 0;  // Times that it was told of a loss of state, and of nothing about this association.
  IdSet unlistable;           // Sends of which it was told that no notice can list them.

  bool up = false;
  bool closing = false;
  bool aborting = false;
  uint32_t next_id = 0;
  absl::flat_hash_map<uint64_t, uint32_t> latest_in_stream;  // By opening and stream.
};

// The books of one end: all the peers together, or the application.
class Ledger {
 public:
  static constexpr char kEitherMachine[] = "a or b";

  // The application's ledger is given the peers', which says on which opening of its association a message was sent.
  Ledger(const Run& run, const Ledger* peers);

  // Enters a record that has taken effect. `host` is where it was written, as a fault would name it.
  void Enter(const peer::Record& record, const std::string& host);
  void EnterUncommitted(const peer::Record& record);
  void EnterReturnedSend(const peer::Entry& notice);
  // Of a commit that no gateway took, but that a fork's checkpoint covers: the schedule will not come back to it.
  void EnterPassedOver(const peer::Record& record);
  // The process that held those associations has been started again.
  void EnterRelaunch(const std::vector<uint32_t>& associations, Time time);
  // The application has been told that the gateway knows nothing of its past.
  void EnterFreshStart();

  const Account& account(size_t association) const { return accounts_[association]; }
  Findings& findings() { return findings_; }
  const Findings& findings() const { return findings_; }
  const Waits& waits() const { return waits_; }
  // How far the sender itself was behind its schedule, when nothing held it back.
  const Histogram& lateness() const { return lateness_; }
  // What was found wrong with the messages that one profile's associations delivered here.
  const Findings& findings(size_t profile) const { return findings_by_profile_[profile]; }
  uint64_t played() const;
  uint64_t not_offered() const { return not_offered_; }

 private:
  void EnterStateLost();
  void EnterSent(const peer::Record& record, const std::string& host);
  void EnterNotice(const peer::Record& record);
  void EnterReceived(const peer::Record& record);
  void EnterEvent(const peer::Record& record);
  void End(Account& account, bool abruptly, Time time);
  void CheckOrder(const peer::Record& record);
  void Find(Defect defect, const peer::Record& record);

  const Run& run_;
  const Ledger* peers_;
  Direction receiving_;
  std::vector<Account> accounts_;
  Findings findings_;
  std::vector<Findings> findings_by_profile_;
  Waits waits_;
  Histogram lateness_;
  uint64_t not_offered_ = 0;
};

}  // namespace hitless::judge
