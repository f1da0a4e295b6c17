#include "host/streams/connections.h"

#include <fmt/format.h>

namespace hitless::host {
namespace {

constexpr int kLinkPercent = 60;  // of a turn
constexpr int kApplicationPercent = 35;
constexpr size_t kMaxConnections = 512;
// The protocols above have windows of their own. These stop only a reader that ignores them.
constexpr size_t kMaxLinkBacklog = 1024 * kMiB;
constexpr size_t kMaxApplicationBacklog = 64 * kMiB;

// A backlog being delivered, or a snapshot. For a turn's ordinary bytes another thread gained nothing.
constexpr size_t kWorthHandingOver = 192 * kKiB;

// An application that is held back must still show that it lives, and free the deliveries that it has consumed.
constexpr Duration kReadHeldBackEvery = 20ms;
constexpr Duration kLookAtLentCarrierEvery = 1ms;

}  // namespace

Connections::Connections(unsigned shards, EventLoop& loop, EventLog& log, Observer& observer)
    : loop_(loop),
      log_(log),
      observer_(observer),
      doorkeeper_(log, [this](Doorkeeper::Arrival arrival) { loop_.Post([this, arrival] { Adopt(arrival); }); }) {
  if (shards == 1) return;
  writers_.try_emplace(Party::kMate, "write-link");
  writers_.try_emplace(Party::kApplication, "write-apps");
}

ConnectionId Connections::OpenLink(pair::Network network) {
  last_id_ = last_id_.next();
  connections_[last_id_].party = Party::kMate;
  doorkeeper_.Dial(last_id_, network);
  return last_id_;
}

void Connections::Send(ConnectionId id, ByteView bytes) {
  Connection* connection = FindOpen(id);
  if (!connection) return;
  const size_t limit = connection->party == Party::kMate ? kMaxLinkBacklog : kMaxApplicationBacklog;
  if (connection->stream->backlog() + bytes.size() > limit) {
    log_.Write(Severity::kWarning, "connection_overflowed",
               fmt::format("Closed a connection that had left {} MiB unread.", limit / kMiB));
    connection->overflowed = true;
    return loop_.Post([this, id] { Drop(id); });
  }
  connection->stream->Send(bytes);
  ListForFlush(id, *connection);
}

size_t Connections::Backlog(ConnectionId id) {
  const Connection* connection = FindOpen(id);
  return connection ? connection->stream->backlog() : 0;
}

transport::Quality Connections::Measure(ConnectionId id) {
  const Connection* connection = FindOpen(id);
  return connection ? connection->stream->carrier().quality() : transport::Quality{};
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
    if (connection.stream) deadline = std::min(deadline, Write(connection));
    if (connection.closed) {
      connections_.erase(found);
      return true;
    }
    return !connection.listed;
  });
  return deadline;
}

Instant Connections::Write(Connection& connection) {
  Stream& stream = *connection.stream;
  bool took_all = true;
  connection.listed = false;
  if (!stream.lent()) {
    const auto writer = writers_.find(connection.party);
    if (writer != writers_.end() && stream.backlog() >= kWorthHandingOver) {
      writer->second.Take(connection.stream);
    } else {
      took_all = stream.Write();
      // It stays listed while it has a backlog, since the loop may not be heeding its watch.
      connection.listed = stream.backlog() > 0;
    }
  }
  if (!stream.carrier().needs_tending()) {
    connection.watch->WantWritable(connection.listed);
    return kNever;
  }
  const bool has_more = std::exchange(connection.listed, true);
  if (stream.lent()) return Now() + kLookAtLentCarrierEvery;
  return has_more && took_all ? kLongAgo : stream.carrier().deadline();
}

bool Connections::WriterHangs(Instant now) {
  return std::any_of(writers_.begin(), writers_.end(), [&](auto& entry) { return entry.second.Hangs(now); });
}

Duration Connections::Behind(Party party, Instant now) const {
  Duration longest{};
  for (const auto& [id, connection] : connections_) {
    if (connection.party == party) longest = std::max(longest, connection.arrears.wait(now));
  }
  return longest;
}

void Connections::Adopt(Doorkeeper::Arrival arrival) {
  if (arrival.dialled) {
    const auto found = connections_.find(*arrival.dialled);
    if (found == connections_.end() || found->second.closed) return;
    if (!arrival.stream) return Drop(*arrival.dialled);
  } else if (arrival.party == Party::kApplication && connections_.size() >= kMaxConnections) {
    return log_.Write(Severity::kWarning, "application_refused",
                      fmt::format("Refused an application: {} connections are open already.", kMaxConnections));
  }
  const ConnectionId id = arrival.dialled ? *arrival.dialled : (last_id_ = last_id_.next());
  Connection& connection = connections_[id];
  connection.party = arrival.party;
  connection.stream = std::move(arrival.stream);
  connection.watch.emplace(loop_, connection.stream->carrier().descriptor(),
                           arrival.party == Party::kMate ? Urgency::kControl : Urgency::kLoad,
                           [this, id] { OnReady(id); });
  if (const std::optional<int> lifeline = connection.stream->carrier().lifeline()) {
    connection.lifeline_watch.emplace(loop_, *lifeline, Urgency::kControl, [this, id, &connection] {
      connection.stream->carrier().OnLifelineReadable();
      OnReady(id);
    });
  }
  ListForFlush(id, connection);
  observer_.OnOpened(arrival.party, id, std::move(arrival.identity));
}

void Connections::OnReady(ConnectionId id) {
  for (size_t taken = 0; Connection* connection = FindOpen(id);) {
    Stream& stream = *connection->stream;
    const bool held_back = connection->party == Party::kApplication && !observer_.WantsRequests();
    if (held_back && Now() < connection->read_at + kReadHeldBackEvery) return;
    if (held_back) connection->read_at = Now();
    const ByteView bytes = stream.Read(*scratch_);
    taken += bytes.size();
    if (!bytes.empty()) observer_.OnBytes(connection->party, id, bytes);
    if (stream.ended()) return Drop(id);
    if (!stream.drained() && MayReadOn(connection->party)) continue;
    if (stream.carrier().holds_unread()) Recall(id, *connection);
    return connection->arrears.Note(Now(), taken, stream.Unread());
  }
}

void Connections::Recall(ConnectionId id, Connection& connection) {
  if (std::exchange(connection.recalled, true)) return;
  loop_.Post([this, id] {
    if (Connection* recalled = FindOpen(id)) recalled->recalled = false;
    OnReady(id);
  });
}

bool Connections::MayReadOn(Party party) const {
  if (party == Party::kMate) return loop_.has_time(kLinkPercent);
  return !applications_yield_ && observer_.WantsRequests() && loop_.has_time(kApplicationPercent);
}

void Connections::Drop(ConnectionId id) {
  const auto dropped = connections_.extract(id);
  if (dropped && !dropped.mapped().closed) observer_.OnClosed(dropped.mapped().party, id);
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
