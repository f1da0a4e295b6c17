#include "log/range.h"

#include "base/checksum.h"

namespace hitless::log {
namespace {

using Kind = QueueName::Kind;

constexpr size_t kLookAhead = 16;

class Summariser {
 public:
  explicit Summariser(const SummaryLimit& limit) : limit_(limit) {}

  bool Wants(uint64_t number) const {
    const bool has_enough = summary_.entries >= limit_.entries && summary_.bytes >= limit_.least_bytes;
    return number <= limit_.last && !has_enough && summary_.bytes < limit_.most_bytes;
  }

  void Add(uint64_t number, size_t bytes, uint32_t checksum) {
    if (summary_.entries++ == 0) summary_.range.first = number;
    summary_.range.last = number;
    summary_.bytes += bytes;
    checksums_.push_back(checksum);
  }

  Summary Finish() {
    summary_.range.digest =
        Crc64({reinterpret_cast<const uint8_t*>(checksums_.data()), checksums_.size() * sizeof(uint32_t)});
    return summary_;
  }

 private:
  const SummaryLimit limit_;
  Summary summary_;
  std::vector<uint32_t> checksums_;
};

void AddDeliveries(const mailbox::Mailbox& mailbox, uint64_t from, Summariser& summariser) {
  for (const auto [number, delivery] :
       mailbox.deliveries().From(std::max(mailbox::DeliveryNumber{from}, mailbox.before_first().next()))) {
    if (!summariser.Wants(number.value)) break;
    summariser.Add(number.value, delivery.charge(), delivery.checksum());
  }
}

void AddAside(const mailbox::Mailbox& mailbox, uint64_t from, Summariser& summariser) {
  for (const auto [number, delivery] : mailbox.aside().From({from})) {
    if (!summariser.Wants(number.value)) break;
    summariser.Add(number.value, delivery.charge(), ChecksumOf(number, delivery.checksum()));
  }
}

void AddSends(const sctp::SendQueue& queue, uint64_t from, Summariser& summariser) {
  const sctp::Ring<sctp::QueuedSend>& sends = queue.sends();
  for (size_t i = queue.CountBefore({from}); i < sends.size() && summariser.Wants(sends[i].first_tsn.value); ++i) {
    if (i + kLookAhead < sends.size()) sends[i + kLookAhead].send.message.payload.Prefetch();
    summariser.Add(sends[i].first_tsn.value, sctp::Charge(sends[i].send.message.payload.size()), ChecksumOf(sends[i]));
  }
}

void AddChunks(const sctp::ReassemblyQueue::Chunks& chunks, uint64_t from, Summariser& summariser) {
  for (auto held = chunks.lower_bound({from}); held != chunks.end() && summariser.Wants(held->first.value); ++held) {
    summariser.Add(held->first.value, sctp::Charge(held->second.payload.size()), ChecksumOf(held->first, held->second));
  }
}

}  // namespace

size_t CountEntries(const Replica& replica, const QueueName& queue) {
  const mailbox::Mailbox* const mailbox = replica.mailboxes.Find(queue.application);
  const sctp::Tcb* const tcb = replica.associations.table().Find(queue.association);
  switch (queue.kind) {
    case Kind::kDeliveries:
      return mailbox ? mailbox->size() : 0;
    case Kind::kAside:
      return mailbox ? mailbox->aside().size() : 0;
    case Kind::kSends:
      return tcb ? tcb->outbound.sends().size() : 0;
    case Kind::kChunks:
      return tcb ? tcb->held.chunks().size() : 0;
  }
  return 0;
}

Summary Summarise(const Replica& replica, const QueueName& queue, uint64_t from, const SummaryLimit& limit) {
  if (CountEntries(replica, queue) == 0) return {};
  Summariser summariser(limit);
  switch (queue.kind) {
    case Kind::kDeliveries:
      AddDeliveries(*replica.mailboxes.Find(queue.application), from, summariser);
      break;
    case Kind::kAside:
      AddAside(*replica.mailboxes.Find(queue.application), from, summariser);
      break;
    case Kind::kSends:
      AddSends(replica.associations.table().Find(queue.association)->outbound, from, summariser);
      break;
    case Kind::kChunks:
      AddChunks(replica.associations.table().Find(queue.association)->held.chunks(), from, summariser);
      break;
  }
  return summariser.Finish();
}

bool MoveRange(const RangeReused& reused, Replica& from, Replica& to) {
  const auto& [queue, range] = reused;
  from.whole = false;
  switch (queue.kind) {
    case Kind::kDeliveries:
    case Kind::kAside:
      return to.mailboxes.MoveDeliveries(from.mailboxes, queue, {range.first}, {range.last});
    case Kind::kSends:
      return to.associations.MoveSends(from.associations, queue.association, {{range.first}, {range.last}});
    case Kind::kChunks:
      return to.associations.MoveChunks(from.associations, queue.association, {{range.first}, {range.last}});
  }
  return false;
}

}  // namespace hitless::log
