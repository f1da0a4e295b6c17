#include "core/aside_requests.h"

namespace hitless::client {

uint64_t AsideRequests::Add(ByteView change, std::span<const Link> links) {
  constexpr size_t kMostBytes = 64 * kMiB;
  const auto can_take_it = [](const Link& link) { return link.role().serving; };
  frame::SetAside request{answered_ + frames_.size() + 1};
  Decoder decoder(change);
  decoder(request.change);
  // Retained reads have nowhere else to go, so they wait for a primary like the commit that follows them. Their sender
  // bounds them, by reading no more.
  const bool can_wait = request.change.retention.run != 0;
  if (!decoder.ok() || change.size() > frame::kMaxSize / 2 ||
      (!can_wait && (bytes_ > kMostBytes || std::ranges::none_of(links, can_take_it)))) {
    return 0;
  }
  AppendRecord(frames_.emplace_back(Frame{.is_retention = can_wait}).bytes, request);
  if (!can_wait) bytes_ += frames_.back().bytes.size();
  return request.number;
}

void AsideRequests::Flush(std::span<Link> links, const Lineage& lineage) {
  for (Link& link : links) {
    if (frames_.empty() || !link.Serves(lineage)) continue;
    Written& written = written_[&link];
    const uint64_t through = written.generation == link.generation() ? std::max(written.through, answered_) : answered_;
    for (size_t index = through - answered_; index < frames_.size(); ++index)
      Append(link.output(), frames_[index].bytes);
    written = {link.generation(), answered_ + frames_.size()};
  }
}

void AsideRequests::OnOutcome(const frame::SetAsideOutcome& outcome) {
  constexpr size_t kMostRemembered = 4096;
  if (outcome.number != answered_ + 1 || frames_.empty()) return;
  answered_ = outcome.number;
  if (!outcome.has_all) {
    if (without_room_.empty() || without_room_.back().second + 1 != answered_) without_room_.emplace_back(answered_, 0);
    without_room_.back().second = answered_;
  }
  if (without_room_.size() > kMostRemembered) {  // To call one taken that was not would lose it.
    without_room_[1].first = without_room_[0].first;
    without_room_.pop_front();
  }
  if (!frames_.front().is_retention) bytes_ -= frames_.front().bytes.size();
  frames_.pop_front();
}

Status AsideRequests::StatusOf(uint64_t number) const {
  const auto run = std::ranges::lower_bound(without_room_, number, {}, &std::pair<uint64_t, uint64_t>::second);
  const bool is_full = number == 0 || (run != without_room_.end() && run->first <= number);
  return number > answered_ ? Status::kTimedOut : is_full ? Status::kQueueFull : Status::kOk;
}

}  // namespace hitless::client
