#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/address.h"
#include "pair/coverage.h"
#include "pair/watch.h"

namespace hitless::pair {

// What this machine's probes show of its way to one address of a peer.
class RouteHealth {
 public:
  void OnSent(const Watch& watch, Duration extra_timeout, bool full_size);
  void OnAnswer(const Watch& watch, Instant asked_at, bool full_size);
  // An answer that has yet to come may be lying unread.
  void Excuse(const Watch& watch);

  Health At(const Watch& watch) const;
  Duration timeout() const;
  bool awaits_answer(const Watch& watch) const { return overdue_at_ && watch.awake() < *overdue_at_; }
  // A small probe has been answered, and no full-size one since.
  bool doubts_size() const { return small_answered_at_ != kLongAgoAwake; }
  // Since the last full-size answer. It outlasts a pause in the probing, as Health::kOnlySmall does not.
  bool has_failed_by_size() const { return failed_by_size_; }
  bool has_answered() const { return proven_at_ != kLongAgo || doubts_size(); }
  bool HasFailedFor(const Watch& watch, Duration length) const {
    return overdue_at_ && watch.awake() >= *overdue_at_ + length;
  }
  Instant proven_at() const { return proven_at_; }

 private:
  std::optional<AwakeTime> overdue_at_;  // of the first probe since a full-size one was answered
  Instant proven_at_ = kLongAgo;         // when the latest one that has been answered was sent
  Instant unanswered_since_ = kLongAgo;
  AwakeTime small_answered_at_ = kLongAgoAwake;
  // A small probe may be the last through before a cut, or the first after it. So a full-size one must fail between
  // two.
  std::optional<AwakeTime> only_small_from_;
  bool failed_by_size_ = false;
  Duration round_trip_{};
};

// When in each second a peer gets its routine probe. If all got theirs together, a cut just after that would go unseen
// for a second, however many peers it took. By then their first repeats have been lost too.
class MomentInSecond {
 public:
  MomentInSecond() = default;
  explicit MomentInSecond(uint64_t random) : offset_(random % Duration(1s).count()) {}

  bool HasPassed(AwakeTime probed_at, AwakeTime now) const {
    return now >= probed_at + kLeastPause && SecondOf(now) != SecondOf(probed_at);
  }

 private:
  static constexpr Duration kLeastPause = 100ms;  // so that it adds no round to a dispute

  int64_t SecondOf(AwakeTime time) const { return (time.time_since_epoch() + offset_) / 1s; }

  Duration offset_{};
};

// Compares the two machines' health towards one thing: a peer, one of its addresses, or the end of its handshake.
//
// The two notice a peer's failure, and its return, at different times. So a verdict takes many rounds of probes in
// which this machine does worse.
class Comparison {
 public:
  enum class Subject : uint8_t { kPeer, kAddress, kHandshake };

  Comparison(Subject subject, const IpAddress& address);

  // If the associations no longer show the subject, the mate may know nothing of it. It then counts as reaching it only
  // if it says so.
  void SetRemembered(bool remembered) { remembered_ = remembered; }

  // Between rounds too, because a long list covers the subject only now and then.
  void Hear(const Coverage& mate);
  // While there are no rounds. If the subject answers the mate again, the silence that both shared is over.
  void HearOfReturn(const Coverage& mate) {
    if (rounds_shared_ > 0 && mate.testing && !fails_on(mate)) rounds_shared_ = 0;
  }

  // Whether it is time to probe, if the last round was `since` ago.
  bool IsDue(Health ours, const Coverage& mate, Duration since) const;
  void OnRound(Health ours, const Coverage& mate, Duration since = {});  // since the round before
  // An answer ends a verdict, or the beginning of one, at once. Otherwise scattered losses would add up to one.
  void OnAnswer(Health ours) {
    if (ours != Health::kSound) return;
    worse_ = false;
    rounds_worse_ = 0;
  }
  void FillIn(Health ours, Coverage& coverage) const;
  // Says that the subject answers us, if the mate misses it.
  void Vouch(Health ours, const Coverage& mate, Coverage& coverage) const;
  bool has_word() const { return last_word_.has_value(); }              // from the mate
  bool is_vouched_for() const { return last_word_ == Health::kSound; }  // by the mate

  bool fails_on_both(Health ours, const Coverage& mate) const {
    return ours != Health::kSound && HealthOf(mate) != Health::kSound;
  }
  bool does_better(Health ours, const Coverage& mate) const { return ours < HealthOf(mate); }
  bool IsInDispute(Health ours, const Coverage& mate) const;
  uint32_t key() const { return key_; }
  bool fails_on(const Coverage& other) const { return HealthOf(other) != Health::kSound; }
  static bool IsSilent(const IpAddress& address, const Coverage& to);  // as that node's latest probes show
  bool is_losing() const { return rounds_worse_ > 0; }                 // though there may be no verdict yet
  // A path that is narrow for the mate too is no fault of this machine's.
  bool is_losing_by_size(const Coverage& mate) const;
  bool worse() const { return worse_; }

 private:
  uint32_t KeyOf(Health health) const { return key_ >> (health == Health::kSilent ? 16 : 0); }
  std::optional<Health> WordOf(const Coverage& mate) const;
  Health HealthOf(const Coverage& mate) const;

  uint32_t key_;
  bool remembered_ = false;
  std::optional<Health> last_word_;  // of the mate's
  bool word_is_new_ = false;         // since the last round
  int rounds_shared_ = 0;            // since the verdict, in which the mate has failed too
  int rounds_failing_ = 0;
  int rounds_worse_ = 0;
  int rounds_better_ = 0;
  int rounds_relied_on_ = 0;  // that are left, in which the peer may still shun the mate
  bool worse_ = false;
  bool was_narrow_for_mate_ = false;  // when it was last answered at all
};

}  // namespace hitless::pair
