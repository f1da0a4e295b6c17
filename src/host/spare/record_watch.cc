#include "host/spare/record_watch.h"

#include "host/config/parts.h"

namespace hitless::host {
namespace {

// A fleet's arbiter has enough to do, and no call waits for this.
constexpr Duration kBetweenWatchedReads = 5s;

}  // namespace

// After a failure it goes by the file again, which may have a new key or arbiter.
void RecordWatch::Step(Instant now) {
  if (state_ == State::kAsked || now < asked_at_ + kBetweenWatchedReads) return;
  asked_at_ = now;
  if (state_ == State::kFailed) {
    arbiter::Config part = ArbiterPart(repertoire_.PairAsItIs(pair_));
    part.keeps_warm = false;
    client_ = arbiter::Connect(part).value_or(nullptr);
  }
  if (!client_) return;
  state_ = State::kAsked;
  client_->Ask({}, [this](const absl::StatusOr<pair::Reading>& reading) {
    if (reading.ok()) on_reading_(*reading);
    state_ = reading.ok() ? State::kAnswered : State::kFailed;
  });
}

}  // namespace hitless::host
