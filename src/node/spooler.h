#pragma once

#include "log/replica.h"
#include "node/context.h"
#include "spool/coordinator.h"

namespace hitless::node {

// The node's side of the spools. It hands the copies of an ended lineage to the shelf, and keeps what stands in for
// them until the shelf has them safe: their WAL's segments, and their share of the receive memory. So the node
// itself can go on to the next lineage at once. It also tells the spool::Coordinator how the pair stands.
class Spooler {
 public:
  struct Ended {
    std::unique_ptr<Replica> copy;
    bool exact = false;
    bool provisional = false;  // see spool::Copy
    bool no_successor = false;
  };

  enum class Source { kWal, kMemory };

  // What only the node knows, in each turn.
  struct Circumstances {
    const Replica& replica;
    mailbox::Recorder* log = nullptr;  // of a primary
    size_t receive_memory = 0;         // as configured
    bool stopping = false;
  };

  // `answer` takes the one answer to each request.
  Spooler(Context& context, mailbox::Outbox& gate, std::function<void(ConnectionId, ByteView)> answer);

  // Takes the WAL's segments before `end_of_wal` too.
  void Keep(std::vector<Ended> copies, uint64_t end_of_wal, Source source);
  // That segment no longer stands in for a copy.
  void OnWalLost(uint64_t segment);
  void OnReport(const spool::Report& report);
  // The node has caught up with that lineage, and has all of it.
  void OnWholeCopy(const Lineage& lineage);
  void Ask(ConnectionId connection, const std::string& application, const mailbox::frame::SpoolRequest& request) {
    coordinator_.Ask(connection, application, request);
  }
  void OnCall(spool::Call call) { coordinator_.Pass(std::move(call)); }
  // The operator's word that no spool is to wait for the machine of that name. Returns the reason if it is refused.
  std::optional<std::string> GiveUp(const std::string& name);
  // Before the primary's own.
  void EndTurn(const Circumstances& circumstances);
  bool wants_turn() const { return coordinator_.wants_turn(); }

  mailbox::SpoolListing List(const std::string& application) const;
  pair::SpoolsHeld held() const;
  const std::vector<spool::Status>& Describe() const { return last_report_.spools; }
  // The names of the machines without which some spool cannot be offered, but for a mate that is handing its own in.
  std::vector<std::string> Awaited() const;
  size_t bytes_in_memory() const;
  // Each of the node's copies is on its own disk, or on the pair's other one.
  bool all_safe() const;
  // Something that is on neither of them is in no WAL either.
  bool has_only_copy() const;
  // To lose this machine now could lose a spool, as far as the shelf has come to know.
  bool has_single_copy() const;
  // What an attempt writes again, after one that failed, does not count.
  uint64_t bytes_written() const { return bytes_written_; }

 private:
  struct Consignment {
    Source source = Source::kMemory;
    size_t bytes = 0;
    uint64_t first_segment = 0;
    uint64_t end_segment = 0;
  };

  void InspectIfDue();
  bool IsCopied(spool::Consignment number) const { return std::ranges::count(last_report_.copied, number) > 0; }
  bool is_all_listed() const { return has_report_ && !last_report_.incomplete && last_report_.seen == last_; }
  bool DiffersFromMate() const;
  bool HasSpoolThatNobodyCanRead() const;
  spool::View ViewOf(const Circumstances& circumstances) const;
  spool::Custody CustodyOf(const Lineage& living) const;
  std::vector<MachineId> Keepers() const;
  void StrikeReleasedFromRoll(const mailbox::Seals& seals);
  bool MayBeAwaitedUnderOtherName() const;
  bool RollHasEndedLineage() const;
  bool HearsHolder() const;  // of the other side
  std::set<MachineId> Absent() const;
  void CallAwaited();
  void LogWait();
  std::vector<MachineId> OwnNames() const;
  MachineId HolderOf(Side side) const;
  std::string NameOf(const MachineId& machine) const;

  Context& context_;
  spool::Coordinator coordinator_;
  std::map<spool::Consignment, Consignment> unsafe_;
  spool::Consignment last_;
  bool has_report_ = false;                             // The shelf has read its folder.
  spool::Report last_report_;                           // without its answers and calls
  std::map<mailbox::SpoolId, uint64_t> largest_sizes_;  // while any is unsafe
  uint64_t bytes_written_ = 0;
  bool awaits_release_ = false;  // This primary knows of an ended lineage that is not released.
  std::set<MachineId> wait_logged_;
  std::vector<Lineage> struck_;  // from the roll, with the next swap
  AwakeTime inspected_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
