#include "judge/messages/ledger.h"

#include <fmt/core.h>

#include "application/entries.h"

namespace hitless::judge {
namespace {

using peer::Kind;

// The payload does not carry its protocol identifier; the schedules derive it from the identity.
uint32_t ProtocolOf(const peer::Entry& message) {
  return 1 + (message.association + 7 * message.id) % drill::kProtocolModulus;
}

bool WasHeldUp(const Run& run, const std::string& host, Time due, Time sent) {
  return std::any_of(run.faults.begin(), run.faults.end(), [&](const Fault& fault) {
    return fault.begin <= sent && due <= fault.end &&
           (fault.host == host || (host == Ledger::kEitherMachine && fault.IsOnMachine()));
  });
}

}  // namespace

Ledger::Ledger(const Run& run, const Ledger* peers)
    : run_(run),
      peers_(peers),
      receiving_(peers != nullptr ? kInbound : kOutbound),
      accounts_(run.associations()),
      findings_by_profile_(run.profiles.size()),
      waits_(run, receiving_) {}

void Ledger::Enter(const peer::Record& record, const std::string& host) {
  const peer::Entry& entry = record.entry;
  if (entry.association >= accounts_.size()) {
    if (entry.kind == drill::kStateLost) EnterStateLost();
    if (entry.kind == Kind::kReceived) Find(Defect::kMisrouted, record);
    return;
  }
  Account& account = accounts_[entry.association];
  switch (entry.kind) {
    case Kind::kSent:
      return EnterSent(record, host);
    case Kind::kReceived:
      return EnterReceived(record);
    case Kind::kNotOffered:
      ++not_offered_;
      [[fallthrough]];
    case Kind::kDropped:
      ++account.played;
      if ((entry.flags & peer::kDormant) == 0) ++account.refused;
      return;
    case Kind::kSendFailed:
      return EnterNotice(record);
    default:
      if (TimeOf(record.time_ns) <= run_.end) EnterEvent(record);
  }
}

void Ledger::EnterUncommitted(const peer::Record& record) {
  if (record.entry.kind != Kind::kReceived || record.entry.association >= accounts_.size()) return;
  if ((record.entry.flags & peer::kCorrupt) != 0) return Find(Defect::kCorrupted, record);
  accounts_[record.entry.association].glimpsed.Insert(record.entry.id);
}

void Ledger::EnterReturnedSend(const peer::Entry& notice) {
  if (notice.association < accounts_.size()) accounts_[notice.association].returned.Insert(notice.id);
}

void Ledger::EnterPassedOver(const peer::Record& record) {
  const Kind kind = record.entry.kind;
  if (kind == Kind::kSent || kind == Kind::kNotOffered || kind == Kind::kDropped)
    ++accounts_[record.entry.association].played;
}

uint64_t Ledger::played() const {
  uint64_t played = 0;
  for (const Account& account : accounts_) played += account.played;
  return played;
}

void Ledger::EnterRelaunch(const std::vector<uint32_t>& associations, Time time) {
  for (const uint32_t association : associations) {
    Account& account = accounts_[association];
    if (account.up) End(account, true, time);
  }
}

void Ledger::EnterFreshStart() {
  for (Account& account : accounts_) {
    ++account.fresh_starts;
    account.told_of_missing = true;
    account.unlistable = account.sent;
  }
}

// The associations that the application knows of must each get a notice of their own.
void Ledger::EnterStateLost() {
  for (Account& account : accounts_) {
    if (account.up) continue;
    ++account.fresh_starts;
    account.told_of_missing = true;
  }
}

void Ledger::EnterSent(const peer::Record& record, const std::string& host) {
  Account& account = accounts_[record.entry.association];
  ++account.played;
  account.sent.Insert(record.entry.id);
  account.next_id = record.entry.id + 1;
  if ((record.entry.flags & peer::kWaited) != 0) return;
  const Duration late = std::max(Duration(0), Duration(record.time_ns - record.entry.due_ns));
  if (late < 1ms || !WasHeldUp(run_, host, TimeOf(record.entry.due_ns), TimeOf(record.time_ns))) lateness_.Add(late);
}

void Ledger::EnterNotice(const peer::Record& record) {
  const peer::Entry& message = record.entry;
  Account& account = accounts_[message.association];
  // A stack gives back each fragment, but the gateway must list a message once.
  if (peers_ != nullptr && run_.subject != "baseline" &&
      (account.never_sent.Contains(message.id) || account.outcome_unknown.Contains(message.id))) {
    findings_.Add(Defect::kNoticeRepeated, 1, [&] {
      return fmt::format("outbound message {} of association {}", message.id, message.association);
    });
  }
  ((message.flags & peer::kTransmitted) != 0 ? account.outcome_unknown : account.never_sent).Insert(message.id);
}

void Ledger::EnterReceived(const peer::Record& record) {
  const peer::Entry& message = record.entry;
  Account& account = accounts_[message.association];
  if ((message.flags & peer::kCorrupt) != 0) return Find(Defect::kCorrupted, record);
  if ((message.flags & peer::kMisrouted) != 0) return Find(Defect::kMisrouted, record);
  if (!account.received.Insert(message.id)) return Find(Defect::kDuplicated, record);
  if (message.protocol != ProtocolOf(message)) Find(Defect::kWrongProtocol, record);
  if ((message.flags & drill::kMaybeSeen) == 0 && account.glimpsed.Contains(message.id)) {
    Find(Defect::kSeenButNotFlagged, record);
  }
  if ((message.flags & (peer::kUnordered | drill::kFromLateSpool)) == 0) CheckOrder(record);
  waits_.Add(message, TimeOf(record.time_ns));
}

// Order is promised within one opening only: what a failed association left behind may follow its successor's messages.
void Ledger::CheckOrder(const peer::Record& record) {
  const peer::Entry& message = record.entry;
  Account& account = accounts_[message.association];
  uint64_t opening = account.openings.size();
  if (peers_ != nullptr) {
    const std::vector<uint32_t>& openings = peers_->account(message.association).openings;
    opening = std::upper_bound(openings.begin(), openings.end(), message.id) - openings.begin();
  }
  uint32_t& latest = account.latest_in_stream[opening << 16 | message.stream];
  if (message.id < latest) return Find(Defect::kReordered, record);
  latest = message.id;
}

void Ledger::EnterEvent(const peer::Record& record) {
  Account& account = accounts_[record.entry.association];
  const Time time = TimeOf(record.time_ns);
  switch (record.entry.kind) {
    case Kind::kClose:
      account.closing = account.up;
      return;
    case Kind::kAbort:
      account.aborting = account.up;
      return;
    case Kind::kRestarted:
      End(account, true, time);
      [[fallthrough]];
    case Kind::kUp:
      if (account.up && account.aborting) End(account, true, time);
      account.up = true;
      account.openings.push_back(account.next_id);
      return;
    case Kind::kClosed:
      return End(account, false, time);
    case Kind::kLost:
      account.told_of_missing |= (record.entry.flags & drill::kInboundMayBeMissing) != 0;
      if ((record.entry.flags & drill::kSendsMayBeMissing) != 0) account.unlistable = account.sent;
      return End(account, true, time);
    default:
      return;
  }
}

void Ledger::End(Account& account, bool abruptly, Time time) {
  ++account.endings;
  if (abruptly) {
    ++account.abrupt_endings;
    const uint32_t first = account.openings.empty() ? 0 : account.openings.back();
    account.sent_before_failure.InsertRange(first, account.next_id);  // After a loss, ids leap by millions.
    if (!account.aborting) {
      ++account.failures;
      account.failed_closes += account.closing;
      account.first_failure = std::min(account.first_failure, time);
    }
  }
  account.up = false;
  account.closing = false;
  account.aborting = false;
}

void Ledger::Find(Defect defect, const peer::Record& record) {
  const auto describe = [&] {
    return fmt::format("{} message {} of association {} at {:.4f} s", kDirectionNames[receiving_], record.entry.id,
                       record.entry.association, run_.SecondsInto(TimeOf(record.time_ns)));
  };
  findings_.Add(defect, 1, describe);
  if (record.entry.association >= accounts_.size()) return;
  findings_by_profile_[run_.ProfileOf(record.entry.association)].Add(defect, 1, describe);
}

}  // namespace hitless::judge
