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

constexpr Duration kPatienceOfLink = 0us;  // All output waits for its round trip.
constexpr Duration kPatienceOfApplication = 150us;
// TCP answers each read with an acknowledgement, and the loop takes requests only in rounds.
constexpr Duration kBetweenReadsOfApplication = 1ms;
constexpr Duration kReclaimAgainAfter = 100us;

Urgency UrgencyOf(Party party) { return party == Party::kMate ? Urgency::kControl : Urgency::kLoad; }

}  // namespace

Connections::Connections(Pool& pool, EventLoop& loop, EventLog& log, Observer& observer)
    : pool_(pool),
      loop_(loop),
      log_(log),
      observer_(observer),
      acceptor_(
          log, [this](Acceptor::Arrival arrival) { loop_.Post([this, arrival] { Adopt(arrival); }); },
          [this](auto credentials) { loop_.Post([this, credentials] { OnCredentials(credentials); }); }) {}

// The pool may not have come to what the loop said last, such as a hand-over.
Connections::Connection::~Connection() {
  if (!loan) return;
  loan.reset();
  stream->Write(kMostWrittenInTurn);
}

void Connections::Count(Connection& connection, size_t bytes) {
  connection.throughput.Add(bytes);
  ThroughputOf(connection.party).Add(bytes);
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
  connection->has_output = true;
  ListForFlush(id, *connection);
  return connection->stream.get();
}

size_t Connections::Backlog(ConnectionId id) {
  const Connection* connection = FindOpen(id);
  return connection ? connection->stream->backlog() : 0;
}

transport::Quality Connections::Measure(ConnectionId id) {
  const Connection* connection = FindOpen(id);
  if (!connection) return {};
  return connection->loan ? connection->stream->quality() : connection->stream->carrier().quality();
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
    if (FindOpen(id) && connection.stream->has_read_ahead()) deadline = std::min(deadline, TendReadAhead(connection));
    if (!connection.closed || connection.loan) return !connection.listed;
    connections_.erase(found);
    return true;
  });
  return deadline;
}

// An overloaded loop reads few requests, and can least afford to decrypt them.
bool Connections::IsWorthLending(Connection& connection) {
  const bool is_lent = connection.loan.has_value();
  if (!pool_.has_workers() || connection.closed || (is_lent && connection.loan->job().is_stopped())) return false;
  const Instant now = Now();
  const double bar = is_lent ? kReclaimBelow : 1;
  const bool party_is_busy = ThroughputOf(connection.party).BytesPerSecond(now) >= bar * kLendAt || loop_is_busy_;
  return (connection.throughput.BytesPerSecond(now) >= bar * kMoreThanPings && party_is_busy) ||
         connection.stream->backlog() >= (is_lent ? 1 : kWorthLending);
}

// A lent connection stays listed, so that it is taken back once it is quiet.
Instant Connections::Tend(ConnectionId id, Connection& connection) {
  connection.listed = true;
  if (!IsWorthLending(connection)) {
    if (!Reclaim(connection)) return Now() + kReclaimAgainAfter;
    if (!connection.watch) WatchCarrier(id, connection);
    return Write(connection);
  }
  connection.watch.reset();
  const bool is_link = connection.party == Party::kMate;
  if (!connection.loan) {
    connection.loan.emplace(pool_, is_link ? kPatienceOfLink : kPatienceOfApplication, *connection.stream,
                            *connection.bell, is_link ? 0s : kBetweenReadsOfApplication);
  }
  if (std::exchange(connection.has_output, false)) connection.loan->job().Wake();
  return kNever;
}

bool Connections::Reclaim(Connection& connection) {
  if (connection.loan && connection.loan->job().Stop()) connection.loan.reset();
  return !connection.loan;
}

Instant Connections::TendReadAhead(Connection& connection) {
  connection.listed = true;
  const Instant due = connection.read_at + flow::Pace::kNowAndThen;
  if (connection.party == Party::kApplication && !observer_.WantsRequests() && Now() < due) return due;
  connection.bell->Ring();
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

void Connections::WatchCarrier(ConnectionId id, Connection& connection) {
  const Carrier& carrier = connection.stream->carrier();
  connection.watch.emplace(loop_, carrier.descriptor(), UrgencyOf(connection.party), [this, id] { OnReady(id); });
  if (carrier.holds_unread()) connection.bell->Ring();
}

void Connections::OnLifelineReadable(ConnectionId id, Connection& connection) {
  if (!Reclaim(connection)) return;
  connection.stream->carrier().OnLifelineReadable();
  OnReady(id);
}

Duration Connections::Behind(Party party, Instant now) const {
  Duration longest{};
  for (const auto& [id, connection] : connections_) {
    if (connection.party != party) continue;
    longest = std::max(longest, connection.queue_delay.wait(now));
    if (connection.loan) longest = std::max(longest, connection.loan->job().Lateness(now));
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
  connection.bell.emplace(loop_, UrgencyOf(connection.party), [this, id] { OnReady(id); });
  if (const std::optional<int> lifeline = connection.stream->carrier().lifeline()) {
    connection.lifeline_watch.emplace(loop_, *lifeline, Urgency::kControl,
                                      [this, id, &connection] { OnLifelineReadable(id, connection); });
  }
  WatchCarrier(id, connection);
  ListForFlush(id, connection);
  observer_.OnOpened(arrival.party, id, std::move(arrival.identity));
}

// Each may have as many connections as it leaves free. Local users who may be any application count one by one.
std::optional<std::string> Connections::WhyRefuse(const Acceptor::Arrival& application) const {
  if (!credentials_->Admits(application.identity, application.proof))
    return "its credential has just been replaced, or is a certificate with the name of a pool";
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
    if (held_back && Now() < connection->read_at + flow::Pace::kNowAndThen) return;
    if (held_back) connection->read_at = Now();
    if (!connection->loan && !stream.has_read_ahead() && stream.wants_input()) stream.ReadAhead(*scratch_, 0);
    const size_t size = ReadOnce(id, *connection, held_back ? request_ration_ : SIZE_MAX);
    taken += size;
    Count(*connection, size);
    ListForFlush(id, *connection);
    if (stream.ended()) return Drop(id, stream.carrier().has_timed_out() ? &Observer::OnHungUp : &Observer::OnClosed);
    const bool has_more = stream.has_read_ahead() || (!connection->loan && stream.has_left_input());
    if (has_more && MayReadOn(connection->party)) continue;
    if (!connection->loan && stream.carrier().holds_unread()) connection->bell->Ring();
    return connection->queue_delay.Note(Now(), taken, stream.unread());
  }
}

size_t Connections::ReadOnce(ConnectionId id, Connection& connection, size_t most) {
  if (connection.stream->decodes_frames()) {
    const size_t size = connection.stream->ReadFrames(most, frames_);
    if (size > 0) observer_.OnFrames(id, size, frames_);
    frames_.clear();
    return size;
  }
  const ByteView bytes = connection.stream->Read(*scratch_, most);
  if (!bytes.empty()) observer_.OnBytes(connection.party, id, bytes);
  return bytes.size();
}

bool Connections::MayReadOn(Party party) const {
  if (party == Party::kMate) return loop_.has_time(flow::TurnShares::kLink);
  return !applications_yield_ && observer_.WantsRequests() && loop_.has_time(flow::TurnShares::kRequests);
}

void Connections::Drop(ConnectionId id, void (Observer::*tell)(Party, ConnectionId)) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  const Party party = found->second.party;
  const bool was_closed = std::exchange(found->second.closed, true);
  if (Reclaim(found->second)) connections_.erase(found);
  if (!was_closed) (observer_.*tell)(party, id);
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
