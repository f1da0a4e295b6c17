#include "host/spool/courier.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "host/system/errors.h"
#include "spool/exchange.h"

namespace hitless::host {
namespace {

constexpr std::string_view kCourierPrefix = "hitless spools, ";
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kReplyTimeout = 8s;  // The primary's shelf may be waiting for its disk.
// A pair has no primary for some seconds after the failures that leave spools.
constexpr int kFailuresWorthAWarning = 30;

std::pair<std::string, Key> CourierIdentity(const Config& config, const Key& key) {
  const std::string name =
      fmt::format("{}pair {}, key {:08x}", kCourierPrefix, config.pair, Crc32c(key.Derive("name").bytes));
  return {name, key.Derive(name)};
}

Bytes Reassemble(const RawRecord& record) {
  Bytes bytes;
  Encoder{bytes}(static_cast<uint32_t>(record.fields.size() + 1), record.type);
  Append(bytes, record.fields);
  return bytes;
}

}  // namespace

TlsContext::Identities CourierIdentities(const Config& config) {
  TlsContext::Identities identities;
  if (config.node.pair.single) return identities;
  for (const Key& key : config.accepted_keys()) {
    const auto [name, derived] = CourierIdentity(config, key);
    identities[name] = {derived};
  }
  return identities;
}

bool IsCourier(std::string_view identity) { return identity.starts_with(kCourierPrefix); }

// A node's own side may have gone to another machine.
void Courier::SetPair(const Config& config, bool is_spare) {
  if (config.node.pair.single) return;
  const auto [name, key] = CourierIdentity(config, config.key);
  Pair pair{{{config.mate().management, config.ports.application}}, TlsContext::ForClient(name, key)};
  if (is_spare || config.spares) pair.addresses.emplace_back(config.self().management, config.ports.application);
  const std::lock_guard lock(mutex_);
  pair_ = std::move(pair);
}

void Courier::Call(Bytes message) try {
  const std::lock_guard lock(mutex_);
  if (stopped_) return;
  if (!worker_) {
    worker_ = std::make_unique<Worker<Bytes>>("courier", [this](std::span<Bytes> messages) {
      for (const Bytes& each : messages) on_reply_({Deliver(each)});
    });
  }
  worker_->Push(std::move(message));
} catch (const std::system_error& error) {
  log_.Write(Severity::kWarning, "spool_not_exchanged",
             fmt::format("Cannot start a call about spools: {}.", error.what()));
  on_reply_({});
}

void Courier::Stop() {
  eventfd_write(stop_.get(), 1);
  std::unique_lock lock(mutex_);
  stopped_ = true;
  const std::unique_ptr<Worker<Bytes>> finishing = std::move(worker_);
  lock.unlock();
}

// A node that is not primary hangs up.
Bytes Courier::Deliver(ByteView message) {
  std::unique_lock lock(mutex_);
  const Pair pair = pair_;
  lock.unlock();
  absl::StatusOr<Bytes> reply = line_ ? Converse(message) : absl::UnavailableError("");
  std::string errors;
  for (auto address = pair.addresses.begin(); !reply.ok() && address != pair.addresses.end(); ++address) {
    const absl::Status connected = Connect(pair, *address);
    reply = connected.ok() ? Converse(message) : connected;
    errors += fmt::format(" {}: {}.", address->ToString(), std::string(reply.status().message()));
  }
  failures_ = reply.ok() ? 0 : failures_ + 1;
  if (reply.ok()) return *std::move(reply);
  line_.reset();
  if (failures_ % (10 * kFailuresWorthAWarning) == kFailuresWorthAWarning)
    log_.Write(Severity::kWarning, "spool_not_exchanged", "No primary answers a call about spools." + errors);
  return {};
}

absl::Status Courier::Connect(const Pair& pair, const SocketAddress& address) {
  line_.reset();
  Line& line = line_.emplace(
      Line{pair, FileDescriptor(socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0))});
  const int descriptor = line.socket.get();
  SetOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  if (connect(descriptor, address.raw(), address.size()) != 0 && errno != EINPROGRESS) return SystemError("connect");
  if (absl::Status status = Await(POLLOUT, kConnectTimeout); !status.ok()) return status;
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) return SystemError("connect", error);

  line.session = pair.tls->NewSession(descriptor);
  for (;;) {
    const TlsSession::Progress progress = line.session->Handshake();
    if (progress == TlsSession::Progress::kDone) return absl::OkStatus();
    if (progress == TlsSession::Progress::kFailed)
      return absl::UnavailableError(line.session->failure() + "; it may have another key");
    if (absl::Status status = Await(POLLIN, kReplyTimeout); !status.ok()) return status;
  }
}

absl::StatusOr<Bytes> Courier::Converse(ByteView message) {
  TlsSession& session = *line_->session;
  ByteBuffer encrypted;
  session.Encrypt(message, encrypted);
  for (ByteView unsent = encrypted; !unsent.empty();) {
    if (absl::Status status = Await(POLLOUT, kReplyTimeout); !status.ok()) return status;
    const ssize_t sent = send(line_->socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return SystemError("send");
    if (sent > 0) unsent = unsent.subspan(static_cast<size_t>(sent));
  }

  Bytes received(64 * kKiB);
  for (RecordStream reply(spool::exchange::kMaxSize); !reply.broken() && !session.ended();) {
    if (absl::Status status = Await(POLLIN, kReplyTimeout); !status.ok()) return status;
    const ssize_t count = recv(line_->socket.get(), received.data(), received.size(), 0);
    if (count < 0 && errno == EAGAIN) continue;
    if (count <= 0) break;
    ByteBuffer plain;
    session.Decrypt(ByteView(received).first(static_cast<size_t>(count)), plain);
    reply.Feed(plain);
    if (const std::optional<RawRecord> record = reply.Next()) return Reassemble(*record);
  }
  return absl::UnavailableError("it has hung up, as one that is not primary does");
}

absl::Status Courier::Await(short events, Duration timeout) const {
  std::array<pollfd, 2> watched = {{{line_->socket.get(), events}, {stop_.get(), POLLIN}}};
  poll(watched.data(), watched.size(), static_cast<int>(timeout / 1ms));
  const bool is_ready = watched[0].revents != 0 && watched[1].revents == 0;
  return is_ready ? absl::OkStatus() : absl::DeadlineExceededError("it does not answer");
}

void CourierConnections::OnOpened(ConnectionId id) { streams_.emplace(id, spool::exchange::kMaxSize); }

bool CourierConnections::OnBytes(ConnectionId id, ByteView bytes, const std::function<void(spool::Call)>& on_call) {
  RecordStream& stream = streams_.at(id);
  stream.Feed(bytes);
  while (const std::optional<RawRecord> record = stream.Next()) on_call({id, Reassemble(*record)});
  if (!stream.broken()) return true;
  OnClosed(id);
  return false;
}

}  // namespace hitless::host
