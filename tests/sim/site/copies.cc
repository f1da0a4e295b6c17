#include "site/copies.h"

#include "replication/journal_format.h"
#include "site/gateway.h"

namespace hitless::sim {
namespace {

bool HoldsJournal(const Disk& disk, uint64_t id) {
  for (const auto& [segment, file] : disk.files()) {
    ByteView bytes = file.bytes;
    const auto first = TakeRecord(bytes);
    const auto entry = first ? replication::DecodeEntry(segment, *first) : std::nullopt;
    const auto* header = entry ? std::get_if<replication::SegmentHeader>(&*entry) : nullptr;
    if (header && header->name.id == id) return true;
  }
  return false;
}

}  // namespace

void Copies::BeforeKill(const Machine& machine) {
  const node::Status status = machine.gateway()->status();
  Journal& journal = journals_[Index(machine.side())];
  const bool whole = status.journal == node::JournalState::kComplete;
  if (machine.config.pair.single && status.reading.record) lone_record_ = status.reading.record;

  if (status.role == node::Role::kRetired) {
    if (whole) journal = {.of_retiree = true};
    const auto records = LastRecords();
    const auto names_it = [&](const pair::Record& record) { return record.journal.id == journal.id; };
    if (!journal.of_retiree && std::none_of(records.begin(), records.end(), names_it)) NoteDestroyed();
    return;
  }
  if (status.role != node::Role::kJoining) journal.of_retiree = false;
  const bool stepped_aside = status.role == node::Role::kJoining && status.associations + status.inbound_bytes > 0;
  if (const auto id = machine.gateway()->whole_journal()) journal.id = id;
  const pair::Config& config = machine.config.pair;
  const bool alone = status.role == node::Role::kPrimary && !config.single && !status.reading.record->standby;
  run_.Require(!alone || config.journal_optional || status.journal != node::JournalState::kOff,
               "a lone primary was serving without its journal");
  for (const pair::Record& record : LastRecords()) {
    const pair::Member member{machine.side(), status.incarnation};
    if (record.primary == member || record.standby == member || stepped_aside) Audit(record, &machine);
  }
}

// It may have erased that journal since, to follow its mate. But what it has now, it must keep until it has another.
void Copies::OnRetired(const Machine& machine) {
  std::optional<uint64_t>& id = journals_[Index(machine.side())].id;
  if (id && !HoldsJournal(machine.disk, *id)) id.reset();
}

void Copies::BeforeDiskDamage(const Machine& machine) {
  const Journal journal = std::exchange(journals_[Index(machine.side())], {});
  if (journal.of_retiree) NoteDestroyed();
  for (const pair::Record& record : LastRecords()) {
    if (record.journal.id == journal.id) Audit(record, nullptr);
  }
}

// A swap that lands after its sender has died can leave the record naming nothing but the dead.
void Copies::OnSwap() {
  const pair::Record& record = *arbiter_.reading().record;
  const auto is_earlier_record = [&](const pair::Reading& earlier) {
    return earlier.record && earlier.record->lineage == record.lineage &&
           earlier.record->reason != pair::Reason::kEnded;
  };
  const bool continues = std::any_of(arbiter_.history().begin(), arbiter_.history().end() - 1, is_earlier_record);
  if (continues) Audit(record, nullptr);
  if (LastRecords().size() == 1) return;
  circumstances_.lineage_ended = true;
  run_.Require(!circumstances_.single_faults, "promise 3: a node started afresh");
}

std::vector<pair::Record> Copies::LastRecords() const {
  std::vector<pair::Record> last;
  if (lone_record_) last.push_back(*lone_record_);
  for (const pair::Reading& reading : arbiter_.history()) {
    if (!reading.record || reading.record->arbiter != reading.arbiter) continue;
    std::erase_if(last, [&](const pair::Record& record) { return record.lineage == reading.record->lineage; });
    last.push_back(*reading.record);
  }
  return last;
}

bool Copies::HasInMemory(const Machine& machine, const pair::Record& record) const {
  if (!machine.gateway()) return false;
  const node::Status status = machine.gateway()->status();
  const pair::Member member{machine.side(), status.incarnation};
  const bool promised = status.promised && status.reading.record == record;
  return record.primary == member || (record.standby == member && !promised);
}

void Copies::Audit(const pair::Record& record, const Machine* lost) {
  for (const Machine* machine : machines_) {
    if (machine != lost && HasInMemory(*machine, record)) return;
    if (journals_[Index(machine->side())].id == record.journal.id) return;
  }
  NoteDestroyed();
}

void Copies::NoteDestroyed() {
  if (std::exchange(circumstances_.state_destroyed, true)) return;
  run_.Trace("copies", "the last good copy of a lineage is gone");
  run_.Count("runs that destroyed every copy");
  run_.Require(!circumstances_.single_faults, "a single fault destroyed every copy");
}

}  // namespace hitless::sim
