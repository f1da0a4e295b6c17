#pragma once

#include <array>
#include <bit>
#include <optional>

#include "base/names.h"
#include "base/time.h"
#include "pair/samples.h"

namespace hitless::health {

// Compares how one peer, or one address, answers the two machines, over a sliding window of sixteen pairs of rounds.
//
// A pair takes a new outcome from each machine, and counts against one only if that did worse. So what fails on both
// counts against neither, and nothing counts while either machine is too late to probe. One answer clears a machine.
class Comparison {
 public:
  void Note(Side side, pair::Outcome outcome, AwakeTime now) {
    Record &noted = records_[Index(side)], &mate = records_[Index(Other(side))];
    const std::array did_worse = {DoesWorse(Side::kA), DoesWorse(Side::kB)};
    if (outcome == pair::Outcome::kAnswered) noted = {.proven_at = now};
    noted.failures += outcome != pair::Outcome::kAnswered ? 1 : 0;
    noted.latest = outcome;
    for (const Side each : kSides) {
      Record& record = records_[Index(each)];
      if (!Stands(each, now)) record.window = 0, record.is_blamed = false;
      if (mate.is_new) record.window = static_cast<uint16_t>(2 * record.window + (DoesWorse(each) ? 1 : 0));
      if (did_worse[Index(each)] || DoesWorse(each)) record.worse_at = now;
      if (latest(Other(each)) > pair::Outcome::kAnswered && !Doubts(each, now)) record.proven_at = now;
    }
    noted.is_new = !std::exchange(mate.is_new, false);
  }
  // Until it is answered, or the evidence has grown old.
  void BlameAfter(int rounds, Side side, AwakeTime now) {
    if (Blames(side, now) || RoundsAgainst(side, now) < rounds || latest(side) == pair::Outcome::kAnswered) return;
    records_[Index(side)].is_blamed = true;
    records_[Index(side)].worse_at = now;
  }
  void Clear(Side side) { records_[Index(side)] = {.proven_at = proven_at(side)}; }
  void Acquit(Side side, AwakeTime now) {
    Record& record = records_[Index(side)];
    record = {.latest = record.latest, .failures = record.failures, .proven_at = now};
  }
  // For a first proof, unless that machine is in doubt.
  void GiveTime(Side side, AwakeTime now) {
    if (!Doubts(side, now)) records_[Index(side)].proven_at = now;
  }
  // What was last heard may be old. What counts against a machine stands.
  void ForgetProofs() {
    for (Record& record : records_) {
      if (!record.is_blamed) record.latest.reset(), record.is_new = false;
      record.proven_at = kLongAgoAwake;
    }
  }

  std::optional<pair::Outcome> latest(Side side) const { return records_[Index(side)].latest; }
  int failures(Side side) const { return records_[Index(side)].failures; }  // in a row
  // When it last answered that machine, or was seen to fail the other.
  AwakeTime proven_at(Side side) const { return records_[Index(side)].proven_at; }
  bool IsSilentToBoth() const { return std::min(latest(Side::kA), latest(Side::kB)) == pair::Outcome::kSilent; }
  bool DoesWorse(Side side) const { return latest(Other(side)) && latest(side) > latest(Other(side)); }
  bool Doubts(Side side, AwakeTime now) const { return RoundsAgainst(side, now) >= 3; }
  bool Blames(Side side, AwakeTime now) const { return records_[Index(side)].is_blamed && Stands(side, now); }

 private:
  struct Record {
    std::optional<pair::Outcome> latest;
    bool is_new = false;  // It is in no pair yet.
    bool is_blamed = false;
    uint16_t window = 0;  // a bit for each pair in which this machine did worse
    int failures = 0;
    AwakeTime worse_at = kLongAgoAwake;
    AwakeTime proven_at = kLongAgoAwake;
  };

  bool Stands(Side side, AwakeTime now) const { return now < records_[Index(side)].worse_at + pair::kEvidenceLasts; }
  int RoundsAgainst(Side side, AwakeTime now) const {
    return Stands(side, now) ? std::popcount(records_[Index(side)].window) : 0;
  }

  std::array<Record, 2> records_;
};

}  // namespace hitless::health
