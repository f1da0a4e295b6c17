#include "mailbox/server.h"

#include <fmt/core.h>

#include <set>

#include "base/assert.h"
#include "base/overloaded.h"
#include "mailbox/commit_reports.h"
#include "mailbox/disputes.h"
#include "mailbox/fair_order.h"
#include "mailbox/inquiry.h"
#include "mailbox/inspection.h"
#include "mailbox/seat_planner.h"
#include "mailbox/vouchers.h"
#include "sctp/engine.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

using frame::Fault;
using frame::Refusal;

size_t TableChargeOf(const Store& store, const std::string& application) {
  const Table* const table = store.FindTable(application);
  return table != nullptr ? table->charge() : 0;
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

}  // namespace

// All that the server keeps only while it serves.
struct Server::Term {
  Server& server;
  Service service;
  Disputes disputes{service, server.log_};
  AsideDesk aside{service, server.config_, server.connections_, server.succession_, server.log_};
  Crashes crashes{service, server.config_, server.connections_, aside, server.log_};
  TablePreloads preloads{service, server.term_, server.connections_, server.outbox_};
  Ownerships ownerships{service, server.term_, server.config_, server.connections_, server.outbox_, server.succession_,
                        crashes, preloads,     server.log_,    server.counters_};
  SeatPlanner seats{service,  server.connections_, server.succession_, server.worker_timeout_, ownerships,
                    preloads, server.log_};
  std::map<std::string, MessageAge> ages;
  std::map<std::string, FairOrder> orders;
  Bookmarks bookmarks{service.recorder.index()};
};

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

std::optional<std::string> Server::HandOver(Instant now, const std::string& application) {
  return serving_ ? serving_->ownerships.HandOver(now, application) : "this node is not the primary";
}

AsideQueue* Server::AsideOf(const std::string& application) const {
  return serving_ ? serving_->aside.AsideOf(application) : nullptr;
}

Bookmarks& Server::bookmarks() const { return serving_->bookmarks; }

size_t Server::most_aside_bytes() const { return AsideDesk::MostAsideBytes(config_); }

bool Server::SetAside(const std::string& application, std::span<const AsideItem> items, InstanceId parked_by) {
  return serving_->aside.SetAside(application, items, parked_by);
}

RetainedReads* Server::RetainedOf(const std::string& application) {
  return serving_ ? serving_->aside.RetainedOf(application) : nullptr;
}

bool Server::saw_later_state() const { return serving_ && serving_->disputes.is_believed(); }

Epoch Server::later_lineage_began() const { return serving_ ? serving_->disputes.later_lineage_began() : Epoch{}; }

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
    const Position& position = serving_->service.store.Find(connection->application)->position();
    const Duration to_work_off = kPerMessage * (position.last - position.offered);
    longest = std::max(longest, std::min(connection->delay.At(connection->last_heard), to_work_off));
  }
  return longest;
}

void Server::OnClosed(ConnectionId id) {
  const auto closed = connections_.extract(id);
  if (!closed) return;
  if (serving_) serving_->crashes.NoteFailure(*closed.mapped());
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
  outbox_.SendNow(id, EncodeFrame(*refusal));
  outbox_.Close(id);
  const InstanceId instance = connection.instance;
  OnHungUp(now, id);
  // A library that breaks the protocol would do so again, so nobody waits for it.
  if (refusal->fault != Fault::kVersion) succession_.OnDeparted(instance);
}

bool Server::SayNothingNew(ConnectionId id, std::span<const ReadFrame> frames) const {
  const auto found = connections_.find(id);
  return found != connections_.end() && std::ranges::all_of(frames, [&was = *found->second](const ReadFrame& read) {
           const auto* const ping = std::get_if<frame::Ping>(std::get_if<frame::FromLibrary>(&read.content));
           return ping && !was.candidacy && ping->instance == was.instance && ping->occupation == was.occupation &&
                  ping->outlived == was.outlived;
         });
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
          [&](const frame::Hurry&) {
            if (attachment) serving_->service.recorder.Hurry();
            return Outcome();
          },
          [&](const frame::Yield&) {
            if (attachment) serving_->ownerships.Depose(connection, Ending::kAsked);
            return Outcome();
          },
          [&](const frame::Inquiry& inquiry) -> Outcome {
            if (inquiry.sends.size() > frame::kMaxInquiry || inquiry.relayed.size() > frame::kMaxRelayedInquiry)
              return Refusal{Fault::kMalformed, "an inquiry is too long"};
            if (serving_ && inquiry.term == term_) connection.inquiry = inquiry;
            return {};
          },
          [&](const frame::ReportCommits& commits) {
            connection.commits = commits;
            return Outcome();
          },
          [&](const frame::AskCommits& question) { return PassOnReport(connections_, connection, question, outbox_); },
          [&](const frame::ClaimSpool& claim) {
            connection.claim = claim;
            return Outcome();
          },
          [&](const frame::AskKept& question) {
            const auto* const position =
                serving_ ? &serving_->service.store.PositionOf(connection.application) : nullptr;
            return AskSpools(connection, WithClaims(connections_, position, connection, question));
          },
          [&](const frame::OpenSpool& open) { return AskSpools(connection, open); },
          [&](const frame::ReadSpool& read) { return AskSpools(connection, read); },
          [&](const frame::ReleaseSpool& release) { return AskSpools(connection, release); },
          [&](const frame::LineageEnded& ended) {
            if (!serving_ || ended.term != term_) return Outcome();
            connection.disputes = true;
            serving_->disputes.OnLineageEnded(connection.application, ended.successor, keys_, pair_);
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
      (serving_ && serving_->service.store.Find(hello.application)) || spools_.List(hello.application).waits;
  const bool is_known = authenticated || has_mailbox || config_.Applications().contains(hello.application);
  if (!is_known || AsideQueue::IsMailboxOfOne(hello.application)) {
    return Refusal{Fault::kApplication, "no listener, dial or permit names this application"};
  }
  connection.application = hello.application;
  if (hello.revision < frame::kOldestRevision) {
    old_libraries_[hello.application] = connection.last_heard;
    return Refusal{Fault::kVersion,
                   "the application's library, or its `hitless exec`, is older than 3.0.0; upgrade it"};
  }
  connection.greeted = true;
  connection.library = hello.library;
  connection.is_inside = hello.is_inside && config_.pools.contains(hello.application);
  absences_.OnHeard(connection.application);
  connection.greeted_at = connection.last_heard;
  Announce(connection);
  return std::nullopt;
}

std::optional<Refusal> Server::OnAttach(Connection& connection, const frame::Attach& attach) {
  if (attach.instance == InstanceId{}) return Refusal{Fault::kMalformed, "zero names no instance"};
  Ownerships::Detach(connection);
  Rename(connection, attach.worker != WorkerId{} ? attach.worker : attach.instance);
  if (!serving_ || attach.term != term_) return std::nullopt;  // A newer Role is on its way.

  const Position& position = serving_->service.store.PositionOf(connection.application);
  const Share share = position.HolderOf(attach.worker) == attach.instance ? position.ShareOf(attach.worker) : Share{};
  // A worker's requests are counted by its seat, which may be far behind the mailbox's count.
  const RequestNumber last_request = position.LastRequestOf(attach.worker, attach.instance, attach.generation);
  const bool ahead =
      attach.received > position.offered || attach.accepted > last_request || HasForgotten(position, attach);
  if (ahead) {
    connection.disputes = true;
    serving_->disputes.OnLaterState(connection.application, attach);
    // What other workers are offered would catch up with it, and it could then resume past deliveries that it never
    // had.
    if (share.is_workers() && !saw_later_state())
      serving_->seats.Regroup(connection.application, position.workers(), Ending::kAsked);
  } else {
    serving_->seats.OnAttach(connection, attach);
  }
  return std::nullopt;
}

std::optional<Refusal> Server::Answer(const Connection& connection, const frame::Inspect& inspect) {
  if (outbox_.Backlog(connection.id) > 4 * frame::kMaxCredit) return Refusal{Fault::kOverrun, "it reads no answers"};
  outbox_.SendNow(connection.id, EncodeFrame(Inspect(serving_->service, connection.application, inspect)));
  return std::nullopt;
}

std::optional<Refusal> Server::AskSpools(Connection& connection, const frame::SpoolRequest& request) {
  if (outbox_.Backlog(connection.id) > 4 * frame::kMaxCredit) return Refusal{Fault::kOverrun, "it reads no answers"};
  if (++connection.spool_requests > frame::kMaxSpoolRequests)
    return Refusal{Fault::kOverrun, "too many requests for spools"};
  spools_.Ask(connection.id, connection.application, request);
  return std::nullopt;
}

// Workers divide what is free, so that together they keep to the limit.
std::optional<uint64_t> Server::TableRoomOf(const std::string& application) const {
  if (!serving_) return std::nullopt;
  const size_t limit = config_.TableMemoryOf(application);
  const size_t room = limit - std::min(limit, TableChargeOf(serving_->service.store, application));
  return room / std::max<size_t>(serving_->service.store.PositionOf(application).seats.size(), 1);
}

// The library keeps to what the last Role said, but that may no longer hold. It would repeat a refused commit for ever.
// A deposition drops the commit instead, and the library then knows better.
std::optional<Refusal> Server::OnRelayCommit(Connection& connection, const frame::RelayCommit& commit,
                                             const Requests::Sends& sends) {
  if (!connection.attachment) return std::nullopt;
  const ChangesMeasured changes(commit.changes);
  if (!changes.are_sound || changes.count > kMaxChangesInCommit)
    return Refusal{Fault::kMalformed, "a commit's changes are cut short, too large or too many"};
  const size_t charge = TableChargeOf(serving_->service.store, connection.application) + changes.charge;
  const bool fits = changes.charge == 0 || charge <= 2 * config_.TableMemoryOf(connection.application);
  const bool is_repeat = commit.first <= connection.attachment->last_request();
  const Table* const table = serving_->service.store.FindTable(connection.application);
  const bool is_stale = commit.based_on && table != nullptr &&
                        table->WouldUndo(commit.changes, *commit.based_on, connection.attachment->share().seat);
  if (is_repeat || (fits && !is_stale))
    return connection.attachment->requests().Execute(commit, sends,
                                                     serving_->preloads.AreUnderWay(connection.application));
  serving_->ownerships.Depose(connection, Ending::kAsked);
  Announce(connection);
  return std::nullopt;
}

// Any instance may ask, since one that has the last copy of a message may have lost its place with the state.
std::optional<Refusal> Server::OnSetAside(const Connection& connection, const frame::SetAside& request) {
  const auto& [added, are_parked, withdrawn, retention, parked_in] = request.change;
  if (std::max(added.size(), withdrawn.size()) > AsideChange::kMostItems ||
      parked_in.size() > AsideChange::kMostLineages || retention.block.size() > 2 * sctp::kMaxMessageSize ||
      !std::ranges::all_of(added, &AsideItem::IsSound)) {
    return Refusal{Fault::kMalformed, "too much is to be set aside at once"};
  }
  if (outbox_.Backlog(connection.id) > 4 * frame::kMaxCredit) {
    return Refusal{Fault::kOverrun, "it reads no answers"};
  }
  if (!serving_) return std::nullopt;
  const bool has_all = serving_->aside.Change(connection, request.change);
  outbox_.Send(connection.id, EncodeFrame(frame::SetAsideOutcome{request.number, has_all}));
  return std::nullopt;
}

// An instance may have the message already, so every ownership ends first.
std::optional<std::string> Server::Skip(const std::string& application, DeliveryNumber number, const std::string& name,
                                        int64_t time) {
  AsideQueue* const queue = AsideOf(application);
  std::optional<AsideQueue::Entry> waiting = queue ? queue->FindWaiting(number, name) : std::nullopt;
  if (!waiting) return fmt::format("{} no longer waits, or not among the oldest {}", name, frame::kMaxUncommitted);
  waiting->item.time = time;
  if (!SetAside(application, {&waiting->item, 1})) return "too many messages are set aside already";
  serving_->seats.Regroup(application, serving_->service.store.PositionOf(application).workers(), Ending::kAsked);
  queue->Skip(*std::move(waiting), most_aside_bytes());
  log_.Write(Severity::kWarning, "message_set_aside",
             fmt::format("The operator has set message {} of '{}' aside.", name, application));
  return std::nullopt;
}

// A library draws a new name once it has heard of its deposition.
void Server::Rename(Connection& connection, InstanceId instance) {
  const bool is_new = AsideQueue::TagOf(instance) != AsideQueue::TagOf(connection.instance);
  if (is_new && connection.instance != InstanceId{}) succession_.OnDeparted(connection.instance);
  connection.instance = instance;
}

void Server::OnSpoolAnswer(ConnectionId id, ByteView frame) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  --found->second->spool_requests;
  outbox_.SendNow(id, frame);
}

// Returns whether the next turn has more to do.
bool Server::ReviewDisputes() {
  if (!serving_ || serving_->disputes.empty()) return false;
  std::set<std::string> disputing;
  for (const auto& [id, connection] : connections_) {
    if (connection->disputes) disputing.insert(connection->application);
  }
  serving_->disputes.BelieveIfUnanimous(disputing, config_.Applications());
  return serving_->disputes.EndAssociations();
}

void Server::Serve(Instant now, Service service) {
  if (stepped_aside_from_ == service.lineage) stepped_aside_from_.reset();
  absences_.Inherit(service.store.finished());
  ChangeTerm(now, &service);
}

void Server::OnConfirmed(const std::string& application, std::span<const Confirmation> confirmations) {
  absl::InlinedVector<Attachment*, 16> by_seat(
      std::max<size_t>(serving_->service.store.PositionOf(application).seats.size(), 1));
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
  if (serving_) ChangeTerm(now, nullptr);
}

void Server::OnSteppedAside(const Lineage& lineage) {
  stepped_aside_from_ = lineage;
  AnnounceToAll();
}

void Server::ChangeTerm(Instant now, const Service* service) {
  ++term_;
  if (serving_) serving_->service.store.Watch(nullptr);
  serving_.reset(service ? new Term{*this, *service} : nullptr);
  if (service) service->store.Watch(std::bind_front(&Server::OnConfirmed, this));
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
  const SpoolListing spools = serving_ ? spools_.List(connection.application) : SpoolListing{};
  frame::Role role{.term = term_,
                   .serving = serving_ != nullptr,
                   .ping_interval = succession_.ping_interval(),
                   .stamp = std::max(asked_at_, connection.greeted_at),
                   .pair = pair_,
                   .endpoints = endpoints_,
                   .revision = frame::kRevision,
                   .spool = spools.offer,
                   .table_room = TableRoomOf(connection.application),
                   .stepped_aside_from = stepped_aside_from_,
                   .spool_waits = DescribeWait(spools.awaits),
                   .lacks_lease = lacks_lease_};
  if (serving_)
    std::tie(role.lineage, role.epoch, role.former) =
        std::tie(serving_->service.lineage, serving_->service.epoch, serving_->service.former);
  if (connection.attachment) {
    role.last_read = connection.attachment->last_request();
    role.request_window = connection.window.size();
    role.is_watching = connection.attachment->is_watched();
  }
  if (serving_ && !keys_.empty()) role.seal = SealOf(role.voucher(), keys_.front(), pair_);
  outbox_.SendNow(connection.id, EncodeFrame(role));
}

void Server::AskAll(Instant now) {
  asked_at_ = now;
  AnnounceToAll();
}

void Server::AnnounceToAll() {
  for (const auto& [id, connection] : connections_) Announce(*connection);
}

// So that a process that has not heard it gives the application as long for its restart.
void Server::RecordWhoHasFinished() {
  const Service& service = serving_->service;
  if (service.store.finished() == absences_.finished() || service.recorder.format() < FormatLevel::k3_1) return;
  std::set<std::string> finished = absences_.finished();
  for (const auto& [id, connection] : connections_) {
    if (connection->occupation == frame::Occupation::kAtWork) finished.erase(connection->application);
  }
  std::vector<std::string> changed;
  std::ranges::set_symmetric_difference(finished, service.store.finished(), std::back_inserter(changed));
  for (const std::string& application : changed)
    service.recorder.Record(Finished{application, finished.contains(application)});
}

Instant Server::Flush(Instant now) {
  if (serving_) RecordWhoHasFinished();
  if (serving_) serving_->service.engine.SetAbsences(now, absences_.absences());
  const bool lacked_lease = std::exchange(lacks_lease_, serving_ && !outbox_.has_lease());
  if (lacks_lease_ && !lacked_lease) AnnounceToAll();
  if (now >= looked_at_ + frame::kRoleInterval) {
    looked_at_ = now;
    for (const auto& [id, each] : connections_) each->window.Look(now, each->delay.At(each->last_heard));
    if (serving_) Look(now);
  }
  if (now >= asked_at_ + frame::kRoleInterval) {
    AskAll(now);
    if (serving_) FreeReplicatedCommits();
  }
  const bool more_to_end = ReviewDisputes();
  const Instant sweeps_at = serving_ ? KeepOrdersFair(now) : kNever;
  if (connections_.empty() && !more_to_end) return sweeps_at;
  Instant deadline = more_to_end ? now : std::min(sweeps_at, asked_at_ + frame::kRoleInterval);
  if (serving_) {
    for (const auto& [name, mailbox] : serving_->service.store.mailboxes()) {
      if (!mailbox.position().seats.empty())
        deadline = std::min(deadline, serving_->seats.ReviewWorkers(now, name, mailbox.position()));
    }
  }
  for (const auto& [id, connection] : connections_) {
    if (const auto inquiry = std::exchange(connection->inquiry, std::nullopt))
      connection->LineThrough(outbox_).Send(
          EncodeFrame(AnswerInquiry(serving_->service, connection->application, *inquiry)));
    if (connection->candidacy) deadline = std::min(deadline, serving_->seats.ConsiderCandidate(now, *connection));
    if (!connection->attachment) continue;
    connection->attachment->OfferAtMost(serving_->orders[connection->application].offers_ahead());
    deadline = std::min(deadline, connection->attachment->Flush(now));
  }
  return deadline;
}

void Server::Look(Instant now) {
  for (const auto& [name, mailbox] : serving_->service.store.mailboxes()) serving_->ages[name].Look(now, mailbox);
  unfinished_for_ = 0s;
  for (const auto& [id, each] : connections_) {
    constexpr Duration kSlowDelivery = 100ms;
    if (!each->attachment || !each->window.size()) continue;
    unfinished_for_ = std::max(
        {unfinished_for_, each->delay.At(each->last_heard), serving_->ages[each->application].age() - kSlowDelivery});
  }
  serving_->ownerships.ReplaceStuck(now);
  serving_->aside.SweepRetained(now);
  serving_->preloads.DropUnused(now);
}

// A WAL may have forgotten offering what it holds, so that keeps its places.
Instant Server::KeepOrdersFair(Instant now) {
  Instant deadline = kNever;
  for (const auto& [name, mailbox] : serving_->service.store.mailboxes()) {
    const DeliveryNumber fixed_through = serving_->ownerships.MaybeOfferedThrough(name);
    deadline = std::min(deadline,
                        serving_->orders[name].Step(now, serving_->service, name, fixed_through, serving_->bookmarks));
  }
  return deadline;
}

// Each commit frees what earlier ones have left. If none follows soon, an empty one does that.
void Server::FreeReplicatedCommits() {
  const auto is_empty = [](const Store::Consumed& commit) { return commit.deliveries.empty(); };
  if (serving_->service.recorder.unreplicated_commits() > 0 ||
      std::ranges::all_of(serving_->service.store.consumed(), is_empty))
    return;
  serving_->service.recorder.Record(Committed{.application = serving_->service.store.mailboxes().begin()->first});
}

bool Server::Deliver() {
  bool more = false;
  for (const auto& [id, connection] : connections_)
    more |= connection->attachment && serving_->crashes.DeliverTo(*connection);
  return more;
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
  if (serving_) {
    for (const auto& [name, mailbox] : serving_->service.store.mailboxes()) {
      if (RetainedReads::IsMailboxOfOne(name)) continue;
      if (AsideQueue::IsMailboxOfOne(name)) {
        const std::string application = name.substr(0, name.size() - AsideQueue::kSuffix.size());
        by_name[application].set_aside = AsideOf(application)->size();
        continue;
      }
      ApplicationStatus& status = by_name[name];
      status.uncommitted = mailbox.size() + mailbox.aside().size();
      status.not_yet_offered = mailbox.position().last - mailbox.position().offered;
      if (const auto age = serving_->ages.find(name); age != serving_->ages.end())
        status.oldest_unconsumed = age->second.age();
      status.checkpoint_size = mailbox.position().checkpoint.size();
      if (const Table* const table = serving_->service.store.FindTable(name))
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
