#include "core/request_checks.h"

#include "sctp/types/config.h"

namespace hitless::client {

static_assert(kMaxMessageSize == sctp::kMaxMessageSize);

Result AtSend(size_t index, Result refusal) {
  refusal.send = index;
  if (!refusal.reason.empty()) refusal.reason = fmt::format("send {} of the commit: {}", index, refusal.reason);
  return refusal;
}

Result CheckMessage(const Outgoing& message) {
  const size_t size = message.payload.size();
  if (size == 0) return Invalid(Mistake::kEmptyMessage, "SCTP cannot carry an empty message");
  if (size > kMaxMessageSize) {
    return Invalid(Mistake::kMessageTooLarge, "the message has {} bytes, and the limit is {}", size, kMaxMessageSize);
  }
  return {};
}

Result CheckCommit(std::span<const Progress> progress, std::span<const Outgoing> sends,
                   std::optional<ByteView> checkpoint, ByteView changes) {
  if (sends.size() > kMaxSendsInCommit) {
    return Invalid(Mistake::kCommitTooLarge, "the commit has {} sends, and the limit is {}", sends.size(),
                   kMaxSendsInCommit);
  }
  if (checkpoint && checkpoint->size() > kMaxCheckpointSize) {
    return Invalid(Mistake::kCheckpointTooLarge, "the checkpoint has {} bytes, and the limit is {}", checkpoint->size(),
                   kMaxCheckpointSize);
  }
  const mailbox::ChangesMeasured measured(changes);
  if (!measured.are_sound) {
    return Invalid(Mistake::kBadEntry, "an entry is cut short, or its key has over {} bytes or its value over {}",
                   kMaxKeySize, kMaxValueSize);
  }
  if (measured.count > kMaxChangesInCommit || changes.size() > kMaxBytesOfChanges) {
    return Invalid(Mistake::kCommitTooLarge, "the commit has {} changes of {} bytes, and the limits are {} and {}",
                   measured.count, changes.size(), kMaxChangesInCommit, kMaxBytesOfChanges);
  }
  size_t bytes = 0;
  for (const Progress& each : progress) {
    const size_t size = each.checkpoint ? each.checkpoint->size() : 0;
    if (size > kMaxAssociationCheckpointSize) {
      return Invalid(Mistake::kCheckpointTooLarge, "the checkpoint of association {} has {} bytes, and the limit is {}",
                     each.association, size, kMaxAssociationCheckpointSize);
    }
    bytes += size;
  }
  for (size_t index = 0; index < sends.size(); ++index) {
    if (Result check = CheckMessage(sends[index]); !check) return AtSend(index, std::move(check));
    bytes += sends[index].payload.size();
  }
  if (bytes > kMaxBytesInCommit) {
    return Invalid(Mistake::kCommitTooLarge,
                   "the commit has {} bytes of sends and of associations' checkpoints, and the limit is {}", bytes,
                   kMaxBytesInCommit);
  }
  return {};
}

Result CheckOrder(const sctp::Order& order) {
  if (order.IsValid()) return {};
  if (order.kind <= sctp::Order::Kind::kStopListening || order.port == 0) {
    return Invalid(Mistake::kBadPort, "the port must not be zero");
  }
  if (order.addresses.empty() || order.addresses.size() > sctp::Order::kMaxAddresses) {
    return Invalid(Mistake::kBadAddress, "the peer has {} addresses, and must have 1 to {}", order.addresses.size(),
                   sctp::Order::kMaxAddresses);
  }
  return Invalid(Mistake::kNoContext, "a connect needs a context other than zero, which its answer will carry");
}

Result CheckAddresses(const Peer& peer) {
  for (const std::string& text : peer.addresses) {
    if (!IpAddress::Parse(text)) return Invalid(Mistake::kBadAddress, "'{}' is not a numeric IP address", text);
  }
  return {};
}

}  // namespace hitless::client
