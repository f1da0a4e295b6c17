// How a tenure plays the schedule and commits. tenure.cc has the rest.
#include "application/entries.h"
#include "application/tenure.h"

namespace hitless::drill {
namespace {

using client::Status;
using peer::Kind;

// While the gateway is away, messages wait in the schedule and not in the library, which keeps checkpoints small.
constexpr size_t kMostUnconfirmed = 256;
constexpr size_t kMostUnconfirmedBytes = 4 << 20;
constexpr size_t kMostQueuedAtOnce = 1024;
constexpr int kMostQueueings = 32;  // before one commit
constexpr size_t kMostCommitsInTurn = 32;

// The rest between commits counts towards each message's wait. A long checkpoint makes it longer. Workers rest
// longer in proportion, so that between them they commit as often as one instance.
constexpr int64_t kRestNs = 100'000;
constexpr int64_t kRestPerQueueNs = 2'000;
// While the events are left unread, so are those that tell of confirmations and of room.
constexpr int64_t kConfirmationPollNs = 1'000'000;
constexpr int64_t kRoomPollNs = 100'000'000;
constexpr int64_t kNoRoomPollNs = 10'000'000;
constexpr int64_t kSlowCallNs = 1'000'000;

}  // namespace

std::optional<int64_t> Tenure::Work() {
  const bool was_held = !HasRoom();
  const bool is_owner = CollectConfirmations();
  const int64_t now_ns = NowNs();
  if (between_lineages_) return now_ns + kRoomPollNs;
  if (spool_ && orders_.reading) ReadSpool(now_ns);
  if (was_held || no_room_until_ns_ > held_until_ns_) held_until_ns_ = now_ns;
  if (!orders_.reading && now_ns >= next_unblock_ns_) {
    outbox_.UnblockAll();
    next_unblock_ns_ = now_ns + kRoomPollNs;
  }
  bool deposed = !is_owner;
  if (now_ns >= resting_until_ns_) {
    for (size_t commits = 0; commits < kMostCommitsInTurn && !deposed && HasRoom(); ++commits) {
      for (int steps = 1; QueueWhatIsDue(now_ns) && IsFarBehind(now_ns) && steps < kMostQueueings;) ++steps;
      if (!uncommitted_ && !(outbox_.has_ready() && MaySend(now_ns))) break;
      deposed = Commit() == Status::kNotOwner;
      resting_until_ns_ = now_ns + kRestNs * workers_ + kRestPerQueueNs * (std::ssize(bookmark_) - 1);
    }
  }
  return deposed ? std::nullopt : std::optional(NextWork(now_ns));
}

void Tenure::AfterLibraryCall(int64_t began_ns) {
  if (const int64_t now_ns = NowNs(); now_ns - began_ns > kSlowCallNs) held_until_ns_ = now_ns;
}

bool Tenure::CollectConfirmations() {
  const int64_t began_ns = NowNs();
  Status status = Status::kOk;
  uint64_t confirmed = 0;
  while (!unconfirmed_.empty()) {
    status = client_.AwaitAcceptance(unconfirmed_.front().ticket, {});
    if (status != Status::kOk && status != Status::kStateLost) break;
    if (status == Status::kOk) confirmed = unconfirmed_.front().commit;
    unconfirmed_bytes_ -= unconfirmed_.front().bytes;
    unconfirmed_.pop_front();
  }
  AfterLibraryCall(began_ns);
  if (confirmed != 0) {
    confirmed_ = confirmed;
    record_.Add(NowNs(), {.id = confirmed, .association = peer::kEveryAssociation, .kind = kCommitConfirmed});
  }
  return status != Status::kNotOwner;
}

bool Tenure::HasRoom() const {
  return unconfirmed_.size() < kMostUnconfirmed && unconfirmed_bytes_ < kMostUnconfirmedBytes;
}

// A short backlog is sent oldest first. In a long one, a quiet association must not wait behind all the others.
bool Tenure::IsFarBehind(int64_t now_ns) const {
  constexpr int64_t kFarNs = 200'000'000;
  const peer::Entry* message = NextToQueue();
  return message != nullptr && orders_.origin_ns && *orders_.origin_ns + message->due_ns < now_ns - kFarNs;
}

// Returns whether there may be more.
bool Tenure::QueueWhatIsDue(int64_t now_ns) {
  for (size_t count = 0; count < kMostQueuedAtOnce && !must_commit();) {
    const peer::Entry* message = NextToQueue();
    if (message == nullptr && !outbox_.at_end()) held_until_ns_ = now_ns;
    if (message == nullptr || !orders_.origin_ns || *orders_.origin_ns + message->due_ns > now_ns) return false;
    if (share_ && !share_->Plays(*message, outbox_.cursor(), *orders_.origin_ns)) {
      outbox_.SkipNext();
      continue;
    }
    ++count;
    if (directory_.OpenAt(message->association) != 0 && (orders_.awake || (message->flags & peer::kDormant) == 0)) {
      outbox_.QueueNext();
      continue;
    }
    ++checkpoint_.counts.not_offered;
    Note(*message, Kind::kNotOffered, now_ns);
    if (share_) share_->Touch(directory_.OpenAt(message->association));
    outbox_.SkipNext();
    uncommitted_ = true;
  }
  return true;
}

// A commit is refused whole if any of its associations is full. Halving the batch finds out which.
Status Tenure::Commit() {
  const int64_t now_ns = NowNs();
  const size_t queues = outbox_.Take(MaySend(now_ns) ? width_ : 0, batch_);
  const Checkpoint before = checkpoint_;
  ++checkpoint_.commit;
  checkpoint_.counts.sent += batch_.size();
  const size_t bytes = PrepareSends(now_ns);
  PrepareCheckpoint();
  record_.Add(now_ns, {.id = checkpoint_.commit, .association = peer::kEveryAssociation, .kind = kCommitAsked});
  if (names_) names_->Flush();
  record_.Flush();

  const int64_t began_ns = NowNs();
  const client::Result result = share_ ? CommitShare() : client_.Commit(sends_, checkpoint_bytes_);
  AfterLibraryCall(began_ns);
  if (result) {
    unconfirmed_.push_back({result.ticket, checkpoint_.commit, bytes + checkpoint_bytes_.size()});
    unconfirmed_bytes_ += unconfirmed_.back().bytes;
    uncommitted_ = false;
    width_ = std::min(2 * width_, Outbox::kMostQueuesInBookmark);
    return result.status;
  }
  if (result.status != Status::kQueueFull && result.status != Status::kNotOwner) {
    throw std::runtime_error(std::string("a commit was refused: ") + client::Describe(result.status));
  }
  record_.Withdraw(batch_.size() + 1);
  checkpoint_ = before;
  outbox_.PutBack(batch_);
  held_until_ns_ = now_ns;
  // The whole application has no room. To blame an association would cost that one its turn.
  if (result.status == Status::kQueueFull && result.full == 0) {
    no_room_until_ns_ = now_ns + kNoRoomPollNs;
    return result.status;
  }
  if (queues == 1) outbox_.BlockFirst();
  width_ = std::max<size_t>(queues / 2, 1);
  return result.status;
}

client::Result Tenure::CommitShare() {
  for (const client::Outgoing& send : sends_) share_->Touch(send.association);
  for (const Outbox::Position position : batch_) ++(*share_)[outbox_[position].association].sent;
  const client::Result result = client_.CommitProgress(share_->Prepare(checkpoint_.tenure, checkpoint_.commit, outbox_),
                                                       sends_, checkpoint_bytes_);
  if (result) {
    share_->OnCommitted();
  } else {
    for (const Outbox::Position position : batch_) --(*share_)[outbox_[position].association].sent;
  }
  return result;
}

size_t Tenure::PrepareSends(int64_t now_ns) {
  size_t bytes = 0;
  for (const Outbox::Position position : batch_) bytes += outbox_[position].size;
  if (payloads_.size() < bytes) payloads_.resize(bytes);
  uint8_t* payload = payloads_.data();
  sends_.clear();
  for (const Outbox::Position position : batch_) {
    peer::Entry message = WithAbsoluteTime(outbox_[position]);
    message.id += share_ ? FirstIdAfter((*share_)[message.association].opened_ns) : checkpoint_.first_id;
    peer::WritePayload(message, payload);
    sends_.push_back({.association = directory_.OpenAt(message.association),
                      .payload = {payload, message.size},
                      .stream = message.stream,
                      .payload_protocol = message.protocol,
                      .unordered = (message.flags & peer::kUnordered) != 0,
                      .context = uint64_t{message.association} << 32 | message.id});
    payload += message.size;
    message.kind = Kind::kSent;
    if (message.due_ns <= held_until_ns_ || outbox_.WasBlocked(position)) message.flags |= peer::kWaited;
    record_.Add(now_ns, message);
  }
  return bytes;
}

// A worker's queues begin at the places in its associations' checkpoints.
void Tenure::PrepareCheckpoint() {
  bookmark_ = share_ ? Outbox::BookmarkAt(outbox_.cursor()) : outbox_.MakeBookmark();
  const auto bookmark = std::as_bytes(std::span(bookmark_));
  checkpoint_bytes_.resize(sizeof checkpoint_ + bookmark.size());
  std::memcpy(checkpoint_bytes_.data(), &checkpoint_, sizeof checkpoint_);
  std::memcpy(checkpoint_bytes_.data() + sizeof checkpoint_, bookmark.data(), bookmark.size());
}

int64_t Tenure::NextWork(int64_t now_ns) const {
  int64_t next_ns = now_ns + (unconfirmed_.empty() && !spool_ ? kRoomPollNs : kConfirmationPollNs);
  if (!HasRoom()) return next_ns;
  if (uncommitted_) return resting_until_ns_;
  if (outbox_.has_ready() && orders_.origin_ns) return std::max(resting_until_ns_, no_room_until_ns_);
  if (const peer::Entry* message = NextToQueue(); message != nullptr && orders_.origin_ns) {
    next_ns = std::min(next_ns, *orders_.origin_ns + message->due_ns);
    if (share_) next_ns = std::max(next_ns, now_ns + kRestNs * workers_);  // Most likely it is another's.
  }
  return std::max(next_ns, resting_until_ns_);
}

}  // namespace hitless::drill
