#pragma once

#include "host/arbiter/arbiter.h"
#include "host/spare/repertoire.h"

namespace hitless::host {

// While a machine serves one pair, a spool of another may come to wait for it. This reads that pair's record.
class RecordWatch {
 public:
  // `on_reading` is called on a thread of this watch.
  RecordWatch(const Repertoire& repertoire, size_t pair, std::function<void(const pair::Reading&)> on_reading)
      : repertoire_(repertoire), pair_(pair), on_reading_(std::move(on_reading)) {}

  void Step(Instant now);

 private:
  enum class State : uint8_t { kAnswered, kAsked, kFailed };

  const Repertoire& repertoire_;
  const size_t pair_;
  const std::function<void(const pair::Reading&)> on_reading_;
  std::atomic<State> state_ = State::kFailed;
  Instant asked_at_ = kLongAgo;
  std::unique_ptr<arbiter::Arbiter> client_;  // last, so that its thread ends first
};

}  // namespace hitless::host
