#pragma once

#include <array>
#include <bit>
#include <optional>

#include "base/names.h"
#include "base/time.h"
#include "pair/probe_counts.h"

namespace hitless::pair {

// A peer that has fallen silent to both machines, or whose last association has ended, may be back at once behind the
// same broken port. So what counts against a machine stands for so long after it could last be tested.
inline constexpr Duration kEvidenceLasts = 10s;

// Compares how one subject answers the two machines, over a sliding window of sixteen pairs of rounds.
//
// A pair takes a new outcome from each machine, and counts against one only if that did worse. So what fails on both
// counts against neither, and nothing counts while either machine is too late to probe. One answer clears a machine.
class Comparison {
 public:
  void Note(Side side, Outcome outcome, AwakeTime now) {
    Record &noted = records_[Index(side)], &mate = records_[Index(Other(side))];
    const std::array did_worse = {DoesWorse(Side::kA), DoesWorse(Side::kB)};
    if (outcome == Outcome::kAnswered) Clear(side);
    noted.failures += outcome != Outcome::kAnswered;
    noted.latest = outcome;
    noted.is_new = true;
    for (const Side each : kSides) {
      Record& record = records_[Index(each)];
      if (now >= record.worse_at + kEvidenceLasts) record.window = record.is_blamed = false;
      if (mate.is_new) record.window = static_cast<uint16_t>(record.window << 1 | DoesWorse(each));
      if (did_worse[Index(each)] || DoesWorse(each)) record.worse_at = now;
    }
    noted.is_new = !mate.is_new;
    mate.is_new = false;
  }
  void Clear(Side side) { records_[Index(side)] = {}; }
  // What was last heard of that machine may be old. What counts against it stands.
  void ForgetLatest(Side side) {
    if (records_[Index(side)].is_blamed) return;
    records_[Index(side)].latest.reset();
    records_[Index(side)].is_new = false;
  }
  // Until it is answered, or the evidence has grown old.
  void Blame(Side side, AwakeTime now) {
    if (Blames(side, now) || latest(side) == Outcome::kAnswered) return;
    records_[Index(side)].is_blamed = true;
    records_[Index(side)].worse_at = now;
  }

  std::optional<Outcome> latest(Side side) const { return records_[Index(side)].latest; }
  int failures(Side side) const { return records_[Index(side)].failures; }  // in a row
  bool DoesWorse(Side side) const { return latest(Other(side)) && latest(side) > latest(Other(side)); }
  int RoundsAgainst(Side side, AwakeTime now) const {
    return Stands(side, now) ? std::popcount(records_[Index(side)].window) : 0;
  }
  bool Blames(Side side, AwakeTime now) const { return records_[Index(side)].is_blamed && Stands(side, now); }

 private:
  struct Record {
    std::optional<Outcome> latest;
    bool is_new = false;  // It is in no pair yet.
    bool is_blamed = false;
    uint16_t window = 0;  // a bit for each pair in which this machine did worse
    int failures = 0;
    AwakeTime worse_at = kLongAgoAwake;
  };

  bool Stands(Side side, AwakeTime now) const { return now < records_[Index(side)].worse_at + kEvidenceLasts; }

  std::array<Record, 2> records_;
};

}  // namespace hitless::pair
