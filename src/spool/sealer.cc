#include "spool/sealer.h"

#include "mailbox/aside_queue.h"
#include "spool/hand_ins.h"
#include "spool/notices.h"
#include "spool/traces.h"

namespace hitless::spool {
namespace {

using Copies = std::vector<const Spool*>;
using mailbox::Seal;

SpoolDigest MarkOfGivingUp(const Lineage& lineage, const MachineId& machine) {
  Bytes encoded;
  Encoder{encoded}(lineage, machine);
  return DigestOf(Mark::kGivenUp, {Crc64(encoded)});
}

bool IsWhole(const Spool* spool) { return spool->index.is_whole(); }

Copies CopiesFor(const std::string& application, const Copies& copies) {
  Copies own;
  std::ranges::copy_if(copies, std::back_inserter(own),
                       [&](const Spool* spool) { return spool->index.label.application == application; });
  return own;
}

// How far that application's spools must reach. A whole copy has one for each application that it lists, and another
// application has no messages in it.
LogStamp ReachOwedTo(const std::string& application, const Copies& copies, LogStamp position) {
  LogStamp owed;
  for (const Spool* spool : copies) {
    const Head& head = HeadOf(*spool);
    if (!spool->index.is_whole()) continue;
    if (head.origin && std::ranges::count(head.origin->applications, application) > 0) {
      owed = std::max(owed, spool->index.stamp());
    } else if (spool->index.label.application != application && (head.index == 0 || spool->index.stamp() >= position)) {
      position = {};
    }
  }
  return std::max(owed, position);
}

// Whom the latest whole copy, and any part or trace of a later one, names.
struct Keepers {
  std::set<MachineId> named;
  bool are_all = false;  // A whole copy is among those that name them.
};

Keepers KeepersOf(const Copies& copies) {
  LogStamp latest;
  for (const Spool* spool : copies) {
    if (spool->index.is_whole()) latest = std::max(latest, spool->index.stamp());
  }
  Keepers keepers;
  for (const Spool* spool : copies) {
    const std::optional<Origin>& origin = HeadOf(*spool).origin;
    if (!origin || origin->keepers.empty() || spool->index.stamp() < latest) continue;
    keepers.named.insert(origin->keepers.begin(), origin->keepers.end());
    keepers.are_all = keepers.are_all || spool->index.is_whole();
  }
  return keepers;
}

// The lineage is known to have got so far.
LogStamp PositionOf(const Lineage& lineage, const Copies& copies, const Custody& custody) {
  const Roll::Entry* const entry = custody.roll.Find(lineage);
  LogStamp position = entry != nullptr ? entry->reached : LogStamp{};
  for (const Spool* spool : copies) {
    if (IsTrace(spool->index)) position = std::max(position, HeadOf(*spool).revealed());
  }
  return position;
}

// Every machine that may have any copy of that lineage, or have fetched one in a later lineage.
std::set<MachineId> AnyHolderOf(const Lineage& lineage, const Custody& custody, bool is_sealed) {
  std::set<MachineId> machines;
  if (!custody.mate) return machines;
  const bool is_on_roll = custody.roll.Find(lineage) != nullptr;
  if (!is_on_roll) machines = {{Side::kA}, {Side::kB}};
  if (!is_on_roll || custody.hears_mate) machines.insert(*custody.mate);
  for (const Roll::Entry& entry : custody.roll.entries()) {
    if (entry.lineage != lineage && !(is_sealed && RankOf(entry.lineage) > RankOf(lineage))) continue;
    machines.insert(entry.last.begin(), entry.last.end());
    machines.insert(entry.earlier.begin(), entry.earlier.end());
  }
  return machines;
}

std::set<MachineId> WhoMayBeLater(const Lineage& lineage, const Copies& copies, const Custody& custody, bool is_whole) {
  if (!custody.mate) return {};
  auto [machines, are_all] = KeepersOf(copies);
  if (!are_all || !is_whole) machines.merge(AnyHolderOf(lineage, custody, /*is_sealed=*/false));
  if (const Roll::Entry* const entry = custody.roll.Find(lineage)) {
    machines.insert(entry->last.begin(), entry->last.end());
  } else {
    machines.insert(*custody.mate);
  }
  return machines;
}

// Only a machine's own copy or trace shows how far it went, and with whom.
bool HasAccountedForItself(const MachineId& machine, const Copies& copies) {
  Copies own;
  std::ranges::copy_if(copies, std::back_inserter(own),
                       [&](const Spool* spool) { return std::ranges::count(HeadOf(*spool).maker, machine) > 0; });
  return !own.empty() && std::ranges::none_of(own, &Head::has_lost_some,
                                              [](const Spool* spool) -> const Head& { return HeadOf(*spool); });
}

// Whether the lineage may have passed, by way of a keeper whose disk is lost, to a spare that nothing names. The roll
// would name that spare, unless it does not even know of that keeper.
bool MayHavePassedToUnknownSpare(const Lineage& lineage, const Copies& copies, const Custody& custody) {
  const Roll::Entry* const entry = custody.roll.Find(lineage);
  const auto is_known_to_record = [&](const MachineId& keeper) {
    return entry != nullptr && (keeper == custody.mate || entry->Names(keeper));
  };
  return custody.has_spares && std::ranges::any_of(KeepersOf(copies).named, [&](const MachineId& keeper) {
           return !is_known_to_record(keeper) && !HasAccountedForItself(keeper, copies);
         });
}

std::set<std::string> ApplicationsOf(const Copies& copies) {
  std::set<std::string> applications;
  for (const Spool* spool : copies) {
    applications.insert(spool->index.label.application);
    if (const auto& origin = HeadOf(*spool).origin)
      applications.insert(origin->applications.begin(), origin->applications.end());
  }
  return applications;
}

bool Lacks(const Selection& selection, const Seal::Share& share) {
  return selection.given.empty() || selection.is_damaged || !selection.Reaches(share.reach);
}

Seal::Share ShareOf(const std::string& application, const Selection& selection) {
  Seal::Share share{.application = application,
                    .read = static_cast<uint32_t>(selection.given.size()),
                    .is_empty = application == kNoApplication || selection.IsEmpty()};
  for (const Copies* spools : {&selection.given, &selection.superseded}) {
    for (const Spool* spool : *spools) share.spools.push_back(spool->id());
  }
  if (selection.whole == nullptr) return share;
  share.reach = selection.reach;
  share.owners = HeadOf(*selection.whole).owners();
  if (!selection.is_damaged) share.offered = HeadOf(*selection.whole).offered();
  return share;
}

// Only copies of one branch, with their indexes, say what another copy can have. A partial one may lack what the copy
// of a machine that was given up has.
void NoteWhatItCovers(const Copies& copies, Seal& seal) {
  for (const Spool* spool : copies) {
    if (!spool->index.is_whole() || spool->index.stamp() <= seal.covers || HeadOf(*spool).index == 0) continue;
    seal.covers = spool->index.stamp();
    seal.branch = HeadOf(*spool).branch;
  }
  for (const Spool* spool : copies) {
    if (seal.covers == LogStamp{} || (spool->index.head && HeadOf(*spool).branch != seal.branch)) {
      seal.covers = {};
      return;
    }
    if (!seal.has_given_up) seal.covers = std::max(seal.covers, spool->index.stamp());
  }
}

}  // namespace

// The oldest first.
std::vector<Lineage> Sealer::Unreleased(const View& view) const {
  const mailbox::Seals& seals = disposal_.releases().seals();
  std::vector<Lineage> lineages;
  const auto add = [&](const Lineage& lineage) {
    const Seal* const seal = seals.Find(lineage);
    if (lineage != view.living && (seal == nullptr || !seal->is_released) && std::ranges::count(lineages, lineage) == 0)
      lineages.push_back(lineage);
  };
  for (const Seal& seal : seals.all()) add(seal.lineage);
  for (const Roll::Entry& entry : view.custody.roll.entries()) add(entry.lineage);
  for (const auto& [id, spool] : collection_.spools()) {
    if (spool.IsDue(view.living)) add(spool.index.label.lineage);
  }
  std::ranges::stable_sort(lineages, {}, RankOf);
  return lineages;
}

std::vector<SpoolDigest> Sealer::MarksToGiveUp(const View& view, const MachineId& machine) const {
  std::vector<SpoolDigest> marks;
  for (const Lineage& lineage : Unreleased(view)) marks.push_back(MarkOfGivingUp(lineage, machine));
  return marks;
}

std::vector<SpoolId> Sealer::MissingOf(const Seal::Share& share) const {
  std::vector<SpoolId> missing;
  std::ranges::copy_if(share.to_be_read(), std::back_inserter(missing),
                       [&](SpoolId id) { return collection_.Find(id) == nullptr; });
  return missing;
}

// A spool may be sealed before it is on a disk. If its node then fails, the WAL is spooled again, under another id.
std::vector<const Spool*> Sealer::SpoolsOf(const std::string& application, const Lineage& lineage) const {
  const Seal* const seal = disposal_.releases().seals().Find(lineage);
  const Seal::Share* const share = seal != nullptr ? seal->Find(application) : nullptr;
  const bool misses_some = share != nullptr && !MissingOf(*share).empty();
  const auto counts = [&](const Index& index) {
    return seal == nullptr || IsPartOf(*seal, index.label) ||
           (misses_some && (!seal->has_given_up || index.stamp() <= share->reach));
  };
  Copies spools;
  for (const auto& [id, spool] : collection_.spools()) {
    const Label& label = spool.index.label;
    if (!spool.is_finished && label.application == application && label.lineage == lineage && counts(spool.index) &&
        !IsTrace(spool.index))
      spools.push_back(&spool);
  }
  return spools;
}

// An operator has dealt with what the others held. So that is not missing, and no older copy may stand in for it.
std::optional<Selection> Sealer::SelectAfterRemoval(const Seal::Share& share, const Lineage& lineage) const {
  const auto was_read = std::bind_front(&Disposal::WasRead, &disposal_, share.application, lineage);
  const SpoolId notice = IdOfNotice(share.application, lineage);
  if (std::ranges::none_of(share.to_be_read(), [&](SpoolId id) { return id != notice && was_read(id); }))
    return std::nullopt;
  std::vector<SpoolId> missing = MissingOf(share);
  std::erase_if(missing, was_read);
  Copies left = SpoolsOf(share.application, lineage);
  std::erase_if(left, [&](const Spool* spool) {
    return std::ranges::count(share.to_be_read(), spool->id()) == 0 && (spool->id() != notice || missing.empty());
  });
  Selection rest(std::move(left));
  rest.is_damaged = !missing.empty() || std::ranges::any_of(rest.given, &Index::shows_loss, &Spool::index);
  return rest;
}

// What was missing after the seal may have turned up since its notice was given.
Selection Sealer::Select(const std::string& application, const Lineage& lineage) const {
  const Seal* const seal = disposal_.releases().seals().Find(lineage);
  const Seal::Share* const share = seal != nullptr ? seal->Find(application) : nullptr;
  if (auto rest = share != nullptr ? SelectAfterRemoval(*share, lineage) : std::nullopt) return *std::move(rest);
  Copies spools = SpoolsOf(application, lineage);
  Selection all(spools);
  if (share == nullptr || std::ranges::count(share->spools, IdOfNotice(application, lineage)) > 0) return all;
  std::erase_if(spools, [](const Spool* spool) { return IsNotice(spool->index.label); });
  Selection without_notice(spools);
  without_notice.replaced = MissingOf(*share);
  return Lacks(without_notice, *share) ? all : without_notice;
}

Decisions Sealer::Decide(const View& view, const HandedIn& handed_in) {
  const mailbox::Seals& seals = disposal_.releases().seals();
  const std::vector<Lineage> lineages = Unreleased(view);
  Round round{view, handed_in};
  const auto unsealed = std::find_if(lineages.rbegin(), lineages.rend(), [&](const Lineage& lineage) {
    return !IsOfNoLineage(lineage) && seals.Find(lineage) == nullptr;
  });
  if (unsealed != lineages.rend()) TryToSeal(*unsealed, round);
  const size_t unsealed_through = lineages.rend() - unsealed;
  for (const Lineage& lineage : std::span(lineages).subspan(unsealed_through)) {
    if (const Seal* const seal = seals.Find(lineage)) Tend(*seal, round);
  }
  for (const auto& [id, spool] : collection_.spools()) {
    const Label& label = spool.index.label;
    if (spool.IsDue(view.living) && IsOfNoLineage(label.lineage))
      round.decisions.offers.try_emplace(label.application, label.lineage);
  }
  round.decisions.are_all_sealed = unsealed == lineages.rend();
  if (!round.decisions.are_all_sealed) round.decisions.offers.clear();
  return std::move(round.decisions);
}

// Returns whether any of them is still waited for.
bool Sealer::Await(const std::set<MachineId>& machines, const Lineage& lineage, Round& round) const {
  // A node that has yet to hear of its files says nothing of custody. And its own disk may yet give up one.
  const auto has_handed_in = [&](const MachineId& own) { return round.handed_in.contains(own); };
  if (round.view.hands_in_as.empty() || !std::ranges::all_of(round.view.hands_in_as, has_handed_in)) return true;
  bool waits = false;
  for (const MachineId& machine : machines) {
    if (round.handed_in.contains(machine) || HasMark(disposal_.releases(), {}, MarkOfGivingUp(lineage, machine)))
      continue;
    round.decisions.awaited.insert(machine);
    waits = true;
  }
  return waits;
}

// Nothing while it waits. Then it returns those of them that were given up.
std::optional<std::set<MachineId>> Sealer::AwaitHandIns(const std::set<MachineId>& machines, const Lineage& lineage,
                                                        const Copies& copies, Round& round) const {
  std::set<SpoolDigest> editions;
  for (const Spool* spool : copies) editions.insert(spool->index.Edition());
  const Custody& custody = round.view.custody;
  const auto is_heard = [&](const MachineId& machine) { return machine == custody.mate && custody.hears_mate; };
  const std::set<MachineId> noted = NotedAsHandedIn(disposal_.releases(), lineage, machines, editions);
  std::set<MachineId> present, absent;
  for (const MachineId& machine : machines) {
    if (round.handed_in.contains(machine)) {
      present.insert(machine);
    } else if (!noted.contains(machine) || is_heard(machine)) {
      absent.insert(machine);
    }
  }
  if (!Await(absent, lineage, round)) return absent;
  const bool is_lasting = !std::ranges::all_of(round.decisions.awaited, is_heard);
  if (auto note = is_lasting ? NoteOfHandIns(disposal_.releases(), lineage, present, editions) : std::nullopt)
    round.decisions.releases.push_back(*std::move(note));
  return std::nullopt;
}

void Sealer::TryToSeal(const Lineage& lineage, Round& round) {
  const Custody& custody = round.view.custody;
  Copies with_traces;
  for (const auto& [id, spool] : collection_.spools()) {
    if (spool.IsDue(round.view.living) && spool.index.label.lineage == lineage) with_traces.push_back(&spool);
  }
  Copies copies;
  std::ranges::remove_copy_if(with_traces, std::back_inserter(copies), IsTrace, &Spool::index);
  const LogStamp reached = PositionOf(lineage, with_traces, custody);
  std::set<std::string> applications = ApplicationsOf(copies);
  applications.insert(custody.applications.begin(), custody.applications.end());
  std::set<std::string> lacking;
  for (const std::string& application : applications) {
    const Selection selection(CopiesFor(application, copies));
    // Nobody would read a notice under a name that is not configured, unless something is known to be left for it.
    const bool has_reader = custody.applications.contains(application) || !selection.IsEmpty();
    // A log that version 2 has written has releases, and no seal.
    const bool was_read = selection.given.empty() && !disposal_.releases().Of(application, lineage).empty();
    const LogStamp position = has_reader && !was_read ? reached : LogStamp{};
    if (selection.is_damaged || !selection.Reaches(ReachOwedTo(application, copies, position)))
      lacking.insert(application);
  }
  if (lacking.erase(std::string(kNoApplication)) > 0 && std::ranges::none_of(copies, IsWhole))
    lacking.insert(custody.applications.begin(), custody.applications.end());
  std::set<MachineId> machines = WhoMayBeLater(lineage, with_traces, custody, lacking.empty());
  std::optional<std::set<MachineId>> given_up = AwaitHandIns(machines, lineage, with_traces, round);
  if (given_up && MayHavePassedToUnknownSpare(lineage, with_traces, custody)) {
    machines.insert(kUnknownSpare);
    given_up = AwaitHandIns(machines, lineage, with_traces, round);
  }
  if (!given_up) return;

  Seal seal{.lineage = lineage, .has_given_up = !given_up->empty()};
  if (lacking.empty()) NoteWhatItCovers(copies, seal);
  for (const std::string& application : applications) {
    if (lacking.contains(application)) GiveNotice(collection_, application, lineage);
    const Selection selection(SpoolsOf(application, lineage));
    if (!selection.given.empty()) seal.shares.push_back(ShareOf(application, selection));
  }
  if (machines.size() == 1 && !seal.has_given_up) seal.NoteAlone();
  round.decisions.seals.push_back(std::move(seal));
}

// Nobody reads a spool of set-aside items to its end, but a library releases those that it had parked.
bool Sealer::IsUnparked(const Seal::Share& share, const Lineage& lineage) const {
  if (!mailbox::AsideQueue::IsMailboxOfOne(share.application)) return false;
  const Selection selection = Select(share.application, lineage);
  const auto has_items = [](const Spool* spool) { return spool->index.Unreleased().sends > 0; };
  return !Lacks(selection, share) && MissingOf(share).empty() && std::ranges::none_of(selection.given, has_items);
}

// A share ends when all that it had to give has been read, or removed by the operator.
void Sealer::Tend(const Seal& seal, Round& round) {
  bool is_released = true;
  bool is_whole = true;
  for (const Seal::Share& share : seal.shares) {
    const auto was_read = std::bind_front(&Disposal::WasRead, &disposal_, share.application, seal.lineage);
    const SpoolId notice = IdOfNotice(share.application, seal.lineage);
    const bool is_only_notice_removed =
        disposal_.WasRemoved(DigestOf(Mark::kRead, notice)) && !SpoolsOf(share.application, seal.lineage).empty();
    const std::optional<Selection> rest = SelectAfterRemoval(share, seal.lineage);
    if (was_read(notice) && !is_only_notice_removed) {
      is_whole = false;
    } else if (share.is_empty || std::ranges::all_of(share.to_be_read(), was_read) || (rest && rest->IsEmpty()) ||
               IsUnparked(share, seal.lineage)) {
      Dismiss(share, seal.lineage, round);
    } else {
      is_released = false;
      Tend(share, seal.lineage, round);
    }
  }
  if (!is_released) return;
  Seal& released = round.decisions.seals.emplace_back(seal);
  released.is_released = true;
  if (!is_whole) released.covers = {};
}

// A file may have been lost or damaged since the seal, or be on a machine that has failed since.
void Sealer::Tend(const Seal::Share& share, const Lineage& lineage, Round& round) {
  const SpoolId notice = IdOfNotice(share.application, lineage);
  const std::optional<Selection> rest = SelectAfterRemoval(share, lineage);
  const bool lacks = std::ranges::count(share.spools, notice) > 0 ||
                     (rest ? rest->is_damaged : Lacks(Select(share.application, lineage), share));
  if (lacks && collection_.Find(notice) == nullptr && !disposal_.WasRead(share.application, lineage, notice)) {
    if (Await(AnyHolderOf(lineage, round.view.custody, /*is_sealed=*/true), lineage, round)) {
      round.held_up.insert(share.application);
    } else {
      GiveNotice(collection_, share.application, lineage);
    }
  }
  if (!round.held_up.contains(share.application)) round.decisions.offers.try_emplace(share.application, lineage);
}

// Has the log say of each of its files that nobody needs it.
void Sealer::Dismiss(const Seal::Share& share, const Lineage& lineage, Round& round) const {
  mailbox::ReleasedNames names{.lineage = lineage};
  for (const SpoolId id : share.spools) {
    if (!disposal_.WasRead(share.application, lineage, id)) names.spools.push_back(DigestOf(Mark::kRead, id));
  }
  if (const Spool* const notice = collection_.Find(IdOfNotice(share.application, lineage)))
    names.spools.push_back(notice->index.Edition());
  if (!names.empty()) round.decisions.releases.push_back({share.application, std::move(names)});
}

}  // namespace hitless::spool
