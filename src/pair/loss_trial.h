#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "base/address.h"
#include "pair/coverage.h"
#include "pair/loss_tally.h"
#include "pair/watch.h"

namespace hitless::pair {

// Finds out whether this machine loses many packets that its mate does not.
//
// A lost probe begins a trial, in which both nodes send a run of probes that are spread over the peers. Most trials end
// after a few answers. One that is undecided goes on. The machine is lossy if it loses clearly more than a quarter, and
// goes on losing, while the mate loses hardly any. Lighter loss is left to the LossTally.
//
// A quick run can exceed a rate limit, and so cause the loss that it finds. So a machine hurries only once it has lost
// a *gentle* probe: one of at most twenty a second, in bursts of four.
//
// Between trials it sends ten probes a second, or the loss of a pair with few peers could miss them all for seconds.
class LossTrial {
 public:
  using Ends = std::pair<IpAddress, IpAddress>;  // of a path: ours, and the peer's

  explicit LossTrial(const Watch& watch) : watch_(watch) {}

  void Suspect() { suspected_ = true; }
  // Returns whether a probe is due.
  bool Step(const Coverage& mate);
  // In place of Step, while answers may lie unread or probes unsent.
  void Suspend() { pending_.clear(); }
  void Forget();
  // In place of OnSent.
  void OnNobodyToAsk();

  // A `voter` stands for one peer, whatever its addresses.
  void OnSent(const Ends& to, Duration timeout, uint32_t voter = 0);
  // To any probe, whether it was the trial's or not.
  void OnAnswer(const Ends& from, Instant asked_at, bool full_size);

  bool lossy() const { return lossy_; }
  void FillIn(Coverage& coverage) const;

 private:
  struct Probe {
    Ends to;
    Instant sent_at;
    AwakeTime overdue_at;
    uint32_t voter = 0;
    bool gentle = false;
    bool answered = false;
    bool followed = false;  // A later one has been answered there, so its loss was not that of a cut.
  };
  struct Trial {
    Instant began_at;
    uint32_t lost = 0;  // as the counts stood then
    uint32_t mate_answered = 0;
    uint32_t mate_lost = 0;
    bool confirming = false;  // the loss has been heavy, and must now be seen to go on
    std::vector<Probe> probes;
    absl::flat_hash_map<Ends, Instant> reached;  // and when the latest probe that was answered there had been sent
  };

  Duration Pause(const Coverage& mate) const;
  bool IsGentleNow() const;
  bool MayHurry() const;
  void Settle();
  void Tally(const Coverage& mate);
  void Judge(const Coverage& mate);
  void Confirm(const Coverage& mate);
  bool IsWidespread() const;
  bool IsSound(const Coverage& mate) const;

  const Watch& watch_;
  bool lossy_ = false;
  bool suspected_ = false;
  std::optional<Trial> trial_;
  std::deque<Probe> pending_;
  std::deque<Probe> untallied_;
  LossTally tally_{watch_};
  AwakeTime sent_at_ = kLongAgoAwake;
  AwakeTime both_lost_at_ = kLongAgoAwake;
  AwakeTime rested_at_ = kLongAgoAwake;  // when a whole burst is gentle again
  AwakeTime lost_gently_at_ = kLongAgoAwake;
  uint32_t answered_ = 0;
  uint32_t lost_ = 0;
};

}  // namespace hitless::pair
