#include "sctp/state/snapshot.h"

#include "base/overloaded.h"
#include "sctp/containers/prefetch.h"

namespace hitless::sctp {
namespace {

constexpr size_t kStepBytes = 32 * kKiB;
constexpr size_t kLongestMessage = 2 * kMaxMessageSize;  // with the charge for its fragments
constexpr size_t kUnlimited = SIZE_MAX;

std::optional<AssociationId> SubjectOf(const Fact& fact) {
  using Subject = std::optional<AssociationId>;
  return std::visit(Overloaded{[](const Founded&) -> Subject { return std::nullopt; },
                               [](const TombstonesRestated&) -> Subject { return std::nullopt; },
                               [](const DirectivesChanged&) -> Subject { return std::nullopt; },
                               [](const ListeningChanged&) -> Subject { return std::nullopt; },
                               [](const HoldChanged&) -> Subject { return std::nullopt; },
                               [](const PeersCounted&) -> Subject { return std::nullopt; },
                               [](const Opened& opened) -> Subject { return opened.image.control.id; },
                               [](const ImageRestated& restated) -> Subject { return restated.image.control.id; },
                               [](const auto& other) -> Subject { return other.id; }},
                    fact);
}

}  // namespace

Snapshot::Snapshot(const Store& store, Recorder& out, Reuser* reuser)
    : store_(store), out_(out), reuser_(reuser), first_unborn_(store.next_id()) {
  if (!store.founded()) return;
  out_.Record(Founded{store.secret(), store.next_id(), store.first_since_wal()});
  RecordLeftovers(store, std::vector(store.leftovers().begin(), store.leftovers().end()), out_);
  if (!store.directives().empty()) out_.Record(DirectivesChanged::To(store.directives()));
  const auto& tombstones = store.tombstones().oldest_first();
  out_.Record(TombstonesRestated{store.tombstones().floor(), {tombstones.begin(), tombstones.end()}});
  for (const auto& [port, listening] : store.orders().listening) out_.Record(ListeningChanged{port, listening});
  for (const DialHold& hold : store.orders().holds) out_.Record(HoldChanged{hold, true});
}

void Snapshot::Before(const Fact& live) {
  const auto id = SubjectOf(live);
  if (!id) return;
  EnsureImage(*id);
  const auto* const held = std::get_if<ChunkHeld>(&live);
  if (held && !held->chunk.is_whole()) new_fragments_.emplace_back(*id, held->tsn);

  const auto* const assembled = std::get_if<MessageAssembled>(&live);
  if (!assembled && !std::holds_alternative<Closed>(live)) return;
  const auto owed = owed_.find(*id);
  if (owed == owed_.end()) return;
  const Tcb& tcb = *store_.table().Find(*id);
  if (assembled) {
    HurryHeld(tcb, owed->second, assembled->extent);
  } else {
    RestateSends(tcb, owed->second, kUnlimited);  // The failure notice returns them.
    owed_.erase(owed);
  }
}

size_t Snapshot::LeaveOutSends(const Tcb& tcb) {
  EnsureImage(tcb.id);
  const auto owed = owed_.find(tcb.id);
  if (owed == owed_.end()) return 0;
  RestateSends(tcb, owed->second, kStepBytes);
  const size_t lacking = tcb.outbound.CountBefore(owed->second.sends_before);
  owed_.erase(owed);
  return lacking;
}

void Snapshot::CompleteMessages() {
  for (const auto& [id, tsn] : std::exchange(new_fragments_, {})) {
    const auto owed = owed_.find(id);
    if (owed == owed_.end()) continue;
    const Tcb& tcb = *store_.table().Find(id);
    const auto message = tcb.held.chunks().contains(tsn) ? tcb.held.ExtentAround(tsn) : std::nullopt;
    if (!message || message->first == message->last || owed->second.completed.contains(message->first)) continue;
    if (!tcb.inbound.received.ContainsAll(message->first, message->last) || !tcb.held.MessageSize(*message)) continue;
    owed->second.completed.insert(message->first);
    HurryHeld(tcb, owed->second, *message);
  }
}

void Snapshot::HurryHeld(const Tcb& tcb, const Owed& owed, Extent extent) {
  Extent needed{std::max(owed.held.first, extent.first), std::min(owed.held.last, extent.last)};
  RestateChunks(tcb, needed, kUnlimited);
}

void Snapshot::HurryImage(AssociationId id) {
  if (store_.table().Find(id)) EnsureImage(id);
}

void Snapshot::HurryChunk(AssociationId id, Tsn tsn) {
  HurryImage(id);
  Extent chunk{tsn, tsn};
  if (!owed_.contains(id)) return;
  RestateChunks(*store_.table().Find(id), chunk, kUnlimited);
  new_fragments_.emplace_back(id, tsn);
}

void Snapshot::HurryNewestSends(AssociationId id, size_t bytes) {
  HurryImage(id);
  if (const auto owed = owed_.find(id); owed != owed_.end())
    RestateSends(*store_.table().Find(id), owed->second, bytes);
}

void Snapshot::EnsureImage(AssociationId id) {
  if (!LacksImage(id)) return;
  const Tcb* const tcb = store_.table().Find(id);
  RestateImage(*tcb, own_, out_);
  Join(own_);
}

void Snapshot::RestateImage(const Tcb& tcb, Part& part, Recorder& out) const {
  PrefetchMembers(&tcb, &tcb + 1);
  if (tcb.id > walked_) part.restated.Insert(tcb.id);
  Image& image = std::get<ImageRestated>(part.image).image;
  tcb.CopyTo(image);
  out.Record(part.image);
  const std::span<const PeerAsconf> earlier = store_.EarlierAsconfsOf(tcb.id);
  for (const PeerAsconf& each : earlier) out.Record(AsconfAnswered{tcb.id, each, &each != earlier.data()});
  if (!earlier.empty()) out.Record(AsconfAnswered{tcb.id, tcb.peer_asconf, /*behind_another=*/true});
  if (store_.to_abort().contains(tcb.id)) out.Record(AbortOrdered{tcb.id});
  if (tcb.held.empty() && tcb.outbound.sends().empty()) return;
  part.owed.emplace_back(
      tcb.id, Owed{.sends_before = tcb.outbound.position().next, .held = {Tsn{}, tcb.inbound.received.highest()}});
}

void Snapshot::Join(Part& part) {
  restated_early_.TakeAll(part.restated);
  for (auto& [id, owed] : part.owed) owed_[id] = std::move(owed);
  part.owed.clear();
}

bool Snapshot::StepControl() {
  const Tcb* const tcb = store_.table().After(walked_);
  if (!tcb || tcb->id >= first_unborn_) {
    walked_ = first_unborn_;
    restated_early_ = {};
    return false;
  }
  walked_ = tcb->id;
  if (restated_early_.contains(tcb->id)) return true;
  RestateImage(*tcb, own_, out_);
  Join(own_);
  return true;
}

bool Snapshot::StepPayloads() {
  if (owed_.empty()) return false;
  auto& [id, owed] = *owed_.begin();
  const Tcb& tcb = *store_.table().Find(id);
  if (RestateChunks(tcb, owed.held, kStepBytes) && RestateSends(tcb, owed, kStepBytes)) owed_.erase(owed_.begin());
  return true;
}

// Newest first, so that the follower always has a suffix, and what the peer acknowledges meanwhile is never restated.
bool Snapshot::RestateSends(const Tcb& tcb, Owed& owed, size_t budget) {
  size_t spent = 0;
  while (const QueuedSend* const queued = tcb.outbound.SendAt(Previous(owed.sends_before))) {
    if (spent >= budget) return false;
    const std::optional<Tsn> reused_from = Reuse(QueueName::Kind::kSends, tcb, queued->first_tsn);
    if (!reused_from) out_.Record(SendRestated{tcb.id, *queued});
    owed.sends_before = reused_from.value_or(queued->first_tsn);
    spent += reused_from ? kStepBytes : Charge(queued->send.message.payload.size());
  }
  return true;
}

bool Snapshot::RestateChunks(const Tcb& tcb, Extent& extent, size_t budget) {
  const ReassemblyQueue::Chunks& chunks = tcb.held.chunks();
  size_t spent = 0;
  for (auto after = chunks.upper_bound(extent.last); after != chunks.begin(); after = chunks.upper_bound(extent.last)) {
    const auto& [tsn, chunk] = *std::prev(after);
    if (tsn < extent.first) break;
    // A spool can hold only whole messages, and part of one here may be all that another copy lacks of it.
    const bool in_mid_message = tsn == extent.last && !chunk.ending;
    if (spent >= budget && !(in_mid_message && spent - budget < kLongestMessage)) return false;
    const std::optional<Tsn> reused_from = Reuse(QueueName::Kind::kChunks, tcb, tsn);
    if (!reused_from) out_.Record(ChunkRestated{tcb.id, tsn, chunk});
    extent.last = Previous(reused_from.value_or(tsn));
    spent += reused_from ? kStepBytes : Charge(chunk.payload.size());
  }
  return true;
}

std::optional<Tsn> Snapshot::Reuse(QueueName::Kind kind, const Tcb& tcb, Tsn last) {
  const auto first = reuser_ ? reuser_->Reuse({.kind = kind, .association = tcb.id}, last.value) : std::nullopt;
  return first ? std::optional(Tsn{*first}) : std::nullopt;
}

}  // namespace hitless::sctp
