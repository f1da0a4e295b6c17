#include "site.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <netdb.h>
#include <poll.h>
#include <sched.h>
#include <sys/wait.h>

#include <fstream>

#include "base/assert.h"

namespace hitless::host::kernel {
namespace {

// Anyone may be root in a user namespace, though without BPF. It must be entered before there are threads.
const bool kIsRoot = [] {
  const uid_t user = geteuid();
  if (user == 0) return true;
  if (unshare(CLONE_NEWUSER) != 0) return false;
  std::ofstream("/proc/self/uid_map") << fmt::format("0 {} 1", user);
  return true;
}();

std::shared_ptr<addrinfo> Resolve(const std::string& address) {
  const addrinfo hints = {.ai_flags = AI_NUMERICHOST};
  addrinfo* found = nullptr;
  HITLESS_ASSERT(getaddrinfo(address.c_str(), std::to_string(Site::kPort).c_str(), &hints, &found) == 0);
  return {found, freeaddrinfo};
}

void SetOption(const FileDescriptor& socket, int level, int option, int value) {
  HITLESS_ASSERT(setsockopt(socket.get(), level, option, &value, sizeof value) == 0);
}

template <typename T>
void AppendControl(Bytes& control, int level, int type, const T& value) {
  const cmsghdr header = {CMSG_LEN(sizeof value), level, type};
  const size_t start = control.size();
  control.resize(start + CMSG_SPACE(sizeof value));
  std::memcpy(&control[start], &header, sizeof header);
  std::memcpy(&control[start + CMSG_LEN(0)], &value, sizeof value);
}

}  // namespace

Machine::Machine() {
  HITLESS_ASSERT(kIsRoot && unshare(CLONE_NEWNET) == 0);
  namespace_ = FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  std::ofstream("/proc/sys/net/ipv6/conf/default/accept_dad") << 0;  // or link-local addresses take a second
}

void Machine::Enter() const { HITLESS_ASSERT(setns(namespace_.get(), CLONE_NEWNET) == 0); }

std::string Machine::Run(const std::string& script) const {
  Enter();
  FILE* pipe = popen(("set -e; PATH=$PATH:/usr/sbin; " + script).c_str(), "r");
  std::string output;
  for (int letter = fgetc(pipe); letter != EOF; letter = fgetc(pipe)) output += static_cast<char>(letter);
  EXPECT_EQ(pclose(pipe), 0) << script;
  return output;
}

FileDescriptor Machine::Socket(int domain, int type, int protocol) const {
  Enter();
  return FileDescriptor(socket(domain, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
}

std::string Machine::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), namespace_.get()); }

void RecordedLog::Write(Severity, std::string_view event, std::string_view) {
  const std::lock_guard lock(mutex_);
  events_.emplace_back(event);
}

bool RecordedLog::Has(const std::string& event) {
  const std::lock_guard lock(mutex_);
  return std::count(events_.begin(), events_.end(), event) > 0;
}

Site::Site() {
  switch_.Run("ip link add switch up type bridge mcast_snooping 0");
  for (const auto& [machine, port, mac] :
       {std::tuple(&a_, "to-a", kMacOfA), {&b_, "to-b", kMacOfB}, {&peer_, "to-peer", "02:00:00:00:00:64"}}) {
    switch_.Run(fmt::format("ip link add {} up master switch type veth peer name eth0 address {} netns {}", port, mac,
                            machine->path()));
    machine->Run("ip link set lo up; ip link set eth0 up; ip link show eth0");
  }
  peer_.Run(fmt::format("ip address add {} dev eth0", Network(kPeer)));
  EXPECT_TRUE(Eventually([&] { return switch_.Run("bridge link | grep -c forwarding || true") == "3\n"; }));
  at_a_ = Listen(a_);
  at_b_ = Listen(b_);
  at_peer_ = Listen(peer_);
}

int Site::domain() const { return ipv4() ? AF_INET : AF_INET6; }

// Hosts from 1,000 on are in a second subnet.
std::string Site::Address(int host) const {
  if (host >= 1000) return (ipv4() ? "198.51.100." : "2001:db8:1::") + std::to_string(host - 1000);
  return (ipv4() ? "192.0.2." : "2001:db8::") + std::to_string(host);
}

Config Site::ConfigOf(Side side) const {
  return {"pair", side, {"eth0"}, {{{*IpNetwork::Parse(Network(kA))}, {*IpNetwork::Parse(Network(kB))}}}};
}

std::unique_ptr<Kernel> Site::Start(const Config& config) {
  MachineOf(config.side).Enter();
  auto kernel = Kernel::Start(config, log_, [this] { ++answers_; });
  if (!kernel.ok()) throw std::runtime_error(kernel.status().ToString());
  return *std::move(kernel);
}

std::unique_ptr<Kernel> Site::StartServing(const Config& config) {
  auto kernel = Start(config);
  kernel->HoldAddresses(config.side, true);
  kernel->SetFence(kNever);
  const int host = config.service[Index(config.side)].front().address.octets.back();
  EXPECT_TRUE(Eventually([&] { return Has(MachineOf(config.side), host); }));
  // A kernel thread adds an IPv6 address's route a moment later, and until then packets for it are dropped.
  const std::string route = std::string(ipv4() ? "ip" : "ip -6") + " route show table local " + Address(host);
  EXPECT_TRUE(Eventually([&] { return !MachineOf(config.side).Run(route).empty(); }));
  return kernel;
}

void Site::StartServingAndDie(const Config& config, Duration lease) {
  const pid_t child = fork();
  if (child == 0) {
    StartServing(config).release()->SetFence(Now() + lease);
    _exit(0);
  }
  int result = -1;
  waitpid(child, &result, 0);
  ASSERT_EQ(result, 0);
}

bool Site::FenceIsPermitted() {
  std::ifstream users("/proc/self/uid_map");
  uint64_t inside = 0, outside = 0, count = 0;
  users >> inside >> outside >> count;
  return count == std::numeric_limits<uint32_t>::max();  // only the first user namespace has them all
}

bool Site::Has(const Machine& machine, int host) const {
  return !machine.Run("ip address show dev eth0 to " + Address(host)).empty();
}

std::string Site::PeersIdeaOf(int host) const {
  const std::string entry = peer_.Run("ip neighbour show " + Address(host));
  const size_t mac = entry.find("lladdr ");
  return mac == std::string::npos ? "" : entry.substr(mac + 7, 17);
}

FileDescriptor Site::Listen(const Machine& machine) const {
  FileDescriptor socket = machine.Socket(domain(), SOCK_DGRAM, 0);
  for (const auto& [forced, plain] : {std::pair(SO_RCVBUFFORCE, SO_RCVBUF), {SO_SNDBUFFORCE, SO_SNDBUF}}) {
    const int size = 4 * kMiB;
    if (setsockopt(socket.get(), SOL_SOCKET, forced, &size, sizeof size)) SetOption(socket, SOL_SOCKET, plain, size);
  }
  const auto any = Resolve(ipv4() ? "0.0.0.0" : "::");
  HITLESS_ASSERT(bind(socket.get(), any->ai_addr, any->ai_addrlen) == 0);
  return socket;
}

void Site::Send(const FileDescriptor& socket, int from, int to, uint32_t mark) const {
  Bytes control;
  AppendControl(control, SOL_SOCKET, SO_MARK, mark);
  if (in_pktinfo source{}; inet_pton(AF_INET, Address(from).c_str(), &source.ipi_spec_dst)) {
    AppendControl(control, SOL_IP, IP_PKTINFO, source);
  }
  if (in6_pktinfo source{}; inet_pton(AF_INET6, Address(from).c_str(), &source.ipi6_addr)) {
    AppendControl(control, SOL_IPV6, IPV6_PKTINFO, source);
  }
  const auto destination = Resolve(Address(to));
  int type = 0;
  socklen_t size = sizeof type;
  getsockopt(socket.get(), SOL_SOCKET, SO_TYPE, &type, &size);
  if (type == SOCK_RAW) reinterpret_cast<sockaddr_in*>(destination->ai_addr)->sin_port = 0;

  std::array<char, 250> payload{};
  iovec piece = {payload.data(), payload.size()};
  const msghdr message = {destination->ai_addr, destination->ai_addrlen, &piece, 1, control.data(), control.size()};
  sendmsg(socket.get(), &message, 0);  // a packet that is filtered out is reported as an error
}

int Site::Count(const FileDescriptor& socket, int expected, Duration timeout) {
  int count = 0;
  for (pollfd watched = {socket.get(), POLLIN}; count < expected && poll(&watched, 1, timeout / 1ms) == 1; ++count) {
    if (recv(socket.get(), nullptr, 0, 0) < 0) break;
  }
  return count;
}

// A stall of the host uses up a second at most.
bool Site::Eventually(const std::function<bool()>& condition) {
  for (Duration left = 3s; left > 0s;) {
    const Instant began = Now();
    if (condition()) return true;
    std::this_thread::sleep_for(1ms);
    left -= std::min<Duration>(Now() - began, 1s);
  }
  return false;
}

}  // namespace hitless::host::kernel
