#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "pair/comparison.h"
#include "pair/fitness.h"
#include "pair/loss_comparison.h"

namespace hitless::pair {

// What the probes show against one machine.
struct PeerReach {
  Reach reach = Reach::kUntested;
  bool misses_peers = false;  // The mate reaches a peer, or an address of one, that this machine does not.
  bool half_works = false;    // It loses many packets, or the large ones to most peers, and the mate does not.
  bool loses_some = false;    // It loses fewer, but more than the mate.
  uint32_t lost = 0;          // probes, ever
  Duration unproven_for{};    // at most, of the peers that it must reach
  bool is_in_doubt = false;   // It has done worse with some subject, and there are no more rounds to settle that.
};

// The peer that a subject belongs to.
struct ProbedPeer {
  IpAddress name;
  uint32_t voter = 0;         // stands for one peer, whatever its addresses
  bool is_comparable = true;  // Otherwise its silence to one machine says nothing of that machine.
  absl::InlinedVector<Subject, 2>
      other_names;  // which it would have had if it had dialled from another of its addresses
};

// Compares the two machines' probes of the peers. Only the primary's conclusions are the pair's. The standby makes the
// same comparisons, to know what to probe quickly and to have the evidence when it becomes the primary.
class PeerChecks {
 public:
  // A subject that wants rounds more often than once a second.
  struct Urgent {
    IpAddress peer;
    Duration pause;
  };

  PeerChecks(Side self, const Watch& watch) : self_(self), watch_(watch) {}

  void OnRound(Subject subject, Outcome outcome, const ProbedPeer& peer);  // of this machine's
  void OnMatesRound(Subject subject, Outcome outcome);
  // Whether both machines must keep showing that they reach that peer. One that `is_new` has time for its first proof.
  void Require(const IpAddress& peer, bool is_required, bool is_new);
  // With each heartbeat, and in each turn for this node.
  void Read(Side side, const Fitness& fitness, const ProbeCounts& counts);
  // In each turn while the nodes are paired. `knows_all_peers`: each has been given to Require. Returns whether it was
  // time for a step.
  bool Step(const LossCounts& ours, bool knows_all_peers);
  // The pair has formed, and nothing that was proven before counts. What was shown against a machine stands, or a port
  // that is still broken would pass for sound until it was blamed again.
  void OnPaired();
  // Of a standby that becomes the primary. The former primary's conclusions may have been a round ahead of its own.
  void Inherit(const Findings& of_mate);

  PeerReach of(Side side) const;
  void NoteFindings(Side side, const PeerReach& reach, Findings& findings) const;
  const Comparison& Find(Subject subject) const;
  bool IsSilent(Side side, const IpAddress& address) const;  // to that machine's latest probes
  bool HasAnsweredBothSince(const IpAddress& peer, AwakeTime since) const;
  bool WasMissedSince(const IpAddress& peer, AwakeTime since) const;
  // Whether this machine reaches a subject for which the mate is blamed. It does not if those have died since.
  bool does_better() const { return found_.does_better; }
  // Whether there are peers, and each may be taking only one of the pair's addresses.
  bool cannot_compare() const { return found_.has_incomparable && !found_.has_comparable; }
  const LossComparison& loss() const { return loss_; }
  LossComparison& loss() { return loss_; }

  // For the probing, and the heartbeats.
  const std::vector<Urgent>& urgent() const { return found_.urgent; }
  const std::vector<Round>& failing() const { return found_.failing; }  // on this machine
  const decltype(ProbeCounts::rounds)& latest_rounds() const { return latest_rounds_; }
  // With very many peers, everything takes so many times as long.
  int64_t slowdown() const { return 1 + static_cast<int64_t>(entries_.size() / kSubjectsPerStep); }

 private:
  static constexpr size_t kSubjectsPerStep = 2100;

  struct Entry {
    Comparison comparison;
    ProbedPeer peer;
    bool is_required = false;
    bool is_queued = false;  // for the mate
    uint8_t number = 0;      // of our latest round
    std::optional<uint8_t> mates_number;
    // By Side: when it last answered that machine, or was seen to fail the other.
    std::array<AwakeTime, 2> proven_at{kLongAgoAwake, kLongAgoAwake};
    std::array<AwakeTime, 2> answered_at{kLongAgoAwake, kLongAgoAwake};
    AwakeTime noted_at = kLongAgoAwake;
    AwakeTime disputed_until = kLongAgoAwake;
    AwakeTime blamed_at = kLongAgoAwake;  // when either machine last was
    AwakeTime relied_on_until = kLongAgoAwake;
  };
  // What one walk over all the subjects finds. With very many, it takes several steps.
  struct Survey {
    struct OfMachine {
      bool misses_peers = false;
      bool fails_by_size = false;
      bool has_silent = false;
      bool is_in_doubt = false;
      AwakeTime proven_at = kNeverAwake;
      absl::flat_hash_map<uint32_t, bool> takes_only_small;  // by voter, of those that answer at all
    };
    std::optional<Subject> last;
    bool is_whole = false;
    std::array<OfMachine, 2> machines;
    bool does_better = false;
    bool has_comparable = false;
    bool has_incomparable = false;
    std::vector<Urgent> urgent;
    std::vector<Round> failing;
  };
  struct Heard {
    Reach reach = Reach::kUntested;
    uint32_t answers = 0;
    uint32_t silent_rounds = 0;
    bool receives = false;
    AwakeTime answered_at = kLongAgoAwake;
  };

  void Note(Side side, Subject subject, Entry& entry, Outcome outcome);
  void WalkOn(bool knows_all_peers);
  void Visit(Subject subject, const Entry& entry);
  std::optional<Duration> PauseFor(const Entry& entry) const;
  void TellMate();

  const Side self_;
  const Watch& watch_;
  Comparison anybody_;  // of the ReachabilityProbe's rounds
  std::array<Heard, 2> heard_;
  absl::btree_map<Subject, Entry> entries_;
  std::array<LossCounts, 2> loss_counts_;
  bool has_mates_counts_ = false;
  LossComparison loss_{watch_};
  Survey survey_;
  Survey found_;
  std::array<bool, 2> most_take_only_small_{};
  std::deque<Subject> queued_;
  decltype(ProbeCounts::rounds) latest_rounds_;
  AwakeTime paired_at_ = kLongAgoAwake;
  AwakeTime stepped_at_ = kLongAgoAwake;
};

}  // namespace hitless::pair
