// Times two real nodes on a simulated clock, with no socket and no encryption. docs/performance.md says how to use it.

#include <CLI/CLI.hpp>

#include "application.h"
#include "machine.h"

#if __has_include(<valgrind/callgrind.h>)
#include <valgrind/callgrind.h>
#else
#define CALLGRIND_START_INSTRUMENTATION
#define CALLGRIND_STOP_INSTRUMENTATION
#endif

namespace hitless::speed {
namespace {

struct Settings {
  size_t associations = 2000;
  size_t workers = 0;
  double rate = 600'000;
  double skew = 0.8;
  double seconds = 1;
  int turn_us = 500;
  int lag_ms = 0;
  uint64_t seed = 1;
  bool spread = false;
  unsigned shards = 1;
};

class Bench {
 public:
  explicit Bench(const Settings& settings) : settings_(settings) {
    while (applications_.size() < std::max<size_t>(settings.workers, 1)) {
      applications_.emplace_back(settings.associations, inbound_, settings.workers > 0, applications_.size());
      for (Machine* machine : surroundings_.machines) machine->AddApplication();
    }
  }

  void Run() {
    while (!primary_.node().status().is_protected) Step(false);
    RunFor(500ms, false);  // The workers take their seats.
    for (size_t index = 0; index < settings_.associations; ++index) {
      peers_.Dial(index);
      Step(false);
    }
    while (CountAssociations() < settings_.associations) Step(false);
    RunFor(500ms, true);

    primary_.spent = standby_.spent = {};
    primary_.longest_step = standby_.longest_step = {};
    lag_ends_at_ = surroundings_.now + settings_.lag_ms * 1ms;
    standby_.link_bytes = inbound_.delivered = outbound_.delivered = packets_in_ = packets_out_ = 0;
    CALLGRIND_START_INSTRUMENTATION;
    RunFor(std::chrono::duration_cast<Duration>(settings_.seconds * 1.0s), true);
    CALLGRIND_STOP_INSTRUMENTATION;
    Report();

    RunFor(1s, false);
    HITLESS_ASSERT(inbound_.under_way == 0 && outbound_.under_way == 0 && primary_.node().status().is_protected);
  }

 private:
  size_t CountAssociations() const {
    size_t count = 0;
    for (const Application& each : applications_) count += each.associations();
    return count;
  }

  void OfferOutbound(const Traffic::Message& message) {
    for (Application& each : applications_) {
      if (each.Has(message)) each.Offer(message);
    }
  }

  void RunFor(Duration duration, bool loaded) {
    for (const Instant end = surroundings_.now + duration; surroundings_.now < end;) Step(loaded);
  }

  void Step(bool loaded) {
    const Duration turn = settings_.turn_us * 1us;
    const Instant now = surroundings_.now += turn;
    if (loaded) {
      inbound_.Draw(turn, [&](const Traffic::Message& message) { peers_.Offer(message); });
      outbound_.Draw(turn, [&](const Traffic::Message& message) { OfferOutbound(message); });
    }
    Wire& to_peers = surroundings_.to_peers;
    for (size_t i = 0; i < to_peers.size(); ++i) peers_.OnPacket(now, to_peers[i]);
    peers_.Flush(now);
    packets_out_ += to_peers.size();
    packets_in_ += from_peers_.size();
    for (size_t i = 0; i < from_peers_.size(); ++i) {
      const sctp::Datagram datagram = from_peers_[i];
      (datagram.route.local == address_ ? primary_ : standby_).from_peers.Put(datagram.route, datagram.packet);
    }
    to_peers.clear();
    from_peers_.clear();

    for (Application& each : applications_)
      each.Work(now, /*reads=*/now >= lag_ends_at_ || &each == &applications_.front());
    for (const Side side : kSides) {
      Machine& machine = *surroundings_.machines[Index(side)];
      for (size_t i = 0; i < applications_.size(); ++i)
        std::swap(machine.applications[i].from, applications_[i].to_gateway[Index(side)]);
      machine.Step();
      for (size_t i = 0; i < applications_.size(); ++i)
        std::swap(machine.applications[i].to, applications_[i].from_gateway[Index(side)]);
    }
  }

  void Report() const {
    const double messages = inbound_.delivered + outbound_.delivered;
    const auto print = [&](std::string_view name, const Machine& machine) {
      const auto each = [&](Duration spent) { return spent.count() / messages; };
      const auto& [link, packets, application, turn] = machine.spent;
      fmt::print(
          "{}: {:4.0f} ns a message (packets {:.0f}, application {:.0f}, link {:.0f}, turn {:.0f}), longest step "
          "{:.1f} ms\n",
          name, each(link + packets + application + turn), each(packets), each(application), each(link), each(turn),
          Milliseconds(machine.longest_step));
    };
    print("primary", primary_);
    print("standby", standby_);
    fmt::print("for each of {:.0f} messages: {:.2f} packets in, {:.2f} out, {:.0f} bytes of log\n", messages,
               packets_in_ / messages, packets_out_ / messages, standby_.link_bytes / messages);
  }

  const Settings settings_;
  const IpAddress address_ = AddressOf(Side::kA);
  Traffic inbound_{settings_.associations, settings_.rate / 2, settings_.skew, settings_.seed};
  Traffic outbound_{settings_.associations, settings_.rate / 2, settings_.skew, ~settings_.seed};
  Wire from_peers_;
  Peers peers_{settings_.associations, address_, outbound_, from_peers_};
  std::deque<Application> applications_;
  Machine::Surroundings surroundings_{settings_.spread, settings_.shards};
  Machine primary_{Side::kA, "primary", surroundings_};
  Machine standby_{Side::kB, "standby", surroundings_};
  Instant lag_ends_at_ = kLongAgo;
  uint64_t packets_in_ = 0;
  uint64_t packets_out_ = 0;
};

}  // namespace
}  // namespace hitless::speed

int main(int argc, char** argv) {
  hitless::speed::Settings settings;
  CLI::App app("Times the primary and the standby, in one process. Every message is checked.");
  app.add_option("--associations", settings.associations)->check(CLI::Range(1, 60'000));
  app.add_option("--workers", settings.workers, "With none, one instance owns the mailbox");
  app.add_option("--rate", settings.rate, "Messages a second, both directions added");
  app.add_option("--skew", settings.skew, "The Zipf exponent over the associations");
  app.add_option("--seconds", settings.seconds, "Of simulated time");
  app.add_option("--turn-us", settings.turn_us, "For how long input gathers between turns");
  app.add_option("--lag-ms", settings.lag_ms, "All workers but one read nothing for so long. No window may close");
  app.add_option("--seed", settings.seed);
  app.add_flag("--spread", settings.spread, "Use three cores, so that the nodes have caches of their own");
  app.add_option("--shards", settings.shards, "With --spread, each after the first needs another core")
      ->check(CLI::Range(1, 16));
  CLI11_PARSE(app, argc, argv);
  if (settings.spread) hitless::speed::MoveToCore(0);
  hitless::speed::Bench(settings).Run();
}
