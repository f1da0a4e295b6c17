#include "judge/capture/vantage.h"

#include <arpa/inet.h>
#include <net/if.h>
#include <pcap/pcap.h>

#include <cstring>
#include <map>
#include <memory>
#include <stdexcept>

namespace hitless::judge {
namespace {

constexpr int kWholeFrame = 1 << 18;
constexpr size_t kIpv4SourceAt = 12;

Origin MachineNamed(const std::string& option) {
  const std::optional<Origin> machine = MachineCalled(option.substr(0, option.find('=')));
  if (!machine) throw std::runtime_error("--machine takes a=, b=, or s1= to s9= for a spare");
  return *machine;
}

int IndexOf(const std::string& interface) {
  const unsigned index = if_nametoindex(interface.c_str());
  if (index == 0) throw std::runtime_error("there is no interface " + interface);
  return static_cast<int>(index);
}

// Interfaces that were made one after the other have consecutive indices, and cost the filter one test together.
std::vector<sock_filter> FilterFor(const std::map<int, Origin>& ports) {
  std::vector<sock_filter> program{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_IFINDEX))};
  for (auto port = ports.begin(); port != ports.end();) {
    const uint32_t first = port->first;
    uint32_t last = first;
    while (++port != ports.end() && static_cast<uint32_t>(port->first) == last + 1) ++last;
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, first, 0, 2));
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, last, 1, 0));
    program.push_back(BPF_STMT(BPF_RET | BPF_K, kWholeFrame));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return program;
}

// The filter counts from the IP header, so that it serves on Ethernet and in a tunnel alike.
std::vector<sock_filter> Compile(const std::string& expression) {
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> format(pcap_open_dead(DLT_IPV4, kWholeFrame), pcap_close);
  bpf_program compiled;
  if (pcap_compile(format.get(), &compiled, expression.c_str(), 1, PCAP_NETMASK_UNKNOWN) != 0) {
    throw std::runtime_error(pcap_geterr(format.get()));
  }
  std::vector<sock_filter> program;
  for (const bpf_insn& step : std::span(compiled.bf_insns, compiled.bf_len)) {
    const int mode = BPF_MODE(step.code);
    const bool loads = BPF_CLASS(step.code) == BPF_LD || BPF_CLASS(step.code) == BPF_LDX;
    const bool reads_packet = loads && (mode == BPF_ABS || mode == BPF_IND || mode == BPF_MSH);
    program.push_back({step.code, step.jt, step.jf, step.k + (reads_packet ? SKF_NET_OFF : 0)});
  }
  pcap_freecode(&compiled);
  return program;
}

}  // namespace

Vantage InSwitch(const std::vector<std::string>& machines, const std::vector<std::string>& peers) {
  std::map<int, Origin> ports;
  for (const std::string& machine : machines) {
    const Origin origin = MachineNamed(machine);
    ports[IndexOf(machine.substr(machine.find('=') + 1))] = origin;
  }
  for (const std::string& name : peers) ports[IndexOf(name)] = Origin::kPeers;
  return {FilterFor(ports), false, [ports](int interface, auto) { return ports.at(interface); }};
}

Vantage AtPeers(const std::vector<std::string>& machines, uint16_t udp_port) {
  const std::string port = std::to_string(udp_port);
  std::map<in_addr_t, Origin> origins;
  std::string expression;
  for (const std::string& machine : machines) {
    const Origin origin = MachineNamed(machine);
    const std::string address = machine.substr(2);
    origins[inet_addr(address.c_str())] = origin;
    if (!expression.empty()) expression += " or ";
    expression += "(ip dst " + address + " and udp dst port " + port + ") or ";
    expression += "(ip src " + address + " and (udp src port " + port + " or icmp))";
  }
  return {Compile(expression), true, [origins](int, std::span<const uint8_t> packet) {
            in_addr_t source;
            std::memcpy(&source, &packet[kIpv4SourceAt], sizeof source);
            const auto machine = origins.find(source);
            return machine == origins.end() ? Origin::kPeers : machine->second;
          }};
}

}  // namespace hitless::judge
