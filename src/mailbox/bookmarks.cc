#include "mailbox/bookmarks.h"

namespace hitless::mailbox {

// A move goes behind those before it, so as a rule it touches none that were missed earlier.
void Bookmark::Follow(const Overtaken& move) {
  const auto untouched_end = std::ranges::upper_bound(missed, move.after);
  const std::vector<DeliveryNumber> touched(untouched_end, missed.end());
  missed.erase(untouched_end, missed.end());
  for (size_t index = 0; index < move.by.size() && after > move.after && move.by[index] <= last; ++index) {
    if (move.by[index] > after || std::ranges::binary_search(touched, move.by[index]))
      missed.push_back(move.after.next() + index);
  }
  for (const DeliveryNumber number : touched) {
    if (!std::ranges::binary_search(move.by, number)) move.MoveBack(missed.emplace_back(number));
  }
  move.MoveBack(after);
  move.MoveBack(last);
}

uint64_t Bookmarks::Keep(std::string application, Bookmark bookmark) {
  if (kept_.size() == kMostListings) kept_.erase(kept_.begin());
  kept_.emplace(++last_number_, Kept{std::move(application), std::move(bookmark)});
  return last_number_;
}

std::optional<Bookmark> Bookmarks::Take(const std::string& application, uint64_t number) {
  const auto found = kept_.find(number);
  if (found == kept_.end() || found->second.application != application) return std::nullopt;
  return std::move(kept_.extract(found).mapped().bookmark);
}

void Bookmarks::Follow(const Overtaken& move) {
  for (auto& [number, kept] : kept_) {
    if (kept.application == move.application) kept.bookmark.Follow(move);
  }
  std::erase_if(kept_, [](const auto& each) { return each.second.bookmark.missed.size() > kMostMissed; });
}

}  // namespace hitless::mailbox
