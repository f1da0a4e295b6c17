#pragma once

#include <httplib.h>

#include <optional>

#include "base/time.h"

namespace hitless::host {

// One request and its reply, with a limit on the request's size and on the whole time that each may take. The library
// limits only a body that declares its length, and only the wait for the next byte.
class RationedStream : public httplib::Stream {
 public:
  RationedStream(int socket, size_t max_request_size);

  bool is_readable() const override;
  bool is_writable() const override;
  ssize_t read(char* bytes, size_t size) override;
  ssize_t write(const char* bytes, size_t size) override;
  void get_remote_ip_and_port(std::string& ip, int& port) const override;
  void get_local_ip_and_port(std::string& ip, int& port) const override;
  int socket() const override { return socket_; }

 private:
  const int socket_;
  size_t bytes_left_;
  const Instant request_due_;
  std::optional<Instant> reply_due_;  // counted from its first byte, since a command may take a while
};

}  // namespace hitless::host
