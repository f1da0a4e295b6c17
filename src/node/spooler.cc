#include "node/spooler.h"

namespace hitless::node {
namespace {

constexpr Duration kInspectEvery = 1s;

}  // namespace

Spooler::Spooler(Context& context) : context_(context) {}

void Spooler::Keep(std::vector<Ended> copies, uint64_t end_of_wal, Source source) {
  EndTurn();  // The shelf must have read its folder first.
  if (!has_only_copy()) awaited_since_ = context_.watch.awake();
  last_ = last_.next();
  Consignment& consignment = unsafe_[last_];
  consignment.source = source;
  consignment.first_segment = std::exchange(context_.first_segment, end_of_wal);
  consignment.end_segment = end_of_wal;
  spool::Keep order{last_, {context_.environment.Next()}};
  for (Ended& ended : copies) {
    const std::shared_ptr<const Replica> copy = std::move(ended.copy);
    HITLESS_ASSERT(copy->whole || !ended.exact);
    order.copies.push_back({copy, &copy->mailboxes, &copy->associations, copy->lineage, copy->epoch, ended.exact,
                            ended.provisional, ended.no_successor, context_.mates_wal});
    consignment.lineages.push_back(copy->lineage);
    consignment.bytes += order.copies.back().bytes();
  }
  context_.environment.OrderSpool(std::move(order));
}

void Spooler::OnReport(const spool::Report& report) {
  awaited_since_ = context_.watch.awake();
  has_remains_ = report.has_remains;
  spools_.clear();
  leftovers_.clear();
  for (const spool::Status& spool : report.spools) (spool.leftover ? leftovers_ : spools_).push_back(spool);
  listed_ = report.seen;
  incomplete_ = report.incomplete;
  for (const spool::Consignment number : report.safe) {
    const Consignment safe = std::move(unsafe_.extract(number).mapped());
    context_.environment.RemoveWal(safe.first_segment, safe.end_segment);
  }
  if (all_safe()) return largest_sizes_.clear();
  for (const spool::Status& spool : spools_) {
    uint64_t& largest = largest_sizes_[spool.id];
    if (spool.file_size > largest) bytes_written_ += spool.file_size - std::exchange(largest, spool.file_size);
  }
}

bool Spooler::has_only_copy() const {
  return std::ranges::any_of(unsafe_, [](const auto& entry) { return entry.second.source == Source::kMemory; });
}

bool Spooler::hangs() const { return has_only_copy() && context_.watch.awake() >= awaited_since_ + kHangsAfter; }

bool Spooler::has_unsaved_spool() const {
  return hangs() ||
         (has_only_copy() && std::ranges::count(spools_, spool::State::kInMemory, &spool::Status::state) > 0);
}

std::vector<spool::Status> Spooler::Describe() const {
  std::vector<spool::Status> spools = spools_;
  if (!hangs()) return spools;
  for (spool::Status& spool : spools) {
    if (spool.state == spool::State::kWriting) spool.state = spool::State::kInMemory;
  }
  // The shelf has not come to these, so nothing but their lineage is known.
  for (const auto& [number, consignment] : unsafe_) {
    if (number <= listed_) continue;
    for (const Lineage& lineage : consignment.lineages)
      spools.push_back({.lineage = lineage, .state = spool::State::kInMemory});
  }
  return spools;
}

void Spooler::OnWholeCopy(const Lineage& lineage) {
  std::erase_if(spools_, [&](const spool::Status& spool) {
    const bool replaced = spool.provisional && spool.lineage == lineage && spool.state == spool::State::kOnDisk;
    if (replaced) context_.environment.OrderSpool(spool::Discard{spool.id});
    return replaced;
  });
}

std::optional<WalReach> Spooler::FindDisproofOf(const Replica& copy) const {
  for (const spool::Status& spool : spools_) {
    if (spool.provisional && spool.lineage == copy.lineage && copy.resumptions.FellShortOf(spool.wal_synced))
      return spool.wal_synced;
  }
  return std::nullopt;
}

void Spooler::EndTurn() {
  // Whoever else removes segments begins at `first_segment`.
  for (const auto& [number, consignment] : unsafe_) {
    HITLESS_RULE(WalStaysUntilTheSpoolIsSynced, consignment.end_segment <= context_.first_segment);
  }
  const bool has_files = incomplete_ || has_remains_ || !spools_.empty() || !leftovers_.empty();
  const bool due =
      listed_ ? has_files && context_.watch.awake() >= inspected_at_ + kInspectEvery : inspected_at_ == kLongAgoAwake;
  if (!due) return;
  inspected_at_ = context_.watch.awake();
  context_.environment.OrderSpool(spool::Inspect{});
}

mailbox::SpoolListing Spooler::List(const std::string& application, std::optional<Lineage> held) const {
  mailbox::SpoolListing listing{.known = listed_ && !incomplete_};
  if (held) listing.to_come.push_back(*held);
  for (const auto& [number, consignment] : unsafe_) {
    if (number > listed_) std::ranges::copy(consignment.lineages, std::back_inserter(listing.to_come));
  }
  for (const spool::Status& spool : spools_) {
    if (spool.application != application) continue;
    if (spool.state == spool::State::kWriting) {
      listing.to_come.push_back(spool.lineage);
    } else {
      listing.offers.push_back({spool.id, spool.lineage});
    }
  }
  for (const spool::Status& spool : leftovers_) {
    if (spool.application == application) listing.leftovers.push_back({spool.id, spool.lineage});
  }
  return listing;
}

size_t Spooler::bytes_in_memory() const {
  size_t total = 0;
  for (const auto& [number, consignment] : unsafe_) total += consignment.bytes;
  return total;
}

}  // namespace hitless::node
