#include "proxy/followed_ues.h"

namespace hitless::proxy {

void FollowedUes::Claim(Association peer, exec::Reset& reset) {
  if (!reset.is_ignored()) return;
  const uint32_t number = reset.progress().number;
  auto each = forgotten_.lower_bound({peer, number});
  for (; each != forgotten_.end() && each->peer == peer && each->reset == number; each = forgotten_.erase(each)) {
    reset.LoadUe(each->nodes_id);
    followed_.insert(*each);
  }
}

void FollowedUes::Note(Association peer, exec::Reset& reset) {
  constexpr size_t kMostEntries = 1 << 18;  // They take 35 MiB of the table.
  std::optional<exec::Reset::UeChange> change = reset.TakeUeChange();
  if (!change) return;
  Entry entry{peer, reset.progress().number, std::move(change->nodes_id)};
  if (!change->is_open) {
    if (followed_.erase(entry) != 0) batch_.Delete(Kind::kFollowedUe, entry);
  } else if (followed_.size() + forgotten_.size() < kMostEntries) {
    batch_.Put(Kind::kFollowedUe, entry, entry);
    forgotten_.erase(entry);
    followed_.insert(std::move(entry));
  }
}

void FollowedUes::Forget(Association peer) {
  auto each = followed_.lower_bound({peer});
  for (; each != followed_.end() && each->peer == peer; each = followed_.erase(each)) forgotten_.insert(*each);
}

void FollowedUes::Step() {
  for (; !forgotten_.empty() && !batch_.is_full(); forgotten_.erase(forgotten_.begin()))
    batch_.Delete(Kind::kFollowedUe, *forgotten_.begin());
}

}  // namespace hitless::proxy
