#include "proxy/move_notes.h"

namespace hitless::proxy {

std::vector<Bytes> MoveNotes::Claim(Association peer, uint32_t move) {
  std::vector<Bytes> notes;
  auto each = forgotten_.lower_bound({peer, move});
  for (; each != forgotten_.end() && each->peer == peer && each->move == move; each = forgotten_.erase(each)) {
    notes.push_back(each->note);
    kept_.insert(*each);
  }
  return notes;
}

bool MoveNotes::Put(Entry entry) {
  constexpr size_t kMostEntries = 1 << 18;  // They take under 40 MiB of the table.
  if (kept_.size() + forgotten_.size() >= kMostEntries) return false;
  batch_.Put(Kind::kMoveNote, entry, entry);
  forgotten_.erase(entry);
  kept_.insert(std::move(entry));
  return true;
}

void MoveNotes::Delete(const Entry& entry) {
  if (kept_.erase(entry) != 0) batch_.Delete(Kind::kMoveNote, entry);
}

void MoveNotes::Forget(Association peer) {
  auto each = kept_.lower_bound({peer});
  for (; each != kept_.end() && each->peer == peer; each = kept_.erase(each)) forgotten_.insert(*each);
}

void MoveNotes::Step() {
  for (; !forgotten_.empty() && !batch_.is_full(); forgotten_.erase(forgotten_.begin()))
    batch_.Delete(Kind::kMoveNote, *forgotten_.begin());
}

}  // namespace hitless::proxy
