#pragma once

#include <map>

#include "base/event_log.h"
#include "base/record_stream.h"
#include "host/streams/tls_context.h"
#include "host/system/socket.h"
#include "host/system/worker.h"
#include "spool/orders.h"

// Carries the messages of spool/exchange.h. A machine calls the primary at its application port, under a name that no
// application can have, with a key that is derived from the pair's.
namespace hitless::host {

// One for each key that the pair accepts.
TlsContext::Identities CourierIdentities(const Config& config);
bool IsCourier(std::string_view identity);

// The calling end. It has a thread of its own from the first call on.
class Courier {
 public:
  // `on_reply` is called on that thread, once for each call.
  Courier(EventLog& log, std::function<void(spool::Reply)> on_reply) : log_(log), on_reply_(std::move(on_reply)) {}
  ~Courier() { Stop(); }

  // These are for any thread.
  void SetPair(const Config& config, bool is_spare);
  void Call(Bytes message);
  // It gives up the call that is under way, and ignores any later one.
  void Stop();

 private:
  struct Pair {
    std::vector<SocketAddress> addresses;
    std::shared_ptr<const TlsContext> tls;
  };
  struct Line {
    Pair pair;
    FileDescriptor socket;
    std::unique_ptr<TlsSession> session;
  };

  Bytes Deliver(ByteView message);
  absl::Status Connect(const Pair& pair, const SocketAddress& address);
  absl::StatusOr<Bytes> Converse(ByteView message);
  absl::Status Await(short events, Duration timeout) const;

  EventLog& log_;
  const std::function<void(spool::Reply)> on_reply_;
  const FileDescriptor stop_{eventfd(0, EFD_CLOEXEC)};
  Mutex mutex_;  // for the next three
  Pair pair_;
  bool stopped_ = false;
  std::unique_ptr<Worker<Bytes>> worker_;
  std::optional<Line> line_;  // to the primary
  int failures_ = 0;          // in a row
};

// The called end: cuts the bytes of couriers' connections into calls.
class CourierConnections {
 public:
  void OnOpened(ConnectionId id);
  bool Has(ConnectionId id) const { return streams_.contains(id); }
  // Returns false, and forgets the connection, if it has lost its framing.
  bool OnBytes(ConnectionId id, ByteView bytes, const std::function<void(spool::Call)>& on_call);
  void OnClosed(ConnectionId id) { streams_.erase(id); }

 private:
  std::map<ConnectionId, RecordStream> streams_;
};

}  // namespace hitless::host
