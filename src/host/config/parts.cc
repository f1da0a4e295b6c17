#include "host/config/parts.h"

#include <fstream>

#include "host/system/socket.h"

namespace hitless::host {
namespace {

// When a site fails, etcd is slow from everyone's swaps, and asking a second member makes it slower. A pair that is in
// no hurry to suspect its mate can afford to wait for the first.
constexpr int kSuspicionPerMaxTimeout = 4;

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
                          .timeout = config.node.pair.suspect_after / kSuspicionPerMaxTimeout};
  for (size_t side = 0; side < config.machines.size(); ++side) {
    const Machine& machine = config.machines[side];
    part.machines[side] = {machine.name, SocketAddress(machine.management, config.ports.admin).ToString()};
  }
  for (const Key& key : config.accepted_keys()) part.keys.push_back(ArbiterKey(key));
  std::getline(std::ifstream(arbiter.password_file), part.password);
  return part;
}

kernel::Config KernelPart(const Config& config) {
  kernel::Config part = {.pair = config.pair,
                         .side = config.node.pair.side,
                         .interfaces = config.self().interfaces,
                         .fence = config.kernel.fence,
                         .shadowing = config.node.pair.shadowing,
                         .hook = config.kernel.hook,
                         .bgp_port = config.bgp ? config.bgp->port : uint16_t{0},
                         .bgp_backup = config.bgp && config.node.pair.adoption};
  for (size_t side = 0; side < config.machines.size(); ++side) part.service[side] = config.machines[side].service;
  return part;
}

Bytes ArbiterKey(const Key& pair_key) {
  const Key key = pair_key.Derive("arbiter");
  return {key.bytes.begin(), key.bytes.end()};
}

}  // namespace hitless::host
