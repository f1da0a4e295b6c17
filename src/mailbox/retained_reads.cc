#include "mailbox/retained_reads.h"

#include "base/overloaded.h"
#include "mailbox/aside_queue.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kBlocksOnPage = 1024, kBytesOfBlocksOnPage = 512 * kKiB;
constexpr size_t kPagesInParcel = 4, kBytesInParcel = 2 * kMiB;
constexpr Duration kMateSavesWithin = 2s, kOwnerReturnsWithin = 3s;
constexpr size_t kMostRunsRemembered = 1024, kMostPausedOwners = 16;
constexpr Duration kNoteLastBlockEvery = 1h;

uint32_t RunOf(const sctp::Send& block) { return block.number.value >> 32; }
uint32_t SecondOf(const sctp::Send& block) { return static_cast<uint32_t>(block.number.value); }
bool IsLasting(const sctp::Send& block) { return block.message.stream != 0; }
RequestNumber NumberOf(uint32_t run, uint32_t second) { return {uint64_t{run} << 32 | second}; }

}  // namespace

std::vector<std::string> RetainedReads::ApplicationsIn(const Store& store) {
  std::vector<std::string> applications;
  for (const auto& [name, mailbox] : store.mailboxes()) {
    if (IsMailboxOfOne(name)) applications.push_back(name.substr(0, name.size() - kSuffix.size()));
  }
  return applications;
}

RetainedReads::RetainedReads(const Service& service, const std::string& application)
    : service_(service), application_(application), mailbox_(application + std::string(kSuffix)) {}

void RetainedReads::Walk(DeliveryNumber& after, auto&& visit) const {
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  if (!mailbox) return;
  size_t looks = 0;
  for (auto each = mailbox->aside().From(after.next()); !each.at_end() && looks < kBlocksOnPage; ++each, ++looks) {
    const Deliveries::Entry entry = *each;
    bool goes_on = true;
    entry.delivery.Visit(
        Overloaded{[&](const SendFailed& failed) { goes_on = visit(entry.number, failed.send); }, [](const auto&) {}});
    if (!goes_on) return;
    after = entry.number;
  }
}

uint32_t RetainedReads::OwnersTag() const { return AsideQueue::TagOf(service_.store.PositionOf(application_).owner); }

void RetainedReads::Change(InstanceId instance, const Retention& change) {
  if (!change.block.empty()) Add(NumberOf(change.run, change.second), change.block, /*is_lasting=*/false);
  if (!change.lasting_block.empty()) {
    if (owners_run_.number == 0 || change.run == owners_run_.number) owners_run_.second = change.second;
    AddLasting(change.lasting_block);
    // A file cannot be sifted, so those that may have a lost reader's copies stay whole.
    Stored known = stored();
    ++known.generation;
    Remove({}, known);
  }
  // A deposed instance may not know yet that it has ended, so its release does not count.
  const uint32_t owner = OwnersTag();
  if (AsideQueue::TagOf(instance) != owner) return;
  has_heard_owner_ = true;
  if (change.run % 2 == 0) return;  // A program's run is odd. An even one has copies that none has read.
  if (Stored known = stored(); known.owner != owner || known.run != change.run || known.has_owner_ended) {
    if (known.run != change.run) known.generation = 0;
    known.paused = PausedOwners();
    std::erase(known.paused, owner);
    known.has_owner_ended = false;
    known.owner = owner;
    known.run = change.run;
    Remove({}, known);
  }
  if (reaches_.size() == kMostRunsRemembered) reaches_.erase(reaches_.begin());
  Reach& reach = reaches_[change.run];
  reach = {{change.ring_seconds}, change.second, change.block.empty() ? reach.last_block : last()};
  if (change.run != owners_run_.number) owners_run_ = {change.run};
  owners_run_.released_before = std::max(owners_run_.released_before, change.released_before);
  owners_run_.second = change.second;
  if (change.holds) owners_run_.young_from = change.second - std::min(change.second, kHoldBeginsWithin - 1);
  if (owners_run_.young_from) {
    auto& young = owners_run_.young_bytes;
    if (!change.block.empty()) young[change.second] += sctp::Charge(change.block.size());
    young.erase(young.begin(), young.lower_bound(*owners_run_.young_from));
  }
  if (!change.holds) return;
  owners_run_.holds.clear();
  for (const Hold& hold : *change.holds) owners_run_.holds[hold.reader] = hold;
}

// Beyond the limit, a tag that no instance has stands for the others. Only the operator can clear that.
std::vector<uint32_t> RetainedReads::PausedOwners() const {
  Stored known = stored();
  if (known.owner != 0 && !known.has_owner_ended) known.paused.push_back(known.owner);
  if (owner_ == Owner::kAttached) std::erase(known.paused, OwnersTag());
  if (known.paused.size() > kMostPausedOwners) {
    known.paused.resize(kMostPausedOwners);
    known.paused.back() = AsideQueue::kNobody;
  }
  return known.paused;
}

void RetainedReads::NoteEnded(std::span<const uint32_t> owners) {
  if (owners.empty()) return;
  Stored known = stored();
  for (const uint32_t owner : owners) {
    std::erase(known.paused, owner);
    known.has_owner_ended |= owner == known.owner;
  }
  Remove({}, known);
}

// A library that wakes from a pause hangs up too. It gets time to dial again, and its sidecar time to end the program.
void RetainedReads::WatchPausedOwners(Instant now, const std::function<bool(uint32_t)>& has_let_go) {
  constexpr Duration kDialsAgainWithin = 1250ms;
  std::map<uint32_t, Instant> before = std::exchange(let_go_since_, {});
  std::vector<uint32_t> ended;
  for (const uint32_t owner : PausedOwners()) {
    if (!has_let_go(owner)) continue;
    const Instant since = let_go_since_[owner] = before.try_emplace(owner, now).first->second;
    if (now >= since + kDialsAgainWithin) ended.push_back(owner);
  }
  NoteEnded(ended);
}

size_t RetainedReads::bytes() const {
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  return mailbox ? mailbox->failed_send_bytes() : 0;
}

size_t RetainedReads::young_bytes() const {
  size_t sum = 0;
  for (const auto& [second, bytes] : owners_run_.young_bytes) sum += bytes;
  return sum;
}

bool RetainedReads::IsYoung(const sctp::Send& block) const {
  return RunOf(block) == owners_run_.number && SecondOf(block) >= owners_run_.young_from.value_or(UINT32_MAX);
}

bool RetainedReads::HasSurplus() const {
  size_t leaving = 0;
  for (const Leaving& each : leaving_) leaving += each.bytes;
  if (bytes() <= room_ / 4 * 3 + leaving + young_bytes() || awaits_holds()) return false;
  bool is_next_young = false;
  DeliveryNumber after = leaving_.empty() ? DeliveryNumber{} : leaving_.back().numbers.back();
  Walk(after, [&](DeliveryNumber, const sctp::Send& block) {
    is_next_young = IsYoung(block);
    return false;
  });
  return !is_next_young;
}

RetainedReads::Parcel RetainedReads::TakeSurplus(uint64_t id) {
  DeliveryNumber after = leaving_.empty() ? DeliveryNumber{} : leaving_.back().numbers.back();
  Leaving taken{id};
  Parcel parcel;
  uint32_t run = 0;
  const auto take = [&](DeliveryNumber number, const sctp::Send& block) {
    const bool is_whole = taken.bytes >= std::min(kBytesInParcel, room_ / 8) || RunOf(block) != run;
    if ((is_whole && !parcel.blocks.empty()) || IsYoung(block)) return false;
    run = RunOf(block);
    parcel.last_second = std::max(parcel.last_second, SecondOf(block));
    Append(parcel.blocks.emplace_back(), block.message.payload.Flat().view());
    taken.numbers.push_back(number);
    taken.bytes += sctp::Charge(block.message.payload.size());
    return true;
  };
  for (size_t page = 0; page < kPagesInParcel; ++page) Walk(after, take);
  taken.is_of_ring = run == RunAtWork();
  parcel.run = taken.is_of_ring ? RunOfFiles() : run;
  if (!taken.numbers.empty()) leaving_.push_back(std::move(taken));
  return parcel;
}

void RetainedReads::OnSaved(Instant now, uint64_t id, Disks disks) {
  const auto parcel = std::ranges::find(leaving_, id, &Leaving::id);
  if (parcel == leaving_.end()) return;
  parcel->disks = disks;
  parcel->saved_at = now;
  if (disks == Disks::kNone) leaving_.erase(parcel, leaving_.end());
}

// A mate whose disk takes nothing must not stop the program.
std::optional<uint64_t> RetainedReads::RemoveSaved(Instant now, bool has_mate) {
  if (leaving_.empty() || leaving_.front().disks == Disks::kNone) return std::nullopt;
  Leaving& oldest = leaving_.front();
  const bool cannot_wait = bytes() > room_ / 8 * 7 && now >= oldest.saved_at + kMateSavesWithin;
  if (oldest.disks != Disks::kBoth && has_mate && !cannot_wait) return std::nullopt;
  const DeliveriesAside blocks = service_.store.Find(mailbox_)->aside();
  std::erase_if(oldest.numbers, [&](DeliveryNumber number) { return !blocks.contains(number); });
  if (oldest.is_of_ring) Spare(oldest.numbers);
  Stored counted = stored();
  ++counted.moved;
  Remove(std::move(oldest.numbers), counted);
  const auto single = oldest.disks == Disks::kBoth ? std::nullopt : std::optional(oldest.id);
  leaving_.pop_front();
  return single;
}

void RetainedReads::NoteSoleFiles(Bytes files) {
  Stored noted = stored();
  if (noted.sole_files == files) return;
  noted.sole_files = std::move(files);
  Remove({}, noted);
}

RetainedReads::Stored RetainedReads::stored() const {
  Stored stored;
  Decoder(service_.store.PositionOf(mailbox_).checkpoint)(stored);
  return stored;
}

void RetainedReads::Add(RequestNumber run_and_second, ByteView block, bool is_lasting) {
  Recorder& log = service_.recorder;
  if (!service_.store.Find(mailbox_)) log.Record(Regrouped{mailbox_});
  const DeliveryNumber number = last().next();
  log.Record(Returned{mailbox_, {}, {run_and_second, number.value, {Payload(block), AsideQueue::kNobody, is_lasting}}});
  log.Record(Offered{mailbox_, number});
  log.Record(Committed{mailbox_, number, std::nullopt, {.set_aside = {number}}, log.unreplicated_commits()});
}

// The host lets a run's files expire together, so each hour has a run of its own. A proxy's run is odd, as are its
// files'.
void RetainedReads::AddLasting(ByteView block) {
  constexpr uint32_t kSecondsInHour = 3600;
  const uint32_t run = (stored().run | 1) + 1 + 2 * (owners_run_.second / kSecondsInHour);
  Add(NumberOf(std::max(run, 2U), owners_run_.second), block, /*is_lasting=*/true);
}

void RetainedReads::Spare(std::span<const DeliveryNumber> numbers) {
  const auto& holds = owners_run_.holds;
  if (holds.empty()) return;
  Bytes spared;
  int64_t time = 0;
  BlockNotes notes{.is_spared = true};
  const auto flush = [&] {
    if (spared.empty()) return;
    AddToBlock(spared, time, notes);
    AddLasting(std::exchange(spared, {}));
    notes.readers.clear();
  };
  const auto sift = [&](const sctp::Send& send) {
    const Payload encoded = send.message.payload.Flat();
    const RetainedBlock block(encoded.view());
    if (!block.notes || block.notes->readers.size() != block.messages.size()) return;
    if (block.time != time || spared.size() >= kBytesOfBlocksOnPage) flush();
    time = block.time;
    for (size_t index = 0; index < block.messages.size(); ++index) {
      const auto found = holds.find(block.notes->readers[index]);
      if (found == holds.end()) continue;
      const Hold& hold = found->second;
      const bool is_in_span = SecondOf(send) >= hold.from_second && SecondOf(send) <= hold.through_second;
      if (IsLasting(send) ? hold.is_lost : !is_in_span) continue;
      AddToBlock(spared, time, block.messages[index]);
      notes.readers.push_back(hold.reader);
    }
  };
  for (const DeliveryNumber number : numbers) {
    std::optional<sctp::Send> send;
    (*service_.store.Find(mailbox_)->aside().From(number))
        .delivery.Visit(Overloaded{[&](const SendFailed& failed) { send = failed.send; }, [](const auto&) {}});
    if (send) sift(*send);
  }
  flush();
}

void RetainedReads::Remove(std::vector<DeliveryNumber> numbers, std::optional<Stored> stored) {
  if (numbers.empty() && !stored) return;
  std::optional<Bytes> checkpoint;
  if (stored) Encoder{checkpoint.emplace()}(*stored);
  Recorder& log = service_.recorder;
  if (!service_.store.Find(mailbox_)) log.Record(Regrouped{mailbox_});
  log.Record(
      Committed{mailbox_, {}, std::move(checkpoint), {.released = std::move(numbers)}, log.unreplicated_commits()});
}

void RetainedReads::NoteOwner(bool is_attached, bool is_proxy) {
  is_proxy_ = is_proxy;
  owner_ = is_attached ? Owner::kAttached : std::max(owner_, Owner::kAway);
  if (is_attached) away_since_ = kNever;
}

void RetainedReads::Sweep(Instant now) {
  if (owner_ == Owner::kAway) {
    away_since_ = std::min(away_since_, now);
    if (now >= away_since_ + kOwnerReturnsWithin) owner_ = Owner::kEnded;
  }
  SweepReleased();
  if (is_full()) SweepUnneeded();
  SweepOld(now);
}

void RetainedReads::SweepReleased() {
  Run& run = owners_run_;
  if (run.released_before == 0) return;
  std::vector<DeliveryNumber> released;
  Walk(run.swept_through, [&](DeliveryNumber number, const sctp::Send& block) {
    if (RunOf(block) != run.number) return true;
    if (SecondOf(block) >= run.released_before) return false;
    released.push_back(number);
    return true;
  });
  Spare(released);
  Remove(std::move(released));
}

// A run's last block stays, since its notes count what has gone.
void RetainedReads::SweepUnneeded() {
  const uint32_t at_work = RunAtWork();
  std::vector<DeliveryNumber> unneeded;
  Walk(unneeded_swept_through_, [&](DeliveryNumber number, const sctp::Send& block) {
    const auto known = reaches_.find(RunOf(block));
    const Reach reach = known != reaches_.end() ? known->second : Reach{};
    if (number == reach.last_block || reach.ring.Needs(SecondOf(block), reach.last_second))
      return RunOf(block) != at_work;
    unneeded.push_back(number);
    return true;
  });
  Remove(std::move(unneeded));
}

void RetainedReads::SweepOld(Instant now) {
  if (notes_.empty() || now >= notes_.back().at + kNoteLastBlockEvery) notes_.push_back({now, last(), RunAtWork()});
  if (now < notes_.front().at + kKeptFor) return;
  std::vector<DeliveryNumber> old;
  DeliveryNumber after;
  Walk(after, [&](DeliveryNumber number, const sctp::Send& block) {
    if (number > notes_.front().last || RunOf(block) == notes_.front().run_at_work) return false;
    old.push_back(number);
    return true;
  });
  if (old.empty()) notes_.pop_front();
  Remove(std::move(old));
}

std::vector<Bytes> RetainedReads::List(DeliveryNumber& after, DeliveryNumber through) const {
  std::vector<Bytes> page;
  size_t bytes = 0;
  const DeliveryNumber began_after = after;
  const bool may_spare = !owners_run_.holds.empty();
  Walk(after, [&](DeliveryNumber number, const sctp::Send& block) {
    if (bytes >= kBytesOfBlocksOnPage) return false;
    if (number > through && !IsLasting(block)) return may_spare;
    Append(page.emplace_back(), block.message.payload.Flat().view());
    bytes += page.back().size();
    return true;
  });
  if (page.empty() && after == last()) after = began_after;  // The ring's new blocks must not keep the list going.
  return page;
}

uint32_t RetainedReads::RunOfFiles() const {
  const uint32_t run = RunAtWork();
  return run == 0 ? 0 : run + 2 * stored().generation;
}

bool RetainedReads::FilesMayHoldCopies() const {
  const auto is_unlisted = [](const auto& each) { return !each.second.is_lost; };
  return RunAtWork() != 0 && (moved() != 0 || !leaving_.empty()) && std::ranges::any_of(owners_run_.holds, is_unlisted);
}

uint32_t RetainedReads::RunAtWork() const {
  const Stored known = stored();
  return owner_ != Owner::kEnded && known.owner == OwnersTag() ? known.run : 0;
}

void RetainedReads::Drop(DeliveryNumber& after, DeliveryNumber through) {
  if (awaits_holds()) return;
  const uint32_t at_work = RunAtWork();
  std::vector<DeliveryNumber> dropped;
  Walk(after, [&](DeliveryNumber number, const sctp::Send& block) {
    if (number > through) return false;
    if (RunOf(block) != at_work) dropped.push_back(number);
    return true;
  });
  Spare(dropped);  // The operator has not been shown those that are only held.
  Remove(std::move(dropped));
}

}  // namespace hitless::mailbox
