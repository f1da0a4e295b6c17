#include "host/daemon/backup_slot.h"

namespace hitless::host {
namespace {

constexpr Duration kBackupPoll = 500ms;  // well within the wait before a cold start

}  // namespace

void BackupSlot::Watch(Instant now, arbiter::Arbiter& arbiter) {
  if (now >= std::max(state_->may_ask_at, state_->asked_at + kBackupPoll)) Ask(now, arbiter, std::nullopt);
}

void BackupSlot::Keep(Instant now, arbiter::Arbiter& arbiter, const std::string& wanted) {
  const absl::StatusOr<arbiter::Backup>& stored = state_->stored;
  if (!stored.ok()) return Watch(now, arbiter);
  if (stored->text != wanted && now >= state_->may_ask_at) Ask(now, arbiter, arbiter::Backup{stored->revision, wanted});
}

// A client that a reload has replaced never answers.
void BackupSlot::Ask(Instant now, arbiter::Arbiter& arbiter, std::optional<arbiter::Backup> replacement) {
  state_->asked_at = now;
  state_->may_ask_at = now + 2 * arbiter::kGiveUpAfter;
  const auto take = [&loop = loop_, state = state_, now](const absl::StatusOr<arbiter::Backup>& stored) {
    loop.Post([state, now, stored] {
      if (state->asked_at == now) *state = {stored, /*is_answered=*/true, now};
    });
  };
  arbiter.AskForBackup({name_, std::move(replacement)}, take);
}

}  // namespace hitless::host
