#include "log/link.h"

#include "replication/segment_reader.h"

namespace hitless::log {

void Link::OnOpened(ConnectionId id) {
  streams_.emplace(id, std::make_shared<RecordStream>(replication::kMaxBatchSize));
}

void Link::Send(ConnectionId id, const link::Message& message) {
  encoded_.clear();
  AppendRecord(encoded_, message);
  environment_.Send(id, encoded_);
}

// Writes the record's head and tail by hand, so that the facts can be sent from where they lie.
void Link::SendFacts(ConnectionId id, Epoch epoch, const replication::Batch& batch) {
  const auto length = static_cast<uint32_t>(EncodedSize(link::Facts::kType, link::Facts{}) + batch.facts.size());
  encoded_.clear();
  Encoder{encoded_}(length, link::Facts::kType, epoch, batch.position, static_cast<uint32_t>(batch.facts.size()));
  environment_.Send(id, encoded_);
  environment_.SendShared(id, batch.facts);
  encoded_.clear();
  Encoder{encoded_}(batch.through);
  environment_.Send(id, encoded_);
}

bool Link::HasRoom(ConnectionId id, size_t room) const {
  constexpr size_t kLeastRoom = 2 * kMiB;
  return environment_.Backlog(id) <= std::max(room, kLeastRoom);
}

bool Link::Offer(ConnectionId id, const link::Message& message, size_t room) {
  if (!HasRoom(id, room)) return false;
  Send(id, message);
  return true;
}

bool Link::OfferAll(ConnectionId id, const SharedBytes& messages, size_t room) {
  if (!HasRoom(id, room)) return false;
  environment_.SendShared(id, messages);
  return true;
}

void Link::Close(ConnectionId id) {
  streams_.erase(id);
  environment_.Close(id);
}

void Link::CloseAllBut(const std::optional<Session>& kept) {
  for (auto it = streams_.begin(); it != streams_.end();) {
    const ConnectionId id = (it++)->first;
    if (!kept || id != kept->connection) Close(id);
  }
}

}  // namespace hitless::log
