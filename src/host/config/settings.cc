#include "host/config/settings.h"

#include <algorithm>

#include "base/codec.h"

namespace hitless::host {
namespace {

constexpr std::array<std::string_view, 6> kReloadable = {"peer",     "application", "application_tls",
                                                         "listener", "dial",        "limits"};
constexpr std::array<std::string_view, 3> kCredentials = {"key_file", "spare_key_file", "arbiter login"};
constexpr std::array<std::string_view, 5> kOwn = {"process", "kernel", "journal", "application_tls", "arbiter login"};

// A digest of whatever it is given, in order.
class Digest {
 public:
  void operator()(const auto&... values) { (Add(values), ...); }
  uint32_t value() const { return Crc32c(bytes_); }

 private:
  void Add(const auto& value) { Encoder{bytes_}(value); }
  void Add(const std::filesystem::path& path) { Add(path.string()); }
  void Add(const Key& key) { Add(key.Derive("digest").bytes); }
  void Add(const IpNetwork& network) { (*this)(network.address, network.prefix_length); }
  void Add(const Certificates& files) { (*this)(files.ca_file, files.certificate_file, files.private_key_file); }
  void Add(const Machine& machine) { (*this)(machine.name, machine.service, machine.link, machine.management); }
  void Add(const ApplicationConfig& application) { (*this)(application.name, application.key.value_or(Key{})); }
  void Add(const sctp::Listener& each) { (*this)(each.port, each.transport, each.application, each.allow, each.group); }
  void Add(const sctp::NamedPeer& each) { (*this)(each.name, each.addresses, each.limits); }
  void Add(const sctp::Dial& each) {
    (*this)(each.addresses, each.port, each.local_port, each.udp_port, each.transport, each.application,
            each.redial_after, each.group);
  }
  template <typename T>
  void Add(const std::vector<T>& list) {
    Add(list.size());
    for (const T& element : list) Add(element);
  }

  Bytes bytes_;
};

uint32_t DigestOf(const auto&... values) {
  Digest digest;
  digest(values...);
  return digest.value();
}

}  // namespace

uint32_t DigestOfKey(const Key& key) { return DigestOf(key); }

Settings SettingsOf(const Config& config) {
  const pair::Config& pair = config.node.pair;
  const sctp::Config& sctp = config.node.sctp;
  const Ports& ports = config.ports;
  const ArbiterConfig& arbiter = config.arbiter;
  std::vector<std::string> endpoints = arbiter.endpoints;
  std::sort(endpoints.begin(), endpoints.end());
  return {
      {"pair", DigestOf(config.pair)},
      {"key_file", DigestOfKey(config.key)},
      {"spare_key_file", DigestOfKey(config.spare_key.value_or(Key{}))},
      {"process", DigestOf(pair.side, config.self().interfaces, config.state_dir, config.run_dir, config.shards,
                           config.realtime_priority, config.log_format)},
      {"nodes", DigestOf(config.machines)},
      {"ports", DigestOf(ports.sctp_udp, ports.link, ports.application, ports.admin)},
      {"arbiter", DigestOf(arbiter.kind, endpoints, pair.arbiter_poll, pair.arbiter_timeout)},
      {"arbiter login", DigestOf(arbiter.certificates, arbiter.user, arbiter.password_file)},
      {"failover", DigestOf(pair.heartbeat_interval, pair.suspect_after, pair.slow_standby, pair.afresh_after)},
      {"failover.patience_ms", DigestOf(pair.patience)},  // apart, as a mate of the first version has no such key
      {"link", DigestOf(pair.link_fallback)},
      {"steering", DigestOf(pair.adoption, pair.shadowing)},
      {"bgp", DigestOf(config.bgp.has_value(), config.bgp.value_or(BgpConfig{}).port)},
      {"journal", DigestOf(pair.journal_always, pair.journal_optional, pair.slow_journal, config.node.journal_slack)},
      {"kernel", DigestOf(config.kernel.fence, config.kernel.hook)},
      {"application", DigestOf(config.applications)},
      {"application_tls", DigestOf(config.application_tls)},
      {"listener", DigestOf(sctp.listeners)},
      {"dial", DigestOf(sctp.dials)},
      {"limits", DigestOf(sctp.max_associations, sctp.receive_memory, sctp.send_memory, sctp.peer_limits)},
      {"peer", DigestOf(sctp.peers)},
  };
}

std::vector<std::string> Differences(const Settings& one, const Settings& other) {
  std::vector<std::string> parts;
  for (const auto& [part, digest] : one) {
    if (other.contains(part) && other.at(part) != digest) parts.push_back(part);
  }
  return parts;
}

bool IsCredential(const std::string& part) { return std::count(kCredentials.begin(), kCredentials.end(), part) != 0; }

bool IsReloadable(const std::string& part) {
  return IsCredential(part) || std::count(kReloadable.begin(), kReloadable.end(), part) != 0;
}

bool MustMatchMate(const std::string& part) { return std::count(kOwn.begin(), kOwn.end(), part) == 0; }

}  // namespace hitless::host
