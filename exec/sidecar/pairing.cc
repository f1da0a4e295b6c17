#include "sidecar/pairing.h"

#include "base/assert.h"

namespace hitless::exec {

void Pairing::OnWritten(const Turn& turn, uint64_t content) {
  if (content != 0) carried_.push_back(content);
  if (turn.serial == 0) return;
  ended_turns_.push_back(turn.serial);
  have_turns_overlapped_ |= turn.others != 0;
}

void Pairing::Close(const Tally& tally) {
  const bool is_out_of_turn = tally.writes > ended_turns_.size();
  has_trusted_threads_ = false;
  owed_ = tally.owed;
  if (owed_ == 0) {
    unfollowed_.clear();
    open_.clear();
    by_content_.clear();
    in_hand_.clear();
    have_turns_overlapped_ = false;
  } else {
    OpenNewReads(is_out_of_turn ? UINT64_MAX : tally.put_by_through);
    for (const uint64_t serial : ended_turns_) {
      in_hand_.erase(serial);
      unfollowed_.erase(serial);
    }
    CloseCarried();
    if (in_hand_.size() == owed_) CloseAllButThoseInHand();
  }
  closed_through_ += new_reads_.size();
  if (is_out_of_turn) in_turn_since_ = closed_through_ + 1;
  new_reads_.clear();
  ended_turns_.clear();
  carried_.clear();
  HITLESS_ASSERT(by_content_.size() <= open_.size());
}

void Pairing::OpenNewReads(uint64_t put_by_through) {
  in_hand_.erase(in_hand_.begin(), in_hand_.upper_bound(put_by_through));
  Ordinal ordinal = closed_through_;
  for (const Read& read : new_reads_) {
    open_.emplace_hint(open_.end(), ++ordinal, read);
    unfollowed_.insert(read.serial);
    if (read.content != 0) by_content_.emplace(read.content, ordinal);
    if (read.serial > put_by_through) in_hand_.insert(read.serial);
  }
}

// Of several reads with one content any will do, and the older are likelier to have been ignored.
void Pairing::CloseCarried() {
  for (const uint64_t content : carried_) {
    auto newest = by_content_.upper_bound({content, UINT64_MAX});
    if (newest != by_content_.begin() && (--newest)->first == content) Erase(open_.find(newest->second));
  }
}

void Pairing::CloseAllButThoseInHand() {
  for (auto read = open_.begin(); read != open_.end();) {
    read = in_hand_.contains(read->second.serial) ? std::next(read) : Erase(read);
  }
  has_trusted_threads_ = std::exchange(have_turns_overlapped_, false);
}

void Pairing::Forget(Ordinal first, Ordinal last) {
  for (auto read = open_.lower_bound(first); read != open_.end() && read->first <= last;) read = Erase(read);
}

Pairing::Open::iterator Pairing::Erase(Open::iterator read) {
  by_content_.erase({read->second.content, read->first});
  unfollowed_.erase(read->second.serial);
  return open_.erase(read);
}

bool Pairing::HasOpen(Ordinal first, Ordinal last) const {
  const auto next = open_.lower_bound(first);
  return next != open_.end() && next->first <= last;
}

bool Pairing::HasSuspect(Ordinal first, Ordinal last) const {
  const auto is_unfollowed = [&](const auto& read) { return unfollowed_.contains(read.second.serial); };
  return unfollowed_.size() <= owed_ && std::any_of(open_.lower_bound(first), open_.upper_bound(last), is_unfollowed);
}

}  // namespace hitless::exec
