#include "node/spooler.h"

#include <fmt/format.h>

#include "log/wal.h"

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
  consignment.first_segment = std::exchange(context_.log.first_segment, end_of_wal);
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
    order.copies.back().revealed = copy->revealed;
    order.copies.back().went_on_from = copy->went_on_from;
    order.copies.back().maker = OwnNames();
    order.copies.back().deletions = &copy->deletions;
    order.copies.back().named_commits = &copy->named_commits;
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
  last_report_ = {.incomplete = report.incomplete,
                  .has_files = report.has_files,
                  .withheld = report.withheld,
                  .seen = report.seen,
                  .copied = report.copied,
                  .digest = report.digest,
                  .in_memory = report.in_memory,
                  .fetched_in_memory = report.fetched_in_memory};
  std::ranges::copy_if(report.spools, std::back_inserter(last_report_.spools), std::not_fn(&spool::Status::is_empty));
  for (const auto& [number, permit] : report.safe) {
    const Consignment safe = std::move(unsafe_.extract(number).mapped());
    Wal::Remove(context_.log, safe.first_segment, safe.end_segment, permit);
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
  // The digest also covers empty spools, which no application waits for.
  const bool has_none = last_report_.digest == 0 || last_report_.spools.empty();
  const bool mate_has_all = has_none || (mates.digest == last_report_.digest && !mates.in_memory);
  return !mate_has_all || has_only_copy() || !is_all_listed();
}

pair::SpoolsHeld Spooler::held() const {
  const bool withholds_ended = last_report_.withheld && last_report_.withheld != context_.membership.lineage_held();
  return {.digest = last_report_.digest,
          .in_memory = last_report_.in_memory,
          .more_to_come = !is_all_listed() || withholds_ended,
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
    HITLESS_RULE(WalStaysUntilTheSpoolIsSynced, consignment.end_segment <= context_.log.first_segment);
  }
  InspectIfDue();
  const Replica& replica = circumstances.replica;
  spool::Coordinator::Situation situation{.view = ViewOf(circumstances), .epoch = replica.epoch};
  if (replica.whole && situation.view.living == replica.lineage) situation.store = &replica.mailboxes;
  const bool is_primary = situation.view.standing == spool::Standing::kPrimary;
  if (is_primary) {
    situation.log = circumstances.log;
    situation.keepers = Keepers();
    StrikeReleasedFromRoll(replica.mailboxes.releases().seals());
  }
  awaits_release_ = is_primary && (RollHasEndedLineage() || replica.mailboxes.releases().seals().has_unreleased());
  situation.is_concerned = last_report_.has_files || situation.view.calls || awaits_release_;
  if (situation.is_concerned && is_primary) situation.view.custody = CustodyOf(replica.lineage);
  if (situation.is_concerned && !context_.membership.has_remains()) situation.view.hands_in_as = OwnNames();
  situation.has_listed_all = is_all_listed() && !context_.membership.has_remains();
  if (situation.store != nullptr && HasSpoolThatNobodyCanRead())
    situation.view.possible_owners = context_.config.sctp.Applications();
  coordinator_.Step(context_.watch.now(), situation);
  CallAwaited();
  LogWait();
}

void Spooler::InspectIfDue() {
  const bool has_work = last_report_.incomplete || last_report_.has_files || DiffersFromMate() || awaits_release_ ||
                        MayBeAwaitedUnderOtherName();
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
  if (role == pair::Role::kPrimary && context_.verdict.is_redundant())
    view.whole_copies = {circumstances.replica.epoch, store.first_since_wal().value};
  // A node without a mate may have been displaced, and some other machine be primary.
  const bool may_have_primary = context_.mate.alive() || context_.config.pair.has_spares();
  const bool has_business =
      DiffersFromMate() || last_report_.in_memory || MayBeAwaitedUnderOtherName() ||
      (context_.mate.alive() ? context_.mate.node_status().spools.in_memory : last_report_.digest != 0);
  view.calls = role != pair::Role::kPrimary && may_have_primary && has_business;
  return view;
}

spool::Custody Spooler::CustodyOf(const Lineage& living) const {
  spool::Custody custody{.roll = context_.arbiter.record()->roll.known,
                         .applications = context_.config.sctp.Applications()};
  if (context_.config.pair.single) return custody;
  custody.mate = HolderOf(Other(context_.config.pair.side));
  custody.hears_mate = HearsHolder();
  custody.has_spares = context_.config.pair.has_spares();
  const pair::SpoolsHeld& mates = context_.mate.node_status().spools;
  if (custody.hears_mate && !mates.more_to_come && mates.unspooled.value_or(living) == living)
    custody.mates_digest = mates.digest;
  return custody;
}

// The mate counts from its first heartbeat, so that this machine's disk says so well before the mate is admitted.
std::vector<MachineId> Spooler::Keepers() const {
  const Side side = context_.config.pair.side;
  std::vector<MachineId> keepers = {MachineId::Of(side, context_.config.pair.machine)};
  if (context_.mate.alive() || context_.membership.primary()->gating_mate()) keepers.push_back(HolderOf(Other(side)));
  return keepers;
}

void Spooler::StrikeReleasedFromRoll(const mailbox::Seals& seals) {
  std::vector<Lineage> released;
  for (const Roll::Entry& entry : context_.arbiter.record()->roll.known.entries()) {
    const mailbox::Seal* const seal =
        entry.lineage == context_.membership.term().lineage ? nullptr : seals.Find(entry.lineage);
    if (seal != nullptr && seal->is_released) released.push_back(entry.lineage);
  }
  if (released == struck_) return;
  context_.arbiter.SetReleased(struck_ = std::move(released));
  if (!struck_.empty()) context_.membership.primary()->RequestRenewal();
}

bool Spooler::RollHasEndedLineage() const {
  const pair::Record& record = *context_.arbiter.record();
  return record.roll.known.entries().size() > struck_.size() + (record.roll.known.Find(record.lineage) != nullptr);
}

// Its heartbeats give only the name under which it holds its side now.
bool Spooler::MayBeAwaitedUnderOtherName() const {
  return context_.arbiter.reading().MayAwait(context_.config.other_names);
}

bool Spooler::HearsHolder() const {
  const Side side = Other(context_.config.pair.side);
  return context_.mate.alive() && context_.mate.node_status().machine == context_.arbiter.record()->holders.of(side);
}

std::vector<MachineId> Spooler::OwnNames() const {
  std::vector<MachineId> names = context_.config.other_names;
  names.push_back(MachineId::Of(context_.config.pair.side, context_.config.pair.machine));
  return names;
}

MachineId Spooler::HolderOf(Side side) const {
  return MachineId::Of(side, context_.arbiter.record()->holders.of(side));
}

std::string Spooler::NameOf(const MachineId& machine) const {
  return machine.name.empty() ? context_.config.node_names[Index(machine.side)] : machine.name;
}

std::set<MachineId> Spooler::Absent() const {
  if (context_.membership.role() != pair::Role::kPrimary || coordinator_.awaited().empty()) return {};
  std::set<MachineId> machines = coordinator_.awaited();
  machines.erase(HolderOf(context_.config.pair.side));
  if (HearsHolder() && !context_.mate.node_status().arbiter_lost)
    machines.erase(HolderOf(Other(context_.config.pair.side)));
  return machines;
}

std::vector<std::string> Spooler::Awaited() const {
  std::vector<std::string> names;
  for (const MachineId& machine : Absent()) names.push_back(NameOf(machine));
  return names;
}

std::optional<std::string> Spooler::GiveUp(const std::string& name) {
  if (context_.membership.role() != pair::Role::kPrimary) return "this node is not the primary";
  const std::set<MachineId> absent = Absent();
  const auto machine = std::ranges::find(absent, name, std::bind_front(&Spooler::NameOf, this));
  if (machine == absent.end()) return fmt::format("no spool waits for a machine named '{}'", name);
  if (HearsHolder() && *machine == HolderOf(Other(context_.config.pair.side)))
    return "that machine is running, and hands in its copy once it reaches the arbiter";
  context_.environment.Write(Severity::kWarning, "machine_given_up",
                             fmt::format("An operator has given up machine {}, so no spool waits for it.", name));
  coordinator_.Pass(spool::GiveUp{*machine});
  return std::nullopt;
}

// An idle spare with an empty disk hears of a wait only from the record. If that was put back, only the copies name it.
void Spooler::CallAwaited() {
  constexpr size_t kMostAtOnce = 4;  // They keep the record small. The others follow as these hand in.
  std::vector<MachineId> unaware;
  for (const MachineId& machine : Absent()) {
    const pair::Record& record = *context_.arbiter.record();
    const bool holds_side = machine == HolderOf(Other(context_.config.pair.side));
    if (!holds_side && !record.roll.known.MayAwait(machine, record.lineage) && unaware.size() < kMostAtOnce)
      unaware.push_back(machine);
  }
  if (context_.arbiter.SetAwaited(std::move(unaware)) && context_.membership.primary() != nullptr)
    context_.membership.primary()->RequestRenewal();
}

void Spooler::LogWait() {
  const std::set<MachineId> before = std::exchange(wait_logged_, Absent());
  for (const MachineId& machine : wait_logged_) {
    if (before.contains(machine)) continue;
    const char* const remedy =
        machine == kUnknownSpare
            ? "The arbiter and a disk have both forgotten which spare that is. Start every spare, and then"
            : "Start it, or if it is lost,";
    context_.environment.Write(Severity::kWarning, "spool_waits",
                               fmt::format("No spool is offered without machine {0}, which may have a later copy. {1} "
                                           "run `hitless spool give-up {0}`.",
                                           NameOf(machine), remedy));
  }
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

mailbox::SpoolListing Spooler::List(const std::string& application) const {
  const pair::Role role = context_.membership.role();
  const auto waits = [&](const spool::Status& spool) {
    const bool has_ended =
        role == pair::Role::kJoining ? !spool.provisional : spool.lineage != context_.membership.term().lineage;
    return spool.application == application && has_ended && !spool.is_late;
  };
  return {.offer = coordinator_.Offer(application),
          .waits = std::ranges::any_of(last_report_.spools, waits),
          .awaits = Awaited()};
}

size_t Spooler::bytes_in_memory() const {
  size_t total = last_report_.fetched_in_memory;
  for (const auto& [number, consignment] : unsafe_) total += consignment.bytes;
  return total;
}

}  // namespace hitless::node
