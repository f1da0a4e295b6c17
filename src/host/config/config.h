#pragma once

#include <filesystem>

#include "base/event_log.h"
#include "host/arbiter/config.h"
#include "host/config/certificates.h"
#include "host/key.h"
#include "node/config.h"
#include "proxy/settings.h"

// What the configuration file says; docs/reference/configuration.md describes it key by key.
namespace hitless::host {

struct Machine {
  std::string name;
  std::vector<IpNetwork> service;
  std::vector<std::string> interfaces;  // of each service address; if none, the host is left as it is
  std::optional<IpAddress> link;        // absent only for a single gateway
  IpAddress management;
  std::vector<IpAddress> public_addresses;  // behind a one-to-one NAT, what the peers see of each of `service`
  std::vector<IpAddress> routers;           // on a routed site, the BGP neighbour for each of `service`

  const IpAddress& On(pair::Network network) const { return network == pair::Network::kLink ? *link : management; }

  friend bool operator==(const Machine&, const Machine&) = default;
};

struct Ports {
  uint16_t sctp_udp = 9899;  // RFC 6951, 5.1
  uint16_t link = 7410;      // UDP for the log and heartbeats, TCP for the log's handshake
  uint16_t application = 7411;
  uint16_t admin = 7412;

  friend bool operator==(const Ports&, const Ports&) = default;
};

struct ArbiterConfig {
  arbiter::Kind kind = arbiter::Kind::kEmbedded;
  std::vector<std::string> endpoints;
  Certificates certificates;
  std::string user;
  std::filesystem::path password_file;
  std::string password;  // as that file had it when the configuration was loaded
  // `password_in_clear`: lets a pair use an etcd that has a password but no TLS. No gain in speed was measured. Off
  // because whoever reads the password can rewrite the record. Turn it on only if nobody else can listen on that
  // network. See journal/bug-secrets-travel-too-far.md.
  bool password_may_be_clear = false;

  friend bool operator==(const ArbiterConfig&, const ArbiterConfig&) = default;
};

struct KernelConfig {
  bool fence = true;
  // Moves an address where neither ARP nor BGP can, so that adoption works there. Its gain was not measured. Off
  // because only the operator can write it, and a killed gateway runs none. Set it only on such a network. See
  // journal/routed-sites.md.
  std::vector<std::string> hook;
  // A hook that has broken then shows before a takeover needs it. Off because a hook that does not know the verb
  // `check` may take it for `release`. Set it for every hook that does. See journal/bug-steering-hook-is-trusted.md.
  Duration hook_check_interval{};

  friend bool operator==(const KernelConfig&, const KernelConfig&) = default;
};

// For routed sites. Only `port` and `trial_interval` concern the gateway itself; the rest is for bird's configuration.
struct BgpConfig {
  uint32_t local_as = 0;
  uint32_t router_as = 0;
  Duration bfd_interval = 50ms;
  int bfd_multiplier = 3;
  uint16_t port = 7414;
  Duration trial_interval = 1min;
  std::filesystem::path bird_socket = "/run/bird/bird.ctl";
  Duration hold_time = 3s;
  std::filesystem::path password_file;  // for TCP's MD5 signatures (RFC 2385)
};

// The time after which a side is vacant is in pair::Config.
struct SparesConfig {
  std::array<std::string, 2> interfaces;  // by pair::Network: where the gateway puts its side's addresses
  uint16_t port = 7415;                   // of /status and /metrics, on the machine's own address
  std::string name;                       // these two: for when this machine has become a spare
  std::vector<std::filesystem::path> other_pairs;
};

// A side as some machine holds it.
struct Seat {
  Side side = Side::kA;
  pair::MachineName machine;
  bool own_pair = false;  // the machine was set up as one of this pair's
};

struct ApplicationConfig {
  std::string name;
  std::optional<Key> key;                  // without one it attaches with a certificate, or over the Unix socket
  std::string user;                        // who is this application on the Unix socket: a name or a number
  std::optional<Key> spare_key;            // accepted too, while the key is being changed
  std::vector<std::string> pairs_of_keys;  // what the first lines of those files name
};

enum class LogFormat { kText, kJson };
inline constexpr std::array kLogLevelNames = {"info", "warning", "error"};  // by Severity

struct Config {
  std::filesystem::path file;  // where it was read from
  std::string pair;
  Key key;
  std::filesystem::path key_file;
  std::optional<Key> spare_key;  // accepted too, while the key is being changed
  std::filesystem::path state_dir = "/var/lib/hitless";
  std::filesystem::path run_dir = "/run/hitless";
  unsigned threads = 1;
  bool threads_given = false;
  int realtime_priority = 10;
  LogFormat log_format = LogFormat::kText;
  Severity log_level = Severity::kInfo;
  std::vector<std::string> on_role_change;  // a command
  // If any, who alone may use the admin port besides the two machines. That keeps strangers from reading it, which has
  // no figure. Off because only the operator knows them all. Set it if peers share the management interface. See
  // journal/bug-replaced-key-and-small-leaks.md.
  std::vector<IpNetwork> monitors;

  std::vector<Machine> machines;  // by Side; a single gateway has one
  Ports ports;
  std::optional<uint8_t> link_dscp;  // for the log and heartbeats, on both networks
  ArbiterConfig arbiter;
  KernelConfig kernel;
  // Adoption without a shared segment: peers with factory timers then stall for about 1 s at a power cut. Off because
  // it needs bird, and routers with BGP and BFD. Turn it on for a routed site. See journal/routed-sites.md.
  std::optional<BgpConfig> bgp;
  // A spare makes the pair redundant again under 6 s after a machine has died for good. Off because it needs a further
  // machine, and the gateway must then own its link and management addresses. Turn it on if repairs take long. See
  // journal/spares.md.
  std::optional<SparesConfig> spares;
  std::vector<ApplicationConfig> applications;
  std::vector<proxy::PoolSettings> pools;
  Certificates application_tls;
  Duration max_stall = 3s;  // only for `hitless check`, which holds the timers to it
  node::Config node;
  std::optional<Seat> seat;  // if it is not just as the file says: see Seated
  bool away = false;         // for commands: this machine holds neither side now

  std::vector<Key> accepted_keys() const { return spare_key ? std::vector{key, *spare_key} : std::vector{key}; }
  std::vector<Validity> validities() const;  // of every file of certificates
  const Machine& self() const { return machines.at(Index(node.pair.side)); }
  const Machine& mate() const { return machines.at(Index(Other(node.pair.side))); }
  // The socket asks for no key, so on a machine that may serve several pairs its path must say which.
  std::filesystem::path application_socket() const {
    return seat && !seat->own_pair ? application_socket_on_spare() : run_dir / "application.sock";
  }
  std::filesystem::path application_socket_on_spare() const { return run_dir / ("for-" + pair + ".sock"); }
  std::filesystem::path admin_socket() const { return run_dir / "admin.sock"; }
};

// Names end up in paths, arbiter keys and kernel rules, so they are short and plain.
bool IsName(std::string_view text);

// The configuration for a machine in that seat, given one in which `node` describes its interfaces and routers.
Config Seated(Config config, const Seat& seat);
// Where a spare keeps its own things, in a state_dir or a run_dir.
inline std::filesystem::path SpareFolder(const std::filesystem::path& folder) { return folder / "spare"; }

// Reads the file, and the keys that it names. The error has a line for each problem, as "FILE:LINE: what to do".
absl::StatusOr<Config> LoadConfig(const std::filesystem::path& file);

}  // namespace hitless::host
