#pragma once

#include <array>

#include "base/bytes.h"
#include "base/names.h"
#include "world/run.h"

namespace hitless::sim {

// Where a program runs. Peers, the arbiter and remote applications are elsewhere.
enum class Place : uint8_t { kMachineA, kMachineB, kMachineC, kElsewhere };  // C begins as a spare.
inline constexpr size_t kMachines = 3;
constexpr Place PlaceOf(Side side) { return static_cast<Place>(side); }
constexpr size_t Index(Place place) { return static_cast<size_t>(place); }
constexpr std::string_view Name(Side side) { return side == Side::kA ? "A" : "B"; }
constexpr std::string_view Name(Place place) { return std::array{"A", "B", "C", "elsewhere"}[Index(place)]; }
using hitless::Index;

// A network. The arbiter has one of its own, so that it can be lost alone; kLoopback stands for a Unix socket.
enum class Wire : uint8_t { kPeers, kLink, kManagement, kArbiter, kLoopback };
inline constexpr size_t kWires = 5;
constexpr size_t Index(Wire wire) { return static_cast<size_t>(wire); }
std::string_view Name(Wire wire);

struct Path {
  Wire wire;
  Place from;
  Place to;

  Path reversed() const { return {wire, to, from}; }
};

// How a network treats what it carries. Chances are in percent.
struct Weather {
  Duration latency = 100us;
  Duration jitter = 50us;
  unsigned loss = 0;
  unsigned duplication = 0;
  unsigned straggling = 0;  // held up for as long as `straggle`
  Duration straggle = 1ms;
  Duration per_byte = 1ns;                // of a stream, or of the log
  size_t queue = 64 * kKiB;               // bytes of the log that can wait for that rate
  Instant streams_wait_until = kLongAgo;  // and the log
  Instant log_lost_until = kLongAgo;
};

// The networks: what is cut, and what becomes of a datagram.
class Fabric {
 public:
  explicit Fabric(Run& run) : run_(run) {}

  Weather& weather(Wire wire) { return weather_[Index(wire)]; }
  // Cuts may overlap: `change` is +1 to begin one and -1 to end it.
  void Cut(Wire wire, Place place, bool inbound, bool outbound, int change);
  void SetPower(Place place, bool on) { ports_[Index(place)].powered = on; }

  bool Connects(const Path& path) const;
  Duration Latency(Wire wire);
  // Calls `arrive` once for each copy that gets through.
  void Carry(const Path& path, Action arrive) { CarryAfter(0s, path, std::move(arrive)); }
  // The same, at the network's rate. Heartbeats go ahead of these, as their class of traffic asks.
  void CarryLog(const Path& path, size_t size, Action arrive);

 private:
  struct Ports {
    bool powered = true;
    std::array<int, kWires> inbound_cuts{};
    std::array<int, kWires> outbound_cuts{};
    std::array<Instant, kWires> busy_until{};
  };

  Duration Flight(Wire wire);
  void CarryAfter(Duration wait, const Path& path, Action arrive);

  Run& run_;
  std::array<Weather, kWires> weather_;
  std::array<Ports, kMachines + 1> ports_;  // by Place
};

}  // namespace hitless::sim
