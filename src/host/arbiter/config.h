#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::host::arbiter {

enum class Kind : uint8_t { kEmbedded, kEtcd };

// How the record names one of the pair's machines to people and to the fleet's tools.
struct Machine {
  std::string name;
  std::string admin;  // "host:port" of its /health and /metrics
};

using Machines = std::array<Machine, 2>;  // by Side

struct Config {
  Kind kind = Kind::kEmbedded;
  std::string pair;
  Machines machines;
  // Embedded: one "host:port", UDP. etcd: "https://host:port" or "http://host:port" for each member.
  std::vector<std::string> endpoints;

  std::vector<Bytes> keys;  // embedded only: the pair's, of which the arbiter must have one

  // etcd only; each may be empty.
  std::string ca_file;
  std::string certificate_file;
  std::string private_key_file;
  std::string user;
  std::string password;
  // See host::ArbiterConfig for when to turn it on.
  bool password_may_be_clear = false;

  // etcd only: how long one member may be silent before the next is asked as well, if longer than the least.
  Duration timeout = 0s;
  // etcd only: keeps connections to every member ready, so that no takeover waits for a handshake.
  bool keeps_warm = true;
};

// As the library that will connect to it reads the URL. Empty if that cannot.
std::string HostOf(const std::string& url);

// Whether etcd's password would leave this machine without TLS.
bool ExposesPassword(const Config& config);

}  // namespace hitless::host::arbiter
