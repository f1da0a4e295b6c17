// hitless-wire carries frames between two interfaces, and loses, duplicates, delays or withholds some on the way.
// Many kernels are built without netem, and netem could not withhold a chunk.
//
// It prints `ready`, then takes the commands `withhold` and `release`, which act on frames from NEAR to FAR. `quit`
// makes it print how many frames it lost by accident.

#include <poll.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <iostream>
#include <thread>

#include "delay_line.h"
#include "frame_port.h"
#include "withholder.h"

namespace hitless::drill {
namespace {

using Clock = std::chrono::steady_clock;

void Wait(const FramePort& port, std::optional<Clock::time_point> until) {
  constexpr std::chrono::nanoseconds kLongest = std::chrono::milliseconds(50);  // So that a stop is noticed.
  const std::chrono::nanoseconds wait = until ? std::clamp(*until - Clock::now(), {}, kLongest) : kLongest;
  const timespec timeout{.tv_nsec = wait.count()};
  pollfd readable{.fd = port.descriptor(), .events = POLLIN};
  ppoll(&readable, 1, &timeout, nullptr);
}

template <typename Filter>
void Carry(const std::stop_token& stop, FramePort& from, const FramePort& to, DelayLine& line, Filter passes) {
  while (!stop.stop_requested()) {
    std::vector<Frame> arrived = from.Receive();
    if (arrived.empty()) Wait(from, line.NextDue());
    const Clock::time_point now = Clock::now();
    for (Frame& frame : arrived) {
      if (passes(frame)) line.Push(std::move(frame), now);
    }
    std::vector<Frame> due = line.PopDue(now);
    to.Send(due);
  }
}

void Run(FramePort& near, FramePort& far, const Conditions& conditions, std::uint64_t seed) {
  prctl(PR_SET_TIMERSLACK, 1);
  DelayLine outward(conditions, 2 * seed);
  DelayLine homeward(conditions, 2 * seed + 1);
  Withholder withholder;
  std::atomic<unsigned> round = 0;
  {
    const std::jthread out([&](const std::stop_token& stop) {
      Carry(stop, near, far, outward, [&](Frame& frame) { return withholder.Filter(frame, round); });
    });
    const std::jthread home(
        [&](const std::stop_token& stop) { Carry(stop, far, near, homeward, [](Frame&) { return true; }); });
    std::cout << "ready" << std::endl;
    unsigned rounds = 0;
    for (std::string command; std::getline(std::cin, command) && command != "quit";) {
      round = command == "withhold" ? ++rounds : 0;
    }
  }
  std::cout << "overflows " << near.TakeOverflows() + far.TakeOverflows() + outward.overflows() + homeward.overflows()
            << std::endl;
}

}  // namespace
}  // namespace hitless::drill

int main(int argc, char** argv) {
  using namespace hitless::drill;
  std::string near_name;
  std::string far_name;
  Conditions conditions;
  std::uint64_t seed = 1;
  CLI::App app("Carries frames between two interfaces, as an imperfect network would.");
  app.add_option("near", near_name)->required();
  app.add_option("far", far_name)->required();
  app.add_option("--loss-percent", conditions.loss_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option("--duplicate-percent", conditions.duplicate_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option("--delay-ms", conditions.delay_ms);
  app.add_option("--jitter-ms", conditions.jitter_ms);
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);
  try {
    FramePort near(near_name);
    FramePort far(far_name);
    Run(near, far, conditions, seed);
  } catch (const std::system_error& error) {
    std::cerr << "hitless-wire: " << error.what() << '\n';
    return 2;
  }
}
