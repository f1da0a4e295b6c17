#include "proxy/bridge.h"

#include "replay/contract.h"

namespace hitless::proxy {
namespace {

using exec::Contract;
using exec::Ending;

constexpr Second kOldestRepeat = 30;  // as under `hitless exec`
// The request may be what has killed the backend, and must not go round the whole pool.
constexpr uint8_t kMostTimesGiven = 2;

// A backend may take fewer streams than the peer uses. Stream 0 is special in most protocols, so it stays alone.
uint16_t StreamWithin(uint16_t stream, uint16_t streams) {
  if (stream < streams) return stream;
  return streams < 2 ? 0 : 1 + (stream - 1) % (streams - 1);
}

client::Message MessageOf(exec::Letter letter) {
  return {.payload = std::move(letter.payload), .stream = letter.stream, .payload_protocol = letter.payload_protocol};
}

}  // namespace

Bridge::Bridge(Shared& shared, const client::Up& peer, const Caller& caller, uint16_t source_port) : Bridge(shared) {
  caller_ = caller;
  source_port_ = source_port;
  peer_streams_ = peer.inbound_streams;
  peer_.id = peer.association;
  peer_.streams = peer.outbound_streams;
  placement_.Begin({peer_.id, caller_.local_port, source_port_, peer_streams_, peer_.streams});
  Save();
}

bool Bridge::Load(ByteView stored) { return DecodeFields(stored, *this); }

// The timers that are not the clock's begin anew.
void Bridge::OnLoaded() {
  backend_.opened_at = shared_.now;
  for (Leg* const leg : {&peer_, &backend_}) {
    if (leg->end) leg->ended_at = shared_.now;
  }
  placement_.Begin({peer_.id, caller_.local_port, source_port_, peer_streams_, peer_.streams});
  succession_.OnLoaded(backend_.end.has_value());
  knows_protocol_ = is_used_;
  if (is_used_) placement_.NoteProtocol(succession_.ProtocolOf({}));
  if (backend_.has_copies) reader_ = &shared_.readers.Inherit(backend_.id, placement_.backend_id);
  if (moved_in_ == 0) moved_in_ = shared_.clock.second();
  CountAtBackend();
}

void Bridge::LoadOwed(Owed::Item item) {
  item.since = item.since.value_or(shared_.clock.second());
  owed_.Load(std::move(item));
}

void Bridge::Save() {
  is_changed_ = false;
  succession_.PrepareToSave();
  shared_.batch.Put(Kind::kBridge, peer_.id, *this);
}

bool Bridge::IsPast(Instant deadline) {
  if (shared_.now < deadline) WakeAt(deadline);
  return shared_.now >= deadline;
}

bool Bridge::IsPast(Second second) {
  const Second now = shared_.clock.second();
  if (now > second) return true;
  shared_.clock.RunThrough(second);
  WakeAt(shared_.now + (second + 1 - now) * 1s);
  return false;
}

bool Bridge::Lacks(bool has_room) {
  constexpr Duration kLookAgain = 50ms;
  if (!has_room) WakeAt(shared_.now + kLookAgain);
  return !has_room;
}

void Bridge::OnEvent(Association leg_id, client::Event event) {
  Leg& leg = leg_id == peer_.id ? peer_ : backend_;
  if (const auto* const message = event.As<client::Message>()) {
    if (!std::exchange(knows_protocol_, true)) {
      placement_.NoteProtocol(succession_.ProtocolOf(*message));
      placement_.Reconsider();
    }
    if (&leg == &peer_) NoteArrival(*message);
    if (&leg == &backend_) placement_.backend()->check.heard_at = shared_.now;
  } else if (const auto* const down = event.As<client::Down>()) {
    leg.ended_at = shared_.now;
    if (&leg == &backend_) {
      if (ending_ == Ending::kNone) succession_.SetMoving(true);
      CountAtBackend();
      if (leg.closed_by == Ending::kNone) shared_.backends.OnLegEndedBy(*placement_.backend(), *down, leg.opened_at);
    }
  }
  leg.waiting.push_back(std::move(event));
}

void Bridge::NoteArrival(const client::Message& message) {
  if (tags_ == 0) {
    tags_ = uint64_t{message.name.local_tag} << 32 | message.name.peer_tag;
    is_changed_ = true;
  }
  succession_.OnArrival(message);
}

Instant Bridge::Step(bool has_port) {
  wake_at_ = kNever;
  if (!parked_.empty()) GiveParked();
  const bool is_stuck = !Drain(backend_, &Bridge::FromBackend);
  if (reader_) shared_.readers.SetEndHidden(*reader_, is_stuck && MayHaveEnded());
  if (backend_.consumed != 0) shared_.batch.Consume(backend_.id, std::exchange(backend_.consumed, 0));
  if (backend_.is_finished() && HasSettled()) OnBackendGone();
  if (backend_.id == 0 && (has_port || ending_ != Ending::kNone)) SeekBackend();
  if (backend_.is_up()) WatchBackend();
  succession_.Step();
  if (!owed_.empty()) ExpireOwed();
  GiveOwed();
  Drain(peer_, &Bridge::FromPeer);
  if (peer_.consumed != 0) shared_.batch.Consume(peer_.id, std::exchange(peer_.consumed, 0));
  CloseLegs();
  CountAtBackend();
  if (is_over()) {
    placement_.Clear();
    succession_.SetMoving(false);
    shared_.batch.Delete(Kind::kBridge, peer_.id);
  } else if (placement_.TakeChanged() || succession_.TakeChanged() || is_changed_) {
    Save();
  }
  return wake_at_;
}

// A busy leg gets only so much of one batch. Returns false if an event must wait.
bool Bridge::Drain(Leg& leg, Flow (Bridge::*pass)(client::Message&)) {
  constexpr size_t kMostInOneStep = 256;
  for (size_t count = 0; !leg.waiting.empty(); ++count) {
    if (count == kMostInOneStep || shared_.batch.is_full()) {
      WakeAt(shared_.now);
      break;
    }
    client::Event& event = leg.waiting.front();
    if (auto* const message = std::get_if<client::Message>(&event.what)) {
      if ((this->*pass)(*message) == Flow::kWaits) return false;
    } else if (auto* const failed = std::get_if<client::SendFailed>(&event.what)) {
      if (OnReturned(leg, *failed) == Flow::kWaits) return false;
    } else if (const auto* const down = event.As<client::Down>()) {
      leg.end = {down->reason, down->abort_cause};
      is_changed_ = true;
    }
    leg.consumed = event.sequence;
    leg.waiting.pop_front();
  }
  return true;
}

std::pair<uint16_t, uint16_t> Bridge::ports() const {
  return {caller_.local_port, placement_.backend() ? placement_.backend()->record.settings.port : 0};
}

bool Bridge::has_backend() const { return backend_.is_up() && leaving_ == Leaving::kNo && ending_ == Ending::kNone; }

bool Bridge::is_ready() const { return has_backend() && !succession_.is_replaying(); }

bool Bridge::has_no_backend() const { return ending_ != Ending::kNone && backend_.id == 0; }

Bridge::Flow Bridge::FromPeer(client::Message& message) {
  if (ending_ != Ending::kNone) return List(message, NameOf(message.name.tsn), Reason::kUnread);
  if (!succession_.IsInTheWay(message)) {
    if (!is_ready() || has_owed_to_give() || succession_.HoldsBack(message)) return Flow::kWaits;
    if (!shared_.batch.HasRoom(backend_.id) ||
        Lacks(HasRoomInTable() && shared_.copies.HasRoomFor(placement_.backend_id)))
      return Flow::kWaits;
  }
  switch (succession_.Admit(message)) {
    case Succession::Admission::kPasses:
      is_changed_ |= !std::exchange(is_used_, true);
      ToBackend(std::move(message), 0);
      return Flow::kForwarded;
    case Succession::Admission::kVoid: {
      const Flow flow = List(message, NameOf(message.name.tsn), Reason::kUnread);
      if (flow != Flow::kWaits) ++shared_.counters.messages_voided;
      return flow;
    }
    case Succession::Admission::kIsOurs:
      break;
  }
  return Flow::kUpkeep;
}

bool Bridge::HasRoomInTable() const {
  return shared_.budget.HasRoomFor(placement_.backend()->owed_bytes, shared_.backends.size());
}

// `times` says how many backends may have had it before.
void Bridge::ToBackend(client::Message message, uint8_t times) {
  const exec::Protocol protocol = succession_.ProtocolOf(message);
  Contract::Terms terms = Contract{}.TermsOfRead(protocol, 0, message.payload, 0, succession_.IsTranscribed(message));
  // A peer whose watchdog goes unanswered takes the link for dead.
  const bool is_watchdog = protocol == exec::Protocol::kDiameter && exec::IsWatchdogRequest(message.payload);
  // With a longer key, the entry might not fit the table.
  if (terms.key.size() > client::kMaxKeySize) terms = {};
  if (terms.at_rest == Contract::AtRest::kStaysOpen || is_watchdog) {
    owed_.Put({peer_.id, message, std::move(terms.key), backend_.id, static_cast<uint8_t>(times + 1),
               terms.may_repeat || is_watchdog, shared_.clock.second()});
    IsPast(shared_.clock.second() + kOldestRepeat);
  } else if (terms.at_rest == Contract::AtRest::kInDoubt) {
    KeepCopy(message);
  }
  if (times > 0 && !is_watchdog) {
    exec::MarkAsRepeated(message.payload);
    ++shared_.counters.requests_repeated;
  }
  ++shared_.counters.to_backends;
  const Label label{.tsn = message.name.tsn, .source_port = source_port_};
  if (message.stream >= backend_.streams) is_changed_ |= !std::exchange(backend_.merges_streams, true);
  message.stream = StreamWithin(message.stream, backend_.streams);
  SendToBackend(std::move(message), std::bit_cast<uint64_t>(label));
}

void Bridge::SendToBackend(client::Message message, uint64_t context) {
  if (reader_) shared_.readers.OnSent(*reader_, message.payload.size());
  shared_.batch.Send(backend_.id, std::move(message), context);
}

void Bridge::KeepCopy(const client::Message& message) {
  if (shared_.settings.retain_for == 0s) return;
  if (!reader_) reader_ = &shared_.readers.Open(backend_.id, placement_.backend_id);
  is_changed_ |= !std::exchange(backend_.has_copies, true);
  shared_.readers.OnCopied(*reader_);
  if (address_text_.empty()) address_text_ = caller_.address();
  shared_.copies.Add({.lineage = shared_.lineage,
                      .tags = tags_,
                      .tsn = message.name.tsn,
                      .peer_address = AsBytes(address_text_),
                      .peer_port = caller_.port,
                      .local_port = caller_.local_port,
                      .stream = message.stream,
                      .payload_protocol = message.payload_protocol,
                      .unordered = message.unordered,
                      .payload = message.payload},
                     *reader_, shared_.time);
}

Bridge::Flow Bridge::FromBackend(client::Message& message) {
  // The backend with which the peer belongs will open a session of its own.
  const bool is_false_start = !is_used_ && placement_.is_misplaced();
  const bool reaches_peer = peer_.is_up() && ending_ == Ending::kNone && !is_false_start;
  const bool is_behind = reaches_peer && !HasRoomToPeer();
  if (reaches_peer ? is_behind && !MayPark() : Lacks(shared_.listing.has_room())) return Flow::kWaits;
  const bool is_left = leaving_ != Leaving::kNo || placement_.backend()->sheds_peers();
  if (!succession_.OnWritten(message, is_left)) return Flow::kUpkeep;
  if (!owed_.empty()) owed_.OnReceipt(Contract{}.KeyOfWrite(succession_.ProtocolOf(message), 0, message.payload));
  const client::MessageName name = message.name;
  if (!reaches_peer) return List(message, proxy::NameOf(name), Reason::kUnsent);
  succession_.OnSendingToPeer(message);
  ++shared_.counters.to_peers;
  if (is_behind) {
    parked_.Push(peer_.id, std::move(message));
    return Flow::kOwed;
  }
  ToPeer(std::move(message), name.tsn);
  return Flow::kForwarded;
}

bool Bridge::MayPark() {
  return succession_.is_moving() && shared_.batch.format() >= FormatLevel::k3_1 &&
         !Lacks(shared_.budget.may_park() && HasRoomInTable());
}

void Bridge::GiveParked() {
  while (!parked_.empty()) {
    if (shared_.batch.is_full()) return WakeAt(shared_.now);
    if (peer_.is_up() ? !shared_.batch.HasRoom(peer_.id) : Lacks(shared_.listing.has_room())) return;
    client::Message message = parked_.Pop();
    const client::MessageName name = message.name;
    if (peer_.is_up()) {
      ToPeer(std::move(message), name.tsn);
    } else {
      List(message, proxy::NameOf(name), Reason::kUnsent);
    }
  }
}

void Bridge::ToPeer(client::Message message, uint64_t tsn) {
  is_changed_ |= !std::exchange(is_used_, true);
  const Label label{.tsn = tsn, .is_to_peer = 1, .source_port = source_port_};
  message.stream = StreamWithin(message.stream, peer_.streams);
  shared_.batch.Send(peer_.id, std::move(message), std::bit_cast<uint64_t>(label));
}

void Bridge::SendOwnToPeer(exec::Letter letter) { ToPeer(MessageOf(std::move(letter)), 0); }

void Bridge::SendOwnToBackend(exec::Letter letter) {
  letter.stream = std::min<uint16_t>(letter.stream, backend_.streams - 1);
  SendToBackend(MessageOf(std::move(letter)), std::bit_cast<uint64_t>(Label{.source_port = source_port_}));
}

Bridge::Flow Bridge::OnReturned(const Leg& leg, client::SendFailed& failed) {
  const uint64_t tsn = std::bit_cast<Label>(failed.context).tsn;
  client::Message& message = failed.message;
  if (tsn == 0) return Flow::kUpkeep;
  if (&leg == &peer_) return List(message, NameOfSend(failed), Reason::kUnsent);

  const bool is_unsent = failed.outcome == client::SendOutcome::kNeverSent;
  // The operator has fed it to this leg. It has no label, and so no TSN.
  if (failed.context == mailbox::kFedBackContext)
    return List(message, NameOfSend(failed), is_unsent ? Reason::kUnread : Reason::kInDoubt);
  if (owed_.contains(tsn)) {
    if (!is_unsent) return Flow::kOwed;
    Owed::Item item = owed_.Take(tsn);
    item.times -= item.times > 0 ? 1 : 0;
    owed_.Put(std::move(item));
    return Flow::kOwed;
  }
  const Succession::Return kind = succession_.JudgeReturned(message);
  const bool is_of_former = kind == Succession::Return::kOfFormerBackend;
  if (kind == Succession::Return::kReplayed) return Flow::kUpkeep;
  // One that has lost its stream could be overtaken on the next backend.
  if (!is_unsent || is_of_former || backend_.merges_streams)
    return List(message, NameOf(tsn), is_unsent ? Reason::kUnread : Reason::kInDoubt);
  if (Lacks(HasRoomInTable())) return Flow::kWaits;
  message.name.tsn = tsn;
  owed_.Put({.peer = peer_.id, .message = std::move(message), .leg = backend_.id, .since = shared_.clock.second()});
  if (reader_) shared_.readers.NoteNeverSent(backend_.id, tsn);
  return Flow::kOwed;
}

Bridge::Flow Bridge::List(client::Message& message, std::string name, Reason reason) {
  if (Lacks(shared_.listing.has_room())) return Flow::kWaits;
  if (succession_.EndsWithAssociation(message, /*is_for_peer=*/reason == Reason::kUnsent)) return Flow::kUpkeep;
  shared_.listing.Add(ItemFor(caller_, std::move(name), reason, shared_.time, std::move(message)));
  return Flow::kListed;
}

// What the last backend owed goes to the next ahead of newer messages, or else on the list.
void Bridge::GiveOwed() {
  if (!owed_from_ || (!is_ready() && !has_no_backend())) return;
  while (const Owed::Item* const next = owed_.From(*owed_from_)) {
    const uint64_t tsn = next->message.name.tsn;
    if (next->leg != backend_.id) {
      const bool is_given = is_ready() && (next->times == 0 || (next->may_repeat && next->times < kMostTimesGiven));
      if (shared_.batch.is_full()) return WakeAt(shared_.now);
      if (is_given ? !shared_.batch.HasRoom(backend_.id) : Lacks(shared_.listing.has_room())) return;
      Owed::Item item = owed_.Take(tsn);
      if (is_given) {
        ToBackend(std::move(item.message), item.times);
      } else {
        List(item.message, NameOf(tsn), item.times == 0 ? Reason::kUnread : Reason::kUnanswered);
      }
    }
    owed_from_ = tsn + 1;
  }
  owed_from_.reset();
}

// A request that has long had no answer will get none. From then on it is like any message without a receipt.
void Bridge::ExpireOwed() {
  if (!backend_.is_up()) return;
  for (const Owed::Item* oldest = owed_.From(0); oldest && oldest->leg == backend_.id; oldest = owed_.From(0)) {
    if (!IsPast(*oldest->since + kOldestRepeat)) return;
    if (shared_.batch.is_full()) return WakeAt(shared_.now);
    KeepCopy(owed_.Take(oldest->message.name.tsn).message);
  }
}

}  // namespace hitless::proxy
