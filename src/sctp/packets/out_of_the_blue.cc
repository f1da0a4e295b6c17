#include "sctp/packets/out_of_the_blue.h"

namespace hitless::sctp {

using wire::ChunkType;

bool HasMissedOurAbort(const Context& context, const Incoming& incoming) {
  if (context.now < context.common.unrivalled_until) return false;
  const Tombstone* const tombstone = context.store.tombstones().Find(incoming.identity().key());
  return tombstone && tombstone->abandoned;
}

void AnswerOutOfTheBlue(Context& context, const Incoming& incoming) {
  const auto has = [&](ChunkType type) { return incoming.chunks.Find(type).has_value(); };
  const auto answer = [&](ChunkType type) {
    const auto write = [&](wire::Writer& writer) { writer.PutChunk(type, {}, wire::kTagReflected); };
    if (HasMissedOurAbort(context, incoming)) return context.Reply(incoming, incoming.header.tag, write);
    context.ReplyAfterBarrier(incoming, incoming.header.tag, write);
  };
  if (!incoming.replayed()) ++context.counters.out_of_the_blue;
  if (incoming.header.tag == VerificationTag{} || has(ChunkType::kAbort) || has(ChunkType::kInit)) return;
  if (has(ChunkType::kShutdownAck)) return answer(ChunkType::kShutdownComplete);
  if (has(ChunkType::kShutdownComplete) || has(ChunkType::kCookieAck) || has(ChunkType::kError)) return;

  // A late copy of some packet must not turn a graceful close into an abort, for a peer that is still waiting for our
  // SHUTDOWN COMPLETE. And a replayed packet was sent while its association may well have existed.
  const Tombstone* const tombstone = context.store.tombstones().Find(incoming.identity().key());
  if (incoming.replayed() || (tombstone && context.common.shutdowns.Contains(*tombstone, context.now))) return;
  // A NAT may give one of a peer's paths another port. Our ABORT would reach the peer, and bear the right tag.
  const TcbTable& table = context.store.table();
  if (table.HasOwnHalfOf(incoming.identity()) && !table.FindByKey(incoming.identity().key())) {
    return context.Complain("port_translated", "a packet for an association from another port", incoming.route);
  }
  context.Complain("out_of_the_blue", "a packet for an association that does not exist", incoming.route);
  answer(ChunkType::kAbort);
}

}  // namespace hitless::sctp
