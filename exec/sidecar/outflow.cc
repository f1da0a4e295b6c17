#include "sidecar/outflow.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr int32_t kCredit = 64 * kKiB;  // An association is given this much at a time, while the gateway has room.

int32_t CreditWithin(size_t buffer) { return static_cast<int32_t>(std::min<size_t>(kCredit, buffer / 4)); }

// The association that takes a write in place of an ended one, if any does.
Association* LaterFor(const Association& association, const Write& write) {
  Association* later = write.by_address ? association.next.get() : nullptr;
  while (later && !later->socket) later = later->next.get();
  return later;
}

}  // namespace

// The library says which sockets it has written to, so no write that has returned is missed. One that is full is read
// only for such a write, since it must keep its plug.
void Outflow::CollectWrites() {
  SocketTable& sockets = context_.sockets;
  CollectPosted();
  absl::erase_if(sockets.readable, [&](Socket* socket) { return sockets.backed_up.contains(socket); });
  for (uint32_t first = 0; first < sockets.slots(); first += 64) {
    for (uint64_t bits = context_.commons.WrittenWord(first); bits != 0; bits &= bits - 1) {
      if (Socket* const socket = sockets.Find(first + std::countr_zero(bits))) sockets.readable.insert(socket);
    }
  }
  const std::vector due(sockets.readable.begin(), sockets.readable.end());
  for (Socket* const socket : due) {
    sockets.readable.erase(socket);
    if (!socket->plugged) Drain(*socket);
  }
}

// A cell of a later step may have been posted after an earlier one of its thread that this search has just missed.
void Outflow::CollectPosted() {
  using Cell = WriteOutbox::Cell;
  WriteOutbox& outbox = context_.commons.outbox;
  const uint64_t step = context_.commons.steps;
  outbox.TakePosted([&](Cell& cell) { return cell.header.step <= step && posted_.emplace_back(&cell); });
  std::ranges::sort(posted_, {}, [](const Cell* cell) { return cell->header.step; });
  while (!posted_.empty()) {
    Cell& cell = *posted_.front();
    posted_.pop_front();
    const Outbound& header = cell.header;
    if (header.size == 0) {
      context_.receipts.OnDone(header.done, header.step);
      outbox.Free(cell);
      continue;
    }
    Socket* const socket = context_.sockets.Find(cell.socket);
    const bool is_taken = socket && socket->slot.cookie == cell.cookie && header.size <= cell.bytes.size();
    if (is_taken) {
      Take(*socket, {.info = header.info,
                     .payload = {cell.bytes.begin(), cell.bytes.begin() + header.size},
                     .step = header.step,
                     .by_address = header.by_address != 0});
    } else {
      ++context_.counters.writes_lost;
    }
    if (cell.receipt == WriteOutbox::Receipt::kUnwanted) {
      outbox.Free(cell);
    } else if (is_taken) {
      context_.commits.OnFence(cell);
    } else {
      cell.GiveReceipt(/*is_safe=*/false);
    }
  }
}

bool Outflow::MaySleepUntil(Instant due) {
  constexpr Duration kWriteMayWait = 100us;
  const bool is_soon = due <= context_.now + kWriteMayWait;
  WriteOutbox& outbox = context_.commons.outbox;
  outbox.SetAttention(is_soon ? WriteOutbox::Attention::kSoon : WriteOutbox::Attention::kLate);
  return (is_soon && !context_.commons.fences_sends) || !outbox.HasPosted();
}

void Outflow::Take(Socket& socket, Write write) {
  context_.inflow.CollectReads(socket);
  context_.commits.OnStir();
  Route(socket, std::move(write));
}

// A program that goes on writing cannot hold us here: this is more than its socket holds.
void Outflow::Drain(Socket& socket) {
  constexpr int kMostRounds = 32;
  CollectPosted();
  context_.commons.WrittenWord(socket.index) &= ~Commons::WrittenBit(socket.index);
  for (int round = 1; ReadWrites(socket); ++round) {
    if (round < kMostRounds) continue;
    context_.sockets.readable.insert(&socket);
    break;
  }
  context_.inflow.CollectReads(socket);
}

// Returns whether there may be more.
bool Outflow::ReadWrites(Socket& socket) {
  const Pipe::Reading reading = socket.pipe.Read([&](Write write) {
    CollectPosted();  // Some may have come before it.
    Take(socket, std::move(write));
    --socket.slot.writes_in_socket;
  });
  if (reading == Pipe::Reading::kGarbled) {
    context_.complaints.Add(
        "The program wrote to a socket by a way that we do not see, such as stdio. That is an abort.");
    for (const auto& [id, association] : socket.associations) {
      association->dues.ending = Ending::kAbort;
      if (context_.succession.is_owner()) context_.uplink->Note(*association);
    }
  }
  return reading != Pipe::Reading::kDrained;
}

void Outflow::Route(Socket& socket, Write write) {
  if (!context_.succession.is_over()) {
    if ((write.info.sinfo_flags & SCTP_SENDALL) != 0) {
      for (const auto& [id, each] : std::map(socket.associations)) OnWrite(socket, *each, write);
      return;
    }
    const sctp_assoc_t id = write.info.sinfo_assoc_id;
    // Another thread may have peeled it off meanwhile.
    Socket* const holder = context_.sockets.Find(context_.commons.SlotOf(id).socket);
    if (holder && holder->associations.contains(id)) {
      const SipLinks::Route route =
          context_.sip_links.RouteOf(write.payload, *holder->associations.at(id), context_.associations.all);
      if (!route.link) return SetResponseAside(*holder, route.client, write);
      return OnWrite(*route.link->socket, *route.link->shared_from_this(), std::move(write));
    }
    if (write.payload.empty()) return;
    if (const AssociationRef ended = context_.associations.aftermath.FindByProgramsId(id); ended && !ended->forgotten) {
      if (Association* const later = LaterFor(*ended, write)) return OnWrite(*later->socket, *later, std::move(write));
      return FailWrite(*ended, write);
    }
  }
  context_.counters.writes_lost += write.payload.empty() ? 0 : 1;
}

// The program is not told, since it would blame the client that it has written to.
void Outflow::SetResponseAside(const Socket& socket, const Endpoint& client, const Write& write) {
  ++context_.counters.sends_failed;
  Association absent;
  absent.up = {.peer_port = client.port, .local_port = socket.port};
  absent.peers = {IpOf(client)};
  context_.aside.AddUnsent(absent, write.AsFailure(0));
}

void Outflow::OnWrite(Socket& socket, Association& association, Write write) {
  const int flags = write.info.sinfo_flags;
  Dues& dues = association.dues;
  if (context_.commons.SlotOf(association.id).credit < kCredit / 2 &&
      !(context_.uplink && context_.uplink->is_reserve_spent()) && !GiveBack(association) &&
      dues.charge >= 2 * MostUncommitted(association)) {
    Congest(socket, association);  // The program has written without credit.
  }
  dues.collected = std::min(dues.collected + CreditFor(write.payload.size()), kCredit);
  if (write.info.sinfo_timetolive != 0 || (flags & SCTP_PR_SCTP_MASK) != 0) {
    context_.complaints.Add("A message's lifetime is not honoured: every message is reliable.");
  }
  if ((flags & (SCTP_ADDR_OVER | SCTP_SACK_IMMEDIATELY)) != 0) {
    context_.complaints.Add("SCTP_ADDR_OVER and SCTP_SACK_IMMEDIATELY are not honoured: the gateway decides.");
  }
  if ((flags & (SCTP_ABORT | SCTP_EOF)) != 0) {
    association.shut_down_here = true;
    dues.ending = (flags & SCTP_ABORT) != 0 ? Ending::kAbort : std::max(dues.ending, Ending::kShutdown);
  } else if (context_.replays.Swallow(association, write)) {
    return;
  } else if (Association* const later = LaterFor(association, write)) {
    return OnWrite(*later->socket, *later, std::move(write));
  } else if (association.down || association.failed_replay || association.cut_off ||
             write.info.sinfo_stream >= association.up.outbound_streams) {
    return FailWrite(association, write);
  } else {
    Queue(association, std::move(write));
  }
  if (context_.succession.is_owner()) context_.uplink->Note(association);
}

void Outflow::Queue(Association& association, Write write) {
  const uint32_t identifier = ntohl(write.info.sinfo_ppid);
  const Protocol protocol = association.ProtocolOf(context_.settings.replay, write.payload, identifier);
  if (ErrandOf(protocol, write.payload) == Errand::kRequest && !context_.answers.OnRequestWritten(association, write))
    return;
  if (!write.early) {  // Otherwise it has been counted for the attempt to connect.
    ++context_.counters.messages_written;
    context_.commits.OnWritten();
  }
  context_.receipts.OnWritten(association, write);
  association.is_signaling =
      protocol != Protocol::kNone || association.transcript.protocol() != Protocol::kNone || IsSignaling(identifier);
  if (IsOpaqueTraffic(protocol, write.payload)) NotePart(association);
  association.last_used = context_.now;
  write.early |= association.state == Association::State::kConnecting;
  const bool is_traffic = !Transcript::Heeds(protocol, write.payload);
  write.opening = is_traffic ? Protocol::kNone : protocol;
  association.dues.charge += association.dues.writes.emplace_back(std::move(write)).charge();
}

void Outflow::NotePart(Association& association) {
  if (!association.is_signaling || context_.receipts.MayHoldReadsInDoubt()) last_part_ = context_.now;
  if (const Draining* const draining = context_.succession.As<Draining>(); draining && draining->is_late()) {
    association.has_streamed |= draining->IsStream(context_.now, ++association.late_parts);
  }
}

bool Outflow::SendOwn(Association& association, Letter letter) {
  if (letter.stream >= association.up.outbound_streams) return false;
  const sctp_sndrcvinfo info{.sinfo_stream = letter.stream, .sinfo_ppid = htonl(letter.payload_protocol)};
  OnWrite(*association.socket, association,
          {.info = info, .payload = std::move(letter.payload), .step = ++context_.commons.steps, .is_sidecars = true});
  return true;
}

void Outflow::FailWrite(Association& association, const Write& write) {
  context_.receipts.OnWritten(association, write);  // The program is done, though it comes too late.
  FailWrite(association, write.AsFailure(association.up.association));
}

// The later of the two notices stands for the send until the program has read it.
void Outflow::FailWrite(Association& association, const client::SendFailed& failed, uint64_t sequence) {
  ++context_.counters.sends_failed;
  Socket* const socket = failed.context == mailbox::kFedBackContext ? nullptr : context_.sockets.LastOf(association);
  const bool wants_new_form = socket && socket->slot.Wants(SCTP_SEND_FAILED_EVENT);
  if (!socket || socket->discards || !(wants_new_form || socket->slot.Wants(SCTP_SEND_FAILED))) {
    context_.aside.AddUnsent(association, failed);
    return context_.inflow.Skip(association, sequence);
  }
  if (wants_new_form) context_.sockets.Give(*socket, SendFailure(*socket, association, SCTP_SEND_FAILED, failed));
  Record record = SendFailure(*socket, association, wants_new_form ? SCTP_SEND_FAILED_EVENT : SCTP_SEND_FAILED, failed);
  record.sequence = sequence;
  record.failure = std::make_shared<client::SendFailed>(failed);
  context_.sockets.Give(*socket, std::move(record));
}

void Outflow::SetFailuresAside() {
  for (const Socket& socket : context_.sockets.all()) {
    for (const Record& record : socket.pipe.records()) {
      if (record.failure && record.sequence == 0) context_.aside.AddUnsent(*record.association, *record.failure);
    }
  }
  for (const AssociationRef& association : context_.associations.OldestFirst()) {
    std::erase_if(association->waiting, [&](const client::Event& event) {
      const auto* const failed = event.sequence == 0 ? event.As<client::SendFailed>() : nullptr;
      if (failed) context_.aside.AddUnsent(*association, *failed);
      return failed != nullptr;
    });
  }
}

// It is not known before the handshake.
size_t Outflow::SendBufferOf(const Association& association) const {
  constexpr size_t kAssumed = 256 * kKiB + kCredit;
  const size_t buffer =
      association.is_up() && context_.uplink ? context_.uplink->client().SendBufferOf(association.up.association) : 0;
  return buffer == 0 ? kAssumed : buffer;
}

// The gateway's reserve is a second send buffer. A step and one more credit may take half of it, and the rest is kept
// for the answer that a planned restart interrupts. A step that writes more is committed in parts, and can no longer be
// undone.
size_t Outflow::MostUncommitted(const Association& association) const {
  const size_t buffer = SendBufferOf(association);
  const size_t queued =
      association.is_up() && context_.uplink ? context_.uplink->client().SendQueueOf(association.up.association) : 0;
  const size_t room = buffer - std::min(queued, buffer) + buffer / 2;
  return std::min({room, buffer, client::kMaxBytesInCommit}) - CreditWithin(buffer);
}

bool Outflow::HasRoom(const Association& association) {
  if (association.cut_off || association.down || context_.succession.is_over()) return true;
  return association.dues.charge < MostUncommitted(association) &&
         (association.up.association == 0 || context_.uplink->client().HasRoom(association.up.association));
}

// Once the reserve is being spent, nothing is left for a second write. Nor is it for a replay, whose writes need no
// room.
bool Outflow::Grant(Association& association) {
  const bool has_room = HasRoom(association);
  const bool is_in_replay = association.is_replaying() || (association.replay && context_.succession.Is<Replaying>());
  if (!has_room && !(is_in_replay && association.dues.writes.empty())) return false;
  const bool is_last = !has_room || (context_.uplink && context_.uplink->is_reserve_spent() && !association.cut_off);
  context_.commons.SlotOf(association.id).credit = is_last ? 1 : CreditWithin(SendBufferOf(association));
  association.dues.collected = 0;
  return true;
}

// More writes may be on their way, and count against the same credit. So only that of the collected ones comes back.
bool Outflow::GiveBack(Association& association) {
  if (!HasRoom(association)) return false;
  std::atomic<int32_t>& credit = context_.commons.SlotOf(association.id).credit;
  const int32_t spent = std::max(CreditWithin(SendBufferOf(association)) - credit, 0);
  credit += std::min(std::exchange(association.dues.collected, 0), spent);
  return true;
}

int Outflow::MakeRoom(Socket& socket, sctp_assoc_t id, uint16_t stream) {
  if (!socket.plugged) Drain(socket);
  std::vector<AssociationRef> meant;
  if (const auto one = socket.associations.find(id); one != socket.associations.end()) meant.push_back(one->second);
  if (id == 0) {
    for (const auto& [each_id, each] : socket.associations) meant.push_back(each);
  }
  const auto lacks_stream = [&](const AssociationRef& each) {
    return !each->down && stream >= each->up.outbound_streams;
  };
  if (id == 0 && std::ranges::any_of(meant, lacks_stream)) return EINVAL;
  const auto needs_commit = [&](const AssociationRef& each) {
    return each->is_up() && each->dues.charge >= (context_.uplink->is_reserve_spent() ? 1 : MostUncommitted(*each));
  };
  if (context_.uplink && std::ranges::any_of(meant, needs_commit)) context_.commits.CommitNow();
  for (const AssociationRef& each : meant) {
    if (each->socket && !Grant(*each)) Congest(socket, *each);
  }
  return 0;
}

void Outflow::Congest(Socket& socket, Association& association) {
  association.dues.congested = true;
  socket.slot.full = true;
  context_.sockets.backed_up.insert(&socket);
}

void Outflow::ReleaseFull() {
  absl::erase_if(context_.sockets.backed_up, [&](Socket* socket) {
    bool is_full = false;
    for (const auto& [id, association] : socket->associations) {
      bool& congested = association->dues.congested;
      congested = congested && !Grant(*association);
      is_full |= congested;
    }
    if (is_full) return false;
    socket->slot.full = false;
    context_.sockets.readable.insert(socket);
    context_.commits.OnStir();
    return true;
  });
}

}  // namespace hitless::exec
