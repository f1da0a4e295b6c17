#include "spool/hand_ins.h"

namespace hitless::spool {
namespace {

SpoolDigest DigestOfMachine(const MachineId& machine) {
  Bytes encoded;
  Encoder{encoded}(machine);
  return {Crc64(encoded)};
}

mailbox::ReleasedNames NotesOf(const mailbox::Releases& releases, const Lineage& lineage) {
  mailbox::ReleasedNames notes;
  for (const mailbox::Releases::Names& names : releases.Of(kHandedIn, lineage)) notes.AddAll(*names);
  return notes;
}

}  // namespace

std::set<MachineId> NotedAsHandedIn(const mailbox::Releases& releases, const Lineage& lineage,
                                    const std::set<MachineId>& machines, const std::set<SpoolDigest>& editions) {
  const mailbox::ReleasedNames notes = NotesOf(releases, lineage);
  if (!std::ranges::all_of(notes.spools, [&](SpoolDigest edition) { return editions.contains(edition); })) return {};
  std::set<MachineId> noted = machines;
  std::erase_if(noted,
                [&](const MachineId& each) { return std::ranges::count(notes.items, DigestOfMachine(each)) == 0; });
  return noted;
}

std::optional<Decisions::Release> NoteOfHandIns(const mailbox::Releases& releases, const Lineage& lineage,
                                                const std::set<MachineId>& handed_in,
                                                const std::set<SpoolDigest>& editions) {
  const mailbox::ReleasedNames notes = NotesOf(releases, lineage);
  mailbox::ReleasedNames news{.lineage = lineage};
  for (const MachineId& machine : handed_in) {
    if (std::ranges::count(notes.items, DigestOfMachine(machine)) == 0) news.AddItem(DigestOfMachine(machine));
  }
  if (news.empty()) return std::nullopt;
  std::ranges::copy_if(editions, std::back_inserter(news.spools),
                       [&](SpoolDigest edition) { return std::ranges::count(notes.spools, edition) == 0; });
  return Decisions::Release{std::string(kHandedIn), std::move(news)};
}

}  // namespace hitless::spool
