#include "log/unreplicated.h"

#include "log/replica.h"

namespace hitless::log {

// Of most it reads only the first fields, because there may be megabytes of facts and one turn to look at them.
void Unreplicated::Add(ByteView facts) {
  while (const std::optional<RawRecord> fact = TakeRecord(facts)) {
    AssociationId id;
    sctp::Tsn tsn;
    Decoder{fact->fields}(id, tsn);
    switch (fact->type) {
      case sctp::ChunkHeld::kType:
      case sctp::ChunkRestated::kType:
        chunks.emplace_back(id, tsn);
        break;
      case sctp::SendQueued::kType:
      case sctp::SendRestated::kType:
        send_bytes[id] += sctp::Charge(fact->fields.size());
        break;
      case mailbox::Committed::kType: {
        mailbox::Committed commit = DecodeRecordAs<mailbox::Committed>(*fact).value();
        for (const auto& each : commit.selection.checkpoints)
          checkpoints.push_back(mailbox::CheckpointRestated::Of(commit.application, each));
        break;
      }
      case mailbox::TableChanged::kType:
        table_changes.push_back(DecodeRecordAs<mailbox::TableChanged>(*fact).value());
        break;
      case PartBegun::kType:
      case sctp::HorizonMoved::kType:
      case sctp::SendsAcknowledged::kType:
        break;
      default:
        ++deliveries;
    }
  }
}

Unreplicated Unreplicated::In(const replication::Feed& feed) {
  Unreplicated unreplicated;
  for (const replication::Batch& batch : feed.unacknowledged()) unreplicated.Add(batch.facts.Flat());
  unreplicated.Add(feed.open().Flat());
  return unreplicated;
}

}  // namespace hitless::log
