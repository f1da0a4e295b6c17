// hitless-wire carries frames between two interfaces, and loses, duplicates, delays or withholds some on the way.
// Many kernels are built without netem, and netem could not withhold a chunk.
//
// It prints `ready`, then takes the commands `withhold` and `release`, which act on frames from NEAR to FAR. `quit`
// makes it print how late it was, and how many frames it lost by accident.

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <deque>
#include <functional>
#include <iostream>
#include <mutex>
#include <thread>

#include "delay_line.h"
#include "frame_port.h"
#include "lateness.h"
#include "withholder.h"

namespace hitless::drill {
namespace {

// One thread's share of one direction.
class Carrier {
 public:
  using Filter = std::function<bool(Frame&)>;

  Carrier(FramePort& from, const FramePort& to, const Conditions& conditions, std::uint64_t seed, Filter passes)
      : from_(from),
        to_(to),
        line_(conditions, seed),
        pause_(std::chrono::microseconds(static_cast<int>(100 * std::min(conditions.jitter_ms, 2.0)))),
        passes_(std::move(passes)),
        thread_([this](const std::stop_token& stop) { Carry(stop); }) {}

  void Stop() { thread_ = {}; }

  // Only after Stop.
  const Lateness& lateness() const { return lateness_; }
  std::uint64_t TakeOverflows() const { return from_.TakeOverflows() + line_.overflows(); }

 private:
  void Carry(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::vector<TimedFrame> arrived = from_.Receive();
      for (auto& [time, frame] : arrived) {
        if (passes_(frame)) line_.Push(std::move(frame), time);
      }
      std::vector<TimedFrame> due = line_.PopDue(Clock::now());
      to_.Send(due);
      const Clock::time_point sent = Clock::now();
      for (const TimedFrame& frame : due) lateness_.Add(frame.time, sent);
      if (arrived.empty()) Wait();
    }
  }

  void Wait() const {
    constexpr std::chrono::nanoseconds kLongest = std::chrono::milliseconds(50);  // So that a stop is noticed.
    std::this_thread::sleep_for(pause_);
    const std::optional<Clock::time_point> until = line_.NextDue();
    const timespec timeout{.tv_nsec = (until ? std::clamp(*until - Clock::now(), {}, kLongest) : kLongest).count()};
    pollfd readable{.fd = from_.descriptor(), .events = POLLIN};
    ppoll(&readable, 1, &timeout, nullptr);
  }

  FramePort& from_;
  const FramePort& to_;
  DelayLine line_;
  Clock::duration pause_;  // A tenth of the jitter, which would otherwise wake the thread twice for every frame.
  Filter passes_;
  Lateness lateness_;
  std::jthread thread_;
};

void Run(const std::vector<std::string>& ends, const Conditions& conditions, std::uint64_t seed, unsigned threads) {
  prctl(PR_SET_TIMERSLACK, 1);
  const sched_param lowest{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO, &lowest);  // If we may: a cable does not wait for a core.
  Withholder withholder;
  std::mutex withholding;  // An association's paths are different flows.
  std::atomic<unsigned> round = 0;
  const auto not_withheld = [&](Frame& frame) {
    const std::scoped_lock lock(withholding);
    return withholder.Filter(frame, round);
  };
  std::deque<FramePort> ports;
  std::deque<Carrier> carriers;
  const size_t lanes = ends.size() / 2 * threads;
  for (size_t lane = 0; lane < lanes; ++lane) {
    FramePort& near_port = ports.emplace_back(ends[lane / threads * 2]);
    FramePort& far_port = ports.emplace_back(ends[lane / threads * 2 + 1]);
    const std::uint64_t first_seed = 2 * (seed * lanes + lane);
    carriers.emplace_back(near_port, far_port, conditions, first_seed, not_withheld);
    carriers.emplace_back(far_port, near_port, conditions, first_seed + 1, [](Frame&) { return true; });
  }
  std::cout << "ready" << std::endl;
  unsigned rounds = 0;
  for (std::string command; std::getline(std::cin, command) && command != "quit";) {
    round = command == "withhold" ? ++rounds : 0;
  }
  Lateness lateness;
  std::uint64_t overflows = 0;
  for (Carrier& carrier : carriers) {
    carrier.Stop();
    lateness.Add(carrier.lateness());
    overflows += carrier.TakeOverflows();
  }
  lateness.Print(std::cout);
  std::cout << "overflows " << overflows << std::endl;
}

}  // namespace
}  // namespace hitless::drill

int main(int argc, char** argv) {
  using namespace hitless::drill;
  std::vector<std::string> ends;
  Conditions conditions;
  std::uint64_t seed = 1;
  unsigned threads = 1;
  CLI::App app("Carries frames between two interfaces, as an imperfect network would.");
  app.add_option("ends", ends, "NEAR and FAR, of each network")->required()->type_size(2);
  app.add_option("--loss-percent", conditions.loss_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option("--duplicate-percent", conditions.duplicate_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option("--delay-ms", conditions.delay_ms);
  app.add_option("--jitter-ms", conditions.jitter_ms);
  app.add_option("--seed", seed);
  app.add_option("--threads", threads, "for each direction")->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  try {
    Run(ends, conditions, seed, threads);
  } catch (const std::system_error& error) {
    std::cerr << "hitless-wire: " << error.what() << '\n';
    return 2;
  }
}
