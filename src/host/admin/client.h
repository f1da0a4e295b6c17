#pragma once

#include "host/admin/challenge.h"

namespace httplib {
class Client;
}

namespace hitless::host {

// Talks to a gateway's AdminServer, and blocks. A refusal is a FailedPrecondition error with the gateway's reason;
// no answer is Unavailable, and so is a command whose outcome is unknown.
class AdminClient {
 public:
  AdminClient(std::string host, uint16_t port, const AdminKey& key, std::optional<std::string> addressee)
      : host_(std::move(host)), port_(port), key_(key), addressee_(std::move(addressee)) {}
  // This machine's gateway, by its Unix socket.
  static AdminClient Local(const Config& config) { return {config.admin_socket(), 0, config.key, std::nullopt}; }
  static AdminClient Remote(const Config& config, const Machine& machine);
  static AdminClient ForQueries(const IpAddress& address, uint16_t port) { return {address.ToString(), port, {}, ""}; }

  absl::StatusOr<std::string> Query(const std::string& path) const;
  absl::StatusOr<std::string> Command(const std::string& path, const std::string& arguments = "{}") const;

 private:
  httplib::Client Connect(Duration timeout) const;
  absl::StatusOr<std::string> Post(const std::string& path, const std::string& body) const;

  std::string source_;  // the address to call from, or empty for the kernel's choice
  std::string host_;    // or the socket's path
  uint16_t port_;       // zero for a Unix socket
  AdminKey key_;
  std::optional<std::string> addressee_;  // none for a Unix socket, in whose folder no impostor can listen
};

}  // namespace hitless::host
