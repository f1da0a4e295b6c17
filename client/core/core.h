#pragma once

#include <memory>
#include <optional>

#include "base/random.h"
#include "base/time.h"
#include "core/transport.h"
#include "hitless/types.h"

namespace hitless::client {

// The library without its sockets, clock and thread. The calls that an application makes are those of Client, and
// never wait. After any call, or round of calls, and at the deadline that it returns, call Flush.
class Core {
 public:
  // Of the options, the endpoints are only counted and quoted, and the files are not used.
  Core(Options options, Transport& transport, Random& random);
  ~Core();

  void OnConnected(Instant now, size_t endpoint);
  void OnBytes(Instant now, size_t endpoint, ByteView bytes);
  void OnClosed(Instant now, size_t endpoint);
  void OnRefused(Instant now, size_t endpoint, const std::string& reason);  // closed, for a reason worth reporting
  Instant Flush(Instant now);

  void Receive(std::vector<Event>& events, size_t limit);  // appends
  bool readable() const;

  Result Send(const Outgoing& message);
  Result Commit(std::span<const Outgoing> sends, std::optional<ByteView> checkpoint);
  Result Close(Association association, bool abort);
  Status Acceptance(Ticket ticket) const;  // kOk, kNotOwner, or kTimedOut while it is open
};

}  // namespace hitless::client
