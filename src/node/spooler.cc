#include "node/spooler.h"

#include "node/wal.h"

namespace hitless::node {
namespace {

constexpr Duration kInspectEvery = 1s;
// A WAL grows to twice what it describes, and its successor is written before it is removed.
constexpr size_t kWalRoomPerByteHeld = 3;

}  // namespace

Spooler::Spooler(Context& context, mailbox::Outbox& gate, std::function<void(ConnectionId, ByteView)> answer)
    : context_(context),
      coordinator_(
          gate, context.environment,
          {[&context](spool::Order order) { context.environment.OrderSpool(std::move(order)); }, std::move(answer)}) {}

void Spooler::Keep(std::vector<Ended> copies, uint64_t end_of_wal, Source source) {
  InspectIfDue();  // The shelf must have read its folder first.
  last_ = last_.next();
  Consignment& consignment = unsafe_[last_];
  consignment.source = source;
  consignment.first_segment = std::exchange(context_.first_segment, end_of_wal);
  consignment.end_segment = end_of_wal;
  spool::Keep order{.number = last_, .first_id = {context_.environment.Next()}, .frees_wal = source == Source::kWal};
  for (Ended& ended : copies) {
    const std::shared_ptr<const Replica> copy = std::move(ended.copy);
    HITLESS_ASSERT(copy->whole || !ended.exact);
    order.copies.push_back({copy, &copy->mailboxes, &copy->associations, copy->lineage, copy->epoch, ended.exact,
                            ended.provisional, ended.no_successor});
    order.copies.back().is_partial = !copy->whole;
    order.copies.back().is_salvaged = copy->is_salvaged;
    order.copies.back().loss_ends_at = copy->loss_ends_at;
    order.copies.back().deletions = &copy->deletions;
    consignment.bytes += order.copies.back().bytes();
  }
  coordinator_.Hand(std::move(order));
}

void Spooler::OnWalLost(uint64_t segment) {
  for (auto& [number, consignment] : unsafe_) {
    if (consignment.first_segment <= segment && segment < consignment.end_segment) consignment.source = Source::kMemory;
  }
}

void Spooler::OnReport(const spool::Report& report) {
  coordinator_.OnReport(report);
  has_report_ = true;
  for (const spool::Status& spool : report.spools) context_.membership.NoteCopy(spool.lineage, spool.epoch);
  last_report_ = {.spools = report.spools,
                  .incomplete = report.incomplete,
                  .has_files = report.has_files,
                  .seen = report.seen,
                  .copied = report.copied,
                  .digest = report.digest,
                  .in_memory = report.in_memory,
                  .gathered = report.gathered,
                  .fetched_in_memory = report.fetched_in_memory};
  for (const auto& [number, permit] : report.safe) {
    const Consignment safe = std::move(unsafe_.extract(number).mapped());
    Wal::Remove(context_, safe.first_segment, safe.end_segment, permit);
  }
  if (unsafe_.empty()) return largest_sizes_.clear();
  for (const spool::Status& spool : last_report_.spools) {
    uint64_t& largest = largest_sizes_[spool.id];
    if (spool.file_size > largest) bytes_written_ += spool.file_size - std::exchange(largest, spool.file_size);
  }
}

bool Spooler::all_safe() const {
  return std::ranges::all_of(unsafe_, [&](const auto& entry) { return IsCopied(entry.first); });
}

bool Spooler::has_only_copy() const {
  return std::ranges::any_of(
      unsafe_, [&](const auto& entry) { return entry.second.source == Source::kMemory && !IsCopied(entry.first); });
}

// The mate's heartbeats say what it has now. What it once fetched may have gone with its disk.
bool Spooler::has_single_copy() const {
  const pair::SpoolsHeld& mates = context_.mate.node_status().spools;
  // The digest also covers leftovers, which no application waits for.
  const bool has_none = last_report_.digest == 0 || last_report_.spools.empty();
  const bool mate_has_all = has_none || (mates.digest == last_report_.digest && !mates.in_memory);
  return !mate_has_all || has_only_copy() || !is_all_listed();
}

pair::SpoolsHeld Spooler::held() const {
  return {.digest = last_report_.digest,
          .in_memory = last_report_.in_memory,
          .more_to_come = !is_all_listed(),
          .unspooled = context_.membership.lineage_held()};
}

void Spooler::OnWholeCopy(const Lineage& lineage) {
  std::erase_if(last_report_.spools, [&](const spool::Status& spool) {
    const std::optional<Permit> permit = PermitRemoval(proof::LaterCopy{spool.provisional, spool.lineage == lineage});
    const bool replaced = permit && spool.state != spool::State::kWriting;
    if (replaced) context_.environment.OrderSpool(spool::Discard{spool.id, *permit});
    return replaced;
  });
}

void Spooler::EndTurn(const Circumstances& circumstances) {
  // Whoever else removes segments begins at `first_segment`.
  for (const auto& [number, consignment] : unsafe_) {
    HITLESS_RULE(WalStaysUntilTheSpoolIsSynced, consignment.end_segment <= context_.first_segment);
  }
  InspectIfDue();
  const Replica& replica = circumstances.replica;
  spool::Coordinator::Situation situation{.view = ViewOf(circumstances), .epoch = replica.epoch};
  situation.is_concerned = last_report_.has_files || situation.view.calls;
  if (replica.whole && situation.view.living == replica.lineage) situation.store = &replica.mailboxes;
  if (situation.view.standing == spool::Standing::kPrimary) {
    if (circumstances.log && circumstances.log->takes_new_facts()) situation.log = circumstances.log;
    situation.more_to_come = !is_all_listed() || MateHasMoreToGive(replica.lineage);
    // Until the mate has fetched a damaged spool, it may not have told us of an empty copy.
    situation.more_to_come |= DiffersFromMate() && std::ranges::any_of(last_report_.spools, &spool::Status::damaged);
    situation.view.custody = CustodyOf(circumstances, situation.more_to_come);
  }
  if (situation.store != nullptr && HasSpoolThatNobodyCanRead())
    situation.view.possible_owners = context_.config.sctp.Applications();
  coordinator_.Step(context_.watch.now(), situation);
}

void Spooler::InspectIfDue() {
  const bool has_work = last_report_.incomplete || last_report_.has_files || DiffersFromMate();
  const bool due = has_report_ ? has_work && context_.watch.awake() >= inspected_at_ + kInspectEvery
                               : inspected_at_ == kLongAgoAwake;
  if (!due) return;
  inspected_at_ = context_.watch.awake();
  context_.environment.OrderSpool(spool::Inspect{});
}

spool::View Spooler::ViewOf(const Circumstances& circumstances) const {
  const pair::Role role = context_.membership.role();
  const sctp::Store& store = circumstances.replica.associations;
  // In steps, so that the shelf is not told of each message.
  const size_t held = (store.inbound_bytes() + store.outbound_bytes() + circumstances.replica.standing_bytes()) /
                      (4 * kMiB) * (4 * kMiB);
  const bool is_leaving = circumstances.stopping || context_.membership.may_leave();
  const bool writes_wal = !is_leaving && (!context_.config.pair.single || context_.config.pair.wal_always);
  spool::View view{.wal_room = writes_wal ? kWalRoomPerByteHeld * held + context_.config.wal_slack : 0,
                   .memory = circumstances.receive_memory};
  if (role != pair::Role::kJoining) {
    view.standing = role == pair::Role::kPrimary ? spool::Standing::kPrimary : spool::Standing::kFollower;
    view.living = context_.membership.term().lineage;
  }
  if (role == pair::Role::kPrimary && context_.verdict.is_protected())
    view.whole_copies = {circumstances.replica.epoch, store.first_since_wal().value};
  view.lacks_mate = role == pair::Role::kPrimary && !context_.config.pair.single && !context_.mate.alive();
  // A node without a mate may have been displaced, and some other machine be primary.
  const bool may_have_primary = context_.mate.alive() ? context_.MateIsCurrent() : context_.config.pair.has_spares();
  const bool has_business =
      DiffersFromMate() || last_report_.in_memory ||
      (context_.mate.alive() ? context_.mate.node_status().spools.in_memory : last_report_.digest != 0);
  view.calls = role != pair::Role::kPrimary && may_have_primary && has_business;
  return view;
}

spool::Custody Spooler::CustodyOf(const Circumstances& circumstances, bool more_to_come) const {
  const pair::Config& pair = context_.config.pair;
  const bool is_whole = pair.single || (context_.mate.alive() && context_.verdict.in_sync());
  spool::Custody custody{
      .are_all_present = is_whole && !more_to_come && !DiffersFromMate(),
      .has_fixed_holders = !pair.has_spares(),
      .memory = spool::MemoryForReleases(circumstances.receive_memory, context_.config.sctp.send_memory),
      .share_of_disk = std::min(context_.disk_size(), context_.mates_disk_size) /
                       std::max<size_t>(circumstances.replica.mailboxes.mailboxes().size(), 1)};
  const std::optional<pair::Record>& record = context_.arbiter.record();
  if (record && record->same_holders.since != Epoch{})
    custody.same_holders_since = {record->lineage.cluster_id, record->same_holders.since};
  return custody;
}

// The digests leave such a spool out, so they differ while the mate has a better copy.
bool Spooler::HasSpoolThatNobodyCanRead() const {
  const auto is_nameless = [](const spool::Status& spool) { return spool.application.empty(); };
  if (std::ranges::none_of(last_report_.spools, is_nameless)) return false;
  if (!context_.mate.alive()) return context_.membership.role() == pair::Role::kPrimary;
  return !DiffersFromMate() && !context_.mate.node_status().spools.more_to_come;
}

bool Spooler::DiffersFromMate() const {
  return context_.mate.alive() && context_.mate.node_status().spools.digest != last_report_.digest;
}

bool Spooler::MateHasMoreToGive(const Lineage& living) const {
  if (!context_.mate.alive()) return false;
  const pair::SpoolsHeld& mates = context_.mate.node_status().spools;
  const bool is_gathered = mates.digest == 0 || mates.digest == last_report_.digest ||
                           std::ranges::count(last_report_.gathered, mates.digest) > 0;
  return !is_gathered || mates.more_to_come || mates.unspooled.value_or(living) != living;
}

mailbox::SpoolListing Spooler::List(const std::string& application) const {
  const pair::Role role = context_.membership.role();
  const auto waits = [&](const spool::Status& spool) {
    const bool has_ended =
        role == pair::Role::kJoining ? !spool.provisional : spool.lineage != context_.membership.term().lineage;
    return spool.application == application && has_ended;
  };
  return {.offer = coordinator_.Offer(application),
          .waits = std::ranges::any_of(last_report_.spools, waits),
          .has_other_voice = role == pair::Role::kPrimary && context_.mate.alive()};
}

size_t Spooler::bytes_in_memory() const {
  size_t total = last_report_.fetched_in_memory;
  for (const auto& [number, consignment] : unsafe_) total += consignment.bytes;
  return total;
}

}  // namespace hitless::node
