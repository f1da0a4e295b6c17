#include "host/streams/connections.h"

#include <fmt/format.h>

namespace hitless::host {
namespace {

constexpr size_t kMaxConnections = 768;  // One application may have half, which is well above its most workers.
// The protocols above have windows of their own. These stop only a reader that ignores them.
constexpr size_t kMaxLinkBacklog = 1024 * kMiB;
constexpr size_t kMaxApplicationBacklog = 64 * kMiB;

// In bytes a second, both ways together. The rated load is 20 MB/s on the link, and as much for the application.
constexpr double kLendAt = 40e6;
constexpr double kMoreThanPings = 50e3;
constexpr double kReclaimBelow = 0.75;        // of either
constexpr size_t kWorthLending = 192 * kKiB;  // a backlog being delivered, or a snapshot
constexpr size_t kMostWrittenInTurn = 2 * kMiB;

Urgency UrgencyOf(Party party) { return party == Party::kMate ? Urgency::kControl : Urgency::kLoad; }

}  // namespace

Connections::Connections(unsigned io_threads, EventLoop& loop, EventLog& log, Observer& observer,
                         StreamThread::SpareWork spare_work)
    : loop_(loop),
      log_(log),
      observer_(observer),
      acceptor_(
          log, [this](Acceptor::Arrival arrival) { loop_.Post([this, arrival] { Adopt(arrival); }); },
          [this](auto credentials) { loop_.Post([this, credentials] { OnCredentials(credentials); }); }) {
  if (io_threads > 1) link_.thread = applications_.thread = &threads_.emplace_back(std::move(spare_work));
  if (io_threads > 3) applications_.thread = &threads_.emplace_back(nullptr, "clients");
}

bool Connections::WriterHangs(Instant now) {
  return std::ranges::count_if(threads_, [&](StreamThread& thread) { return thread.Hangs(now); }) > 0;
}

void Connections::Count(Connection& connection, size_t bytes) {
  connection.throughput.Add(bytes);
  GroupOf(connection.party).throughput.Add(bytes);
}

ConnectionId Connections::OpenLink(pair::Network network) {
  last_id_ = last_id_.next();
  connections_[last_id_].party = Party::kMate;
  acceptor_.Dial(last_id_, network);
  return last_id_;
}

void Connections::Send(ConnectionId id, ByteView bytes) {
  if (Stream* const stream = PrepareSend(id, bytes.size())) stream->Send(bytes);
}

void Connections::Send(ConnectionId id, const SharedBytes& bytes) {
  if (Stream* const stream = PrepareSend(id, bytes.size())) stream->Send(bytes);
}

void Connections::Send(ConnectionId id, std::unique_ptr<DeferredBytes> bytes) {
  if (Stream* const stream = PrepareSend(id, bytes->size())) stream->Send(std::move(bytes));
}

void Connections::FinishDeferred() {
  for (const auto& [id, connection] : connections_) {
    if (connection.stream) connection.stream->FinishDeferred();
  }
}

Stream* Connections::PrepareSend(ConnectionId id, size_t size) {
  Connection* connection = FindOpen(id);
  if (!connection) return nullptr;
  const size_t limit = connection->party == Party::kMate ? kMaxLinkBacklog : kMaxApplicationBacklog;
  if (connection->stream->backlog() + size > limit) {
    log_.Write(Severity::kWarning, "connection_overflowed",
               fmt::format("Closed a connection that had left {} MiB unread.", limit / kMiB));
    connection->overflowed = true;
    loop_.Post([this, id] { Drop(id, &Observer::OnHungUp); });
    return nullptr;
  }
  Count(*connection, size);
  ListForFlush(id, *connection);
  return connection->stream.get();
}

size_t Connections::Backlog(ConnectionId id) {
  const Connection* connection = FindOpen(id);
  return connection ? connection->stream->backlog() : 0;
}

transport::Quality Connections::Measure(ConnectionId id) {
  const Connection* connection = FindOpen(id);
  return connection ? connection->stream->quality() : transport::Quality{};
}

void Connections::Close(ConnectionId id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  found->second.closed = true;
  ListForFlush(id, found->second);
}

Instant Connections::Flush(Party party) {
  Instant deadline = kNever;
  std::erase_if(unflushed_, [&](ConnectionId id) {
    const auto found = connections_.find(id);
    if (found == connections_.end()) return true;
    Connection& connection = found->second;
    if (connection.party != party) return false;
    connection.listed = false;
    if (connection.stream) deadline = std::min(deadline, Tend(id, connection));
    if (connection.stream && connection.stream->has_remainder())
      deadline = std::min(deadline, TendRemainder(id, connection));
    if (!connection.closed) return !connection.listed;
    connections_.erase(found);
    return true;
  });
  if (Group& group = GroupOf(party); std::exchange(group.has_news, false)) group.thread->Wake();
  return deadline;
}

// An overloaded loop reads few requests, and can least afford to decrypt them.
bool Connections::IsWorthLending(Connection& connection) {
  Group& group = GroupOf(connection.party);
  if (!group.thread || !uses_thread_) return false;
  const Stream& stream = *connection.stream;
  const Instant now = Now();
  const double bar = stream.lent() ? kReclaimBelow : 1;
  const bool group_is_busy = group.throughput.BytesPerSecond(now) >= bar * kLendAt || loop_is_busy_;
  return (connection.throughput.BytesPerSecond(now) >= bar * kMoreThanPings && group_is_busy) ||
         stream.backlog() >= (stream.lent() ? 1 : kWorthLending);
}

// A lent connection stays listed, so that it is taken back once it is quiet.
Instant Connections::Tend(ConnectionId id, Connection& connection) {
  Stream& stream = *connection.stream;
  stream.ReleaseDeferred();
  const bool is_worth_lending = IsWorthLending(connection);
  if (is_worth_lending && !stream.lent()) Lend(id, connection);
  if (!stream.lent()) {
    if (!connection.watch) WatchCarrier(id, connection);
    return Write(connection);
  }
  if (!is_worth_lending) stream.Reclaim();
  GroupOf(connection.party).has_news |= stream.PollNews() || connection.closed;
  connection.listed = true;
  return kNever;
}

Instant Connections::TendRemainder(ConnectionId id, Connection& connection) {
  connection.listed = true;
  const Instant due = connection.read_at + node::Pace::kNowAndThen;
  if (!observer_.WantsRequests() && Now() < due) return due;
  Recall(id, connection);
  return kNever;
}

Instant Connections::Write(Connection& connection) {
  Stream& stream = *connection.stream;
  const bool took_all = stream.Write(kMostWrittenInTurn);
  const bool has_more = stream.backlog() > 0;
  // It stays listed while it has a backlog, since the loop may not be heeding its watch.
  connection.listed = has_more || stream.carrier().needs_tending();
  if (stream.carrier().needs_tending()) return has_more && took_all ? kLongAgo : stream.carrier().deadline();
  connection.watch->WantWritable(has_more);
  return kNever;
}

void Connections::Lend(ConnectionId id, Connection& connection) {
  if (!connection.stream->Lend()) return;
  connection.watch.reset();
  connection.lifeline_watch.reset();
  if (!connection.bell_watch) {
    connection.bell_watch.emplace(loop_, connection.stream->bell(), UrgencyOf(connection.party),
                                  [this, id] { OnReady(id); });
  }
  GroupOf(connection.party).thread->Take(connection.stream, /*urgent=*/connection.party == Party::kMate);
}

void Connections::WatchCarrier(ConnectionId id, Connection& connection) {
  Carrier& carrier = connection.stream->carrier();
  connection.watch.emplace(loop_, carrier.descriptor(), UrgencyOf(connection.party), [this, id] { OnReady(id); });
  if (const std::optional<int> lifeline = carrier.lifeline()) {
    connection.lifeline_watch.emplace(loop_, *lifeline, Urgency::kControl, [this, id, &carrier] {
      carrier.OnLifelineReadable();
      OnReady(id);
    });
  }
  if (carrier.holds_unread()) Recall(id, connection);
}

Duration Connections::Behind(Party party, Instant now) const {
  const StreamThread* const thread = (party == Party::kMate ? link_ : applications_).thread;
  Duration longest{};
  for (const auto& [id, connection] : connections_) {
    if (connection.party != party) continue;
    longest = std::max(longest, connection.queue_delay.wait(now));
    if (connection.stream && connection.stream->lent()) longest = std::max(longest, thread->Lateness(now));
  }
  return longest;
}

void Connections::Adopt(Acceptor::Arrival arrival) {
  if (arrival.dialled) {
    const auto found = connections_.find(*arrival.dialled);
    if (found == connections_.end() || found->second.closed) return;
    if (!arrival.stream) return Drop(*arrival.dialled);
  } else if (const auto why = arrival.party == Party::kApplication ? WhyRefuse(arrival) : std::nullopt) {
    // One whose credential has just been replaced should come again at once, with its new one.
    if (credentials_->Admits(arrival.identity, arrival.proof))
      TellRefusal(*arrival.stream, "the gateway has too many connections");
    return log_.Write(Severity::kWarning, "application_refused", fmt::format("Refused an application: {}.", *why));
  }
  const ConnectionId id = arrival.dialled ? *arrival.dialled : (last_id_ = last_id_.next());
  Connection& connection = connections_[id];
  connection.party = arrival.party;
  connection.identity = arrival.identity;
  connection.proof = std::move(arrival.proof);
  connection.stream = std::move(arrival.stream);
  WatchCarrier(id, connection);
  ListForFlush(id, connection);
  observer_.OnOpened(arrival.party, id, std::move(arrival.identity));
}

// Each may have as many connections as it leaves free. Local users who may be any application count one by one.
std::optional<std::string> Connections::WhyRefuse(const Acceptor::Arrival& application) const {
  if (!credentials_->Admits(application.identity, application.proof)) return "its credential has just been replaced";
  const size_t own = std::ranges::count_if(connections_, [&](const auto& entry) {
    const Connection& other = entry.second;
    return other.identity == application.identity && (!other.identity.empty() || other.proof == application.proof);
  });
  if (own + connections_.size() < kMaxConnections) return std::nullopt;
  return fmt::format("{} connections are open already, {} of them its own", connections_.size(), own);
}

void Connections::OnCredentials(std::shared_ptr<const Credentials> credentials) {
  credentials_ = std::move(credentials);
  std::vector<ConnectionId> revoked;
  for (const auto& [id, connection] : connections_) {
    if (connection.party == Party::kMate || credentials_->Admits(connection.identity, connection.proof)) continue;
    revoked.push_back(id);
    log_.Write(Severity::kWarning, "application_refused",
               fmt::format("Closed a connection of '{}', whose credential has been replaced.", connection.identity));
  }
  for (const ConnectionId id : revoked) Drop(id, &Observer::OnHungUp);
}

void Connections::OnReady(ConnectionId id) {
  for (size_t taken = 0; Connection* connection = FindOpen(id);) {
    Stream& stream = *connection->stream;
    const bool held_back = connection->party == Party::kApplication && !observer_.WantsRequests();
    if (held_back && Now() < connection->read_at + node::Pace::kNowAndThen) return;
    if (held_back) connection->read_at = Now();
    const size_t size = ReadOnce(id, *connection, held_back ? request_ration_ : SIZE_MAX);
    taken += size;
    Count(*connection, size);
    ListForFlush(id, *connection);
    if (stream.ended()) return Drop(id, stream.carrier().has_timed_out() ? &Observer::OnHungUp : &Observer::OnClosed);
    if (!stream.drained() && MayReadOn(connection->party)) continue;
    if (stream.holds_unread()) Recall(id, *connection);
    return connection->queue_delay.Note(Now(), taken, stream.Unread());
  }
}

size_t Connections::ReadOnce(ConnectionId id, Connection& connection, size_t most) {
  if (connection.stream->decodes_frames()) {
    const size_t size = connection.stream->ReadFrames(*scratch_, most, frames_);
    if (size > 0) observer_.OnFrames(id, size, frames_);
    frames_.clear();
    return size;
  }
  const ByteView bytes = connection.stream->Read(*scratch_, most);
  if (!bytes.empty()) observer_.OnBytes(connection.party, id, bytes);
  return bytes.size();
}

void Connections::Recall(ConnectionId id, Connection& connection) {
  if (std::exchange(connection.recalled, true)) return;
  loop_.Post([this, id] {
    if (Connection* recalled = FindOpen(id)) recalled->recalled = false;
    OnReady(id);
  });
}

bool Connections::MayReadOn(Party party) const {
  if (party == Party::kMate) return loop_.has_time(node::TurnShares::kLink);
  return !applications_yield_ && observer_.WantsRequests() && loop_.has_time(node::TurnShares::kRequests);
}

void Connections::Drop(ConnectionId id, void (Observer::*tell)(Party, ConnectionId)) {
  const auto dropped = connections_.extract(id);
  if (dropped && dropped.mapped().stream && dropped.mapped().stream->lent())
    GroupOf(dropped.mapped().party).has_news = true;
  if (dropped && !dropped.mapped().closed) (observer_.*tell)(dropped.mapped().party, id);
}

Connections::Connection* Connections::FindOpen(ConnectionId id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return nullptr;
  Connection& connection = found->second;
  return connection.stream && !connection.closed && !connection.overflowed ? &connection : nullptr;
}

void Connections::ListForFlush(ConnectionId id, Connection& connection) {
  if (!std::exchange(connection.listed, true)) unflushed_.push_back(id);
}

}  // namespace hitless::host
