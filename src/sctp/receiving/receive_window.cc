#include "sctp/receiving/receive_window.h"

namespace hitless::sctp {
namespace {

// Each association may hold this much even when others have used up the node's memory.
constexpr size_t kGuaranteedRoom = 4 * kKiB;
constexpr size_t kMaxHeldChunks = 2 * ReceivedTsns::kMaxAhead;
constexpr size_t kAmpleSharedRoom = 32 * kKiB;
constexpr size_t kTypicalPacket = 1500;

size_t Remainder(size_t total, size_t used) { return total - std::min(total, used); }

}  // namespace

// Fragments are not counted against the association's own window, so the largest message passes the smallest.
size_t ReceiveWindow::RoomIn(size_t window) const {
  return Remainder(window, holding() - std::min(tcb_.held.fragment_bytes(), kReassemblyAllowance));
}

size_t ReceiveWindow::OwnRoom() const { return RoomToClose(RoomIn(tcb_.group.receive_window)); }

// `room` is what a peer gets that is not closing.
size_t ReceiveWindow::RoomToClose(size_t room) const {
  if (!closing_.is_suspected()) return room;
  const size_t room_to_close = RoomIn(Ceiling() - kReassemblyAllowance);
  return std::max(room, closing_.is_sure() ? room_to_close : std::min(4 * size_t{tcb_.group.path_mtu}, room_to_close));
}

bool ReceiveWindow::IsInTheWayOfAClose() const {
  if (RoomIn(tcb_.group.receive_window) < tcb_.group.path_mtu) return true;
  return closing_.is_news() && (context_.common.allowance.limits() || FairRoom() < kAmpleSharedRoom);
}

// One that waits for a loan leaves what is freed to those ahead of it, who can finish a message with it.
size_t ReceiveWindow::Room() const {
  if (has_loan()) return OwnRoom();
  return std::min(OwnRoom(), std::max(loan_ ? 0 : SharedRoom(), Remainder(kGuaranteedRoom, holding())));
}

// A message that has begun must be let in whole, and the only peer has nobody to keep waiting.
size_t ReceiveWindow::FairRoom() const {
  if (!tcb_.held.empty() || context_.store.accounts().peers_with_associations() < 2) return SIZE_MAX;
  return context_.unread_limits.Room(context_.now, *tcb_.account.account);
}

size_t ReceiveWindow::SharedRoom() const {
  return std::min(context_.common.memory.Room(tcb_), closing_.is_news() ? RoomToClose(FairRoom()) : FairRoom());
}

// Between the window and the ceiling lies the reserve, for chunks that fill holes and for window probes.
size_t ReceiveWindow::Ceiling() const { return 2 * (tcb_.group.receive_window + kReassemblyAllowance); }

ReceiveWindow::Level ReceiveWindow::level() const {
  if (holding() >= Ceiling()) return Level::kSpent;
  if (holding() >= kGuaranteedRoom) return context_.common.memory.LevelFor(tcb_);
  return context_.common.memory.IsBeyondGuarantee(tcb_, kGuaranteedRoom) ? Level::kSpent : Level::kOrdinary;
}

// While the application has messages of this association to read, more of them would free nothing.
void ReceiveWindow::AskForLoan() {
  if (loan_ || tcb_.unread.bytes > 0) return;
  context_.DoOnLoop(tcb_.id, [this] {
    if (!loan_) loan_ = std::make_unique<ReceiveMemory::Loan>(context_.exclusive().memory, tcb_);
  });
}

bool ReceiveWindow::NeedsLoan() const {
  return !tcb_.held.empty() && (context_.common.memory.Room(tcb_) < kGuaranteedRoom || level() != Level::kOrdinary);
}

void ReceiveWindow::OnTaken() {
  if (!loan_ || !(loan_->IsRepaid() || tcb_.held.empty())) return;
  if (has_loan()) credit_ = 0;  // The budget never made that promise.
  loan_.reset();
}

bool ReceiveWindow::IsClogged() const {
  return !tcb_.held.empty() && (tcb_.held.bytes() >= Ceiling() || tcb_.held.chunks().size() >= kMaxHeldChunks);
}

uint32_t ReceiveWindow::Advertise(size_t bytes) {
  if (NeedsLoan()) AskForLoan();
  advertised_ = IsShut() ? 0 : static_cast<uint32_t>(Room());
  credit_ends_at_ =
      advertised_ == 0 && IsStarved() ? std::min(credit_ends_at_, context_.now + kCreditWhenStarved) : kNever;
  credit_ = credit_ends_at_ <= context_.now ? 0 : std::max(credit_, advertised_);
  context_.narrow_windows -= narrow_;
  // A peer with a backlog shares less than half a window among all its associations, but that holds few of them back.
  const size_t half = tcb_.group.receive_window / 2;
  narrow_ = advertised_ < half && (advertised_ < kAmpleSharedRoom || OwnRoom() < half || !tcb_.held.empty());
  context_.narrow_windows += narrow_;
  const size_t least = RoomToLeaveDeadAddress(bytes);
  const size_t limit = std::max(Allowed(bytes), least);
  throttled_ = limit < kGuaranteedRoom;
  const size_t offer = std::min<size_t>(advertised_, limit);
  NoteOffer(offer < std::max<size_t>(tcb_.group.path_mtu, kTypicalPacket));
  return static_cast<uint32_t>(offer);
}

// Closes go first, since a peer aborts one that takes long. All together they get a quarter of what is served.
size_t ReceiveWindow::Allowed(size_t bytes) {
  const Duration since_last_sack = meter_.SinceLastOffer(context_.now);
  size_t allowed = meter_.Offer(context_.now, context_.common.allowance, bytes, [&] {
    return std::max<size_t>(context_.store.accounts().peers_with_associations() * tcb_.account->associations, 1);
  });
  if (!context_.common.allowance.limits()) return allowed;
  size_t& fund = context_.saved_for_closes;
  fund = std::min(fund + bytes / 4, kMostSavedForCloses);
  if (closing_.is_news())
    allowed = std::max(allowed, meter_.TopUp(std::min({RoomToClose(0), Room(), kMostSavedForCloses / 8}), fund));
  return std::max(allowed, RoomToDrawSack(since_last_sack));
}

// While our window holds it back, usrsctp does not send a SACK that is due at another address than its DATA goes to,
// as after a takeover with adoption. So a peer that leaves our DATA unanswered is offered more in each round trip.
// Behind a long queue its answer may only be waiting for us, and more room would lengthen that queue.
size_t ReceiveWindow::RoomToDrawSack(Duration since_last_sack) {
  constexpr int kFewestRounds = 3, kMostRounds = 7;
  constexpr Duration kShortestRound = 10ms, kLongQueue = 40ms;
  constexpr size_t kFirstRoom = 8 * kKiB;
  const wire::Tsn answered = Wrap(tcb_.outbound.position().acknowledged);
  const bool has_answered = std::exchange(answered_, answered) != answered || tcb_.outbound.all_acknowledged();
  unanswered_rounds_ = has_answered || context_.common.allowance.wait > kLongQueue
                           ? 0
                           : std::min(unanswered_rounds_ + (since_last_sack >= kShortestRound), kMostRounds);
  return unanswered_rounds_ < kFewestRounds ? 0 : kFirstRoom << (unanswered_rounds_ - kFewestRounds);
}

void ReceiveWindow::NoteOffer(bool is_under_a_packet) {
  if (offers_under_a_packet_ == is_under_a_packet) return;
  offers_under_a_packet_ = is_under_a_packet;
  context_.shut_windows.OnChanged(place_of_peer_, is_under_a_packet);
}

// usrsctp takes a window of under a packet for a closed one, and counts no timeout of a probe against its path. It
// would send each message to a dead address first. So the allowance spares a peer for as many timeouts as it may need
// to leave.
size_t ReceiveWindow::RoomToLeaveDeadAddress(size_t bytes) {
  constexpr uint8_t kTimeoutsToLeave = 6;  // RFC 9260, 16: Path.Max.Retrans
  constexpr size_t kOpenWindow = 8 * kKiB;
  if (context_.MatesAddressIsUsable() || tcb_.local_addresses.size() == 1) {
    sacks_without_mate_ = 0;
    return 0;
  }
  if (sacks_without_mate_ > kTimeoutsToLeave) return 0;
  sacks_without_mate_ += bytes > 0;
  return kOpenWindow;
}

// Each update at least doubles the window, which avoids a silly window and a stream of updates alike.
bool ReceiveWindow::DeservesUpdate() const {
  const size_t doubled = std::max<size_t>(2 * size_t{advertised_}, kTypicalPacket);
  if (has_loan() && !tcb_.inbound.received.ranges().empty()) return false;  // The chunk that it needs is not new.
  if (offers_under_a_packet_ && throttled_ && !context_.common.allowance.limits()) return true;  // see ShutWindows
  return narrow_ && !IsShut() && Room() >= std::min<size_t>(tcb_.group.receive_window / 2, doubled);
}

bool ReceiveWindow::SpendCredit(size_t size) {
  if (size > credit_ || loan_ || level() != Level::kOrdinary) return false;
  credit_ -= size;
  return true;
}

bool ReceiveWindow::HasSeenBeyond(Tsn tsn) const {
  const int64_t ahead = Unwrap(newest_seen_, tsn) - tsn;
  return ahead > 0 && ahead <= int64_t{ReceivedTsns::kMaxAhead};  // Otherwise it is so old that it has wrapped.
}

// Of each refused packet, one chunk is the next in line. Now and then, that whole packet is let in. Without memory a
// lone chunk waits longer, and nothing follows it in. Linux takes a SACK for a sign of life only if it is alone.
bool ReceiveWindow::AdmitProbe(Tsn tsn, bool may_have_missed_a_copy) {
  if (tsn != tcb_.inbound.received.highest().next()) return false;
  const bool sparing = !HasSeenBeyond(tsn) && IsStarved();
  copies_ += sparing && !may_have_missed_a_copy ? 1 : 2;
  if (copies_ < (sparing ? kCopiesWhenStarved : kCopiesPerProbe)) {
    has_refused_ = IsStarved();
    return false;
  }
  ++context_.counters.window_probes_accepted;
  copies_ = 0;
  credit_ = sparing ? 0 : static_cast<uint32_t>(tcb_.max_fragment_size());
  return true;
}

bool ReceiveWindow::HasNoRoomForProbes() const {
  return level() == Level::kSpent || holding() + kReassemblyAllowance / 2 >= Ceiling();
}

bool ReceiveWindow::AdmitLastProbe(size_t size) {
  const bool has_room = context_.common.memory.HasRoomForLastProbes(tcb_);
  if (holding() >= Ceiling() || (!has_room && probes_of_successor_ == 0)) return false;
  probes_of_successor_ -= !has_room;
  ++context_.counters.window_probes_accepted;
  copies_ = 0;
  OnProbeLeftUnacknowledged();
  if (loan_) loan_->OnPaidFor(size);
  return true;
}

bool ReceiveWindow::Admit(Tsn tsn, size_t size, bool may_have_missed_a_copy) {
  const bool is_newest = !HasSeenBeyond(tsn) && std::exchange(newest_seen_, Wrap(tsn)) != Wrap(tsn);
  if (TakeRoomFor(tsn, size, may_have_missed_a_copy)) return true;
  if (is_newest && tsn > tcb_.inbound.received.highest().next()) {
    context_.recorder.Record(ChunkRefused{tcb_.id, newest_seen_});
  }
  return false;
}

bool ReceiveWindow::TakeRoomFor(Tsn tsn, size_t size, bool may_have_missed_a_copy) {
  const ReceivedTsns& received = tcb_.inbound.received;
  const bool fills_hole = tsn < received.highest();
  if (loan_ && loan_->Covers(size) && tsn == received.cumulative().next()) {
    loan_->Draw(size, context_.now);
    credit_ = static_cast<uint32_t>(Remainder(credit_, size));
    return true;
  }
  const Level found = level();
  if (found == Level::kSpent) {
    credit_ = 0;  // To take what follows this chunk would make a hole.
    has_refused_ = true;
    AskForLoan();
    return false;
  }
  const bool tight = found == Level::kTight;
  if (tight) credit_ = std::min(credit_, static_cast<uint32_t>(tcb_.max_fragment_size()));
  if (credit_ == 0 && !fills_hole && (tight || Room() == 0) && !AdmitProbe(tsn, may_have_missed_a_copy)) return false;
  if (loan_) loan_->OnPaidFor(size);
  credit_ = static_cast<uint32_t>(Remainder(credit_, size));
  return true;
}

}  // namespace hitless::sctp
