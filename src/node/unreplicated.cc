#include "node/unreplicated.h"

#include "sctp/state/facts.h"

namespace hitless::node {
namespace {

// It reads only the first fields, because there may be megabytes of facts and one turn to look at them.
void AddFacts(ByteView facts, Unreplicated& unreplicated) {
  while (const std::optional<RawRecord> fact = TakeRecord(facts)) {
    AssociationId id;
    sctp::Tsn tsn;
    Decoder{fact->fields}(id, tsn);
    switch (fact->type) {
      case sctp::ChunkHeld::kType:
      case sctp::ChunkRestated::kType:
        unreplicated.chunks.emplace_back(id, tsn);
        break;
      case sctp::SendQueued::kType:
      case sctp::SendRestated::kType:
        unreplicated.send_bytes[id] += sctp::Charge(fact->fields.size());
        break;
      case sctp::HorizonMoved::kType:
      case sctp::SendsAcknowledged::kType:
        break;
      default:
        ++unreplicated.deliveries;
    }
  }
}

}  // namespace

Unreplicated Unreplicated::In(const replication::Feed& feed) {
  Unreplicated unreplicated;
  for (const replication::Batch& batch : feed.unacknowledged()) AddFacts(batch.facts, unreplicated);
  AddFacts(feed.open(), unreplicated);
  return unreplicated;
}

}  // namespace hitless::node
