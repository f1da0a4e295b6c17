#include "core/inbox.h"

namespace hitless::client {
namespace {

constexpr size_t kMaxRefusals = 16;

}  // namespace

void Inbox::Push(Event event) {
  pushed_ = pushed_.next();
  entries_.push_back({std::move(event), pushed_});
}

void Inbox::PushOwn(Event event) {
  Push(std::move(event));
  entries_.back().own = true;
  last_own_ = pushed_;
}

void Inbox::NoteRefused(Refused refused) {
  if (refused_.size() == kMaxRefusals) refused_.pop_front();
  refused_.push_back(std::move(refused));
}

void Inbox::Take(std::vector<Event>& events, size_t limit) {
  const size_t start = events.size();
  const auto has_room = [&] { return events.size() - start < limit; };
  const auto report_acceptance = [&] {
    if (!report_acceptance_ || settled() == settled_reported_ || has_own_waiting() || !has_room()) return;
    settled_reported_ = settled();
    events.push_back({Accepted{settled()}});
  };
  report_acceptance();
  for (; !refused_.empty() && has_room(); refused_.pop_front()) events.push_back({std::move(refused_.front())});
  for (; !writable_.empty() && has_room(); writable_.pop_front()) events.push_back({Writable{writable_.front()}});
  for (size_t bytes = 0; !entries_.empty() && has_room(); entries_.pop_front()) {
    Entry& entry = entries_.front();
    if (const Message* message = entry.event.As<Message>()) bytes += message->payload.size();
    if (bytes > kMaxBytesInCommit) break;
    owner_ = owner_ || entry.event.As<Resumed>();
    taken_ = entry.place;
    events.push_back(std::move(entry.event));
    report_acceptance();
  }
}

void Inbox::Depose() {
  std::erase_if(entries_, [](const Entry& entry) { return !entry.own; });
  writable_.clear();
  if (!std::exchange(owner_, false)) return;
  Push({Deposed{}});
  entries_.back().own = true;
}

bool Inbox::readable() const {
  return !entries_.empty() || !writable_.empty() || !refused_.empty() ||
         (report_acceptance_ && settled() > settled_reported_);
}

}  // namespace hitless::client
