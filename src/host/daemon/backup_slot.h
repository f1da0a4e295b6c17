#pragma once

#include "host/arbiter/arbiter.h"
#include "host/loop/event_loop.h"

namespace hitless::host {

// One of the pair's backups at the arbiter, as the loop's thread sees it. It has one request under way at a time.
class BackupSlot {
 public:
  BackupSlot(std::string name, EventLoop& loop) : name_(std::move(name)), loop_(loop) {}

  // Call one of these again and again. The first keeps text() fresh, and the second sees to it that it is `wanted`.
  void Watch(Instant now, arbiter::Arbiter& arbiter);
  void Keep(Instant now, arbiter::Arbiter& arbiter, const std::string& wanted);
  // Drops what the arbiter has said, and the answer that is still to come.
  void Forget() { state_ = std::make_shared<State>(); }

  // Null until the arbiter has answered, and after it has failed to.
  const std::string* text() const { return state_->stored.ok() ? &state_->stored->text : nullptr; }
  // Why the last request has failed, if it has.
  absl::Status failure() const { return state_->is_answered ? state_->stored.status() : absl::OkStatus(); }

 private:
  struct State {
    absl::StatusOr<arbiter::Backup> stored;
    bool is_answered = false;
    Instant asked_at = kLongAgo;
    Instant may_ask_at = kLongAgo;
  };

  void Ask(Instant now, arbiter::Arbiter& arbiter, std::optional<arbiter::Backup> replacement);

  const std::string name_;
  EventLoop& loop_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace hitless::host
