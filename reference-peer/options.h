#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace hitless::peer {

// The command line; README.md explains it. A setting without a value stays as the stack ships it.
struct Options {
  std::string stack = "usrsctp";
  std::vector<std::string> addresses;
  uint16_t udp_port = 0;
  std::optional<uint16_t> remote_udp_port;

  std::string associations, record, control;
  std::vector<std::string> schedules, commands;
  std::string clock = "realtime";

  uint16_t streams = 16;
  int receive_window = 2 << 20;
  int send_buffer = 4 << 20;
  std::optional<uint32_t> rto_initial_ms, rto_min_ms, rto_max_ms, heartbeat_ms, sack_delay_ms;
  std::optional<uint32_t> path_max_retrans, association_max_retrans;
  uint16_t init_max_retrans = 0, init_rto_max_ms = 0;  // 0 leaves them (RFC 6458, 5.3.1).
  std::optional<bool> quick_failover, asconf;
  bool unlimited_chunk_sends = false;
  std::vector<std::pair<std::string, uint32_t>> sysctls;
  std::vector<std::pair<int, std::string>> sctp_options;

  bool nagle = false, echo = false, dial_together = false, parallel = false;
  uint32_t dials_per_s = 1000, redial_ms = 100;
  uint64_t queue_limit = 4'000'000;
  uint32_t flush_ms = 0, status_ms = 0, slack_us = 1;
};

Options ParseOptions(int argc, char** argv);

}  // namespace hitless::peer
