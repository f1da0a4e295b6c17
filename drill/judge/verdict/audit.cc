#include "judge/verdict/audit.h"

#include <fmt/core.h>

#include "judge/evidence/destruction.h"

namespace hitless::judge {
namespace {

// Unlike the application, a reference peer records a send after making it. Killed, it takes the last records with it.
bool KilledBaseline(const Run& run) {
  return run.subject == "baseline" && std::any_of(run.faults.begin(), run.faults.end(), [](const Fault& fault) {
           return fault.action == "kill" && fault.IsOnMachine();
         });
}

class Auditor {
 public:
  Auditor(const Run& run, uint32_t association, const Account& peer, const Account& application, const Wire& wire,
          Audit& audit)
      : run_(run), association_(association), peer_(peer), application_(application), wire_(wire), audit_(audit) {}

  // Promise 1.
  void AuditInbound(bool all_copies_destroyed) {
    const Wire::Acknowledged& sacked = wire_.acknowledged[association_][kInbound];
    Audit::Counts& counts = audit_.counts[profile_][kInbound];
    counts.sent += peer_.sent.size();
    IdSet lost = sacked.all - application_.received;
    if (all_copies_destroyed && application_.told_of_missing) {
      counts.excused += (lost - sacked.since_destruction).size();
      lost = lost & sacked.since_destruction;
    }
    const IdSet unconfirmed = peer_.sent - application_.received - sacked.all;
    const IdSet undelivered = unconfirmed - peer_.sent_before_failure;
    counts.failed += unconfirmed.size() - undelivered.size();
    counts.lost += FindLost(Defect::kSackedButLost, kInbound, lost);
    if (peer_killed_) return;  // The end of its record went with it.
    counts.lost += FindLost(Defect::kUndelivered, kInbound, undelivered);
    Find(Defect::kInvented, kInbound, application_.received - peer_.sent);
  }

  // Promise 2.
  void AuditOutbound(bool all_copies_destroyed) {
    const Wire::Acknowledged& sacked = wire_.acknowledged[association_][kOutbound];
    Audit::Counts& counts = audit_.counts[profile_][kOutbound];
    counts.sent += application_.sent.size();
    const IdSet missing = application_.sent - peer_.received;
    IdSet lost = missing - application_.never_sent - application_.outcome_unknown - application_.returned;
    // With the gateway's state and the instance that sent them both gone, no one is left who could list them.
    if (all_copies_destroyed) lost = lost - application_.unlistable;
    // A stack discards what its own program has not read when the association is aborted under it.
    if (peer_.abrupt_endings > 0 || peer_killed_) lost = lost - sacked.all;
    counts.failed += missing.size() - lost.size();
    counts.lost += FindLost(Defect::kAcceptedButLost, kOutbound, lost);
    if (!KilledBaseline(run_)) Find(Defect::kInvented, kOutbound, peer_.received - application_.sent);
    const IdSet never_sent = application_.never_sent - application_.outcome_unknown;
    Find(Defect::kNeverSentButArrived, kOutbound, never_sent & peer_.received);
  }

  // Promise 3.
  void AuditLife(uint32_t& disowned_shutdowns) {
    if (peer_.openings.empty()) Find(Defect::kNeverUp, 1);
    if (peer_killed_) return;
    // To the far end, even a graceful close can look abrupt: if the SHUTDOWN COMPLETE is lost, the next thing that it
    // hears may be an ABORT in answer to a late packet (RFC 9260, 8.4).
    const uint32_t told_to_end = peer_.endings - peer_.failures;
    const uint32_t restarts =
        std::max(peer_.failures, application_.failures - std::min(application_.failures, told_to_end));
    audit_.restarts[profile_] += restarts;
    if (!run_.expect.restarts_allowed) {
      audit_.findings.Add(Defect::kRestarted, restarts, [&] {
        return fmt::format("association {} at {:.4f} s", association_,
                           run_.SecondsInto(std::min(peer_.first_failure, application_.first_failure)));
      });
    } else if (const uint32_t told = application_.abrupt_endings + application_.fresh_starts; peer_.failures > told) {
      const uint32_t told_as_closes =
          std::min({peer_.failures - told, ClosesThatOnlyThePeerSawFail(), disowned_shutdowns});
      disowned_shutdowns -= told_as_closes;
      Find(Defect::kUnreportedFailure, peer_.failures - told - told_as_closes);
    }
    if (peer_.endings == 0 && application_.endings == 0 && !peer_.aborting) {
      Find(Defect::kRefusedWhileUp,
           peer_.refused + application_.refused + application_.never_sent.size() + application_.outcome_unknown.size());
    }
  }

 private:
  // A peer that has given up on its SHUTDOWN answers a late SHUTDOWN ACK exactly as one whose SHUTDOWN COMPLETE was
  // lost (RFC 9260, 8.4). The gateway must take that as the end of a graceful close (8.5.1 C), and can only report it
  // so.
  uint32_t ClosesThatOnlyThePeerSawFail() const {
    const uint32_t seen_by_peer = peer_.endings - peer_.abrupt_endings;
    const uint32_t reported = application_.endings - application_.abrupt_endings;
    return std::min(peer_.failed_closes, reported - std::min(reported, seen_by_peer));
  }

  uint64_t FindLost(Defect defect, Direction direction, const IdSet& ids) {
    using enum Audit::Reach;
    const IdSet& sacked = wire_.acknowledged[association_][direction].all;
    const IdSet& transmitted = wire_.transmitted[association_][direction];
    const auto note = [&](Audit::Reach reach, IdSet some) {
      if (!some.empty()) audit_.missing.push_back({association_, direction, reach, std::move(some)});
    };
    note(kSacked, ids & sacked);
    note(kTransmitted, (ids - sacked) & transmitted);
    note(kNeverTransmitted, ids - sacked - transmitted);
    return Find(defect, direction, ids);
  }

  uint64_t Find(Defect defect, Direction direction, const IdSet& ids) {
    audit_.findings.Add(defect, ids.size(), [&] {
      return fmt::format("{} message {} of association {}", kDirectionNames[direction], ids.first(), association_);
    });
    return ids.size();
  }

  void Find(Defect defect, uint64_t count) {
    audit_.findings.Add(defect, count, [&] { return fmt::format("association {}", association_); });
  }

  const Run& run_;
  const uint32_t association_;
  const Account& peer_;
  const Account& application_;
  const Wire& wire_;
  Audit& audit_;
  const size_t profile_ = run_.ProfileOf(association_);
  const bool peer_killed_ = run_.KilledPeer(run_.peer_of[association_], run_.end);
};

void AuditTotals(const Run& run, Direction direction, const Ledger& sender, const Ledger& receiver, const Wire& wire,
                 Findings& findings) {
  const auto shortfall = [](uint64_t wanted, uint64_t had) { return wanted - std::min(wanted, had); };
  const auto name = [&] { return kDirectionNames[direction]; };
  findings.Add(Defect::kCaptureMissed, shortfall(receiver.waits().All().count(), wire.messages[direction]), name);
  const auto kills_peer = [](const Fault& fault) { return fault.IsLethal() && fault.target == "peer"; };
  const bool sender_killed =
      direction == kInbound ? std::any_of(run.faults.begin(), run.faults.end(), kills_peer) : KilledBaseline(run);
  if (sender_killed) return;
  uint64_t scheduled = run.scheduled[direction];
  uint64_t played = sender.played();
  // No worker has an association while it is closed, so none can record what falls due then.
  for (uint32_t association = 0; association < run.associations(); ++association) {
    const Account& account = sender.account(association);
    if (!run.has_workers || direction != kOutbound || account.endings == 0) continue;
    scheduled -= run.scheduled_outbound_by_association.at(association);
    played -= account.played;
  }
  findings.Add(Defect::kUnplayed, shortfall(scheduled, played), name);
}

}  // namespace

const char* KeyOf(Audit::Reach reach) {
  return std::array{"sacked", "transmitted", "never_transmitted"}.at(static_cast<size_t>(reach));
}

Audit AuditBooks(const Run& run, const Ledger& peers, const Ledger& application, const Wire& wire) {
  Audit audit{.counts = std::vector<ByDirection<Audit::Counts>>(run.profiles.size()),
              .restarts = std::vector<uint64_t>(run.profiles.size())};
  const bool all_copies_destroyed = LastDestruction(run) != Time::min();
  std::vector<uint32_t> disowned_shutdowns = wire.disowned_shutdowns;  // Each accounts for one close.
  for (uint32_t association = 0; association < run.associations(); ++association) {
    Auditor auditor(run, association, peers.account(association), application.account(association), wire, audit);
    auditor.AuditInbound(all_copies_destroyed);
    auditor.AuditOutbound(all_copies_destroyed);
    auditor.AuditLife(disowned_shutdowns[run.peer_of[association]]);
  }
  AuditTotals(run, kInbound, peers, application, wire, audit.findings);
  AuditTotals(run, kOutbound, application, peers, wire, audit.findings);
  return audit;
}

}  // namespace hitless::judge
