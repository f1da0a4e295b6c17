// Sends messages over every association of one application, at a steady rate or as fast as they come back, to an echo
// at the other end. Prints the rate and the round-trip times.
//
//   client_measurements KEY_FILE ENDPOINT MESSAGES_PER_SECOND SECONDS

#include <fmt/core.h>
#include <hitless/client.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <thread>

using namespace hitless::client;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

namespace {

constexpr size_t kMessageSize = 250;
constexpr uint64_t kMostInFlight = 8192;

std::vector<Association> AwaitAssociations(Client& client) {
  std::vector<Association> associations;
  for (std::vector<Event> events; client.Receive(events, 1s) || associations.empty();) {
    for (const Event& event : events) {
      if (const auto* up = event.As<Up>()) associations.push_back(up->association);
      if (const auto* resumed = event.As<Resumed>()) {
        for (const Up& up : resumed->associations) associations.push_back(up.association);
      }
    }
  }
  return associations;
}

double CpuSeconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](timeval time) { return static_cast<double>(time.tv_sec) + 1e-6 * time.tv_usec; };
  return seconds(usage.ru_utime) + seconds(usage.ru_stime);
}

}  // namespace

int main(int argc, char** argv) {
  std::string error = "usage: client_measurements KEY_FILE ENDPOINT MESSAGES_PER_SECOND SECONDS";
  const auto client =
      argc == 5 ? Client::Open({.application = "app", .endpoints = {argv[2]}, .key_file = argv[1]}, error) : nullptr;
  if (!client) {
    fmt::print(stderr, "{}\n", error);
    return 2;
  }
  const auto interval = std::chrono::nanoseconds(1s) / std::stoi(argv[3]);
  const std::chrono::seconds duration(std::stoi(argv[4]));
  const std::vector<Association> associations = AwaitAssociations(*client);

  std::vector<Clock::duration> round_trips;
  std::atomic<uint64_t> returned = 0;
  std::thread receiver([&] {
    for (std::vector<Event> events; client->Receive(events, 1s); returned = round_trips.size()) {
      const Clock::time_point now = Clock::now();
      for (const Event& event : events) {
        if (!event.As<Message>()) continue;
        Clock::time_point sent;
        std::memcpy(static_cast<void*>(&sent), event.As<Message>()->payload.data(), sizeof sent);
        round_trips.push_back(now - sent);
      }
    }
  });

  std::vector<uint8_t> payload(kMessageSize);
  const Clock::time_point start = Clock::now();
  uint64_t count = 0;
  for (Clock::time_point now = start; now < start + duration; now = Clock::now()) {
    if (now < start + count * interval || count - returned >= kMostInFlight) {
      std::this_thread::sleep_for(10us);
      continue;
    }
    std::memcpy(payload.data(), &now, sizeof now);
    if (!client->Send({associations[count++ % associations.size()], payload}, kForever)) return 1;
  }
  receiver.join();

  std::sort(round_trips.begin(), round_trips.end());
  const auto at = [&](double share) {
    return round_trips[static_cast<size_t>(share * (round_trips.size() - 1))] / 1us;
  };
  fmt::print("{} messages/s each way; round trip p50 {} us, p99 {} us; {:.2f} us of CPU for each there and back\n",
             round_trips.size() / duration.count(), at(0.5), at(0.99), 1e6 * CpuSeconds() / round_trips.size());
  return round_trips.size() == count ? 0 : 1;
}
