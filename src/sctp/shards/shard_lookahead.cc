// What a shard asks the cache for, one pointer after another. Nothing that it does depends on this.

#include "sctp/shards/shard.h"

namespace hitless::sctp {

void Shard::ExpectLookup(AssociationId id) const {
  context_.store.table().ExpectId(id);
  entries_.Prefetch(id);
}

void Shard::ExpectPacket(const Tcb& tcb, bool has_sack) const {
  ExpectLookup(tcb.id);
  tcb.account->Prefetch();
  if (has_sack) tcb.outbound.PrefetchOldestSlots();
}

void Shard::ExpectPacketsAssociation(const Tcb& tcb, bool has_sack) const {
  if (const Entry* const entry = entries_.Find(tcb.id)) entry->Prefetch();
  if (has_sack) tcb.outbound.PrefetchOldestPayloads();
}

void Shard::ExpectPacketsChunks(const Tcb& tcb, bool has_sack) const {
  if (const Entry* const entry = has_sack ? entries_.Find(tcb.id) : nullptr)
    entry->association.sender().outstanding().Prefetch();
}

void Shard::ExpectSend(AssociationId id) const {
  if (const Tcb* const tcb = context_.store.table().Find(id)) tcb->PrefetchForSend();
  PrefetchForWriting(entries_.Find(id));
}

void Shard::ExpectSendsSlot(AssociationId id) const {
  if (const Tcb* const tcb = context_.store.table().Find(id)) tcb->outbound.PrefetchNextSlot();
}

void Shard::ExpectFlush(AssociationId id) const {
  if (const Entry* const entry = entries_.Find(id)) entry->Prefetch();
  if (const Tcb* const tcb = context_.store.table().Find(id)) tcb->PrefetchForPacket();
}

void Shard::ExpectFlushsQueues(AssociationId id) const {
  if (const Entry* const entry = entries_.Find(id)) entry->association.PrefetchQueues();
}

void Shard::ExpectFlushsPayloads(AssociationId id) const {
  if (const Entry* const entry = entries_.Find(id)) entry->association.sender().PrefetchUnsent();
}

}  // namespace hitless::sctp
