#include "mailbox/server.h"

#include <fmt/core.h>

#include <set>

#include "base/overloaded.h"
#include "mailbox/connection.h"
#include "mailbox/inspection.h"
#include "mailbox/vouchers.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

using frame::Fault;
using frame::Refusal;

Bytes Encode(const auto& frame) {
  Bytes bytes;
  AppendRecord(bytes, frame);
  return bytes;
}

// No name owns a mailbox twice, and generations only grow.
bool HasForgotten(const Position& position, const frame::Attach& attach) {
  return position.generation < attach.generation ||
         (position.generation == attach.generation && position.owner == attach.predecessor);
}

// They neither look at what has been consumed, nor end an attachment. OnCommit decides for itself.
bool MayPassUnfinishedCommits(const frame::FromLibrary& frame) {
  return std::holds_alternative<frame::Commit>(frame) || std::holds_alternative<frame::Send>(frame) ||
         std::holds_alternative<frame::Credit>(frame) || std::holds_alternative<frame::Ping>(frame);
}

void Detach(Connection& connection) {
  if (connection.attachment) connection.attachment->requests().Settle();
  connection.attachment.reset();
  connection.candidacy.reset();
}

}  // namespace

Server::Server(const sctp::Config& config, Outbox& outbox, Spools& spools, EventLog& log, Counters& counters,
               Duration ping_interval, std::string pair)
    : config_(config),
      pair_(std::move(pair)),
      outbox_(outbox),
      spools_(spools),
      log_(log),
      counters_(counters),
      succession_(ping_interval) {}

Server::~Server() = default;

void Server::OnOpened(ConnectionId id, std::string application) {
  auto& connection = connections_[id] = std::make_unique<Connection>();
  connection->id = id;
  connection->application = std::move(application);
}

void Server::OnClosed(ConnectionId id) {
  FinishCommits();
  if (const auto closed = connections_.extract(id)) succession_.OnDeparted(closed.mapped()->instance);
}

void Server::OnBytes(Instant now, ConnectionId id, ByteView bytes) {
  std::vector<ReadFrame> frames = Read(id, bytes);
  OnFrames(now, id, bytes.size(), frames);
}

std::vector<ReadFrame> Server::Read(ConnectionId id, ByteView bytes) {
  std::vector<ReadFrame> frames;
  if (const auto found = connections_.find(id); found != connections_.end()) found->second->reader.Read(bytes, frames);
  return frames;
}

void Server::OnFrames(Instant now, ConnectionId id, size_t bytes, std::span<ReadFrame> frames) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = *found->second;
  if (now > connection.last_heard) connection.heard_before = std::exchange(connection.last_heard, now);

  std::optional<Refusal> refusal;
  connection.window.OnRead(bytes);
  for (ReadFrame& read : frames) {
    if ((refusal = Handle(connection, read))) break;
  }
  if (connection.attachment) connection.attachment->requests().Settle();
  if (!refusal) return;

  ++counters_.refusals;
  log_.Write(Severity::kWarning, "application_refused",
             fmt::format("Refused a connection of application '{}': {}.", connection.application, refusal->reason));
  outbox_.SendNow(id, Encode(*refusal));
  outbox_.Close(id);
  OnClosed(id);
}

std::optional<Refusal> Server::Handle(Connection& connection, ReadFrame& read) {
  const auto* const decoded = std::get_if<frame::FromLibrary>(&read.content);
  if (!decoded) return std::get<Refusal>(read.content);
  read.Prefetch();
  if (connection.greeted == std::holds_alternative<frame::Hello>(*decoded)) {
    return Refusal{Fault::kMalformed, "Hello must be the first frame, and only the first"};
  }
  if (!MayPassUnfinishedCommits(*decoded)) FinishCommits();
  // The library does not wait for the answer to Attach, so what follows one that failed is dropped, not refused.
  using Outcome = std::optional<Refusal>;
  std::optional<Attachment>& attachment = connection.attachment;
  return std::visit(
      Overloaded{[&](const frame::Hello& hello) { return Greet(connection, hello); },
                 [&](const frame::Attach& attach) { return OnAttach(connection, attach); },
                 [&](const frame::Ping& ping) {
                   if (!attachment && !connection.candidacy) connection.instance = ping.instance;
                   connection.delay.OnStamp(connection.last_heard, ping.sent_at);
                   OnEcho(connection, ping);
                   return connection.revision == 0 ? TellOfUnreadableSpool(connection) : Outcome();
                 },
                 [&](const frame::Credit& credit) {
                   if (attachment) attachment->OnCredit(credit.bytes);
                   return Outcome();
                 },
                 [&](const frame::Verify& verify) {
                   if (attachment) attachment->OnVerify(verify);
                   return Outcome();
                 },
                 [&](const frame::Inspect& inspect) { return attachment ? Answer(connection, inspect) : Outcome(); },
                 [&](const frame::SetAside& request) { return OnSetAside(connection, request); },
                 [&](const frame::Commit& commit) {
                   return attachment ? OnCommit(attachment->requests(), commit, read) : Outcome();
                 },
                 [&](const frame::RelayCommit& commit) { return OnRelayCommit(connection, commit, read.payloads); },
                 [&](const frame::Yield&) {
                   if (attachment) Depose(connection);
                   return Outcome();
                 },
                 [&](const frame::Inquiry& inquiry) -> Outcome {
                   if (inquiry.sends.size() > frame::kMaxInquiry || inquiry.relayed.size() > frame::kMaxRelayedInquiry)
                     return Refusal{Fault::kMalformed, "an inquiry is too long"};
                   if (service_ && inquiry.term == term_) connection.inquiry = inquiry;
                   return {};
                 },
                 [&](const frame::OpenSpool& open) { return AskSpools(connection, open); },
                 [&](const frame::ReadSpool& read) { return AskSpools(connection, read); },
                 [&](const frame::ReleaseSpool& release) { return AskSpools(connection, release); },
                 [&](const frame::LineageEnded& ended) {
                   if (service_ && ended.term == term_) OnLineageEnded(connection, ended);
                   return Outcome();
                 },
                 [&](const auto& request) {
                   return attachment ? attachment->requests().Execute(request, read.payloads) : Outcome();
                 }},
      *decoded);
}

void Server::OnEcho(const Connection& connection, const frame::Ping& ping) {
  if (ping.echo && *ping.echo <= connection.last_heard) proven_at_ = std::max(proven_at_, *ping.echo);
}

std::optional<Refusal> Server::Greet(Connection& connection, const frame::Hello& hello) {
  if (hello.magic != frame::kMagic) return Refusal{Fault::kMalformed, "this is not the application protocol"};
  if (hello.version != frame::kVersion) {
    return Refusal{Fault::kVersion,
                   fmt::format("this gateway speaks version {}, not {}", frame::kVersion, hello.version)};
  }
  const bool authenticated = !connection.application.empty();
  if (authenticated && hello.application != connection.application) {
    return Refusal{Fault::kApplication, "the credential is that of another application"};
  }
  const bool has_mailbox =
      (service_ && service_->store.Find(hello.application)) || spools_.List(hello.application).waits;
  const bool is_known = authenticated || has_mailbox || ConfiguredApplications().contains(hello.application);
  if (!is_known || AsideQueue::IsMailboxOfOne(hello.application)) {
    return Refusal{Fault::kApplication, "no listener, dial or permit names this application"};
  }
  connection.application = hello.application;
  connection.greeted = true;
  connection.revision = hello.revision;
  connection.greeted_at = connection.last_heard;
  const uint32_t hash = Crc32c(AsBytes(hello.application));
  connection.application_bits = uint64_t{1} << hash % 32 | uint64_t{1} << (32 + hash / 32 % 32);
  Announce(connection);
  return std::nullopt;
}

std::optional<Refusal> Server::OnAttach(Connection& connection, const frame::Attach& attach) {
  if (attach.instance == InstanceId{}) return Refusal{Fault::kMalformed, "zero names no instance"};
  Detach(connection);
  connection.instance = attach.worker != WorkerId{} ? attach.worker : attach.instance;
  if (!service_ || attach.term != term_) return std::nullopt;  // A newer Role is on its way.

  const Position& position = service_->store.PositionOf(connection.application);
  const Share share = position.HolderOf(attach.worker) == attach.instance ? position.ShareOf(attach.worker) : Share{};
  // A worker's requests are counted by its seat, which may be far behind the mailbox's count.
  const RequestNumber last_request = position.LastRequestOf(attach.worker, attach.instance, attach.generation);
  const bool ahead =
      attach.received > position.offered || attach.accepted > last_request || HasForgotten(position, attach);
  if (ahead) {
    OnDispute(connection, "later state than this node holds", Proves(attach, connection.application));
    // What other workers are offered would catch up with it, and it could then resume past deliveries that it never
    // had.
    if (share.is_workers() && !saw_later_state_) Regroup(connection.application, position.workers());
  } else if (attach.worker != WorkerId{}) {
    OnWorkerAttach(connection, attach);
  } else if (position.owner == attach.instance) {
    Admit(connection, attach);
  } else if (attach.resuming) {
    Depose(connection);
  } else {
    connection.candidacy = attach;
  }
  return std::nullopt;
}

std::optional<Refusal> Server::Answer(const Connection& connection, const frame::Inspect& inspect) {
  if (outbox_.Backlog(connection.id) > 4 * frame::kMaxCredit) return Refusal{Fault::kOverrun, "it reads no answers"};
  outbox_.SendNow(connection.id, Encode(Inspect(*service_, connection.application, inspect)));
  return std::nullopt;
}

std::optional<Refusal> Server::AskSpools(Connection& connection, const frame::SpoolRequest& request) {
  if (++connection.spool_requests > frame::kMaxSpoolRequests)
    return Refusal{Fault::kOverrun, "too many requests for spools"};
  spools_.Ask(connection.id, connection.application, request);
  return std::nullopt;
}

// A library of revision 0 can be told nothing in words but by a refusal, after which it is away for a second. So each
// instance is told once, and by the primary only if there is no other node to do it.
std::optional<Refusal> Server::TellOfUnreadableSpool(const Connection& connection) {
  constexpr size_t kMostRemembered = 4096;
  const SpoolListing spools = spools_.List(connection.application);
  const bool tells = spools.waits && (!service_ || (connection.attachment && !spools.has_other_voice));
  if (!tells || connection.instance == InstanceId{} || told_of_spool_.size() == kMostRemembered ||
      !told_of_spool_.insert(connection.instance.value | kTriesInInstance).second) {
    return std::nullopt;
  }
  return Refusal{Fault::kVersion,
                 "a spool waits, which only a client library of version 2 can read; upgrade the library (live traffic "
                 "goes on)"};
}

void Server::OnSpoolAnswer(ConnectionId id, ByteView frame) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  --found->second->spool_requests;
  outbox_.SendNow(id, frame);
}

void Server::Depose(Connection& connection, bool until_it_receives) {
  frame::Deposed deposed{.term = term_, .until_it_receives = until_it_receives};
  if (connection.attachment) deposed.last_request = connection.attachment->requests().last();
  Detach(connection);
  outbox_.Send(connection.id, Encode(deposed));
}

void Server::Serve(Instant now, Service service) {
  if (service_) service_->store.Watch(nullptr);
  service_.emplace(service);
  send_memory_ = SendMemory(service.associations.outbound_bytes());
  last_inherited_.clear();
  for (const auto& [name, mailbox] : service.store.mailboxes()) last_inherited_[name] = mailbox.position().last;
  service.store.Watch([this](const std::string& application, AssociationId id, RequestNumber through) {
    if (Connection* owner = FindAttached(application, id)) owner->attachment->OnConfirmed(id, through);
  });
  ChangeTerm(now);
}

void Server::Withdraw(Instant now) {
  if (!service_) return;
  service_->store.Watch(nullptr);
  service_.reset();
  ChangeTerm(now);
}

void Server::ChangeTerm(Instant now) {
  HITLESS_ASSERT(unfinished_commits_.empty());
  ++term_;
  disputers_.clear();
  regroupings_.clear();
  ages_.clear();
  orders_.clear();
  aside_queues_.clear();
  redeliveries_.clear();
  saw_later_state_ = is_relaying_barred_ = false;
  later_lineage_began_ = {};
  succession_.OnTermBegan(now);
  for (const auto& [id, connection] : connections_) {
    connection->attachment.reset();
    connection->candidacy.reset();
    connection->inquiry.reset();
    connection->disputes = false;
    Announce(*connection);
  }
}

void Server::Announce(const Connection& connection) {
  if (!connection.greeted) return;
  frame::Role role{.term = term_,
                   .serving = service_.has_value(),
                   .ping_interval = succession_.ping_interval(),
                   .stamp = std::max(asked_at_, connection.greeted_at),
                   .pair = pair_,
                   .endpoints = endpoints_,
                   .revision = frame::kRevision,
                   .spool = service_ ? spools_.List(connection.application).offer : std::nullopt,
                   .table_room = TableRoomOf(connection.application)};
  if (service_)
    std::tie(role.lineage, role.epoch, role.former) = std::tie(service_->lineage, service_->epoch, service_->former);
  if (connection.attachment) {
    role.last_read = connection.attachment->last_request();
    role.request_window = connection.window.size();
  }
  if (service_ && !keys_.empty()) role.seal = SealOf(role.voucher(), keys_.front(), pair_);
  outbox_.SendNow(connection.id, Encode(role));
}

void Server::AskAll(Instant now) {
  asked_at_ = now;
  AnnounceToAll();
}

void Server::AnnounceToAll() {
  for (const auto& [id, connection] : connections_) Announce(*connection);
}

Instant Server::Flush(Instant now) {
  FinishCommits();
  is_relaying_barred_ = service_ && !MayRelay();
  if (now >= looked_at_ + frame::kRoleInterval) {
    looked_at_ = now;
    for (const auto& [id, each] : connections_) each->window.Look(now, each->delay.At(each->last_heard));
    if (service_) WatchConsumption(now);
  }
  if (now >= asked_at_ + frame::kRoleInterval) {
    AskAll(now);
    if (service_) FreeReplicatedCommits();
  }
  if (!disputers_.empty() && DoAllDispute()) saw_later_state_ = true;
  const bool more_to_end = !saw_later_state_ && EndDisputersAssociations();
  const Instant sweeps_at = service_ ? KeepOrdersFair(now) : kNever;
  if (connections_.empty() && !more_to_end) return sweeps_at;
  Instant deadline = more_to_end ? now : std::min(sweeps_at, asked_at_ + frame::kRoleInterval);
  if (service_) {
    for (const auto& [name, mailbox] : service_->store.mailboxes()) {
      if (!mailbox.position().seats.empty())
        deadline = std::min(deadline, ReviewWorkers(now, name, mailbox.position()));
    }
  }
  for (const auto& [id, connection] : connections_) {
    if (connection->inquiry) AnswerInquiry(*connection);
    if (connection->candidacy) deadline = std::min(deadline, ConsiderCandidate(now, *connection));
    if (!connection->attachment) continue;
    connection->attachment->OfferAtMost(orders_[connection->application].offers_ahead());
    deadline = std::min(deadline, connection->attachment->Flush(now));
  }
  return deadline;
}

// Once an association has ended, each of its sends that was not confirmed is a notice in the mailbox. So is each
// that was accepted after the last which a living one has queued.
void Server::AnswerInquiry(Connection& connection) {
  const Mailbox* const mailbox = service_->store.Find(connection.application);
  frame::Settled settled{term_, service_->associations.first_since_wal().value};
  for (const auto& [id, through] : connection.inquiry->sends) {
    const auto sending = service_->associations.SendingOf(id);
    const RequestNumber without_notice = mailbox ? mailbox->BeforeFailedSendsOf(id, through) : through;
    if (sending && sending->application == connection.application) {
      settled.sends.push_back({id, std::min(through, sending->last_confirmed)});
      if (without_notice > sending->last_queued) settled.refused.push_back({id, sending->last_queued, without_notice});
    } else {
      settled.sends.push_back({id, without_notice});
    }
  }
  for (const AssociationId id : connection.inquiry->relayed)
    settled.relayed.push_back(DescribeQueue(connection.application, id));
  connection.inquiry.reset();
  outbox_.Send(connection.id, Encode(settled));
}

// A WAL may have forgotten offering what it holds, so that keeps its places.
Instant Server::KeepOrdersFair(Instant now) {
  Instant deadline = kNever;
  for (const auto& [name, mailbox] : service_->store.mailboxes()) {
    const DeliveryNumber fixed_through = service_->from_wal ? last_inherited_[name] : DeliveryNumber{};
    deadline = std::min(deadline, orders_[name].Step(now, *service_, name, fixed_through));
  }
  return deadline;
}

// Each commit frees what earlier ones have left. If none follows soon, an empty one does that.
void Server::FreeReplicatedCommits() {
  const auto is_empty = [](const Store::Consumed& commit) { return commit.deliveries.empty(); };
  if (service_->recorder.unreplicated_commits() > 0 || std::ranges::all_of(service_->store.consumed(), is_empty))
    return;
  service_->recorder.Record(Committed{.application = service_->store.mailboxes().begin()->first});
}

bool Server::Deliver() {
  bool more = false;
  for (const auto& [id, connection] : connections_) more |= connection->attachment && DeliverTo(*connection);
  return more;
}

std::set<std::string> Server::ConfiguredApplications() const {
  std::set<std::string> names;
  for (const sctp::Listener& listener : config_.listeners) names.insert(listener.application);
  for (const sctp::Dial& dial : config_.dials) names.insert(dial.application);
  for (const sctp::Permit& permit : config_.permits) names.insert(permit.application);
  return names;
}

Connection* Server::FindAttached(std::string_view application, AssociationId association) const {
  for (const auto& [id, connection] : connections_) {
    if (connection->attachment && connection->attachment->share().Has(association) &&
        connection->application == application) {
      return connection.get();
    }
  }
  return nullptr;
}

}  // namespace hitless::mailbox
