#pragma once

#include <map>
#include <set>

#include "sidecar/aside_outbox.h"
#include "sidecar/association.h"

namespace hitless::exec {

using Reason = aside::Item::Reason;

// Which messages this sidecar sets aside, and which it withdraws again because the program has finished them.
class SetAside {
 public:
  explicit SetAside(Context& context) : context_(context), outbox_(context) {}

  void Add(const Association& association, const client::Message& message, Reason reason);
  void Add(const OpenReads::Stored& read, Reason reason);
  void AddUnsent(const Association& association, const client::SendFailed& failed);  // of which no program hears
  void Withdraw(const client::MessageName& name);  // once the commit is safe that has its receipt
  // Passes on all that was added. It must come before the commit that consumes those messages.
  void Save();
  bool is_settled() const { return unsaved_.empty() && finished_.empty() && outbox_.empty(); }
  void Close();  // The library is about to go.

  // The pair has lost its state. All that the program has not finished is saved now, and withdrawn if it does.
  void SaveLastCopies();
  void OnLastCopyRead(const client::MessageName& name) { last_copies_read_.insert(name); }

  void OnSpooled() { spool_ = Spool::kReading; }
  Instant Turn();
  void Tick();

 private:
  enum class Spool { kNone, kReading, kReleasing };

  void ReadSpool();
  void AddSpooledReads();
  void WithdrawFinished();

  Context& context_;
  AsideOutbox outbox_;
  std::vector<aside::Item> unsaved_;
  std::map<uint64_t, std::vector<std::string>> finished_;  // by the mark that must be safe first
  std::set<client::MessageName> last_copies_read_;         // A spool may have them too.
  Spool spool_ = Spool::kNone;
  std::map<client::Association, client::Up> spooled_;
  client::Entries spooled_table_;
};

}  // namespace hitless::exec
