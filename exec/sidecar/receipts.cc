#include "sidecar/receipts.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

using AtRest = Contract::AtRest;
using ReadPlace = OpenReads::Read::Place;

constexpr Duration kAwaitedFor = 60s;  // at least, by a planned restart
// A request may kill some time after its read. One that has been open at so many deaths is not excused by a later read.
constexpr uint8_t kDeathsBeyondExcuse = 3;

bool IsTooOldToRepeat(const OpenReads::Read& read) { return time(nullptr) - read.time > aside::kGivenAgainWithinS; }

// The program has read it, and owes a receipt of its own for it.
bool IsHeld(const OpenReads::Read& read) { return !read.is_unread && !read.has_receipt && read.request == 0; }

OpenReads::Stored StoredFrom(const client::Up& up, client::Message message) {
  return {.message = std::move(message),
          .peer_address = up.peer_addresses.empty() ? "" : up.peer_addresses.front(),
          .peer_port = up.peer_port,
          .local_port = up.local_port,
          .time = time(nullptr)};
}

}  // namespace

Receipts::Receipts(Context& context) : context_(context), open_(std::bind_front(&Receipts::OnEnd, this)) {}

void Receipts::OnEnd(Id id, const Read& read, OpenReads::End end) {
  if (read.is_diameter) context_.answers.Forget(id);
  if (read.place == ReadPlace::kListed && end == OpenReads::End::kFinished) context_.aside.Withdraw(read.message.name);
}

std::vector<Receipts::Id> Receipts::Select(const std::function<bool(Id, const Read&)>& which) const {
  std::vector<Id> ids;
  for (const auto& [id, read] : open_.all()) {
    if (read.place != ReadPlace::kListed && which(id, read)) ids.push_back(id);
  }
  return ids;
}

void Receipts::List(Id id, Reason reason) {
  if (const Read* const read = open_.Find(id)) context_.aside.Add(*read, reason);
  open_.Drop(id);
}

void Receipts::ListUntilReceipt(Id id, Reason reason) {
  context_.aside.Add(*open_.Find(id), reason);
  open_.MarkAsListed(id);
}

// The messages come ahead of all that is unconsumed, in the order in which they were first read. An answer to a forward
// is given only with its request, and as the server has sent it.
void Receipts::Inherit(const client::Entries& table, int64_t clock_lead) {
  open_.Inherit(OpenReads::Decode(table), clock_lead);
  std::vector<client::Message> given;
  for (const Id id : Select([](Id, const Read& read) { return read.is_unread; })) {
    const Read* const read = open_.Find(id);
    if (!read) continue;  // It has gone with its request.
    client::Message message = read->message;
    context_.sip_links.OnInherited(message.association, message.payload);
    if (read->request != 0) {
      const Read* const request = open_.Find(read->request);
      if (!request || !request->forward) {
        open_.Drop(id);
        continue;
      }
      message.association = request->forward->link;
      SetHopByHop(message.payload, request->forward->hop_by_hop);
    } else if (!read->may_repeat || IsTooOldToRepeat(*read) || !CanBeAnswered(*read)) {
      List(id, Reason::kInDoubt);
      continue;
    } else if (read->is_diameter) {
      MarkAsRepeated(message.payload);
      const bool can_be_answered = read->forward && context_.associations.Find(read->forward->link);
      if (!can_be_answered || !context_.forwards.Inherit(id, *read->forward)) open_.ForgetForward(id);
    }
    given.push_back(std::move(message));
    orphaned_through_ = id;
  }
  for (client::Message& message : given) {
    const client::Association link = message.association;
    context_.inflow.OnEvent(link, {std::move(message)});
  }
}

// For a program whose effects cannot be seen, the read itself may be one.
bool Receipts::MayGiveAgain(const client::Message& message) {
  const Id id = open_.FindUnread(message.name);
  if (id == 0) return false;  // It has left the table meanwhile.
  if (open_.Find(id)->request != 0) return true;
  if (context_.commits.sees_effects()) return ++context_.counters.requests_repeated, true;
  List(id, Reason::kInDoubt);
  return false;
}

uint16_t Receipts::SsnOf(const client::MessageName& unread) const {
  const Read* const read = open_.Find(open_.FindUnread(unread));
  return read ? read->ssn : 0;
}

bool Receipts::IsSuspect(const Association& association, uint64_t sequence, const client::MessageName& name) const {
  const Read* const read = sequence == 0 ? open_.Find(open_.FindUnread(name)) : nullptr;
  const uint8_t deaths = sequence != 0 ? association.reads.DeathsOver(sequence) : read ? read->deaths : 0;
  return deaths >= Reads::kDeathsBeforeSuspicion;
}

// It enters the table with the commit that consumes it, unless it has overtaken records of its own link.
Receipts::Id Receipts::KeepAnswer(const Association& association, const client::Message& answer, Id request) {
  OpenReads::Stored stored = StoredFrom(association.up, answer);
  stored.request = request;
  stored.ssn = association.sequence_numbers.LastOf(answer.stream);
  return open_.AddUnread(std::move(stored), association.records == 0 ? ReadPlace::kUnconsumed : ReadPlace::kTable);
}

void Receipts::KeepCopy(const Association& association, const client::Message& message) {
  if (!context_.retainer.keeps_copies()) return context_.aside.Add(association, message, Reason::kUnread);
  context_.retainer.AddWithheld(StoredFrom(association.up, message));
}

Contract::Terms Receipts::TermsOf(const Record& record, Protocol protocol, bool is_transcribed) const {
  Association& association = *record.association;
  if (context_.resets.Settles(association, protocol, record.payload, is_transcribed)) return Contract::Terms::Exempt();
  Contract::Terms terms = context_.settings.contract.TermsOfRead(protocol, association.up.association, record.payload,
                                                                 record.header.serial, is_transcribed);
  terms.may_repeat &= record.sequence == 0 || !association.reads.WasBegun(record.sequence);
  return terms;
}

Receipts::Id Receipts::OnRead(Record& record, Protocol protocol, bool is_transcribed) {
  const Association& association = *record.association;
  const client::Association link = association.up.association;
  const bool is_answer = ErrandOf(protocol, record.payload) == Errand::kAnswer;
  const bool is_request = IsRepeatableRequest(protocol, record.payload);
  const Id request = is_answer && !association.lost ? context_.forwards.ReadAnsweredBy(link, record.payload) : 0;
  Contract::Terms terms =
      request != 0 ? Contract::Terms{.at_rest = AtRest::kStaysOpen} : TermsOf(record, protocol, is_transcribed);
  const bool is_followed = is_request && !association.lost && (terms.may_repeat || record.sequence == 0);
  if (const std::string key = Contract::KeyCancelledBy(link, record.payload); !key.empty()) open_.ExposeByKey(key);
  OpenReads::Stored stored = StoredFrom(association.up, record.TakeMessage());
  stored.is_diameter = is_request;
  stored.ssn = record.header.info.sinfo_ssn;
  stored.request = request;
  Id id = 0;
  if (association.lost) {
    id = open_.OnRead(context_.now, std::move(stored), std::move(terms), ReadPlace::kListed);
  } else if (record.sequence == 0) {
    if ((id = open_.FindUnread(stored.message.name)) == 0) id = open_.AddUnread(std::move(stored));
    open_.OnReadAgain(context_.now, id, std::move(terms));
  } else if (terms.is_exempt) {
    context_.retainer.Add(stored, /*is_in_doubt=*/false);
    return 0;
  } else {
    stored.deaths = association.reads.DeathsOver(record.sequence);
    id = open_.OnRead(context_.now, std::move(stored), std::move(terms));
  }
  uncopied_.push_back(id);
  if (is_followed) context_.forwards.OnRequestRead(id, open_.Find(id)->message.payload);
  return id;
}

void Receipts::OnWritten(const Association& association, const Write& write) {
  if (write.is_sidecars || write.early) return;  // An early one has come here for the attempt to connect.
  const Protocol protocol =
      association.ProtocolOf(context_.settings.replay, write.payload, ntohl(write.info.sinfo_ppid));
  std::string key = context_.settings.contract.KeyOfWrite(protocol, association.up.association, write.payload);
  if (!key.empty()) open_.OnReceipt(std::move(key), write.step);
}

void Receipts::OnDone(uint64_t serial, uint64_t step) {
  if (context_.settings.contract.finished_by != Contract::FinishedBy::kCall)
    return context_.complaints.Add("The program calls hitless_done, which counts only with --finished-by call.");
  if (!context_.succession.is_over()) open_.OnReceipt(Contract::KeyOfCall(serial), step);
}

void Receipts::CopyInDoubt(const Read& read) {
  context_.retainer.Add(read, /*is_in_doubt=*/true);
  ++context_.counters.reads_in_doubt;
  last_doubt_ = context_.now;
}

void Receipts::CopyNewReads(bool has_rested) {
  const uint64_t doubts = context_.counters.reads_in_doubt;
  const auto lacks_receipt = [](const Read* read) {
    return read && read->at_rest == AtRest::kInDoubt && !read->has_receipt;
  };
  if (has_rested) {
    for (const Id id : std::exchange(unsure_, {})) {
      if (lacks_receipt(open_.Find(id))) CopyInDoubt(*open_.Find(id));
    }
  } else if (unsure_.size() > 2 * OpenReads::kMostReads) {
    std::erase_if(unsure_, [&](Id id) { return !lacks_receipt(open_.Find(id)); });
  }
  for (const Id id : std::exchange(uncopied_, {})) {
    const Read* const read = open_.Find(id);
    if (lacks_receipt(read) && (has_rested || read->key.empty())) {
      CopyInDoubt(*read);
    } else if (read) {
      context_.retainer.Add(*read, /*is_in_doubt=*/false);
      if (lacks_receipt(read)) unsure_.push_back(id);
    }
  }
  if (doubts == 0 && context_.counters.reads_in_doubt != 0) {
    Log("Nothing says when the program has finished some of its messages, so its end leaves those in doubt. See {}.",
        context_.settings.contract.is_declared() ? "--answer-key" : "--finished-by");
  }
}

// What is set aside or copied here reaches the pair ahead of the commit that consumes or deletes it.
void Receipts::BeforeCommit(bool has_rested) {
  CopyNewReads(has_rested);
  Evict(OpenReads::kMostReads, OpenReads::kMostBytes);
  if (context_.succession.is_over()) {
    const bool has_successor = !context_.settings.close_on_exit;
    const auto is_left = [&](Id, const Read& read) {
      return IsHeld(read) && !(read.may_repeat && has_successor && CanBeAnswered(read));
    };
    for (const Id id : Select(is_left)) List(id, Reason::kInDoubt);
  }
}

void Receipts::Evict(size_t most_reads, size_t most_bytes) {
  while (open_.all().size() > most_reads || open_.bytes() > most_bytes) {
    const auto& [id, read] = *open_.all().begin();
    const bool has_copy_in_doubt = read.at_rest == AtRest::kInDoubt && read.key.empty();
    const bool needs_keeping = read.place != ReadPlace::kListed && !has_copy_in_doubt;
    if (needs_keeping && context_.retainer.keeps_copies()) {
      CopyInDoubt(read);
      context_.complaints.Add("More reads lack a receipt than the table takes, so the oldest are kept only as copies.");
    } else if (needs_keeping) {
      context_.aside.Add(read, Reason::kInDoubt);
    }
    open_.Drop(Id{id});
  }
}

// The room shows only once the pair has taken those deletions, and has said so.
void Receipts::MakeRoom() {
  constexpr Duration kRoomShowsWithin = 20ms;
  if (context_.uplink->has_unaccepted()) room_shows_by_ = context_.now + kRoomShowsWithin;
  if (context_.now < room_shows_by_) return;
  Evict(open_.all().size() / 2, SIZE_MAX);
  room_shows_by_ = context_.now + kRoomShowsWithin;
}

// A request that has lost its first reader may get no receipt from another, as when an STP has no route for it.
void Receipts::Tick() {
  if (orphaned_through_ == 0 || !context_.can_commit() || context_.succession.is_over()) return;
  const Id through = std::exchange(orphaned_through_, 0);
  for (const Id id : Select([&](Id each, const Read&read) { return each <= through && read.request == 0; })) {
    const Read& read = *open_.Find(id);
    IsHeld(read) && IsTooOldToRepeat(read) ? ListUntilReceipt(id, Reason::kInDoubt) : void(orphaned_through_ = id);
  }
}

// A rest of the other processes does not speak for the dead one. A request that may be repeated is not set aside yet,
// since the whole program often follows such a process.
void Receipts::OnProcessDied() {
  CopyNewReads(/*has_rested=*/false);
  for (const Id id : Select([](Id, const Read& read) { return IsHeld(read); })) {
    const Read& read = *open_.Find(id);
    if (read.may_repeat) {
      orphaned_through_ = id;
    } else {
      read.at_rest == AtRest::kStaysOpen ? ListUntilReceipt(id, Reason::kInDoubt) : List(id, Reason::kInDoubt);
    }
  }
}

void Receipts::OnReaderDied(const Association& association) {
  CopyNewReads(/*has_rested=*/false);
  const client::Association link = association.up.association;
  for (const Id id : Select([&](Id, const Read& read) { return IsHeld(read) && read.message.association == link; })) {
    open_.Find(id)->at_rest == AtRest::kStaysOpen ? ListUntilReceipt(id, Reason::kInDoubt) : List(id, Reason::kInDoubt);
  }
}

// An exit is no receipt. But a tool that ends well should raise no alarm, so a read for which none could have come
// stays in doubt among the copies, as after a rest.
void Receipts::OnOrderlyExit() {
  CopyNewReads(/*has_rested=*/true);
  const auto has_copy_in_doubt = [](Id, const Read& read) { return IsHeld(read) && read.at_rest == AtRest::kInDoubt; };
  for (const Id id : Select(has_copy_in_doubt)) open_.Drop(id);
}

bool Receipts::IsLastReadToBlame() const {
  std::vector<uint8_t> deaths;
  for (const AssociationRef& association : context_.uplink->Unconsumed()) {
    for (const Reads::Entry& entry : association->reads.entries()) {
      if (entry.is_message) deaths.push_back(association->reads.DeathsOver(entry.sequence));
    }
  }
  for (const auto& [id, read] : open_.all()) {
    if (read.is_fresh && read.place == ReadPlace::kTable) deaths.push_back(read.deaths);
  }
  return deaths.size() == 1 && deaths.front() >= Reads::kDeathsBeforeSuspicion;
}

// A death counts against each message that a successor would be given again.
void Receipts::OnDeath(bool is_last_read_to_blame) {
  for (const Id id : Select([](Id, const Read& read) { return IsHeld(read) && read.may_repeat; })) {
    const Read& read = *open_.Find(id);
    const bool is_to_blame =
        read.is_fresh ? is_last_read_to_blame : !is_last_read_to_blame || read.deaths >= kDeathsBeyondExcuse;
    is_to_blame&& read.deaths >= Reads::kDeathsBeforeSuspicion ? List(id, Reason::kDeadly) : open_.CountDeath(id);
  }
}

// The table has gone with that state. Those that are unread are set aside with the rest of the program's input.
void Receipts::OnStateLost() {
  for (const Id id : Select([](Id, const Read& read) { return !read.is_unread && read.request == 0; })) {
    ListUntilReceipt(id, Reason::kStateLost);
  }
  open_.ForgetTable();
}

bool Receipts::HoldsAny() const {
  return !Select([](Id, const Read& read) { return !read.is_unread; }).empty();
}

bool Receipts::CanBeAnswered(const Read& read) const {
  const AssociationRef association = context_.associations.Find(read.message.association);
  return association && !association->is_ending();
}

Instant Receipts::AwaitedSince() const {
  return std::min(stop_asked_at_, context_.now) - std::max(context_.settings.drain_for, kAwaitedFor);
}

bool Receipts::IsAwaited(const Read& read) const {
  if (!IsHeld(read) || read.place == ReadPlace::kListed) return false;
  if (read.read_at < AwaitedSince()) return false;
  const bool needs_answer =
      read.at_rest == AtRest::kStaysOpen && context_.settings.contract.finished_by != Contract::FinishedBy::kCall;
  return !needs_answer || CanBeAnswered(read);
}

void Receipts::NoteStop() {
  if (stop_asked_at_ != kNever) return;
  stop_asked_at_ = context_.now;
  if (!context_.settings.contract.is_declared()) return;
  context_.inflow.CollectReads();
  const bool is_by_rest = context_.settings.contract.finished_by == Contract::FinishedBy::kRest;
  before_stop_ = Select([&](Id, const Read& read) { return is_by_rest || read.at_rest == AtRest::kStaysOpen; });
  if (AwaitsReadsBeforeStop()) Log("Serving on until the program has finished what it has read so far.");
}

bool Receipts::AwaitsReadsBeforeStop() {
  for (; !before_stop_.empty(); before_stop_.pop_back()) {
    if (const Read* const read = open_.Find(before_stop_.back()); read && IsAwaited(*read)) break;
  }
  const bool serves = context_.can_commit() && !context_.succession.is_leaving();
  return !before_stop_.empty() && serves && context_.now < stop_asked_at_ + context_.settings.drain_for;
}

Receipts::Outstanding Receipts::CountOutstanding() const {
  Outstanding outstanding;
  for (const auto& [id, read] : open_.all()) {
    if (!IsAwaited(read)) continue;
    ++outstanding.reads;
    outstanding.requests += read.is_diameter ? 1 : 0;
    outstanding.forwarded += read.may_repeat && read.forward && read.answer == 0 ? 1 : 0;
  }
  return outstanding;
}

bool Receipts::MayHoldReadsInDoubt() const {
  return !context_.settings.contract.is_declared() && last_doubt_ >= AwaitedSince();
}

}  // namespace hitless::exec
