#pragma once

#include "host/authenticator.h"
#include "host/search/broadcast_socket.h"
#include "host/search/routed_sockets.h"

namespace hitless::host {

// Carries pair::Search, by broadcast and through routers. Each frame has its length, a tag and the pair's mark.
class SearchSockets {
 public:
  // A message that is not verified has come by broadcast with this pair's mark, but with the tag of another key.
  using Handler = std::function<void(ByteView message, bool is_verified)>;

  static absl::StatusOr<std::unique_ptr<SearchSockets>> Open(const Config& config, EventLoop& loop, EventLog& log,
                                                             Handler handler);
  SearchSockets(const Config& config, EventLoop& loop, EventLog& log, Handler handler);

  void SetKeys(const Config& config);
  void Send(ByteView message);

 private:
  enum class Origin : uint8_t { kSegment, kAnywhere };

  bool Take(ByteView frame, Origin origin);  // Returns whether it is verified.

  std::optional<Authenticator> outbound_;
  std::vector<Authenticator> inbound_;
  Bytes mark_;
  Handler handler_;
  RoutedSockets routed_;
  std::unique_ptr<BroadcastSocket> broadcasts_;  // null if the configuration names no interface
};

}  // namespace hitless::host
