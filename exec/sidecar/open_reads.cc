#include "sidecar/open_reads.h"

#include "base/codec.h"

namespace hitless::exec {
namespace {

using Place = OpenReads::Read::Place;

// An entry's key is one of these, and the read's id.
enum class TableTag : uint8_t { kRead = aside::kOpenReadTag, kForward = 'F' };
using TableKey = std::array<uint8_t, sizeof(TableTag) + sizeof(OpenReads::Id)>;

TableKey TableKeyOf(TableTag tag, OpenReads::Id id) {
  TableKey key;
  EncodeAt(key.data(), tag, id);
  return key;
}

void PlanPut(OpenReads::Plan& plan, client::Association link, const TableKey& key, const auto& value) {
  Bytes encoded;
  Encoder{encoded}(value);
  plan.entries.Put(link, key, encoded);
  ++plan.count;
}

void PlanPut(OpenReads::Plan& plan, OpenReads::Id id, const OpenReads::Stored& stored) {
  PlanPut(plan, stored.message.association, TableKeyOf(TableTag::kRead, id), stored);
}

void PlanDeletion(OpenReads::Plan& plan, client::Association link, TableTag tag, OpenReads::Id id) {
  plan.entries.Delete(link, TableKeyOf(tag, id));
  ++plan.count;
}

}  // namespace

std::map<OpenReads::Id, OpenReads::Read> OpenReads::Decode(const client::Entries& table) {
  std::map<Id, Read> reads;
  std::map<Id, Forward> forwards;
  for (const client::Entry& entry : table) {
    if (entry.key.size() != sizeof(TableKey) || !entry.value) continue;
    TableTag tag{};
    Id id = 0;
    Decoder{entry.key}(tag, id);
    Decoder value(*entry.value);
    if (tag == TableTag::kForward) value(forwards[id]);
    if (tag != TableTag::kRead) continue;
    Read read;
    value(static_cast<Stored&>(read));
    read.message.association = entry.association;
    if (value.ok() && id != 0) reads.emplace(id, std::move(read));
  }
  for (auto& [id, read] : reads) {
    if (const auto forward = forwards.find(id); forward != forwards.end()) read.forward = forward->second;
  }
  return reads;
}

OpenReads::Read& OpenReads::Add(Id id, Read read) {
  last_id_ = std::max(last_id_, id);
  bytes_ += read.message.payload.size();
  if (read.is_unread) unread_.emplace(read.message.name, id);
  if (const auto request = reads_.find(read.request); request != reads_.end()) {
    Drop(std::exchange(request->second.answer, id));
  }
  return reads_.emplace_hint(reads_.end(), id, std::move(read))->second;
}

// What this program has listed in an earlier lineage could have an id that the new table uses.
void OpenReads::Inherit(std::map<Id, Read> reads, int64_t clock_lead) {
  for (auto& [id, read] : reads) {
    Drop(id);
    read.place = Place::kTable;
    read.is_unread = true;
    read.time += clock_lead;
    if (clock_lead != 0) NoteChange(id, read);
    Add(id, std::move(read));
  }
}

OpenReads::Id OpenReads::AddUnread(Stored stored, Place place) {
  Read read{std::move(stored), place};
  read.is_unread = true;
  const Id id = last_id_ + 1;
  NoteChange(id, Add(id, std::move(read)));
  return id;
}

OpenReads::Id OpenReads::FindUnread(const client::MessageName& name) const {
  const auto found = unread_.lower_bound({name, 0});
  return found != unread_.end() && found->first == name ? found->second : 0;
}

const OpenReads::Read* OpenReads::Find(Id id) const {
  const auto found = reads_.find(id);
  return found != reads_.end() ? &found->second : nullptr;
}

void OpenReads::Open(Instant now, Id id, Read& read, Contract::Terms terms) {
  read.key = std::move(terms.key);
  read.at_rest = terms.at_rest;
  read.read_at = now;
  read.is_fresh = true;
  fresh_.push_back(id);
  if (!read.key.empty()) by_key_.emplace(read.key, id);
  read.flow = std::string_view(read.key).substr(0, terms.flow_size);
  if (!read.flow.empty()) by_flow_.emplace(read.flow, id);
  if (read.at_rest != AtRest::kStaysOpen) until_rest_.emplace_hint(until_rest_.end(), id);
  if (read.may_repeat) repeatable_.emplace_hint(repeatable_.end(), id);
}

OpenReads::Id OpenReads::OnRead(Instant now, Stored stored, Contract::Terms terms, Place place) {
  stored.may_repeat = terms.may_repeat && place != Place::kListed;
  const Id id = last_id_ + 1;
  Open(now, id, Add(id, {std::move(stored), place}), std::move(terms));
  return id;
}

void OpenReads::OnReadAgain(Instant now, Id id, Contract::Terms terms) {
  Read& read = reads_.at(id);
  unread_.erase({read.message.name, id});
  read.is_unread = false;
  if (!terms.may_repeat) Expose(id);  // This program's contract may be another.
  Open(now, id, read, std::move(terms));
}

// An STP drops what it has no route for. A successor that had one would deliver that behind the later messages.
void OpenReads::ExposeOvertaken(Id id, const Read& finished) {
  if (finished.flow.empty()) return;
  auto each = by_flow_.lower_bound({finished.flow, 0});
  for (; each != by_flow_.end() && each->first == finished.flow && each->second <= id; each = by_flow_.erase(each)) {
    if (each->second != id) Expose(each->second);
  }
}

void OpenReads::Match() {
  for (const auto& [key, step] : unmatched_) {
    const auto oldest = by_key_.lower_bound({key, 0});
    if (oldest == by_key_.end() || oldest->first != key) continue;
    reads_.at(oldest->second).has_receipt = true;
    ExposeOvertaken(oldest->second, reads_.at(oldest->second));
    receipts_.emplace(step, oldest->second);
    by_key_.erase(oldest);
  }
  unmatched_.clear();
}

// One that is unconsumed is put by the commit that consumes it, as it then is.
void OpenReads::NoteChange(Id id, const Read& read) {
  if (read.place == Place::kTable) changes_.push_back({id, read.message.association});
}

void OpenReads::OnEffect() {
  for (const Id id : std::exchange(repeatable_, {})) Expose(id);
}

void OpenReads::Expose(Id id) {
  const auto found = reads_.find(id);
  if (found == reads_.end() || !std::exchange(found->second.may_repeat, false)) return;
  repeatable_.erase(id);
  NoteChange(id, found->second);
}

void OpenReads::ExposeByKey(std::string_view key) {
  for (auto each = by_key_.lower_bound({key, 0}); each != by_key_.end() && each->first == key; ++each)
    Expose(each->second);
}

void OpenReads::CountDeath(Id id) {
  Read& read = reads_.at(id);
  read.deaths = static_cast<uint8_t>(std::min(read.deaths + 1, UINT8_MAX));
  NoteChange(id, read);
}

void OpenReads::ForgetForward(Id id) {
  const auto found = reads_.find(id);
  if (found == reads_.end() || !std::exchange(found->second.forward, std::nullopt)) return;
  changes_.push_back({id, found->second.message.association, /*is_of_forward=*/true});
}

void OpenReads::MarkAsListed(Id id) {
  Read& read = reads_.at(id);
  Drop(read.answer);
  ForgetForward(id);
  NoteChange(id, read);
  read.place = Place::kListed;
  read.may_repeat = false;
  repeatable_.erase(id);
}

void OpenReads::Drop(Id id, End end) { Remove(id, end, /*is_deleted=*/false); }

void OpenReads::Remove(Id id, End end, bool is_deleted) {
  const auto found = reads_.find(id);
  if (found == reads_.end()) return;
  const Read& read = found->second;
  on_end_(id, read, end);
  // Without this answer a successor would wait in vain, so it must forward the request again.
  if (const Read* const request = Find(read.request); request && request->answer == id) ForgetForward(read.request);
  if (!is_deleted) ForgetForward(id), NoteChange(id, read);
  const Id answer = read.answer;
  bytes_ -= read.message.payload.size();
  if (!read.key.empty()) by_key_.erase({read.key, id});
  if (!read.flow.empty()) by_flow_.erase({read.flow, id});
  if (read.is_unread) unread_.erase({read.message.name, id});
  repeatable_.erase(id);
  until_rest_.erase(id);
  reads_.erase(found);
  Remove(answer, End::kDropped, is_deleted);
}

// A read that a predecessor had made stays in the table, as it was. An answer that is undone comes again, so its
// forward stays too.
void OpenReads::Undo(uint64_t committed_step) {
  std::vector<Id> undone;
  for (const auto& [id, read] : reads_) {
    if (read.place != Place::kUnconsumed) continue;
    undone.push_back(id);
    const auto request = reads_.find(read.request);
    if (request != reads_.end() && request->second.answer == id) request->second.answer = 0;
  }
  for (const Id id : undone) Drop(id);
  const auto first = receipts_.upper_bound(committed_step);
  for (auto each = first; each != receipts_.end(); ++each) {
    if (const auto read = reads_.find(each->second); read != reads_.end()) read->second.has_receipt = false;
  }
  receipts_.erase(first, receipts_.end());
}

std::set<OpenReads::Id> OpenReads::EndedBy(const Step& step) const {
  std::set<Id> ended = step.is_at_rest ? until_rest_ : std::set<Id>();
  const auto add = [&](auto first, auto last) {
    for (; first != last; ++first) ended.insert(first->second);
  };
  add(receipts_.begin(), receipts_.upper_bound(step.complete_through));
  for (const uint64_t write : step.writes) {
    if (write > step.complete_through) add(receipts_.lower_bound(write), receipts_.upper_bound(write));
  }
  return ended;
}

OpenReads::Plan OpenReads::PlanFor(const Step& step) const {
  Plan plan{.ended = EndedBy(step)};
  const auto stays = [&](Id id) -> const Read* {
    const Read* const read = plan.ended.contains(id) ? nullptr : Find(id);
    return read && read->place != Place::kListed && !plan.ended.contains(read->request) ? read : nullptr;
  };
  const auto is_full = [&] { return plan.entries.packed().size() > client::kMaxBytesOfChanges; };
  for (size_t index = 0; index < step.changes && !is_full(); ++index) {
    const auto& [id, link, is_of_forward] = changes_[index];
    const Read* const read = stays(id);
    if (!is_of_forward) read ? PlanPut(plan, id, *read) : PlanDeletion(plan, link, TableTag::kRead, id);
    if (is_of_forward && !(read && read->forward)) PlanDeletion(plan, link, TableTag::kForward, id);
  }
  for (const Id id : step.consumed) {
    if (const Read* const read = stays(id); read && !is_full()) PlanPut(plan, id, *read);
  }
  for (const auto& [id, forward] : step.forwards) {
    if (const Read* const read = stays(id))
      PlanPut(plan, read->message.association, TableKeyOf(TableTag::kForward, id), forward);
  }
  for (const Id ended : plan.ended) {
    for (Id id = ended; const Read* const read = Find(id); id = read->answer) {
      if (read->place == Place::kTable) PlanDeletion(plan, read->message.association, TableTag::kRead, id);
      if (read->forward) PlanDeletion(plan, read->message.association, TableTag::kForward, id);
    }
  }
  return plan;
}

void OpenReads::EndAll(const std::set<Id>& ended, bool is_deleted) {
  for (const Id id : ended) {
    const Read* const read = Find(id);
    const bool is_finished = read && (read->has_receipt || read->at_rest == AtRest::kFinished);
    Remove(id, is_finished ? End::kFinished : End::kInDoubt, is_deleted);
  }
}

void OpenReads::OnCommitted(const Step& step, const Plan& plan) {
  changes_.erase(changes_.begin(), changes_.begin() + static_cast<ptrdiff_t>(step.changes));
  receipts_.erase(receipts_.begin(), receipts_.upper_bound(step.complete_through));
  for (const uint64_t write : step.writes) receipts_.erase(write);
  EndAll(plan.ended, /*is_deleted=*/true);
  for (const Id id : step.consumed) {
    const auto read = reads_.find(id);
    if (read != reads_.end() && read->second.place == Place::kUnconsumed) read->second.place = Place::kTable;
  }
  for (const auto& [id, forward] : step.forwards) {
    const auto read = reads_.find(id);
    if (read != reads_.end() && read->second.place == Place::kTable) read->second.forward = forward;
  }
}

void OpenReads::Settle(uint64_t complete_through, bool is_at_rest) {
  EndAll(EndedBy({.complete_through = complete_through, .is_at_rest = is_at_rest}), /*is_deleted=*/false);
  receipts_.erase(receipts_.begin(), receipts_.upper_bound(complete_through));
}

void OpenReads::OnStepCommitted() {
  for (const Id id : fresh_) {
    if (const auto read = reads_.find(id); read != reads_.end()) read->second.is_fresh = false;
  }
  fresh_.clear();
}

void OpenReads::ForgetTable() {
  std::vector<Id> others;
  for (const auto& [id, read] : reads_) {
    if (read.place != Place::kListed) others.push_back(id);
  }
  for (const Id id : others) Drop(id);
  changes_.clear();
}

}  // namespace hitless::exec
