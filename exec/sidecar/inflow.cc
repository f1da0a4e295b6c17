#include "sidecar/inflow.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

// The program does not say when it has read, so we look this often while it has something to read.
constexpr Duration kLookForReads = 2ms;
constexpr Duration kLookForHunger = 100us;  // while more waits for a program that is given only what it keeps up with

}  // namespace

void Inflow::OnEvent(client::Association id, client::Event event) {
  const AssociationRef association = context_.associations.FindOrInvent(id).shared_from_this();
  const bool down = event.As<client::Down>() != nullptr;
  association->last_sequence = std::max(association->last_sequence, event.sequence);
  if (const auto* const message = event.As<client::Message>()) {
    const Protocol protocol =
        association->ProtocolOf(context_.settings.replay, message->payload, message->payload_protocol);
    context_.resets.OnArrival(*association, *message);
    association->carries_diameter |= protocol == Protocol::kDiameter;
  }
  association->waiting.push_back(std::move(event));
  if (down) context_.rejoins.OnDown(*association);
  if (down) context_.lifecycle.OnDown(*association);
  down ? Pump(*association) : PumpInParts(*association);
}

void Inflow::PumpInParts(Association& association) {
  constexpr size_t kPart = 256;
  if (association.has_backlog) return;
  const size_t before = association.waiting.size();
  Pump(association, /*at_once=*/false, kPart);
  association.has_backlog = before > kPart && association.waiting.size() == before - kPart;
  if (association.has_backlog) backlogs_.push_back(association.shared_from_this());
}

Instant Inflow::PumpBacklogs() {
  if (backlogs_.empty()) return kNever;
  const AssociationRef next = std::move(backlogs_.front());
  backlogs_.pop_front();
  next->has_backlog = false;
  PumpInParts(*next);
  return context_.now;
}

void Inflow::Pump(Association& association, bool at_once, size_t most) {
  const AssociationRef keep = association.shared_from_this();
  const auto may_go = [&] {
    if (association.state == Association::State::kDetached) return true;
    // What it would discard may yet be a successor's.
    if (association.is_shutdown_put_off && association.socket && association.socket->discards) return false;
    // A program that waits for its turn is muted, so it cannot play its part in a replay.
    const bool due = (context_.succession.Is<Serving>() && !association.is_replaying()) ||
                     (context_.succession.Is<Waiting>() && association.lost);
    return association.state == Association::State::kOpen && !association.is_next && (due || at_once) &&
           context_.rejoins.Admits(association) && context_.resets.Admits(association) &&
           context_.answers.Admits(association, association.waiting.front()) &&
           context_.clearance.Admits(association, association.waiting.front());
  };
  for (; most != 0 && !association.waiting.empty() && may_go(); --most) {
    client::Event event = std::move(association.waiting.front());
    association.waiting.pop_front();
    Deliver(association, event);
  }
}

// What a predecessor has done with a message decides what becomes of it.
bool Inflow::IsForProgram(Association& association, uint64_t sequence, client::Message& message) {
  if (sequence == 0) return association.lost || context_.receipts.MayGiveAgain(message);
  if (sequence <= association.transcript.answers_read_through() && IsAnswer(message.payload)) return false;
  switch (association.reads.InheritedFateOf(sequence)) {
    case ReadMark::Fate::kUnread:
      return true;
    case ReadMark::Fate::kFinished:
      return false;
    case ReadMark::Fate::kOpen:
      ++context_.counters.requests_repeated;
      MarkAsRepeated(message.payload);
      return true;
    case ReadMark::Fate::kDeadly:
      context_.aside.Add(association, message, Reason::kDeadly);
      return false;
    default:
      context_.aside.Add(association, message, Reason::kInDoubt);
      return false;
  }
}

void Inflow::Deliver(Association& association, client::Event& event) {
  if (context_.replays.GivesQueued(association, event)) return;
  Socket* const socket = association.socket;
  auto* message = std::get_if<client::Message>(&event.what);
  const uint16_t ssn = !message || message->unordered ? 0
                       : event.sequence != 0 ? association.sequence_numbers.Take(message->stream, event.sequence)
                                             : context_.receipts.SsnOf(message->name);
  if (message && !IsForProgram(association, event.sequence, *message)) message = nullptr;
  if (message && context_.resets.Withholds(association, *message)) message = nullptr;
  if (message && IsAnswer(message->payload) && !context_.answers.Readdress(association, event.sequence, *message))
    return;
  if (event.As<client::Down>()) context_.answers.OnLinkEnded(association);
  if (socket) context_.replays.BeforeDelivery(association, event);
  if (const auto* const failed = event.As<client::SendFailed>()) {
    context_.outflow.FailWrite(association, *failed, event.sequence);
  } else if (!socket) {
    if (message) GiveUp(association, *message);
    Skip(association, event.sequence);
  } else if (const auto* const down = event.As<client::Down>()) {
    context_.lifecycle.End(association, *down, event.sequence);
  } else if (const auto* const path = event.As<client::PathChanged>()) {
    const IpAddress address = IpAddress::Parse(path->peer_address).value();
    association.unreachable.erase(address);
    if (!path->up) association.unreachable.insert(address);
    Record record =
        AddressChange(*socket, association, address, path->up ? SCTP_ADDR_AVAILABLE : SCTP_ADDR_UNREACHABLE);
    record.sequence = event.sequence;
    context_.sockets.Give(*socket, std::move(record));
  } else if (message && !socket->discards && !association.failed_replay) {
    if (association.replay) association.replay->OnArriving(message->payload);
    context_.sip_links.OnGiven(association.up.association, message->payload);
    Letter letter{std::move(message->payload), message->payload_protocol, message->stream};
    Record record = MessageRecord(*socket, association, std::move(letter), message->unordered);
    record.header.info.sinfo_ssn = ssn;
    record.header.info.sinfo_tsn = static_cast<uint32_t>(message->name.tsn);
    record.sequence = event.sequence;
    record.name = message->name;
    record.is_suspect = context_.receipts.IsSuspect(association, event.sequence, record.name);
    association.last_used = context_.now;
    context_.sockets.Give(*socket, std::move(record));
  } else {
    if (message) GiveUp(association, *message);
    context_.sockets.Give(
        *socket,
        {.role = Record::Role::kSilent, .association = association.shared_from_this(), .sequence = event.sequence});
  }
}

// The sockets take turns, each with an equal share of the allowance. Replays and notifications need none.
Instant Inflow::Feed() {
  SocketTable& sockets = context_.sockets;
  Cadence& cadence = context_.commits.cadence();
  const bool feeds = !context_.succession.Is<Draining, Settling>();
  const bool was_clear = cadence.is_clear();
  const bool is_held_up = context_.commits.is_jammed() || context_.retainer.lacks_room();
  size_t allowance = feeds && !is_held_up ? cadence.Allowance(context_.now) : 0;
  bool goes_on = allowance != 0 || (feeds && !context_.succession.Is<Serving>());
  while (std::exchange(goes_on, false) && sockets.waiting_for_feeding() != 0) {
    const size_t share = std::max<size_t>(allowance / sockets.waiting_for_feeding(), 1);
    for (size_t turns = sockets.waiting_for_feeding(); turns > 0; --turns) {
      Socket& socket = *sockets.TakeNextToFeed();
      if (sockets.held.contains(&socket)) continue;
      const Record* const next = socket.pipe.next_unwritten();
      if (!next) continue;
      if (next->is_message() && next->is_suspect && allowance != 0)
        return FeedSuspect(socket) ? context_.now : context_.now + kLookForHunger;
      // A backlog in the socket would keep a restless program from ever resting.
      const bool is_behind = !cadence.allows_backlog() && socket.pipe.has_unread();
      const size_t most = is_behind ? 0 : std::min(share, allowance);
      if (most != 0 || !next->is_message()) context_.commits.OnStir();
      const size_t fed = sockets.Feed(socket, most);
      if (fed == 0) continue;
      allowance -= fed;
      cadence.OnFed(context_.now, fed, sockets.waiting_for_feeding() != 0);
      goes_on = allowance != 0;
      if (!goes_on && context_.succession.Is<Serving>()) break;
    }
  }
  const bool has_more = feeds && cadence.is_restless() && sockets.waiting_for_feeding() != 0;
  const Duration wait =
      has_more ? std::clamp<Duration>(context_.now - context_.commits.last_stir(), kLookForHunger, kLookForReads)
               : kLookForReads;
  return std::min(sockets.unread.empty() && !has_more ? kNever : context_.now + wait,
                  was_clear ? cadence.next_look() : kNever);
}

// It is the only input of its step, and all else waits for it. Returns whether it has had its turn.
bool Inflow::FeedSuspect(Socket& socket) {
  Cadence& cadence = context_.commits.cadence();
  if (!cadence.is_clear() && !(cadence.is_restless() && context_.sockets.unread.empty())) {
    context_.sockets.QueueForFeeding(socket, /*first=*/true);
    return false;
  }
  cadence.OnFed(context_.now, context_.sockets.Feed(socket, 1, /*takes_suspects=*/true), /*more_waits=*/false);
  cadence.Hold(context_.now);
  return true;
}

void Inflow::FeedNow(Socket& socket, size_t most_messages) {
  if (context_.succession.Is<Draining, Settling>() || context_.sockets.held.contains(&socket)) return;
  context_.commits.OnStir();
  if (const size_t fed = context_.sockets.Feed(socket, most_messages); fed != 0) {
    context_.commits.cadence().OnFed(context_.now, fed, /*more_waits=*/false);
  }
}

// A mark would put messages in doubt for which a receipt can say exactly whether they are.
void Inflow::MarkUnread() {
  if (context_.settings.contract.is_declared() && !context_.settings.contract.is_one_way) return;
  for (Socket* const socket : context_.sockets.unread) {
    for (size_t i = 0; i < socket->pipe.written(); ++i) {
      const Record& record = socket->pipe.records()[i];
      if (!record.is_message()) continue;
      Association& association = *record.association;
      if (record.sequence == 0 || association.carries_diameter || association.forgotten || association.lost) break;
      association.reads.OnOffered(record.sequence);
      context_.uplink->Note(association);
      socket->slot.marked_through = record.header.serial;
    }
  }
}

void Inflow::CollectReads() {
  for (Socket* const socket : std::vector(context_.sockets.unread.begin(), context_.sockets.unread.end()))
    CollectReads(*socket);
}

void Inflow::CollectReads(Socket& socket) {
  if (context_.succession.Is<Settling>()) return;  // It can no longer act on what it reads, so that is the successor's.
  while (std::optional<Record> record = socket.pipe.TakeRead()) OnRead(*record);
  if (!socket.pipe.has_unread()) context_.sockets.unread.erase(&socket);
}

void Inflow::Drop(Record& record) {
  if (record.is_message() && context_.succession.is_owner()) GiveUp(*record.association, record.CopyMessage());
  if (record.failure && !record.association->forgotten) context_.aside.AddUnsent(*record.association, *record.failure);
  record.role = Record::Role::kSilent;
  OnRead(record);
}

void Inflow::OnRead(Record& record) {
  if (!record.association) return;
  Association& association = *record.association;
  PassOvertaking(association, record.sequence);
  if (record.is_message()) {
    OnMessageRead(record);
  } else {
    association.is_last_read_replayed |= record.role == Record::Role::kReplayed;
    if (record.role == Record::Role::kReplayed) context_.commits.OnStir();
    if (record.role == Record::Role::kLive) context_.commits.OnRead(association, /*is_message=*/false);
    if (MayConsume(association, record.sequence)) association.reads.OnPassed(record.sequence);
  }
  if (--association.records != 0) return;
  PassOvertaking(association, UINT64_MAX);
  const bool may_have_waited = !association.waiting.empty() && IsAnswer(association.waiting.front());
  if (may_have_waited && !std::exchange(association.has_backlog, true)) backlogs_.push_back(record.association);
}

void Inflow::PassOvertaking(Association& association, uint64_t before) {
  std::erase_if(association.overtaking, [&](uint64_t sequence) {
    if (sequence >= before) return false;
    if (MayConsume(association, sequence)) association.reads.OnPassed(sequence);
    return true;
  });
}

void Inflow::OnMessageRead(Record& record) {
  Association& association = *record.association;
  const sctp_sndrcvinfo& info = record.header.info;
  const Protocol protocol = association.ProtocolOf(context_.settings.replay, record.payload, ntohl(info.sinfo_ppid));
  ++context_.counters.messages_read;
  association.is_last_read_replayed = false;
  context_.commits.OnRead(association, /*is_message=*/true);
  const Transcript::Observation observation =
      association.transcript.Observe(protocol, Party::kPeer, record.payload, ntohl(info.sinfo_ppid), info.sinfo_stream);
  association.dues.transcript_changed |= observation.has_changed;
  if (observation.is_taken) association.transcript.NoteTsn(record.payload, record.name.tsn);
  if (association.lost) {
    context_.aside.OnLastCopyRead(record.name);
    last_copy_read_ = context_.now;
  }
  const bool is_consumed = MayConsume(association, record.sequence);
  const bool is_given_again = record.sequence == 0 && !association.forgotten;
  if (!is_consumed && !is_given_again && !association.lost) return;
  const OpenReads::Id read = context_.receipts.OnRead(record, protocol, observation.is_taken);
  if (is_consumed) association.reads.OnRead(record.sequence, read);
}

// For a message that this program will not read. One that the gateway has lost has been set aside already.
void Inflow::GiveUp(Association& association, const client::Message& message) {
  if (association.lost || association.forgotten) return;
  if (association.unread == Association::Unread::kSetAside) {
    context_.aside.Add(association, message, Reason::kUnread);
    OpenReads& open = context_.receipts.open();
    open.Drop(open.FindUnread(message.name));
  } else {
    association.unread = Association::Unread::kLeft;
    ++context_.counters.unread_handed_over;
    left_ += sizeof association + message.payload.size();
  }
}

void Inflow::Skip(Association& association, uint64_t sequence, OpenReads::Id moved) {
  if (association.records != 0) return association.overtaking.push_back(sequence);
  if (MayConsume(association, sequence)) association.reads.OnPassed(sequence, moved);
}

// Returns whether the event is to go into the association's Reads.
bool Inflow::MayConsume(Association& association, uint64_t sequence) {
  if (association.forgotten || association.unread == Association::Unread::kLeft || sequence == 0) return false;
  association.had_through = sequence;
  if (association.down && sequence == association.last_sequence)
    context_.associations.address_claims.Remove(association);
  if (association.lost) return false;
  context_.uplink->Note(association);
  return true;
}

}  // namespace hitless::exec
