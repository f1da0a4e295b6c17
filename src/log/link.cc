#include "log/link.h"

#include "replication/segment_reader.h"

namespace hitless::log {
namespace {

class DeferredList final : public DeferredBytes {
 public:
  DeferredList(Epoch epoch, sctp::SharedPackets packets) : epoch_(epoch), packets_(std::move(packets)) {}

  size_t size() const override {
    return kRecordLengthSize + EncodedSize(link::Sacks::kType, link::Sacks{}) + packets_->size -
           packets_->datagrams.size() * (sizeof(sctp::Datagram) - EncodedSize(sctp::Datagram{}));
  }
  void WriteTo(uint8_t* to) const override {
    HITLESS_ASSERT(kRecordLengthSize + EncodedSize(link::Sacks::kType, epoch_, packets_->datagrams) == size());
    for (const sctp::Datagram& datagram : packets_->datagrams) sctp::PrefetchPacket(datagram);
    EncodeAt(to, static_cast<uint32_t>(size() - kRecordLengthSize), link::Sacks::kType, epoch_, packets_->datagrams);
  }

 private:
  Epoch epoch_;
  sctp::SharedPackets packets_;
};

}  // namespace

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

bool Link::OfferList(ConnectionId id, Epoch epoch, sctp::SharedPackets packets, size_t room) {
  if (!HasRoom(id, room)) return false;
  environment_.SendDeferred(id, std::make_unique<DeferredList>(epoch, std::move(packets)));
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
