#pragma once

#include <utility>

#include "pair/context.h"
#include "pair/lag.h"
#include "pair/progress.h"

namespace hitless::pair {

// Whether a primary writes a WAL, and under which id. A bad disk that it can do without is struck from the record,
// as a bad standby is, and tried again later.
//
// While the arbiter is away the WAL is only *revoked*. Output waits until the disk has that mark, so that
// no restart can resume from it. The record's id then names nothing, as it does before a WAL is first written. So the
// next try has the same id, and can be resumed though the arbiter has never heard of it.
class WalDuty {
 public:
  explicit WalDuty(const Context& context) : context_(context) {}

  void Step(const Progress& progress, bool has_standby, bool mate_in_doubt);
  bool Insist() { return !std::exchange(indispensable_, true); }

  bool always() const { return context_.config.wal_always || indispensable_ || mate_relies_on_it(); }
  // The WAL to write, and that output waits for.
  std::optional<uint64_t> Wanted(bool has_standby) const;
  bool to_be_struck() const { return disk_ == Disk::kToBeStruck; }
  bool revoked() const { return revoked_; }
  // And not yet to be tried again.
  bool given_up() const { return context_.watch.awake() < rests_until_; }
  // It could not carry the load alone: it has been given up again, and no try has lasted since. Once is a hiccup.
  bool keeps_failing() const;
  bool CanSpare(bool has_standby) const {
    return !indispensable_ &&
           ((has_standby && !mate_relies_on_it()) || (context_.config.wal_optional && !context_.config.single));
  }
  // A record that names this voids the present WAL.
  uint64_t next_id() const { return next_id_; }

 private:
  enum class Disk { kGood, kToBeStruck, kAwaited };

  bool given_up_again() const;
  void OnVoided();
  void GiveUp();
  Disk Judge(const std::optional<WalProgress>& wal, bool has_standby);
  // One that is stopping leaves as soon as it hears that the WAL is whole.
  bool mate_relies_on_it() const { return context_.mate.node_status().stopping; }
  uint64_t named_id() const { return context_.arbiter.record()->wal.id; }

  const Context context_;
  uint64_t id_ = named_id();
  uint64_t next_id_ = context_.random.Next();
  Disk disk_ = Disk::kGood;
  bool revoked_ = false;  // until it is void, or wanted again
  Lag lag_{context_.watch.awake()};
  bool indispensable_ = false;
  bool begun_ = false;  // Once it has been wanted beside a standby, the WAL is written until it is void or revoked.
  AwakeTime given_up_at_ = context_.watch.awake();
  AwakeTime failing_at_ = kLongAgoAwake;
  Duration rest_{};
  AwakeTime rests_until_ = kLongAgoAwake;
};

}  // namespace hitless::pair
