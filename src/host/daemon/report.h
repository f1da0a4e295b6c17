#pragma once

#include "host/daemon/daemon.h"

namespace hitless::host {

inline constexpr std::array kWalStateNames = {"off", "filling", "complete", "failed"};
inline constexpr std::array kNetworkNames = {"link", "management"};
inline constexpr char kWhyMateIsRefused[] =
    "the mate's heartbeats arrive, but the two machines differ in `key_file`, `pair` or the names of [nodes]";

// A daemon's state at one moment. It is copied on the loop's thread, and put into words on another.
struct Report {
  // From 0 to 1: what the primary would have left if it served alone.
  double spare_capacity() const { return status.overloaded ? 0 : loop.headroom.spare(); }

  std::string pair;
  std::vector<Machine> machines;
  Side side = Side::kA;
  uint16_t admin_port = 0;
  bool has_spares = false;
  std::chrono::system_clock::time_point started;
  node::Status status;
  node::Counters counters;
  DutyCycle::Counters loop;
  bool realtime = false;
  bool fenced = false;
  std::optional<std::string> maintenance;
  Severity log_level = Severity::kInfo;
  bool mate_refused = false;  // heartbeats come from the mate's address, but not with our key
  uint64_t packets_received = 0;
  uint64_t packets_sent = 0;
  uint64_t packets_not_sent = 0;
  std::vector<Validity> validities;
  Archivist::Figures retained;
  std::vector<PoolReport> pools;

  static Report Of(Daemon& daemon);
  bool is_protected() const { return status.verdict.standing() == health::Verdict::Standing::kProtected; }
  bool is_unprotected() const { return status.verdict.is_unprotected(); }
  std::string ToJson() const;
};

}  // namespace hitless::host
