#include "mailbox/server.h"

#include <fmt/core.h>

#include <set>

#include "base/assert.h"
#include "base/overloaded.h"
#include "mailbox/commit_reports.h"
#include "mailbox/connection.h"
#include "mailbox/inspection.h"
#include "mailbox/vouchers.h"
#include "sctp/engine.h"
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

std::string DescribeWait(const std::vector<std::string>& machines) {
  std::string text;
  for (const std::string& machine : machines) {
    text += fmt::format(
        "{1}A spool waits for machine {0}, which may have a later copy. If that is lost for good, run `hitless spool "
        "give-up {0}`.",
        machine, text.empty() ? "" : " ");
  }
  return text;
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

Duration Server::DeliveriesWait() const {
  constexpr Duration kPerMessage = 2us;
  Duration longest{};
  for (const auto& [id, connection] : connections_) {
    if (!connection->attachment) continue;
    const Position& position = service_->store.Find(connection->application)->position();
    const Duration to_work_off = kPerMessage * (position.last - position.offered);
    longest = std::max(longest, std::min(connection->delay.At(connection->last_heard), to_work_off));
  }
  return longest;
}

void Server::OnClosed(ConnectionId id) {
  const auto closed = connections_.extract(id);
  if (!closed) return;
  NoteFailure(*closed.mapped());
  succession_.OnDeparted(closed.mapped()->instance);
}

void Server::OnHungUp(Instant now, ConnectionId id) {
  if (const auto closed = connections_.extract(id)) succession_.OnHungUp(now, closed.mapped()->instance);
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
    if ((refusal = HandleOrFail(connection, read))) break;
  }
  if (connection.attachment) connection.attachment->requests().Settle();
  if (!refusal) return;

  ++counters_.refusals;
  log_.Write(Severity::kWarning, "application_refused",
             fmt::format("Refused a connection of application '{}': {}.", connection.application, refusal->reason));
  outbox_.SendNow(id, Encode(*refusal));
  outbox_.Close(id);
  const InstanceId instance = connection.instance;
  OnHungUp(now, id);
  // A library that breaks the protocol would do so again, so nobody waits for it.
  if (refusal->fault != Fault::kVersion) succession_.OnDeparted(instance);
}

// The library repeats its requests to the survivor, so a crash that one can cause would take both machines. But a
// request that has been begun must be carried out whole, and only the end of the process can take it back.
std::optional<Refusal> Server::HandleOrFail(Connection& connection, ReadFrame& read) {
  const auto last_begun = [&] {
    return connection.attachment ? connection.attachment->last_request() : RequestNumber{};
  };
  const RequestNumber before = last_begun();
  try {
    const AssertionsThrow scope(config_.contains_faults);
    return Handle(connection, read);
  } catch (const BrokenInvariant& fault) {
    if (last_begun() != before) AssertionFailed(fault.what(), __FILE__, __LINE__);
    log_.Write(Severity::kAlarm, "engine_fault",
               fmt::format("A bug of the gateway's fails a request of '{}'. Please report it: {}",
                           connection.application, fault.what()));
    return Refusal{Fault::kMalformed, "the gateway has a bug"};
  }
}

std::optional<Refusal> Server::Handle(Connection& connection, ReadFrame& read) {
  const auto* const decoded = std::get_if<frame::FromLibrary>(&read.content);
  if (!decoded) return std::get<Refusal>(read.content);
  if (connection.greeted == std::holds_alternative<frame::Hello>(*decoded)) {
    return Refusal{Fault::kMalformed, "Hello must be the first frame, and only the first"};
  }
  // The library does not wait for the answer to Attach, so what follows one that failed is dropped, not refused.
  using Outcome = std::optional<Refusal>;
  std::optional<Attachment>& attachment = connection.attachment;
  return std::visit(
      Overloaded{
          [&](const frame::Hello& hello) { return Greet(connection, hello); },
          [&](const frame::Attach& attach) { return OnAttach(connection, attach); },
          [&](const frame::Ping& ping) {
            OnPing(connection, ping);
            return Outcome();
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
          [&](const frame::RelayCommit& commit) { return OnRelayCommit(connection, commit, read.sends); },
          [&](const frame::Yield&) {
            if (attachment) Depose(connection, Ending::kAsked);
            return Outcome();
          },
          [&](const frame::Inquiry& inquiry) -> Outcome {
            if (inquiry.sends.size() > frame::kMaxInquiry || inquiry.relayed.size() > frame::kMaxRelayedInquiry)
              return Refusal{Fault::kMalformed, "an inquiry is too long"};
            if (service_ && inquiry.term == term_) connection.inquiry = inquiry;
            return {};
          },
          [&](const frame::ReportCommits& commits) {
            connection.commits = commits;
            return Outcome();
          },
          [&](const frame::AskCommits& question) { return PassOnReport(connections_, connection, question, outbox_); },
          [&](const frame::AskKept& question) { return AskSpools(connection, question); },
          [&](const frame::OpenSpool& open) { return AskSpools(connection, open); },
          [&](const frame::ReadSpool& read) { return AskSpools(connection, read); },
          [&](const frame::ReleaseSpool& release) { return AskSpools(connection, release); },
          [&](const frame::LineageEnded& ended) {
            if (!disputes_ || ended.term != term_) return Outcome();
            connection.disputes = true;
            disputes_->OnLineageEnded(connection.application, ended.successor, keys_, pair_);
            return Outcome();
          },
          [&](const auto& request) {
            return attachment ? attachment->requests().Execute(request, read.sends) : Outcome();
          }},
      *decoded);
}

void Server::OnPing(Connection& connection, const frame::Ping& ping) {
  using enum frame::Occupation;
  if (!connection.attachment && !connection.candidacy) Rename(connection, ping.instance);
  connection.delay.OnStamp(connection.last_heard, ping.sent_at);
  absences_.OnHeard(connection.application);
  if (ping.has_finished.value_or(connection.occupation == kAtWork && ping.occupation == kAtRest)) {
    absences_.OnFinished(connection.application);
  } else if (ping.occupation == kAtWork) {
    absences_.OnAtWork(connection.application);
  }
  connection.OnPing(ping);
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
  const bool is_known = authenticated || has_mailbox || config_.Applications().contains(hello.application);
  if (!is_known || AsideQueue::IsMailboxOfOne(hello.application)) {
    return Refusal{Fault::kApplication, "no listener, dial or permit names this application"};
  }
  connection.application = hello.application;
  if (hello.revision < frame::kOldestRevision) {
    old_libraries_[hello.application] = connection.last_heard;
    return Refusal{Fault::kVersion,
                   "the application's library, or its `hitless exec`, is older than 2.0.1; upgrade it"};
  }
  connection.greeted = true;
  absences_.OnHeard(connection.application);
  connection.greeted_at = connection.last_heard;
  Announce(connection);
  return std::nullopt;
}

std::optional<Refusal> Server::OnAttach(Connection& connection, const frame::Attach& attach) {
  if (attach.instance == InstanceId{}) return Refusal{Fault::kMalformed, "zero names no instance"};
  Detach(connection);
  Rename(connection, attach.worker != WorkerId{} ? attach.worker : attach.instance);
  if (!service_ || attach.term != term_) return std::nullopt;  // A newer Role is on its way.

  const Position& position = service_->store.PositionOf(connection.application);
  const Share share = position.HolderOf(attach.worker) == attach.instance ? position.ShareOf(attach.worker) : Share{};
  // A worker's requests are counted by its seat, which may be far behind the mailbox's count.
  const RequestNumber last_request = position.LastRequestOf(attach.worker, attach.instance, attach.generation);
  const bool ahead =
      attach.received > position.offered || attach.accepted > last_request || HasForgotten(position, attach);
  if (ahead) {
    connection.disputes = true;
    disputes_->OnLaterState(connection.application, attach);
    // What other workers are offered would catch up with it, and it could then resume past deliveries that it never
    // had.
    if (share.is_workers() && !saw_later_state()) Regroup(connection.application, position.workers(), Ending::kAsked);
  } else if (attach.worker != WorkerId{}) {
    OnWorkerAttach(connection, attach);
  } else if (position.owner == attach.instance) {
    Admit(connection, attach);
  } else if (attach.resuming) {
    TellOfDeposition(connection, attach.instance);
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
  if (outbox_.Backlog(connection.id) > 4 * frame::kMaxCredit) return Refusal{Fault::kOverrun, "it reads no answers"};
  if (++connection.spool_requests > frame::kMaxSpoolRequests)
    return Refusal{Fault::kOverrun, "too many requests for spools"};
  spools_.Ask(connection.id, connection.application, request);
  return std::nullopt;
}

void Server::OnSpoolAnswer(ConnectionId id, ByteView frame) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  --found->second->spool_requests;
  outbox_.SendNow(id, frame);
}

// Returns whether the next turn has more to do.
bool Server::ReviewDisputes() {
  if (!disputes_ || disputes_->empty()) return false;
  std::set<std::string> disputing;
  for (const auto& [id, connection] : connections_) {
    if (connection->disputes) disputing.insert(connection->application);
  }
  disputes_->BelieveIfUnanimous(disputing, config_.Applications());
  return disputes_->EndAssociations();
}

Instant Server::ConsiderCandidate(Instant now, Connection& candidate) {
  const Position& position = service_->store.PositionOf(candidate.application);
  const bool is_worker = candidate.candidacy->worker != WorkerId{};
  const bool has_seat = position.ShareOf(candidate.candidacy->worker).is_workers();
  // While there are workers, ReviewWorkers seats the newcomers.
  if (!position.seats.empty() && (!has_seat || IsAskingWorkers(candidate.application))) return kNever;
  const InstanceId holder = position.HolderOf(candidate.candidacy->worker);
  if (IsEarlierTry(candidate.candidacy->instance, holder)) {  // It was held up on a connection that has been given up.
    candidate.candidacy.reset();
    return kNever;
  }
  // An incumbent goes first, because it knows what it has had of the earlier lineage's spool.
  const bool goes_first = position.owner == InstanceId{} && (candidate.candidacy->incumbent || position.generation > 0);
  // It may have become the owner by a bid on a connection that it had already given up.
  if (!IsEarlierTry(position.owner, candidate.instance) && position.owner != candidate.instance && !goes_first) {
    const OwnerSigns signs = SignsOf(candidate.application, position.owner);
    if (const Instant gone = succession_.GoneAt(signs); now < gone) return gone;
    if (!succession_.IsWitnessed(signs, candidate.heard_before)) return kNever;
  }
  is_worker ? AdmitWorker(candidate, *candidate.candidacy) : Admit(candidate, *candidate.candidacy);
  return candidate.attachment ? now : kNever;
}

OwnerSigns Server::SignsOf(const std::string& application, InstanceId owner) const {
  OwnerSigns signs{.owner = owner};
  for (const auto& [id, connection] : connections_) {
    if (owner == InstanceId{} || connection->instance != owner || connection->application != application) continue;
    signs.connected = true;
    signs.attached = signs.attached || connection->attachment;
    signs.last_heard = std::max(signs.last_heard, connection->last_heard);
  }
  return signs;
}

void Server::Admit(Connection& connection, frame::Attach attach) {
  const std::string& application = connection.application;
  if (Connection* previous = FindAttached(application); previous && previous->instance != attach.instance) {
    Depose(*previous, Ending::kFailed);
  } else if (previous) {
    // The same instance, on a connection that it has given up.
    outbox_.Close(previous->id);
    connections_.erase(ConnectionId(previous->id));
  }
  const InstanceId former_owner = service_->store.PositionOf(application).owner;
  if (former_owner != attach.instance) {
    BeforeOwnerChanges(application);
    service_->recorder.Record(Claimed{application, attach.instance});
    log_.Write(Severity::kInfo, "application_owner_changed",
               fmt::format("Instance {:016x} now owns the mailbox of '{}'.", attach.instance.value, application));
  }
  Begin(connection, attach, Share{}, former_owner != attach.instance ? std::optional(former_owner) : std::nullopt);
}

// A WAL may have forgotten what was offered to the last owner.
void Server::BeforeOwnerChanges(const std::string& application) {
  ++counters_.owner_changes;
  const Position& position = service_->store.PositionOf(application);
  const DeliveryNumber maybe_seen = std::max(service_->from_wal ? last_inherited_[application] : DeliveryNumber{},
                                             std::min(position.doubt.through, position.last));
  if (maybe_seen > position.offered) service_->recorder.Record(Offered{application, maybe_seen});
  CountCrashes(application);
}

void Server::Begin(Connection& connection, const frame::Attach& attach, Share share,
                   std::optional<InstanceId> predecessor) {
  ++counters_.attachments;
  send_memory_.Divide(config_.send_memory, service_->associations.outbound_bytes(),
                      std::max<size_t>(config_.Applications().size(), 1));
  connection.candidacy.reset();
  if (const auto counted = redeliveries_.find(connection.application); counted != redeliveries_.end())
    counted->second.OnReturned(connection.instance);
  connection.attachment.emplace(*service_, config_, connection.application, attach, share, predecessor, send_memory_,
                                Line{outbox_, connection.id}, counters_);
}

void Server::Depose(Connection& connection, Ending ending, bool until_it_receives) {
  if (ending == Ending::kFailed) NoteFailure(connection);
  connection.earlier_work = ending == Ending::kAsked ? connection.work() : std::nullopt;
  frame::Deposed deposed{.term = term_, .until_it_receives = until_it_receives};
  if (connection.attachment) deposed.last_request = connection.attachment->requests().last();
  Detach(connection);
  outbox_.Send(connection.id, Encode(deposed));
}

// It may have missed the acceptance of its last requests. Those must not come back as failed.
void Server::TellOfDeposition(Connection& connection, InstanceId instance) {
  connection.earlier_work = connection.work();
  const Position& position = service_->store.PositionOf(connection.application);
  outbox_.Send(connection.id, Encode(frame::Deposed{term_, position.LastRequestOfFormer(instance)}));
}

void Server::Serve(Instant now, Service service) {
  if (service_) service_->store.Watch(nullptr);
  service_.emplace(service);
  if (stepped_aside_from_ == service.lineage) stepped_aside_from_.reset();
  send_memory_ = SendMemory(service.associations.outbound_bytes());
  last_inherited_.clear();
  for (const auto& [name, mailbox] : service.store.mailboxes()) last_inherited_[name] = mailbox.position().last;
  service.store.Watch(std::bind_front(&Server::OnConfirmed, this));
  ChangeTerm(now);
}

void Server::OnConfirmed(const std::string& application, std::span<const Confirmation> confirmations) {
  absl::InlinedVector<Attachment*, 16> by_seat(
      std::max<size_t>(service_->store.PositionOf(application).seats.size(), 1));
  for (const auto& [id, connection] : connections_) {
    std::optional<Attachment>& attachment = connection->attachment;
    if (attachment && connection->application == application && attachment->share().seat < by_seat.size())
      by_seat[attachment->share().seat] = &*attachment;
  }
  for (const auto& [id, through] : confirmations) {
    if (Attachment* const owner = by_seat[id.value % by_seat.size()]) owner->OnConfirmed(id, through);
  }
}

void Server::Withdraw(Instant now) {
  if (!service_) return;
  service_->store.Watch(nullptr);
  service_.reset();
  ChangeTerm(now);
}

void Server::OnSteppedAside(const Lineage& lineage) {
  stepped_aside_from_ = lineage;
  AnnounceToAll();
}

void Server::ChangeTerm(Instant now) {
  ++term_;
  disputes_.reset();
  if (service_) disputes_.emplace(*service_, log_);
  regroupings_.clear();
  ages_.clear();
  orders_.clear();
  aside_queues_.clear();
  retained_reads_.clear();
  redeliveries_.clear();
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
  const SpoolListing spools = service_ ? spools_.List(connection.application) : SpoolListing{};
  frame::Role role{.term = term_,
                   .serving = service_.has_value(),
                   .ping_interval = succession_.ping_interval(),
                   .stamp = std::max(asked_at_, connection.greeted_at),
                   .pair = pair_,
                   .endpoints = endpoints_,
                   .revision = frame::kRevision,
                   .spool = spools.offer,
                   .table_room = TableRoomOf(connection.application),
                   .stepped_aside_from = stepped_aside_from_,
                   .spool_waits = DescribeWait(spools.awaits)};
  if (service_)
    std::tie(role.lineage, role.epoch, role.former) = std::tie(service_->lineage, service_->epoch, service_->former);
  if (connection.attachment) {
    role.last_read = connection.attachment->last_request();
    role.request_window = connection.window.size();
    role.is_watching = connection.attachment->is_watched();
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
  if (service_) service_->engine.SetAbsences(now, absences_.absences());
  if (now >= looked_at_ + frame::kRoleInterval) {
    looked_at_ = now;
    for (const auto& [id, each] : connections_) each->window.Look(now, each->delay.At(each->last_heard));
    if (service_) WatchConsumption(now);
    if (service_) SweepRetained(now);
  }
  if (now >= asked_at_ + frame::kRoleInterval) {
    AskAll(now);
    if (service_) FreeReplicatedCommits();
  }
  const bool more_to_end = ReviewDisputes();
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

Connection* Server::FindAttached(std::string_view application, AssociationId association) const {
  for (const auto& [id, connection] : connections_) {
    if (connection->attachment && connection->attachment->share().Has(association) &&
        connection->application == application) {
      return connection.get();
    }
  }
  return nullptr;
}

// An application does not count while an instance of it is refused for its version, though others are heard. So the
// pair is not protected beside a mate that still serves that instance, and a rolling upgrade stops at the first
// machine.
std::set<std::string> Server::NamesHeardSince(Instant since) const {
  std::set<std::string> names;
  for (const auto& [id, connection] : connections_) {
    if (connection->greeted && connection->last_heard >= since) names.insert(connection->application);
  }
  constexpr Duration kRefusedOneReturnsWithin = 3s;
  for (const auto& [name, refused_at] : old_libraries_) {
    if (refused_at + kRefusedOneReturnsWithin >= since) names.erase(name);
  }
  return names;
}

void Server::CountAbsences(std::set<std::string> unheard, Duration step) {
  std::erase_if(unheard, AsideQueue::IsMailboxOfOne);
  std::erase_if(unheard, RetainedReads::IsMailboxOfOne);
  absences_.Count(unheard, step);
}

std::vector<ApplicationStatus> Server::Describe() const {
  std::map<std::string, ApplicationStatus> by_name;
  for (const std::string& name : config_.Applications()) by_name[name] = {};
  for (const auto& [id, connection] : connections_) {
    if (!connection->greeted) continue;
    ApplicationStatus& status = by_name[connection->application];
    ++status.connections;
    status.attached = status.attached || connection->attachment;
    status.candidates += connection->candidacy ? 1 : 0;
  }
  if (service_) {
    for (const auto& [name, mailbox] : service_->store.mailboxes()) {
      if (RetainedReads::IsMailboxOfOne(name)) continue;
      if (AsideQueue::IsMailboxOfOne(name)) {
        const std::string application = name.substr(0, name.size() - AsideQueue::kSuffix.size());
        by_name[application].set_aside = AsideOf(application)->size();
        continue;
      }
      ApplicationStatus& status = by_name[name];
      status.uncommitted = mailbox.size() + mailbox.aside().size();
      status.not_yet_offered = mailbox.position().last - mailbox.position().offered;
      if (const auto age = ages_.find(name); age != ages_.end()) status.oldest_unconsumed = age->second.age();
      status.checkpoint_size = mailbox.position().checkpoint.size();
      if (const Table* const table = service_->store.FindTable(name))
        std::tie(status.table_entries, status.table_bytes) = std::pair(table->entries(), table->charge());
    }
  }
  std::vector<ApplicationStatus> statuses;
  for (auto& [name, status] : by_name) {
    status.name = name;
    statuses.push_back(std::move(status));
  }
  return statuses;
}

}  // namespace hitless::mailbox
