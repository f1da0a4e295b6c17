#pragma once

#include "host/config/config.h"

namespace hitless::host {

// Talks to a gateway's AdminServer, and blocks. A refusal is a FailedPrecondition error with the gateway's reason;
// no answer is Unavailable.
class AdminClient {
 public:
  // This machine's gateway, by its Unix socket.
  static AdminClient Local(const Config& config) { return {config.admin_socket(), 0, config.key}; }
  static AdminClient Remote(const IpAddress& address, uint16_t port, const Key& pair_key) {
    return {address.ToString(), port, pair_key};
  }

  absl::StatusOr<std::string> Query(const std::string& path) const;
  absl::StatusOr<std::string> Command(const std::string& path, const std::string& body = "{}") const;

 private:
  AdminClient(std::string host, uint16_t port, const Key& key) : host_(std::move(host)), port_(port), key_(key) {}

  std::string host_;  // or the socket's path
  uint16_t port_;     // zero for a Unix socket
  Key key_;
};

}  // namespace hitless::host
