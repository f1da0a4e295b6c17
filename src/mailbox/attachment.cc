#include "mailbox/attachment.h"

#include "base/codec.h"
#include "mailbox/connections.h"
#include "mailbox/vouchers.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kRollCallStep = 1024;
// An owner that resumes is only told what it may free, and the backlog of a takeover should not wait for that.
constexpr size_t kResumingRollCallStep = 64;
constexpr size_t kRollCallAhead = 8 * kMiB;
constexpr Duration kRollCallRest = 1ms;
constexpr size_t kSetAsideStep = frame::kMaxUncommitted / 8;
constexpr size_t kStretchesPerTurn = 8192;  // a worker passes over the deliveries of the others
constexpr size_t kOutputPerTurn = kMiB;
constexpr size_t kOutputAtOnce = 32 * kKiB;  // so that it is copied on while it is in the cache
// Confirmations only free memory, so they wait this long for something else to wake the application.
constexpr Duration kConfirmationDelay = 2ms;

// Workers divide each limit among them, as they do the send memory.
frame::PeerTerms PeerTermsOf(const sctp::Config& config, const std::string& application, Share share) {
  const auto part_of = [&](std::optional<size_t> limit) {
    return limit ? std::optional<uint64_t>(*limit / std::max(share.seats, 1u)) : std::nullopt;
  };
  frame::PeerTerms terms{.send_memory = part_of(config.peer_send_memory),
                         .dials_backends = config.pools.contains(application)};
  for (const sctp::NamedPeer& peer : config.peers) terms.named.push_back({peer.addresses, part_of(peer.send_memory)});
  return terms;
}

}  // namespace

Attachment::Attachment(const Service& service, const sctp::Config& config, const std::string& application,
                       const frame::Attach& attach, Share share, std::optional<InstanceId> predecessor, TableFeed table,
                       const SendMemory& send_memory, Line line, Counters& counters)
    : service_(service),
      application_(application),
      mailbox_(*service.store.Find(application)),
      line_(line),
      counters_(counters),
      share_(share),
      requests_(service, config, send_memory, mailbox_, application, share, counters),
      table_(std::move(table)),
      instance_(attach.instance),
      worker_(attach.worker),
      term_(attach.term),
      resuming_(attach.resuming),
      takes_table_ahead_(attach.takes_table_ahead),
      predecessor_(predecessor),
      send_memory_(send_memory.part() / std::max(share.seats, 1u)),
      peer_terms_(PeerTermsOf(config, application, share)),
      delivered_(std::min(attach.received, mailbox_.position().last)),
      passed_(delivered_) {
  OnCredit(attach.credit);
}

void Attachment::OnCredit(uint32_t bytes) { credit_ = std::min<int64_t>(credit_ + bytes, frame::kMaxCredit); }

Duration Attachment::IdleFor(Instant now) {
  idleness_.Look(now, mailbox_, share_, delivered_, requests_.consumed());
  return idleness_.length();
}

Instant Attachment::Flush(Instant now) {
  output_.clear();
  const Instant deadline = Report(now, output_);
  if (!output_.empty()) line_.Send(output_);
  return deadline;
}

Instant Attachment::Report(Instant now, ByteBuffer& out) {
  if (!welcomed_ && !resuming_ && !HasRoomForRollCall()) return now + kRollCallRest;
  if (roll_call_after_ && !StepRollCall(out)) roll_call_after_.reset();
  const bool welcomes = !welcomed_ && (resuming_ || (!roll_call_after_ && table_.Load(out)));
  if (welcomes) Welcome(out);
  if (!welcomed_) {
    roll_call_unread_ += out.size();
    roll_call_mark_ = line_.Mark();
    return now;
  }

  if (share_.is_workers()) PassOthersBacklog();
  // A message may be the answer to what another worker has sent, so that worker's changes go first.
  const TableFeed::Standing table = table_.Tell(out, credit_, requests_.last());
  if (table == TableFeed::Standing::kOutOfReach) AskToYield();
  const bool offered = table == TableFeed::Standing::kCurrent && OfferMore();
  if (const RequestNumber last = mailbox_.position().LastRequestOf(share_); accepted_ < last || offered || welcomes) {
    accepted_ = last;
    AppendRecord(out, frame::Accepted{accepted_, Vouch()});
  }
  if (yielding_ == Yielding::kToAsk) {
    yielding_ = Yielding::kAsked;
    AppendRecord(out, frame::YieldAsked{});
  }
  if (const auto verify = std::exchange(to_verify_, std::nullopt)) {
    // This fact changes nothing. But the answer now waits for the standby, which a deposed primary no longer has.
    service_.recorder.Record(Offered{application_, mailbox_.position().offered});
    const frame::Verified verified{verify->number, line_.outbox.may_be_superseded()};
    line_.is_inside ? line_.outbox.Send(line_.id, EncodeFrame(verified)) : AppendRecord(out, verified);
  }
  if (offered || !out.empty() || now >= last_output_ + kConfirmationDelay) {
    for (const frame::Confirmed& confirmed : confirmed_) AppendRecord(out, confirmed);
    confirmed_.clear();
  }
  if (offered || !out.empty()) last_output_ = now;

  if (roll_call_after_ || table == TableFeed::Standing::kBehind) return now;
  return confirmed_.empty() ? kNever : last_output_ + kConfirmationDelay;
}

// What a new owner inherits takes no credit, and may be gigabytes. So it waits for the gate and the connection.
bool Attachment::HasRoomForRollCall() {
  if (roll_call_unread_ >= kRollCallAhead && roll_call_mark_ <= line_.outbox.passed()) {
    roll_call_unread_ = line_.outbox.Backlog(line_.id);
  }
  return roll_call_unread_ < kRollCallAhead;
}

// An association that closes during the walk moves from SCTP's store to the mailbox's closing ones, and keeps its id.
bool Attachment::StepRollCall(ByteBuffer& out) {
  const size_t steps = resuming_ ? kResumingRollCallStep : kRollCallStep;
  for (size_t step = 0; step < steps && out.size() < kOutputPerTurn; ++step) {
    if (share_.is_workers()) roll_call_after_ = {share_.FirstFrom(roll_call_after_->next()).value - 1};
    const std::optional<AssociationId> live = service_.associations.NextAfter(*roll_call_after_);
    const Down* closing = mailbox_.NextClosingAfter(*roll_call_after_);
    if (closing && (!live || closing->info.id < *live)) {
      roll_call_after_ = closing->info.id;
      if (!share_.Has(closing->info.id)) continue;
      OnConfirmed(closing->info.id, {});
      if (resuming_) continue;
      AppendRecord(out, frame::Inherited{.term = term_,
                                         .info = closing->info,
                                         .up_to_come = mailbox_.IsOpening(closing->info.id),
                                         .unconfirmed = closing->last_queued,
                                         .checkpoint = mailbox_.CheckpointOf(closing->info.id)});
    } else if (live) {
      roll_call_after_ = live;
      Mention(*live, out);
    } else {
      return false;
    }
  }
  return true;
}

void Attachment::Mention(AssociationId id, ByteBuffer& out) {
  const sctp::Store::Sending sending = service_.associations.SendingOf(id).value();
  if (sending.application != application_ || !share_.Has(id)) return;
  if (resuming_) {
    if (sending.last_confirmed != RequestNumber{}) OnConfirmed(id, sending.last_confirmed);
    return;
  }
  std::vector<IpAddress> unreachable;
  for (const sctp::PeerAddress& address : service_.associations.table().Find(id)->addresses.list) {
    if (address.unreachable) unreachable.push_back(address.ip);
  }
  // No confirmation would tell the new owner that relayed sends have left the queue.
  const size_t queued = sending.last_confirmed < sending.last_queued ? sending.queued : 0;
  AppendRecord(out, frame::Inherited{.term = term_,
                                     .info = service_.associations.InfoOf(id),
                                     .up_to_come = mailbox_.IsOpening(id),
                                     .queued = queued,
                                     .unconfirmed = queued > 0 ? sending.last_queued : RequestNumber{},
                                     .checkpoint = mailbox_.CheckpointOf(id),
                                     .unreachable = std::move(unreachable)});
}

void Attachment::Welcome(ByteBuffer& out) {
  const Position& position = mailbox_.position();
  welcomed_ = true;
  accepted_ = position.LastRequestOf(share_);
  AppendRecord(out, frame::Attached{.term = term_,
                                    .last_request = accepted_,
                                    .committed = position.committed,
                                    .maybe_seen = std::max(position.maybe_seen, position.doubt.through),
                                    .send_memory = send_memory_,
                                    .checkpoint = resuming_ ? Bytes() : position.checkpoint,
                                    .first_owner = predecessor_ == InstanceId{} && position.generation == 0,
                                    .first_aside = mailbox_.aside().FirstFrom({}).value_or(DeliveryNumber{}),
                                    .share = share_,
                                    .generation = position.generation,
                                    .peers = peer_terms_,
                                    .predecessor = predecessor_,
                                    .wal_resumption = service_.associations.first_since_wal().value});
}

frame::MailboxVoucher Attachment::Vouch() const {
  const Position& position = mailbox_.position();
  frame::MailboxVoucher voucher{position.offered, position.maybe_seen, accepted_, position.generation};
  voucher.seal = SealOf(voucher, service_.associations.secret(), application_, instance_, worker_);
  return voucher;
}

// This worker wants more, and all that may be offered has been. A slow worker must not hold the cursor back.
void Attachment::PassOthersBacklog() {
  const Position& position = mailbox_.position();
  const DeliveryNumber limit = position.committed + frame::kMaxUncommitted;
  if (credit_ > 0 && delivered_ == limit && limit < position.last) {
    requests_.SetAsideThrough(position.committed + kSetAsideStep);
  }
}

// Nothing is offered to an owner that has stopped reading, or its successor would be told that it may have seen it all.
bool Attachment::OfferMore() {
  const Position& position = mailbox_.position();
  const DeliveryNumber through = std::min({position.last, position.committed + frame::kMaxUncommitted,
                                           std::max(delivered_, position.committed) + offers_ahead_});
  if (credit_ <= 0 || through <= (offers_.empty() ? passed_ : offers_.back().through)) return false;
  if (through > position.offered) service_.recorder.Record(Offered{application_, through});
  offers_.push_back({line_.Mark(), through});
  return true;
}

bool Attachment::Deliver(DeliveryNumber limit) {
  for (; !offers_.empty() && offers_.front().mark <= line_.outbox.passed(); offers_.pop_front()) {
    passed_ = offers_.front().through;
  }
  deliverable_ = std::min(passed_, limit);
  if (!CanDeliver()) return false;
  std::unique_ptr<DeliveryFrames> frames;
  const int64_t least_credit = std::max<int64_t>(credit_ - kOutputPerTurn, 0);
  size_t looks = 0;
  const auto is_ours = [&](const Delivery& delivery) {
    return !share_.is_workers() || mailbox_.position().Gives(share_, delivery);
  };
  const auto give = [&](const Stretch& stretch, Marks marks) {
    if (const Marks ours = mailbox_.MarksOf(share_, stretch, marks); ours != 0) {
      if (!frames) frames = std::make_unique<DeliveryFrames>();
      if (!Give(stretch, ours, *frames)) return false;
      if (frames->size() >= kOutputAtOnce) line_.outbox.SendDeferred(line_.id, std::exchange(frames, nullptr));
    }
    delivered_ = std::min(stretch.last(), deliverable_);
    return credit_ > least_credit && ++looks < kStretchesPerTurn;
  };
  if (mailbox_.deliveries().EachStretch(delivered_, deliverable_, is_ours, give)) delivered_ = deliverable_;
  if (frames) line_.outbox.SendDeferred(line_.id, std::move(frames));
  return CanDeliver();
}

bool Attachment::Give(const Stretch& stretch, Marks marks, DeliveryFrames& frames) {
  Marks left = marks;
  int64_t size = 0;
  for (; left != 0 && size < credit_; left &= left - 1)
    size += stretch.run->FrameSizeAt(stretch.place + std::countr_zero(left));
  const Marks given = marks & ~left;
  frames.Add(stretch.Only(given), size);
  credit_ -= size;
  counters_.deliveries += std::popcount(given);
  last_given_ = delivered_ = stretch.first + (std::bit_width(given) - 1);
  return left == 0;
}

}  // namespace hitless::mailbox
