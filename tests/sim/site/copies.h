#pragma once

#include "check/ledger.h"
#include "log/replica.h"
#include "site/machine.h"
#include "spool/extract.h"

namespace hitless::sim {

// Looks into each machine's memory, WAL and spools, and tells the ledger's Custody which letters are there. It
// looks around each fault, and whenever a node is about to do something with its copies.
class Copies {
 public:
  Copies(Run& run, const Arbiter& arbiter, Ledger& ledger, Circumstances& circumstances,
         const std::vector<Machine*>& machines)
      : run_(run), arbiter_(arbiter), ledger_(ledger), circumstances_(circumstances), machines_(machines) {
    ledger_.on_vouched_for = [this](uint32_t letter) { CheckSecondCopy(letter); };
  }

  void Look(Machine& machine);
  void OnSpooling(Machine& machine);
  void OnDiscard(Machine& machine, mailbox::SpoolId spool);
  void OnSpoolRemoval(Machine& machine, const std::string& name);
  void OnSpareRelieved(Machine& machine);
  void OnRemoval(Machine& machine);  // of segments of its WAL
  // Carries out a fault that may destroy something on the machine.
  void Strike(Machine& machine, const Action& fault);
  // Ends a gateway that was asked to stop at `asked_at`, and says that all is safe.
  void OnExit(Machine& machine, Instant asked_at);
  void OnSwap() { OnLineage(arbiter_.reading().record->lineage); }
  // It is in the record, or a primary serves it.
  void OnLineage(const Lineage& lineage);
  void OnPromoted(const Gateway& primary, const Lineage& lineage, pair::LogStamp inherited);
  void OnRevealed(const Gateway& primary, const Lineage& lineage, pair::LogStamp stamp);
  void OnEpochBegan(const Gateway& primary);

 private:
  struct Term {
    const Gateway* primary = nullptr;
    std::set<TransactionNumber> inherited;  // of those that were not known to be real
  };

  void CheckSecondCopy(uint32_t letter);
  void CheckDeposed(const Gateway& gateway, const log::Replica& copy);
  Custody::Holdings Audit(Machine& machine);
  Custody::Holdings Survey(Machine& machine);
  Custody::Holdings SurveyStaying(Disk& disk) const;
  void SurveySegment(uint64_t segment, const Disk::File& file, Custody::Holdings& holdings) const;
  void SurveySpools(Disk& disk, Custody::Holdings& holdings) const;
  void Add(const spool::Copy& copy, Custody::Holdings& holdings) const;
  void Add(const mailbox::SpoolBlock& block, size_t from, Custody::Source source, Custody::Holdings& holdings) const;
  void AddConsumed(ByteView checkpoint, Custody::Source source, Custody::Holdings& holdings) const;

  Run& run_;
  const Arbiter& arbiter_;
  Ledger& ledger_;
  Circumstances& circumstances_;
  const std::vector<Machine*>& machines_;
  std::map<uint32_t, Instant> struck_at_;        // by letter: when a fault last struck a machine that had it
  std::map<uint64_t, pair::LogStamp> revealed_;  // by lineage
  std::map<const Gateway*, bool> is_stale_;      // at its latest promotion
  std::optional<Lineage> first_lineage_;
  std::map<std::pair<uint64_t, Epoch>, Term> terms_;  // by lineage and epoch
  bool every_primary_writes_always_ = true;  // so far. What one with memory alone has confirmed may be on no disk.
};

}  // namespace hitless::sim
