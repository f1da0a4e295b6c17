#pragma once

#include "sctp/context/context.h"
#include "sctp/receiving/sign_of_closing.h"

namespace hitless::sctp {

// How much room we advertise, and which DATA we take (RFC 9260, 6.2). We never renege, so all limits act on arrival.
class ReceiveWindow {
 public:
  ReceiveWindow(Context& context, const Tcb& tcb) : context_(context), tcb_(tcb) { Advertise(0); }
  ReceiveWindow(const ReceiveWindow&) = delete;
  ~ReceiveWindow() {
    context_.narrow_windows -= narrow_;
    NoteOffer(/*is_under_a_packet=*/false);
  }

  // The a_rwnd for a SACK that is about to be sent, for `bytes` of new DATA.
  uint32_t Advertise(size_t bytes);
  // These two are as last advertised.
  bool narrow() const { return narrow_ || throttled_; }
  bool closed() const { return advertised_ < tcb_.group.path_mtu; }
  // Whether the window has opened enough to be worth a SACK of its own.
  bool DeservesUpdate() const;

  // With each chunk that is beyond all that we have.
  void OnImmediateBit(bool is_set) {
    closing_.OnChunk(is_set, (is_set || !closing_.is_absent()) && IsInTheWayOfAClose());
  }
  // Whether to take a chunk that is new.
  bool Admit(Tsn tsn, size_t size, bool may_have_missed_a_copy);
  // Whether to take a probe that Admit has refused, for the sake of a ParkedProbe.
  bool AdmitLastProbe(size_t size);
  bool HasNoRoomForProbes() const;
  // The window is closed for want of memory, and not because this association or its peer has filled it.
  bool IsStarved() const {
    return IsShut() || (Room() == 0 && OwnRoom() > 0 && (loan_ || context_.common.memory.Room(tcb_) == 0));
  }
  void OnProbeLeftUnacknowledged() { has_refused_ |= HasNoRoomForProbes() || IsStarved(); }
  bool has_refused_probe_often() const { return copies_ > kCopiesPerProbe; }  // or a predecessor may have
  // As Admit, for one that fills no hole, if the window that we advertised has room for it. It does nothing otherwise.
  bool SpendCredit(size_t size);
  // After the chunk that was admitted has been held or delivered.
  void OnTaken();
  bool borrows() const { return loan_ != nullptr; }  // or waits to
  bool has_loan() const { return loan_ && loan_->granted(); }
  // Goes to the end of the queue.
  void GiveUpLoan() {
    loan_.reset();
    if (NeedsLoan()) AskForLoan();
  }
  // The peer has filled all that we will ever hold with chunks that make no message, so reading cannot help.
  bool IsClogged() const;
  // Whether a chunk has been refused for want of memory. The peer then needs Reassurance.
  bool PollRefusal() {
    const bool has_refused = has_refused_;
    has_refused_ = false;
    return has_refused;
  }

 private:
  // However promptly we refuse a chunk, usrsctp may count each timeout towards Association.Max.Retrans, which is
  // usually 10 (RFC 9260, 16). While one machine is down, every second probe goes there and we never see it.
  static constexpr uint8_t kCopiesPerProbe = 8;
  // Reassurance clears that count. What remains is usrsctp's limit of 30 sends of one chunk.
  static constexpr uint8_t kCopiesWhenStarved = 24;
  // By then the peer knows that the window has closed, and what it sends is a probe.
  static constexpr Duration kCreditWhenStarved = 250ms;

  using Level = ReceiveMemory::Level;

  size_t holding() const { return tcb_.unread.bytes + tcb_.held.bytes(); }
  size_t RoomIn(size_t window) const;
  size_t OwnRoom() const;
  size_t RoomToClose(size_t room) const;
  size_t FairRoom() const;
  size_t SharedRoom() const;
  bool IsInTheWayOfAClose() const;
  size_t Room() const;
  size_t Ceiling() const;
  size_t RoomToLeaveDeadAddress(size_t bytes);
  size_t Allowed(size_t bytes);  // by the allowance
  size_t RoomToDrawSack(Duration since_last_sack);
  Level level() const;
  bool IsShut() const { return !has_loan() && level() != Level::kOrdinary; }
  bool HasSeenBeyond(Tsn tsn) const;
  bool TakeRoomFor(Tsn tsn, size_t size, bool may_have_missed_a_copy);
  bool AdmitProbe(Tsn tsn, bool may_have_missed_a_copy);
  bool NeedsLoan() const;
  void AskForLoan();
  void NoteOffer(bool is_under_a_packet);

  Context& context_;
  const Tcb& tcb_;
  std::unique_ptr<ReceiveMemory::Loan> loan_;
  uint32_t advertised_ = 0;
  // What is left of the most generous window that we have advertised. The window itself can shrink faster than the
  // peer expects, through our own bookkeeping or when a large message completes, but we keep our word
  // until memory is tight.
  uint32_t credit_ = 0;
  // Of the chunks that Admit has judged. At a timeout the peer resends only one packet, and keeps the rest from us.
  wire::Tsn newest_seen_ = tcb_.newest_refused;
  SignOfClosing closing_;
  // Starts high, because a predecessor's refusals are not known.
  uint8_t copies_ = kCopiesWhenStarved;  // of the probe, that the peer may have sent
  uint16_t sacks_without_mate_ : 4 = 0;  // of new DATA, since its address has been dead
  const uint16_t place_of_peer_ : 8 = ShutWindows::PlaceOf(tcb_.peer.origin);  // The TCB may end before this does.
  bool narrow_ : 1 = false;
  bool throttled_ : 1 = false;  // so far that the peer may be waiting for our SACK
  bool offers_under_a_packet_ : 1 = false;
  bool has_refused_ : 1 = false;
  uint8_t unanswered_rounds_ : 3 = 0;
  // A successor does not know which probe was parked, and must take others. It always has room for so many.
  uint8_t probes_of_successor_ : 2 = tcb_.id < context_.common.first_own_id ? 3 : 0;
  wire::Tsn answered_;  // the last of our DATA that the peer had acknowledged, at our last SACK under an allowance
  flow::Meter meter_;
  Instant credit_ends_at_ = kNever;
};

}  // namespace hitless::sctp
