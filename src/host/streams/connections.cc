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

void Connections::Close(ConnectionId id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  found->second.closed = true;
  ListForFlush(id, found->second);
}

void Connections::Flush(Party party) {
  std::erase_if(unflushed_, [&](ConnectionId id) {
    const auto found = connections_.find(id);
    if (found == connections_.end()) return true;
    Connection& connection = found->second;
    if (connection.party != party) return false;
    if (connection.stream) Write(connection);
    if (connection.closed) {
      connections_.erase(found);
      return true;
    }
    return !connection.listed;
  });
}

void Connections::Write(Connection& connection) {
  Stream& stream = *connection.stream;
  connection.listed = false;
  if (!stream.lent()) {
    const auto writer = writers_.find(connection.party);
    if (writer != writers_.end() && stream.backlog() >= kWorthHandingOver) {
      writer->second.Take(connection.stream);
    } else {
      stream.Write();
      // It stays listed while it has a backlog, since the loop may not be heeding its watch.
      connection.listed = stream.backlog() > 0;
    }
  }
  connection.watch->WantWritable(connection.listed);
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
  connection.watch.emplace(loop_, connection.stream->descriptor(),
                           arrival.party == Party::kMate ? Urgency::kControl : Urgency::kLoad,
                           [this, id] { OnReady(id); });
  observer_.OnOpened(arrival.party, id, std::move(arrival.identity));
}

void Connections::OnReady(ConnectionId id) {
  for (size_t taken = 0; Connection* connection = FindOpen(id);) {
    Stream& stream = *connection->stream;
    const ByteView bytes = stream.Read(*scratch_);
    taken += bytes.size();
    if (!bytes.empty()) observer_.OnBytes(connection->party, id, bytes);
    if (stream.ended()) return Drop(id);
    if (stream.drained() || !MayReadOn(connection->party))
      return connection->arrears.Note(Now(), taken, stream.Unread());
  }
}

bool Connections::MayReadOn(Party party) const {
  if (party == Party::kMate) return loop_.has_time(kLinkPercent);
  return !applications_yield_ && loop_.has_time(kApplicationPercent);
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
