// The figures in the journal: kernel_tests --gtest_also_run_disabled_tests --gtest_filter='*Measure*'

#include <fmt/core.h>

#include <algorithm>

#include "site.h"

namespace hitless::host::kernel {
namespace {

using Measure = Site;
IN_BOTH_FAMILIES(Measure);

void Report(std::string_view what, std::vector<Duration> samples) {
  std::sort(samples.begin(), samples.end());
  fmt::print("{}: median {:.3f} ms, worst {:.3f} ms of {}\n", what, Milliseconds(samples[samples.size() / 2]),
             Milliseconds(samples.back()), samples.size());
}

TEST_P(Measure, DISABLED_FromHoldingAnAddressToThePeersFirstPacket) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto b = StartServing(ConfigOf(Side::kB));
  std::vector<Duration> samples;
  for (int round = 0; round < 20; ++round) {
    const auto [from, to] = round % 2 ? std::pair(b.get(), a.get()) : std::pair(a.get(), b.get());
    const FileDescriptor& socket = round % 2 ? at_a_ : at_b_;
    Send(at_peer_, kPeer, kA);
    from->HoldAddresses(Side::kA, false);
    Count(socket, 1'000'000, 10ms);
    const Instant start = Now();
    to->HoldAddresses(Side::kA, true);
    do Send(at_peer_, kPeer, kA);
    while (Count(socket, 1, 0ms) == 0);
    samples.push_back(Now() - start);
    std::this_thread::sleep_for(600ms);
  }
  Report("adoption", samples);
}

TEST_P(Measure, DISABLED_CostOfTheFenceAndOfShadowing) {
  for (const auto& [fence, shadowing] : {std::pair(false, false), {true, false}, {true, true}}) {
    std::array<std::unique_ptr<Kernel>, 2> kernels;
    for (const Side side : {Side::kA, Side::kB}) {
      Config config = ConfigOf(side);
      config.fence = fence;
      config.shadowing = shadowing;
      kernels[Index(side)] = StartServing(config);
      if (shadowing) kernels[Index(side)]->HoldAddresses(Other(side), true);
    }
    std::this_thread::sleep_for(100ms);
    const auto time_thousands = [&](std::string_view what, const std::function<void()>& once) {
      std::vector<Duration> samples;
      for (int round = 0; round < 200; ++round) {
        const Instant start = Now();
        for (int count = 0; count < 1000; ++count) once();
        samples.push_back(Now() - start);
        for (const auto* socket : {&at_a_, &at_b_, &at_peer_}) Count(*socket, 1000, 0ms);
      }
      Report(fmt::format("fence {}, shadowing {}: 1,000 {}", fence, shadowing, what), samples);
    };
    time_thousands("renewals", [&] { kernels[0]->SetFence(kNever); });
    time_thousands("packets out", [&] { Send(at_a_, kA, kPeer, kernels[0]->mark()); });
    time_thousands("packets in", [&] { Send(at_peer_, kPeer, kA); });
  }
}

TEST_P(Measure, DISABLED_FirstPacketsWhenOneRequestIsLost) {
  const auto b = StartServing(ConfigOf(Side::kB));
  for (const bool stock : {false, true}) {
    const std::string table = ipv4() ? "arp_cache" : "ndisc_cache";
    if (stock) {
      b_.Run("ip ntable change name " + table + " dev eth0 retrans 1000 ucast_probes 3 mcast_probes 3");
      b_.Run(fmt::format("echo 212992 >/proc/sys/net/ipv{}/neigh/eth0/unres_qlen_bytes", ipv4() ? 4 : 6));
    }
    b_.Run("ip neighbour flush dev eth0");
    switch_.Run("bridge link set dev to-peer state 0");
    const Instant start = Now();
    for (int count = 0; count < 2000; ++count) Send(at_b_, kB, kPeer, b->mark());
    switch_.Run("bridge link set dev to-peer state 3");
    const int first = Count(at_peer_, 1, 3s);
    const Duration wait = Now() - start;
    fmt::print("stock timers {}: {} of 2000 arrive, after {:.0f} ms\n", stock, first + Count(at_peer_, 1999, 100ms),
               Milliseconds(wait));
  }
}

}  // namespace
}  // namespace hitless::host::kernel
