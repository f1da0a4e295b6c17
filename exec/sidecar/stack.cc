#include "sidecar/stack.h"

namespace hitless::exec {
namespace {

constexpr Duration kTick = 50ms;
// The program does not say when it has read, so we look this often while it has something to read.
constexpr Duration kLookForReads = 2ms;
// A socket may go with one of the program's processes, without a call of close. The others have this long to follow.
constexpr Duration kDropGrace = 250ms;
constexpr Duration kLastReadsSpan = 100ms;
// Of one association's writes that the gateway has no room for. Then its socket is left to fill.
constexpr size_t kMostBackedUp = 256 * kKiB;

// The association that takes a write in place of an ended one, if any does.
Association* LaterFor(const Association& association, const Write& write) {
  Association* later = write.by_address ? association.next.get() : nullptr;
  while (later && !later->socket) later = later->next.get();
  return later;
}

}  // namespace

void LastReads::Add(Instant now) {
  if (slices_.empty() || now >= slices_.back().first + kLastReadsSpan / 10) slices_.emplace_back(now, 0);
  ++slices_.back().second;
  ++count_;
}

uint32_t LastReads::Count(Instant now) {
  for (; !slices_.empty() && slices_.front().first + kLastReadsSpan * 11 / 10 <= now; slices_.pop_front()) {
    count_ -= slices_.front().second;
  }
  return count_;
}

Stack::Stack(const Settings& settings, const Program& program, Poller& poller, std::unique_ptr<client::Client> client,
             Commons& commons, int commons_file, const Counters& earlier)
    : settings_(settings),
      program_(program),
      poller_(poller),
      commons_(commons),
      commons_file_(commons_file),
      counters_(earlier) {
  commons_.muted = commons_.paused = false;
  poller_.Watch(client->descriptor(), Poller::Source::kGateway);
  commons_.writes_behind = settings_.write_behind;
  uplink_.emplace(std::move(client), counters_, [this](Association& association) { Congest(association); });
}

Stack::~Stack() {
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (!socket) continue;
    for (const auto& [id, association] : socket->associations) commons_.SlotOf(id).id = 0;
  }
}

void Stack::OnGateway() {
  now_ = Now();
  if (!uplink_ || !uplink_->client().Receive(events_, 0s)) return;
  for (client::Event& event : events_) {
    if (uplink_) OnEvent(std::move(event));
  }
  FeedPipes();
}

void Stack::OnPipe(uint32_t index, uint32_t events) {
  Socket* const socket = sockets_[index].get();
  if (!socket) return;
  if ((events & EPOLLOUT) != 0) feedable_.insert(socket);
  if ((events & EPOLLIN) != 0) readable_.insert(socket);
  // The event may be that of an earlier socket in this slot.
  if ((events & (EPOLLRDHUP | EPOLLHUP)) != 0 && socket->pipe.IsHungUp()) {
    socket->dropped_at = std::min(socket->dropped_at, Now());
    if (std::ranges::any_of(sockets_, [](const auto& each) { return each && each->dropped_at == kNever; })) return;
    for (const std::unique_ptr<Socket>& each : sockets_) {
      if (each) each->went_with_all = true;
    }
  }
}

Instant Stack::Turn() {
  now_ = Now();
  if (phase_ == Phase::kDraining) DiscountOwnPause();
  // Writes before reads: whatever the program had read when it wrote is then in the same commit.
  absl::erase_if(backed_up_, [&](Socket* socket) {
    if (IsBackedUp(*socket)) return false;
    socket->slot.full = false;
    readable_.insert(socket);
    return true;
  });
  for (Socket* const socket : std::vector(readable_.begin(), readable_.end())) {
    if (socket->plugged || backed_up_.contains(socket) || !ReadWrites(*socket)) readable_.erase(socket);
  }
  const uint32_t late_sends = commons_.late_sends.exchange(0);  // likewise
  for (Socket* const socket : std::vector(unread_.begin(), unread_.end())) SettleReads(*socket);
  if (late_sends != 0 && is_owner()) uplink_->unanswered().OnLateSends(late_sends, CountStillOwed());
  if (now_ >= next_tick_) Tick();
  const Instant release_due = ReleaseHeld();
  const Instant phase_due = StepPhase();
  FeedPipes();

  Instant due = std::min({next_tick_, release_due, phase_due});
  if (phase_ < Phase::kSettling) will_.last_reads = CountLastReads();
  if (is_owner()) due = std::min(due, uplink_->Flush(now_, will_));
  if (!unread_.empty() || !backed_up_.empty()) due = std::min(due, now_ + kLookForReads);
  const bool has_room_again =
      std::ranges::any_of(backed_up_, [&](const Socket* socket) { return !IsBackedUp(*socket); });
  return readable_.empty() && !has_room_again ? due : now_;
}

void Stack::Congest(Association& association) {
  association.dues.congested = true;
  if (association.socket) BackUp(*association.socket);
}

void Stack::BackUp(Socket& socket) {
  socket.slot.full = true;
  backed_up_.insert(&socket);
}

bool Stack::IsBackedUp(const Socket& socket) {
  return std::ranges::any_of(socket.associations, [&](const auto& entry) {
    Dues& dues = entry.second->dues;
    dues.congested = dues.congested && !entry.second->cut_off && phase_ < Phase::kSettling &&
                     !uplink_->client().HasRoom(entry.second->up.association);
    return dues.congested || dues.charge >= kMostBackedUp;
  });
}

// Moves an association's events on to its socket, if their time has come.
void Stack::Pump(Association& association, bool at_once) {
  const AssociationRef keep = association.shared_from_this();
  const auto may_go = [&] {
    if (association.state == Association::State::kDetached) return true;
    // A program that waits for its turn is muted, so it cannot play its part in a replay.
    const bool due =
        (phase_ == Phase::kServing && !association.is_replaying()) || (phase_ == Phase::kWaiting && association.lost);
    return association.state == Association::State::kOpen && !association.is_next && (due || at_once);
  };
  while (!association.waiting.empty() && may_go()) {
    client::Event event = std::move(association.waiting.front());
    association.waiting.pop_front();
    Deliver(association, event);
  }
}

void Stack::Deliver(Association& association, client::Event& event) {
  Socket* const socket = association.socket;
  const bool was_read = event.sequence <= association.transcript.answers_read_through() && IsAnswer(event);
  auto* const message = was_read ? nullptr : std::get_if<client::Message>(&event.what);
  if (quiet_ends_ != kNever && socket && ChangesState(association, event)) EndQuiet();
  if (const auto* const failed = event.As<client::SendFailed>()) {
    const client::Message& sent = failed->message;
    const sctp_sndrcvinfo info{.sinfo_stream = sent.stream,
                               .sinfo_flags = static_cast<uint16_t>(sent.unordered ? SCTP_UNORDERED : 0),
                               .sinfo_ppid = htonl(sent.payload_protocol),
                               .sinfo_context = static_cast<uint32_t>(failed->context)};
    FailWrite(association, {info, sent.payload}, failed->outcome != client::SendOutcome::kNeverSent, event.sequence);
  } else if (!socket) {
    if (message) GiveUp(association, message->payload.size());
    Skip(association, event.sequence);
  } else if (const auto* const down = event.As<client::Down>()) {
    End(association, *down, event.sequence);
  } else if (const auto* const path = event.As<client::PathChanged>()) {
    const IpAddress address = IpAddress::Parse(path->peer_address).value();
    association.unreachable.erase(address);
    if (!path->up) association.unreachable.insert(address);
    Record record =
        AddressChange(*socket, association, address, path->up ? SCTP_ADDR_AVAILABLE : SCTP_ADDR_UNREACHABLE);
    record.sequence = event.sequence;
    Give(*socket, std::move(record));
  } else if (message && !socket->discards) {
    if (association.replay) association.replay->OnArriving(message->payload);
    Letter letter{std::move(message->payload), message->payload_protocol, message->stream};
    Record record = MessageRecord(*socket, association, std::move(letter), message->unordered);
    record.header.info.sinfo_tsn = static_cast<uint32_t>(message->name.tsn);
    record.sequence = event.sequence;
    record.maybe_seen = event.maybe_seen;
    association.last_used = now_;
    Give(*socket, std::move(record));
  } else {
    counters_.unread_discarded += message ? 1 : 0;
    Give(*socket,
         {.role = Record::Role::kSilent, .association = association.shared_from_this(), .sequence = event.sequence});
  }
}

void Stack::Give(Socket& socket, Record record) {
  if (socket.discards && record.role != Record::Role::kEnd) record.role = Record::Role::kSilent;
  if (record.association) ++record.association->records;
  socket.pipe.Push(std::move(record));
  if (!socket.awaits_room) feedable_.insert(&socket);
}

void Stack::FeedPipes() {
  for (Socket* const socket : feedable_) {
    if (phase_ == Phase::kDraining || phase_ == Phase::kSettling) return;
    if (!held_.contains(socket)) Feed(*socket);
  }
  feedable_.clear();
}

void Stack::Feed(Socket& socket) {
  const bool full = !socket.pipe.Feed();
  if (socket.pipe.has_unread()) unread_.insert(&socket);
  if (full == std::exchange(socket.awaits_room, full)) return;
  poller_.Watch(socket.pipe.descriptor(), Poller::Source::kPipe, socket.index, Pipe::kEvents | (full ? +EPOLLOUT : 0));
}

void Stack::SettleReads(Socket& socket) {
  if (phase_ == Phase::kSettling) return;  // It can no longer act on what it reads, so that is the successor's.
  while (std::optional<Record> record = socket.pipe.TakeRead()) OnRead(*record);
  if (!socket.pipe.has_unread()) unread_.erase(&socket);
}

void Stack::OnRead(Record& record) {
  if (!record.association) return;
  Association& association = *record.association;
  if (record.role == Record::Role::kReplayed) last_activity_ = now_;
  if (record.is_message()) {
    ++counters_.messages_read;
    counters_.reads_maybe_repeated += record.maybe_seen && predecessor_vanished_ ? 1 : 0;
    last_reads_.Add(last_activity_ = now_);
    if (association.lost) last_copy_read_ = now_;
    const sctp_sndrcvinfo& info = record.header.info;
    const Protocol protocol = ProtocolOf(association, record.payload, info);
    const Errand errand = ErrandOf(protocol, record.payload);
    if (is_owner()) uplink_->unanswered().OnRead(errand);
    association.unanswered.OnRead(errand);
    association.dues.transcript_changed |= association.transcript.Observe(protocol, Party::kPeer, record.payload,
                                                                          ntohl(info.sinfo_ppid), info.sinfo_stream);
    if (record.ahead != 0 && !association.forgotten) {
      association.transcript.SetAnswersReadThrough(record.ahead);
      association.dues.transcript_changed = true;
      uplink_->Note(association);
    }
  }
  Consume(association, record.sequence);
  if (--association.records != 0) return;
  for (const uint64_t sequence : std::exchange(association.overtaking, {})) Consume(association, sequence);
}

// For a message that this program will not read.
void Stack::GiveUp(Association& association, size_t message_size) {
  if (association.unread == Association::Unread::kDiscarded || association.lost) {
    ++counters_.unread_discarded;
    return;
  }
  association.unread = Association::Unread::kLeft;
  ++counters_.unread_handed_over;
  bequeathed_ += sizeof association + message_size;
}

// For an event that has no record. Events are consumed in their order, so it waits for those that have.
void Stack::Skip(Association& association, uint64_t sequence) {
  if (association.records == 0) return Consume(association, sequence);
  association.overtaking.push_back(sequence);
}

void Stack::Consume(Association& association, uint64_t sequence) {
  if (association.forgotten || association.unread == Association::Unread::kLeft || sequence == 0) return;
  association.dues.consumed.push_back(sequence);
  uplink_->Note(association);
  if (!association.down || sequence != association.last_sequence) return;
  address_claims_.Remove(association);
  associations_.erase(association.up.association);
}

// Returns whether there may be more.
bool Stack::ReadWrites(Socket& socket) {
  const Pipe::Reading reading = socket.pipe.Read(commons_, [&](Write write) {
    SettleReads(socket);
    last_activity_ = now_;
    Route(socket, std::move(write));
  });
  if (reading == Pipe::Reading::kGarbled) {
    complaints_.Add("The program wrote to a socket by a way that we do not see, such as stdio. That is an abort.");
    for (const auto& [id, association] : socket.associations) {
      association->dues.ending = Ending::kAbort;
      if (is_owner()) uplink_->Note(*association);
    }
  }
  return reading != Pipe::Reading::kDrained;
}

void Stack::Route(Socket& socket, Write write) {
  if (phase_ < Phase::kSettling) {
    if ((write.info.sinfo_flags & SCTP_SENDALL) != 0) return RouteToAll(socket, write);
    const sctp_assoc_t id = write.info.sinfo_assoc_id;
    // Another thread may have peeled it off meanwhile.
    const uint32_t index = commons_.SlotOf(id).socket;
    if (Socket* const holder = index < sockets_.size() ? sockets_[index].get() : nullptr;
        holder && holder->associations.contains(id)) {
      return OnWrite(*holder, *AssociationRef(holder->associations.at(id)), std::move(write));
    }
    if (write.payload.empty()) return;
    if (const AssociationRef ended = aftermath_.FindByProgramsId(id); ended && !ended->forgotten) {
      if (Association* const later = LaterFor(*ended, write)) return OnWrite(*later->socket, *later, std::move(write));
      return FailWrite(*ended, write, /*sent=*/false);
    }
  }
  counters_.writes_lost += write.payload.empty() ? 0 : 1;
  write.Fail(ECONNRESET);
}

// It cannot be taken back from one association alone, so a sender that waits is refused unless all have room.
void Stack::RouteToAll(Socket& socket, const Write& write) {
  for (const auto& [id, each] : socket.associations) {
    if (!write.receipt || each->cut_off || uplink_->client().HasRoom(each->up.association)) continue;
    Congest(*each);
    return write.Fail(EAGAIN);
  }
  for (const auto& [id, each] : std::map(socket.associations)) {
    if (write.receipt && !each->down && write.info.sinfo_stream >= each->up.outbound_streams) {
      write.Fail(EINVAL);  // As on Linux, others may have it all the same.
    } else {
      OnWrite(socket, *each, write);
    }
  }
}

// A program that goes on writing cannot hold us here: this is more than its socket holds.
void Stack::Drain(Socket& socket) {
  constexpr int kMostRounds = 32;
  for (int round = 0; round < kMostRounds && ReadWrites(socket); ++round) {
  }
  SettleReads(socket);
}

void Stack::OnWrite(Socket& socket, Association& association, Write write) {
  const int flags = write.info.sinfo_flags;
  Dues& dues = association.dues;
  if (write.info.sinfo_timetolive != 0 || (flags & SCTP_PR_SCTP_MASK) != 0) {
    complaints_.Add("A message's lifetime is not honoured: every message is reliable.");
  }
  if ((flags & (SCTP_ADDR_OVER | SCTP_SACK_IMMEDIATELY)) != 0) {
    complaints_.Add("SCTP_ADDR_OVER and SCTP_SACK_IMMEDIATELY are not honoured: the gateway decides.");
  }
  if ((flags & (SCTP_ABORT | SCTP_EOF)) != 0) {
    association.shut_down_here = true;
    dues.ending = (flags & SCTP_ABORT) != 0 ? Ending::kAbort : std::max(dues.ending, Ending::kShutdown);
  } else if (Replayed(association, write)) {
    return;
  } else if (Association* const later = LaterFor(association, write)) {
    return OnWrite(*later->socket, *later, std::move(write));
  } else if (association.down || association.failed_replay || association.cut_off ||
             write.info.sinfo_stream >= association.up.outbound_streams) {
    return FailWrite(association, write, /*sent=*/false);
  } else {
    ++counters_.messages_written;
    association.last_used = now_;
    // The sender must not wait for a handshake, which a dead peer would draw out for minutes.
    const bool may_wait = !association.ordered && (flags & SCTP_SENDALL) != 0;
    if (association.state == Association::State::kConnecting && !may_wait) write.receipt.reset();
    write.early = !write.receipt && !settings_.write_behind;
    const Protocol protocol = ProtocolOf(association, write.payload, write.info);
    const bool stands_alone = protocol != Protocol::kNone || association.transcript.protocol() != Protocol::kNone ||
                              IsSignaling(ntohl(write.info.sinfo_ppid));
    if (phase_ == Phase::kDraining && now_ >= patience_ends_ && !stands_alone) ++association.late_parts;
    association.has_streamed |= overtime_ && association.late_parts * settings_.rest_for >=
                                                 std::max(settings_.finish_within / 2, now_ - *overtime_);
    write.errand = ErrandOf(protocol, write.payload);
    write.opening = Classify(protocol, write.payload).kind == Move::Kind::kOther ? Protocol::kNone : protocol;
    dues.charge += dues.writes.emplace_back(std::move(write)).charge();
    if (dues.charge >= kMostBackedUp) BackUp(socket);
  }
  if (is_owner()) uplink_->Note(association);
}

Socket* Stack::LastSocketOf(const Association& association) const {
  if (!association.last_socket) return nullptr;
  const auto [index, cookie] = *association.last_socket;
  Socket* const socket = sockets_[index].get();
  return socket && socket->slot.cookie == cookie && !socket->has_no_more ? socket : nullptr;
}

void Stack::FailWrite(Association& association, const Write& write, bool sent, uint64_t sequence) {
  ++counters_.sends_failed;
  if (!LastSocketOf(association)) {
    write.Fail(EPIPE);
    return Skip(association, sequence);
  }
  if (sequence == 0) ++commons_.late_sends;  // It was never committed, and its sender is given no error.
  Socket& socket = *LastSocketOf(association);
  Give(socket, SendFailure(socket, association, SCTP_SEND_FAILED, write, sent));
  Record record = SendFailure(socket, association, SCTP_SEND_FAILED_EVENT, write, sent);
  record.sequence = sequence;
  Give(socket, std::move(record));
}

Protocol Stack::ProtocolOf(const Association& association, ByteView payload, const sctp_sndrcvinfo& info) const {
  if (settings_.replay) return *settings_.replay;
  const uint32_t identifier = ntohl(info.sinfo_ppid);
  if (identifier == 0 && association.transcript.protocol() != Protocol::kNone) return association.transcript.protocol();
  return Recognize(payload, identifier, association.up.local_port, association.up.peer_port);
}

// The program may announce that to any of its peers.
bool Stack::ChangesState(const Association& association, const client::Event& event) const {
  const auto* const message = event.As<client::Message>();
  if (!message) return event.As<client::Down>() != nullptr;
  const Protocol protocol = ProtocolOf(association, message->payload, {.sinfo_ppid = htonl(message->payload_protocol)});
  const Move::Kind kind = Classify(protocol, message->payload).kind;
  return kind == Move::Kind::kRequest || kind == Move::Kind::kAcceptance;
}

void Stack::NoteProtocol(Association& association, const client::Message& message) const {
  const sctp_sndrcvinfo info{.sinfo_ppid = htonl(message.payload_protocol)};
  association.carries_diameter |= ProtocolOf(association, message.payload, info) == Protocol::kDiameter;
}

bool Stack::IsOrphaned() const {
  if (settings_.close_on_exit || !is_owner() || associations_.empty()) return false;
  std::set<pid_t> callers;
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (!socket) continue;
    if (socket->dropped_at == kNever && !socket->pipe.IsHungUp()) return false;
    if (socket->slot.closers != 0) return false;
    callers.insert(socket->last_caller);
  }
  return !callers.empty() && std::ranges::all_of(callers, Program::HasEnded);
}

// Linux closes the sockets of a process that dies, and may tell its parent only seconds later. If all went together,
// their messages are a successor's.
void Stack::CloseDropped() {
  std::optional<bool> dying;
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (!socket || socket->dropped_at > now_ - kDropGrace) continue;
    if (!dying) dying = program_.IsDying();
    if (std::exchange(socket->was_dying, *dying) || *dying) {
      socket->dropped_at = now_;
    } else {
      Close(*socket, /*bequeath=*/socket->went_with_all && bequeathed_ < kMostKept);
    }
  }
}

void Stack::Tick() {
  next_tick_ = now_ + kTick;
  Wake([&](const Waiter& waiter) { return waiter.deadline <= now_; }, 0);
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket && socket->awaits_room) feedable_.insert(socket.get());  // It may have been memory that was short.
  }
  if (phase_ != Phase::kSettling) CloseDropped();
  CountThreadsAtWork();  // It forgets those that have ended.
  if (is_owner() && now_ >= resumed_by_) OnNotResumed();
  if (!is_owner()) return;
  uplink_->Retry();
  AskForMarks();
  UpdatePorts();
  if (now_ >= quiet_ends_) EndQuiet();
  std::vector<AssociationRef> due;
  for (const auto& [id, association] : associations_) {
    if (association->transcript.overflowed()) {
      complaints_.Add("An opening exchange is too long to keep, so a successor will abort that association.");
    }
    const Socket* const socket = association->socket;
    if (association->deadline <= now_ || (socket && socket->options.autoclose != 0s)) due.push_back(association);
  }
  for (const AssociationRef& association : due) CheckDeadline(*association);
}

void Stack::CheckDeadline(Association& association) {
  if (phase_ >= Phase::kDraining) return;
  if (association.deadline > now_) {  // RFC 6458, 8.1.8
    if (association.shut_down_here || now_ < association.last_used + association.socket->options.autoclose) return;
    association.shut_down_here = commons_.SlotOf(association.id).closing = true;
    association.dues.ending = Ending::kShutdown;
    return uplink_->Note(association);
  }
  if (association.state == Association::State::kUnclaimed && IsAskedFor(association)) return;
  if (association.is_replaying() && !caught_up_) return;  // The program may be waiting in a connect.
  // A replay is not late while the program is working through the others.
  if (association.is_replaying() && now_ < last_replay_step_ + settings_.claim_within) return;
  association.deadline = kNever;
  if (association.state == Association::State::kUnclaimed) {
    OnOverdue(association);
  } else if (association.state == Association::State::kRestarting) {
    End(association, {.reason = client::CloseReason::kPeerAborted}, 0);
  } else if (association.is_replaying()) {
    FailReplay(association, "has not played its part in time");
  } else if (association.replay) {
    EndQuiet(association);
  }
}

}  // namespace hitless::exec
