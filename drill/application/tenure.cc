// How a tenure begins, and what it does with events. tenure_commits.cc has the sending.
#include "application/tenure.h"

#include <random>

#include "application/entries.h"

namespace hitless::drill {
namespace {

using peer::Kind;

uint8_t FlagIf(bool condition, uint8_t flag) { return condition ? flag : 0; }

uint64_t DrawName() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(device);
}

}  // namespace

int64_t NowNs() { return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count(); }

Tenure::Tenure(const Surroundings& surroundings, const client::Resumed& resumed)
    : client_(surroundings.client),
      directory_(surroundings.directory),
      outbox_(surroundings.outbox),
      orders_(surroundings.orders),
      generation_(resumed.generation),
      workers_(std::max(resumed.workers, 1u)),
      checkpoint_{.tenure = DrawName()},
      record_(surroundings.records / (std::to_string(checkpoint_.tenure) + ".record")),
      held_until_ns_(NowNs()) {
  if (orders_.keeps_names) names_.emplace(surroundings.records, checkpoint_.tenure);
  directory_.CloseAll();
  if (resumed.workers == 0) Inherit(resumed.checkpoint, held_until_ns_);
  for (const client::Up& up : resumed.associations) directory_.Open(up);
  if (resumed.workers != 0) InheritShare(resumed, held_until_ns_);
  record_.Flush();
}

void Tenure::End(bool deposed) {
  if (deposed && share_) record_.Add(NowNs(), {.association = peer::kEveryAssociation, .kind = kDeposed});
  record_.Flush();
}

Tenure::Checkpoint Tenure::NoteCheckpoint(std::span<const uint8_t> bytes, Kind kind, int64_t now_ns) {
  Checkpoint checkpoint{};
  if (!bytes.empty()) {
    if (bytes.size() <= sizeof checkpoint || bytes.size() % sizeof bookmark_[0] != 0) {
      throw std::runtime_error("the checkpoint is not one that this program wrote");
    }
    std::memcpy(&checkpoint, bytes.data(), sizeof checkpoint);
  }
  record_.Add(now_ns, {.due_ns = static_cast<int64_t>(checkpoint.tenure),
                       .id = checkpoint_.tenure,
                       .association = peer::kEveryAssociation,
                       .size = static_cast<uint32_t>(checkpoint.commit),
                       .protocol = static_cast<uint32_t>(generation_),
                       .kind = kind});
  return checkpoint;
}

void Tenure::Inherit(std::span<const uint8_t> checkpoint, int64_t now_ns) {
  const Checkpoint inherited = NoteCheckpoint(checkpoint, kResumed, now_ns);
  bookmark_ = Outbox::BookmarkAt(0);
  if (!checkpoint.empty()) {
    checkpoint = checkpoint.subspan(sizeof inherited);
    bookmark_.resize(checkpoint.size() / sizeof bookmark_[0]);
    std::memcpy(bookmark_.data(), checkpoint.data(), checkpoint.size());
  }
  checkpoint_.counts = inherited.counts;
  checkpoint_.first_id = inherited.first_id;
  if (inherited.tenure == 0) Renumber(now_ns);
  outbox_.Restore(bookmark_);
  // With the checkpoint gone, the past may have been sent already. No association is open yet, so none of it is
  // offered.
  while (inherited.tenure == 0 && QueueWhatIsDue(now_ns)) continue;
}

void Tenure::InheritShare(const client::Resumed& resumed, int64_t now_ns) {
  NoteCheckpoint(resumed.checkpoint, kResumed, now_ns);
  std::map<uint64_t, uint64_t> commits;  // The latest of each tenure.
  for (const Share::Checkpoint& each : share_.emplace(directory_, resumed).checkpoints()) {
    commits[each.tenure] = std::max(commits[each.tenure], each.commit);
    checkpoint_.counts.sent += each.sent;
    checkpoint_.counts.received += each.received;
    checkpoint_.counts.send_failed += each.send_failed;
  }
  for (const auto& [tenure, commit] : commits) {
    record_.Add(now_ns, {.due_ns = static_cast<int64_t>(tenure),
                         .association = peer::kEveryAssociation,
                         .size = static_cast<uint32_t>(commit),
                         .kind = kInherited});
  }
  outbox_.Restore(Outbox::BookmarkAt(share_->FindFirstPosition()));
}

// Once state is lost, another instance may play or have played the same part of the schedule, in a history that we know
// nothing of. Its messages are not ours, so ours get ids of their own, by the second in which we learnt of the loss.
void Tenure::Renumber(int64_t now_ns) {
  if (const uint64_t first_id = FirstIdAfter(now_ns)) checkpoint_.first_id = first_id;
}

// Workers need the same for an association that opens again: another worker may not have heard yet that it had closed.
uint64_t Tenure::FirstIdAfter(int64_t time_ns) const {
  constexpr uint64_t kStride = 256 * kProtocolModulus;  // which leaves each protocol identifier as it was
  if (!orders_.origin_ns || time_ns < *orders_.origin_ns) return 0;
  return kStride * (1 + (time_ns - *orders_.origin_ns) / std::nano::den % 255);
}

void Tenure::OnEvent(const client::Event& event, int64_t now_ns) {
  if (event.As<client::Accepted>() != nullptr) return;  // It has done its job by waking us.
  if (const auto* writable = event.As<client::Writable>()) {
    if (writable->association == 0) no_room_until_ns_ = std::min(no_room_until_ns_, now_ns);
    return writable->association == 0 ? outbox_.UnblockAll()
                                      : outbox_.Unblock(directory_.IndexOf(writable->association));
  }
  uncommitted_ = true;
  if (const auto* message = event.As<client::Message>()) {
    IsNew(message->name);  // A repeat in the event stream is for the judge to see.
    OnMessage(*message, FlagIf(event.maybe_seen, kMaybeSeen), now_ns);
  } else if (const auto* up = event.As<client::Up>()) {
    record_.Add(now_ns, {.association = directory_.Open(*up), .kind = Kind::kUp});
  } else if (const auto* down = event.As<client::Down>()) {
    OnDown(*down, now_ns);
  } else if (const auto* failed = event.As<client::SendFailed>()) {
    IsNew(Names::OfNotice(*failed));
    OnSendFailed(*failed, now_ns);
  } else if (event.As<client::Lost>() != nullptr) {
    OnLost(now_ns);
  } else if (const auto* spooled = event.As<client::Spooled>()) {
    OnSpooled(*spooled, now_ns);
  }
}

void Tenure::OnMessage(const client::Message& message, uint8_t flags, int64_t now_ns) {
  peer::Entry entry{.association = directory_.IndexOf(message.association),
                    .size = static_cast<uint32_t>(message.payload.size()),
                    .protocol = message.payload_protocol,
                    .stream = message.stream,
                    .kind = Kind::kReceived,
                    .flags = FlagIf(message.unordered, peer::kUnordered)};
  if (const std::optional<peer::PayloadHeader> header = peer::CheckPayload(message.payload)) {
    entry.id = header->id;
    entry.due_ns = header->due_ns;
    if (header->association != entry.association || header->stream != entry.stream || header->flags != entry.flags) {
      entry.flags |= peer::kMisrouted;
    }
  } else {
    entry.flags |= peer::kCorrupt;
  }
  entry.flags |= flags;
  ++checkpoint_.counts.received;
  if ((entry.flags & (peer::kCorrupt | peer::kMisrouted)) != 0) ++checkpoint_.counts.corrupt;
  record_.Add(now_ns, entry);
}

void Tenure::OnSendFailed(const client::SendFailed& failed, int64_t now_ns) {
  ++checkpoint_.counts.send_failed;
  // A send can fail after its association's Down, and so come to a successor that never knew the association.
  uint32_t index = directory_.IndexOf(failed.message.association);
  if (index == peer::kEveryAssociation) index = static_cast<uint32_t>(failed.context >> 32);
  const bool maybe_sent = failed.outcome != client::SendOutcome::kNeverSent;
  record_.Add(now_ns, {.id = failed.context & UINT32_MAX,
                       .association = index,
                       .kind = Kind::kSendFailed,
                       .flags = FlagIf(maybe_sent, peer::kTransmitted)});
}

void Tenure::OnDown(const client::Down& down, int64_t now_ns) {
  const uint32_t index = directory_.IndexOf(down.association);
  const bool graceful = down.reason == client::CloseReason::kShutdown;
  if (!graceful) ++checkpoint_.counts.lost;
  const uint8_t doubts =
      FlagIf(down.inbound_may_be_missing, kInboundMayBeMissing) | FlagIf(down.sends_may_be_missing, kSendsMayBeMissing);
  record_.Add(now_ns, {.association = index,
                       .protocol = static_cast<uint32_t>(down.reason),
                       .kind = graceful ? Kind::kClosed : Kind::kLost,
                       .flags = doubts});
  if (!directory_.Close(down.association)) return;
  for (const Outbox::Position position : outbox_.Drop(index)) {
    ++checkpoint_.counts.dropped;
    Note(outbox_[position], Kind::kDropped, now_ns);
  }
}

void Tenure::Note(peer::Entry message, Kind kind, int64_t now_ns) {
  message.kind = kind;
  record_.Add(now_ns, WithAbsoluteTime(message));
}

peer::Entry Tenure::WithAbsoluteTime(peer::Entry message) const {
  message.due_ns += orders_.origin_ns.value_or(0);
  return message;
}

}  // namespace hitless::drill
