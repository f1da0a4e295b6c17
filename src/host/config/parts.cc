#include "host/config/parts.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <sstream>

#include "host/system/socket.h"

namespace hitless::host {
namespace {

// When a site fails, etcd is slow from everyone's swaps, and asking a second member makes it slower. A pair that is in
// no hurry to suspect its mate can afford to wait for the first.
constexpr int kSuspicionPerMaxTimeout = 4;

std::string MarkOfKey(std::string_view purpose) { return fmt::format("hitless-{}-key", purpose); }

Bytes DerivedKey(const Key& pair_key, std::string_view purpose) {
  const Key key = pair_key.Derive(purpose);
  return {key.bytes.begin(), key.bytes.end()};
}

}  // namespace

arbiter::Config ArbiterPart(const Config& config) {
  const ArbiterConfig& arbiter = config.arbiter;
  arbiter::Config part = {.kind = arbiter.kind,
                          .pair = config.pair,
                          .endpoints = arbiter.endpoints,
                          .ca_file = arbiter.certificates.ca_file,
                          .certificate_file = arbiter.certificates.certificate_file,
                          .private_key_file = arbiter.certificates.private_key_file,
                          .user = arbiter.user,
                          .password = arbiter.password,
                          .password_may_be_clear = arbiter.password_may_be_clear,
                          .timeout = config.node.pair.suspect_after / kSuspicionPerMaxTimeout};
  for (size_t side = 0; side < config.machines.size(); ++side) {
    const Machine& machine = config.machines[side];
    part.machines[side] = {machine.name, SocketAddress(machine.management, config.ports.admin).ToString()};
  }
  for (const Key& key : config.accepted_keys()) {
    part.keys.push_back(ArbiterKey(key));
    part.key_names.push_back(key.Derive("record").Name());
  }
  return part;
}

kernel::Config KernelPart(const Config& config) {
  kernel::Config part = {.pair = config.pair,
                         .side = config.node.pair.side,
                         .interfaces = config.self().interfaces,
                         .fence = config.kernel.fence,
                         .shadowing = config.node.pair.shadowing,
                         .hook = config.kernel.hook,
                         .hook_check_interval = config.kernel.hook_check_interval,
                         .routers = config.self().routers,
                         .bgp_port = config.bgp ? config.bgp->port : uint16_t{0},
                         .bgp_backup = config.bgp && config.node.pair.adoption,
                         .udp_port = config.ports.sctp_udp};
  for (size_t side = 0; side < config.machines.size(); ++side) part.service[side] = config.machines[side].service;
  return part;
}

Bytes ArbiterKey(const Key& pair_key) { return DerivedKey(pair_key, "arbiter"); }

std::string DerivedKeyText(const Key& pair_key, std::string_view purpose) {
  return fmt::format("{} {:02x}\n", MarkOfKey(purpose), fmt::join(DerivedKey(pair_key, purpose), ""));
}

absl::StatusOr<Bytes> ReadDerivedKey(const std::filesystem::path& file, std::string_view purpose) {
  std::string mark, digits;
  std::istringstream(ReadSecret(file).value_or("")) >> mark >> digits;
  if (mark != MarkOfKey(purpose)) {
    const absl::StatusOr<Key> pair_key = Key::Read(file);
    return pair_key.ok() ? absl::StatusOr<Bytes>(DerivedKey(*pair_key, purpose)) : pair_key.status();
  }
  if (digits.size() != 2 * sizeof(Key::bytes) || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(
        fmt::format("{} is damaged; write it again with `hitless {}-key`", file.string(), purpose));
  }
  const std::string key = absl::HexStringToBytes(digits);
  return Bytes(key.begin(), key.end());
}

}  // namespace hitless::host
