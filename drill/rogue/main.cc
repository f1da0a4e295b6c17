// hitless-rogue: a peer, or a stranger, that misbehaves towards the drill's gateway. See drill/README.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <iostream>
#include <thread>

#include "misdeeds.h"

namespace hitless::rogue {
namespace {

struct Options {
  std::string misdeed;
  std::string gateway;
  uint16_t udp_port = 0;
  uint16_t gateway_port = 0;
  uint16_t first_port = 0;
  double mbit_s = 100;
};

constexpr size_t kPacketsAtOnce = 64;
constexpr Duration kLongestCatchUp = 20ms;

volatile std::sig_atomic_t stopping = 0;

Instant Now() { return Instant(std::chrono::steady_clock::now().time_since_epoch()); }

class Rogue {
 public:
  explicit Rogue(const Options& options)
      : options_(options),
        misdeed_(Misdeeds().at(options.misdeed)),
        cable_(IpAddress::Parse(options.gateway).value(), options.udp_port) {
    for (unsigned index = 0; index < std::max(misdeed_.associations, 1u); ++index) {
      callers_.emplace_back(cable_, options.first_port + index, options.gateway_port);
    }
  }

  // Until it is told to stop. Then it says what it managed.
  void Run() {
    const Instant began = Now();
    for (Instant due = began; stopping == 0;) {
      const uint64_t bits_before = cable_.bits_queued();
      Listen();
      Misbehave(Now());
      cable_.Flush();
      const Duration airtime = FromSeconds((cable_.bits_queued() - bits_before) / options_.mbit_s / 1e6);
      due = std::max(due, Now() - kLongestCatchUp) + (airtime > 0s ? airtime : 100us);
      std::this_thread::sleep_for(due - Now());
    }
    unsigned openings = 0;
    for (const Caller& caller : callers_) openings += caller.openings;
    fmt::print("{:.1f} {}\n", cable_.bits_queued() / Milliseconds(Now() - began) / 1e3, openings);
  }

 private:
  void Listen() {
    cable_.Receive([&](ByteView bytes) {
      const auto packet = wire::Packet::Parse(bytes);
      const size_t index = packet ? packet->header.destination_port - options_.first_port : SIZE_MAX;
      if (index < misdeed_.associations) callers_[index].OnPacket(*packet);
    });
  }

  void Misbehave(Instant now) {
    for (size_t step = 0; step < kPacketsAtOnce; ++step, ++steps_) {
      Caller& caller = callers_[steps_ % callers_.size()];
      misdeed_.associations == 0 || caller.up() ? misdeed_.step(caller, steps_ / callers_.size(), now)
                                                : caller.Dial(now);
    }
  }

  const Options options_;
  const Misdeed& misdeed_;
  Cable cable_;
  std::deque<Caller> callers_;
  uint64_t steps_ = 0;
};

}  // namespace
}  // namespace hitless::rogue

int main(int argc, char** argv) {
  using namespace hitless::rogue;
  Options options;
  CLI::App app(
      "Misbehaves towards a gateway in the drill. On SIGTERM it prints its Mbit/s, and the associations opened.");
  app.add_option("misdeed", options.misdeed, "What to do")->required()->check(CLI::IsMember(Misdeeds()));
  app.add_option("--gateway", options.gateway, "One of its addresses, on this host's own segment")->required();
  app.add_option("--udp-port", options.udp_port, "Its UDP port; without one, SCTP goes directly over IP");
  app.add_option("--port", options.gateway_port, "Its SCTP port")->required();
  app.add_option("--first-port", options.first_port, "The first of our own")->required();
  app.add_option("--mbit-s", options.mbit_s, "The rate of Ethernet frames")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGTERM, [](int) { stopping = 1; });
  try {
    Rogue(options).Run();
  } catch (const std::exception& error) {
    std::cerr << "hitless-rogue: " << error.what() << '\n';
    return 2;
  }
}
