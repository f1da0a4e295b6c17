// What the drill says about a run: its manifest. drill/judge/README.md has the format.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "judge/capture/sighting.h"
#include "judge/evidence/time.h"

namespace hitless::judge {

enum Direction : uint8_t { kInbound, kOutbound };
constexpr Direction Opposite(Direction direction) { return direction == kInbound ? kOutbound : kInbound; }
inline constexpr std::array kDirections{kInbound, kOutbound};
inline constexpr std::array kDirectionNames{"inbound", "outbound"};
template <typename Value>
using ByDirection = std::array<Value, 2>;

struct Peer {
  std::string name;
  size_t profile;  // An index into Run::profiles.
  std::vector<IpAddress> addresses;
  std::vector<uint32_t> associations;
  std::vector<std::filesystem::path> records;
};

struct Fault {
  std::string action;
  std::string target;
  std::string host;
  Time begin;                // kNever if it never struck.
  Time end;                  // kNever if it was never undone; `begin` if there is nothing to undo.
  bool spare_waits = false;  // It silenced a machine, and an idle spare could take that one's place.
  Time replaced = kNever;    // When the record gave that machine's side to another, if that was before `end`.

  bool IsLethal() const { return action == "kill" || action == "power-off" || action == "wipe"; }
  bool IsOnMachine() const { return MachineCalled(host).has_value(); }
  Time OutUntil() const { return std::min(end, replaced); }
  bool Covers(Time time) const { return begin <= time && time < end; }
};

struct Member {
  std::string node;  // The machine, which may be a spare.
  uint64_t incarnation;

  bool operator==(const Member&) const = default;
};

struct ArbiterRecord {
  Time seen;  // A little after the swap landed.
  uint64_t epoch;
  uint64_t lineage;
  Member primary;
  std::optional<Member> standby;
};

struct Expectations {
  double max_stall_ms;
  bool restarts_allowed;
  std::optional<double> p99_ms;
  std::optional<double> takeover_ms;
  std::optional<double> redundant_s;
  std::optional<size_t> takeovers;
  std::optional<double> unprotected_s;
  std::optional<double> max_gap_ms;
};

// How much later than they were due the drill's own wires passed frames on.
struct WireLateness {
  struct Spell {
    Time end;  // When the frame left.
    Duration late;
  };

  // Of any frame that was overdue between those times.
  Duration WorstDuring(Time begin, Time end) const;

  Duration p99{0};
  std::vector<Spell> spells;
};

struct MachineUsage {
  double cpu_s;
  double peak_rss_mb;
};

// Of whichever machine was the primary at the time.
struct PrimaryUsage {
  double cpu_s;
  double cores_s;  // All that ran on its own cores, the kernel's receiving too; zero if it had none.
};

struct Run {
  std::string workload;
  std::string description;
  std::string subject;
  std::string steering;
  uint64_t seed;
  double scale;
  std::vector<std::string> notes;
  std::vector<std::string> failures;

  Time load_start;
  Time load_end;
  Time end;

  std::vector<std::vector<IpAddress>> addresses;  // A's, then B's.
  std::vector<std::string> profiles;
  std::vector<Peer> peers;
  std::vector<uint32_t> peer_of;  // For each association, an index into `peers`.
  bool application_is_local;
  std::vector<std::filesystem::path> application_records;
  bool application_is_peer = false;  // so its records are a reference peer's
  bool has_workers = false;          // several, which share the associations
  std::vector<std::filesystem::path> captures;
  ByDirection<uint64_t> scheduled;
  std::vector<uint64_t> scheduled_outbound_by_association;  // needed only with workers

  Expectations expect;
  std::vector<Fault> faults;  // Those that struck, in that order.
  std::vector<ArbiterRecord> arbiter;
  std::vector<MachineUsage> machines;
  std::optional<PrimaryUsage> primary;
  std::optional<uint32_t> hot_association;
  std::optional<double> generator_cores_busy;  // From 0 to 1.
  WireLateness wire_lateness;

  size_t associations() const { return peer_of.size(); }
  size_t ProfileOf(uint32_t association) const { return peers[peer_of[association]].profile; }
  double SecondsInto(Time time) const { return Seconds(time - load_start); }
  // Whether the workload killed that peer, or its host, by then. Its associations then fail through no one's error.
  bool KilledPeer(size_t peer, Time by) const;
};

// Throws if the manifest is missing or makes no sense.
Run ReadRun(const std::filesystem::path& folder);

}  // namespace hitless::judge
