#include "mailbox/table_preloads.h"

namespace hitless::mailbox {

Instant TablePreloads::Step(Instant now, const std::string& application, std::span<const WorkerId> workers) {
  constexpr size_t kMostUnsent = 256 * kKiB;  // The worker's deliveries wait behind it.
  constexpr Duration kBetweenLooks = 1ms;
  constexpr Duration kKeptFor = 3 * frame::YieldAsked::kPatience;
  if (!service_.store.FindTable(application)) return kNever;
  size_t sent = 0;
  Instant deadline = kNever;
  for (const auto& [id, connection] : connections_) {
    const auto worker = std::ranges::find(workers, connection->instance);
    const bool takes_it = connection->attachment ? connection->attachment->takes_table_ahead()
                                                 : connection->candidacy && connection->candidacy->takes_table_ahead;
    if (connection->application != application || worker == workers.end() || !takes_it) continue;
    const Share share{static_cast<uint32_t>(worker - workers.begin()), static_cast<uint32_t>(workers.size())};
    if (!preloads_.contains(id) || preloads_.at(id).feed.share() != share)
      preloads_.insert_or_assign(id,
                                 Preload{application, TableFeed(service_.store, application, {.term = term_}, share)});
    Preload& preload = preloads_.at(id);
    preload.unused_at = now + kKeptFor;
    // One that is ready stays so, or a busy table would keep them from ever being ready together.
    if (sent < kMostUnsent && preload.mark <= outbox_.passed() && outbox_.Backlog(id) < kMostUnsent &&
        preload.feed.is_behind()) {
      ByteBuffer pieces;
      preload.is_ready |= preload.feed.LoadAhead(pieces);
      outbox_.Send(id, pieces);
      preload.mark = outbox_.Mark();
      sent += pieces.size();
    }
    if (!preload.is_ready) deadline = now + kBetweenLooks;
  }
  return deadline;
}

TableFeed TablePreloads::FeedFor(const Connection& connection, const frame::Attach& attach, Share share) {
  const auto preload = preloads_.find(connection.id);
  if (preload != preloads_.end() && preload->second.feed.share() == share && !attach.resuming && !attach.restores)
    return std::move(preloads_.extract(preload).mapped().feed);
  Drop(connection.id);
  return {service_.store, connection.application, attach, share};
}

void TablePreloads::DropUnused(Instant now) {
  for (auto next = preloads_.begin(); next != preloads_.end();) {
    const auto& [id, preload] = *next++;
    if (now >= preload.unused_at) Drop(id);
  }
}

void TablePreloads::Drop(ConnectionId id) {
  if (preloads_.erase(id) > 0 && connections_.contains(id))
    outbox_.Send(id, EncodeFrame(frame::TableAhead{{.term = term_}}));
}

bool TablePreloads::AreUnderWay(const std::string& application) const {
  return std::ranges::any_of(preloads_, [&](const auto& each) { return each.second.application == application; });
}

}  // namespace hitless::mailbox
