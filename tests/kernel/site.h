#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "host/kernel/kernel.h"
#include "host/system/clock.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::kernel {

// A network namespace.
class Machine {
 public:
  Machine();

  void Enter() const;                                // moves the calling thread, and those that it starts from now on
  std::string Run(const std::string& script) const;  // fails the test if the script does; returns its output
  FileDescriptor Socket(int domain, int type, int protocol) const;
  std::string path() const;

 private:
  FileDescriptor namespace_;
};

class RecordedLog : public EventLog {
 public:
  void Write(Severity, std::string_view event, std::string_view) override;
  bool Has(const std::string& event);

 private:
  std::mutex mutex_;
  std::vector<std::string> events_;
};

// Two gateways and a peer on one switch, each by its `eth0`. Every test runs once in each family.
class Site : public testing::TestWithParam<Family> {
 public:
  static constexpr uint16_t kPort = 9899;

  static bool Eventually(const std::function<bool()>& condition);

 protected:
  static constexpr int kA = 1, kB = 2, kPeer = 100;
  static constexpr char kMacOfA[] = "02:00:00:00:00:0a", kMacOfB[] = "02:00:00:00:00:0b";

  Site();

  bool ipv4() const { return GetParam() == Family::kIpv4; }
  int domain() const;
  std::string Address(int host) const;
  std::string Network(int host) const { return Address(host) + (ipv4() ? "/24" : "/64"); }
  const Machine& MachineOf(Side side) const { return side == Side::kA ? a_ : b_; }

  Config ConfigOf(Side side) const;
  std::unique_ptr<Kernel> Start(const Config& config);
  std::unique_ptr<Kernel> StartServing(const Config& config);     // with its own address and an open fence
  void StartServingAndDie(const Config& config, Duration lease);  // in another process, which tidies nothing
  bool FenceIsPermitted();

  bool Has(const Machine& machine, int host) const;
  std::string PeersIdeaOf(int host) const;  // the MAC in its cache, or ""

  FileDescriptor Listen(const Machine& machine) const;  // UDP, on all its addresses
  void Send(const FileDescriptor& socket, int from, int to, uint32_t mark = 0) const;
  static int Count(const FileDescriptor& socket, int expected, Duration timeout = 1s);
  static bool StaysSilent(const FileDescriptor& socket) { return Count(socket, 1, 100ms) == 0; }

  Machine switch_, a_, b_, peer_;
  FileDescriptor at_a_, at_b_, at_peer_;
  RecordedLog log_;
  std::atomic<int> answers_ = 0;
};

#define NEEDS_FENCE() \
  if (!FenceIsPermitted()) GTEST_SKIP() << "BPF is not permitted here"

#define IN_BOTH_FAMILIES(Suite)                                                    \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::Values(Family::kIpv4, Family::kIpv6), \
                           [](const auto& test) { return test.param == Family::kIpv4 ? "Ipv4" : "Ipv6"; })

}  // namespace hitless::host::kernel
