#pragma once

#include "mailbox/service.h"
#include "node/context.h"
#include "node/replica.h"

namespace hitless::node {

// The node's side of the spools. It hands the copies of an ended lineage to the shelf, and keeps what stands in for
// them until the shelf has them safe: their WAL's segments, and their share of the receive memory. So the node
// itself can go on to the next lineage at once.
class Spooler {
 public:
  struct Ended {
    std::unique_ptr<Replica> copy;
    bool exact = false;
    bool provisional = false;  // see spool::Copy
    bool no_successor = false;
  };

  enum class Source { kWal, kMemory };

  // The shelf reports after each step of 4 MiB. A disk that merely stalls must not make the verdict flicker.
  static constexpr Duration kHangsAfter = 10s;

  explicit Spooler(Context& context);

  // Takes the WAL's segments before `end_of_wal` too.
  void Keep(std::vector<Ended> copies, uint64_t end_of_wal, Source source);
  void OnReport(const spool::Report& report);
  // The node has caught up with that lineage, and has all of it.
  void OnWholeCopy(const Lineage& lineage);
  // What a provisional spool knows of a WAL, if that copy stems from less of it.
  std::optional<WalReach> FindDisproofOf(const Replica& copy) const;
  void EndTurn();

  // `held` is the lineage of the copies that the node itself still has, if it has any.
  mailbox::SpoolListing List(const std::string& application, std::optional<Lineage> held) const;
  // For the operator. A write that hangs is shown like one that has failed.
  std::vector<spool::Status> Describe() const;
  size_t bytes_in_memory() const;
  bool all_safe() const { return unsafe_.empty(); }
  // Something that is not safe yet is in no WAL either.
  bool has_only_copy() const;
  // The same, and the disk has failed a spool, or hangs. One that is merely being written does not count.
  bool has_unsaved_spool() const;
  // What an attempt writes again, after one that failed, does not count.
  uint64_t bytes_written() const { return bytes_written_; }

 private:
  struct Consignment {
    std::vector<Lineage> lineages;
    Source source = Source::kMemory;
    size_t bytes = 0;
    uint64_t first_segment = 0;
    uint64_t end_segment = 0;
  };

  bool hangs() const;

  Context& context_;
  std::map<spool::Consignment, Consignment> unsafe_;
  spool::Consignment last_;
  std::optional<spool::Consignment> listed_;  // nothing until the shelf has read its folder
  bool incomplete_ = false;                   // an error has kept it from reading all
  bool has_remains_ = false;
  std::vector<spool::Status> spools_;
  std::vector<spool::Status> leftovers_;
  std::map<mailbox::SpoolId, uint64_t> largest_sizes_;  // while any is unsafe
  uint64_t bytes_written_ = 0;
  AwakeTime inspected_at_ = kLongAgoAwake;
  AwakeTime awaited_since_ = kLongAgoAwake;  // the shelf's next report, while there is an only copy
};

}  // namespace hitless::node
