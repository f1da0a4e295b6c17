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
  if (!outcome.has_all && !frames_.front().is_retention) last_refused_ = answered_;
  if (!outcome.has_all && frames_.front().is_retention) latest_without_room_.push_back(answered_);
  if (latest_without_room_.size() > kMostRemembered) latest_without_room_.pop_front();
  if (!frames_.front().is_retention) bytes_ -= frames_.front().bytes.size();
  frames_.pop_front();
}

Status AsideRequests::StatusOf(uint64_t number) const {
  const bool is_full = number <= last_refused_ || std::ranges::binary_search(latest_without_room_, number);
  return number > answered_ ? Status::kTimedOut : is_full ? Status::kQueueFull : Status::kOk;
}

}  // namespace hitless::client
