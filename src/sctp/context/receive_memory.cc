#include "sctp/context/receive_memory.h"

namespace hitless::sctp {
namespace {

// A borrower that sends nothing for so long may be waiting for a timer that has backed off, or be dead.
constexpr Duration kLongestSilentLoan = 1s;
// The largest message at 28 kbit/s.
constexpr Duration kLongestLoan = 5min;
// This bounds the work of one call. The next goes on where it stopped.
constexpr size_t kLoansConsideredAtOnce = 64;

size_t Excess(size_t amount, size_t over) { return amount - std::min(amount, over); }

}  // namespace

// Loans that the reserve cannot cover count in full from the start, so that nobody else is promised that memory.
size_t ReceiveMemory::Budget::Used() const {
  return Excess(inbound, lent.drawn) + Excess(lent.loans * kReassemblyAllowance, half_reserve());
}

ReceiveMemory::Level ReceiveMemory::Budget::level() const {
  const size_t excess = Excess(Used(), size);
  if (excess >= half_reserve()) return Level::kSpent;
  return excess >= half_reserve() / 4 ? Level::kTight : Level::kOrdinary;
}

bool ReceiveMemory::Budget::CanLend() const {
  // Reading will not help. A budget can be overdrawn so by the guaranteed room, by a predecessor's loan or by a reload.
  if (lent.loans == 0 && unread < half_reserve() / 4) return true;
  const bool reserve_covers_it = lent.loans < most_loans();
  return reserve_covers_it ? level() != Level::kSpent : Used() + kReassemblyAllowance <= size;
}

// Others' unfinished messages may have spent the budget, and reading will not help then either.
bool ReceiveMemory::Budget::CanMakeFirstLoan() const {
  return CanLend() || (lent.loans < most_loans() && unread < half_reserve() / 4);
}

bool ReceiveMemory::Budget::CanMakeFurtherLoan() const {
  return CanLend() && (most_loans() == 1 || lent.loans < most_loans() / 2);
}

ReceiveMemory::Budget ReceiveMemory::OfNode() const {
  return {std::max(config_.receive_memory, node_overdraft_), store_.inbound_bytes(),
          store_.inbound_bytes() - store_.held_bytes(), lent_};
}

// It does not shrink as others fill the node, or the peer could be left unable to fill its holes.
ReceiveMemory::Budget ReceiveMemory::OfPeer(const Tcb& tcb) const {
  Budget budget{LimitOfPeer(tcb), tcb.account->inbound_bytes(), tcb.account->unread.bytes};
  if (!overdrafts_.empty()) {
    const auto found = overdrafts_.find(tcb.account.account.get());
    if (found != overdrafts_.end()) budget.size = std::max(budget.size, found->second.held);
  }
  if (granted_.empty()) return budget;
  if (const auto found = borrowers_.find(tcb.account.account.get()); found != borrowers_.end()) {
    budget.lent = found->second.lent;
  }
  return budget;
}

// Unless it has a limit, a peer may hold as much as stays free. One that is amid a large message will use all that it
// is offered, and so may the others. It is offered only its share, because a chunk that we refuse collapses its
// congestion window.
size_t ReceiveMemory::Room(const Tcb& tcb) const {
  const Budget peer = OfPeer(tcb);
  const size_t free =
      Excess(config_.receive_memory, OfNode().Used() + std::min(wasted_, config_.receive_memory / 8 * 7));
  const size_t peers =
      tcb.peer.limits.receive_memory ? Excess(LimitOfPeer(tcb), peer.Used()) : Excess(free, peer.Used()) / 2;
  if (tcb.held.fragment_bytes() == 0) return std::min(free, peers);
  return std::min(free / store_.associations(), peers / tcb.account->associations);
}

ReceiveMemory::Level ReceiveMemory::LevelFor(const Tcb& tcb) const {
  if (IsWithinLimits(tcb)) return Level::kOrdinary;
  return std::max(OfNode().level(), OfPeer(tcb).level());
}

// The guarantee is for a peer whose messages wait to be read. It is not for one that opens associations to fill them
// with chunks that make no message, or that closes them to begin anew.
bool ReceiveMemory::IsBeyondGuarantee(const Tcb& tcb, size_t each) const {
  if (IsWithinLimits(tcb)) return false;
  Budget peer = OfPeer(tcb);
  peer.inbound -= std::min(peer.unread, each * tcb.account->associations);
  return peer.level() == Level::kSpent;
}

bool ReceiveMemory::HasRoomForLastProbes(const Tcb& tcb) const {
  constexpr size_t kOfEach = 8 * kKiB;
  const auto has_room = [](const Budget& budget, size_t associations) {
    return budget.inbound < budget.size + 2 * budget.half_reserve() + associations * kOfEach;
  };
  return has_room(OfNode(), store_.associations()) && has_room(OfPeer(tcb), tcb.account->associations);
}

// A node may not have been told that a limit has fallen. But no peer can put so much beyond one that is in force.
void ReceiveMemory::Review(const Tcb& tcb, bool has_new_limits) {
  const auto exceeds = [](const Budget& budget, bool lowered) {
    return lowered ? budget.inbound > budget.size : budget.unread > budget.size + 2 * budget.half_reserve();
  };
  const bool lowered = config_.receive_memory < reviewed_limit_;
  if (const Budget node = OfNode(); exceeds(node, lowered)) node_overdraft_ = node.inbound;
  if (const Budget peer = OfPeer(tcb);
      exceeds(peer, has_new_limits || reviewed_limit_ == SIZE_MAX ||
                        ((lowered || node_overdraft_ != 0) && !tcb.peer.limits.receive_memory))) {
    overdrafts_[tcb.account.account.get()] = {tcb.account, LimitOfPeer(tcb), peer.inbound};
  }
}

void ReceiveMemory::SettleOverdrafts() {
  node_overdraft_ = std::min(node_overdraft_, store_.inbound_bytes());
  if (node_overdraft_ <= config_.receive_memory) node_overdraft_ = 0;
  if (overdrafts_.empty()) return;
  for (auto& [account, overdraft] : overdrafts_) overdraft.held = std::min(overdraft.held, account->inbound_bytes());
  absl::erase_if(overdrafts_, [](const auto& each) { return each.second.held <= each.second.limit; });
}

const Tcb* ReceiveMemory::Lend(Instant now) {
  if (turns_.empty() || !OfNode().CanMakeFirstLoan()) return nullptr;
  for (size_t left = std::min(turns_.size(), kLoansConsideredAtOnce); left > 0; --left) {
    Borrower& borrower = *turns_.front();
    turns_.splice(turns_.end(), turns_, turns_.begin());
    Loan& loan = *borrower.waiting.front();
    if (!OfPeer(loan.tcb_).CanLend() || (borrower.lent.loans > 0 && !OfNode().CanMakeFurtherLoan())) continue;
    StopWaiting(borrower, loan);
    loan.place_ = granted_.insert(granted_.end(), &loan);
    loan.granted_at_ = loan.drawn_at_ = now;
    loan.held_besides_ = loan.tcb_.held.bytes();
    ++borrower.lent.loans;
    ++lent_.loans;
    return &loan.tcb_;
  }
  return nullptr;
}

ReceiveMemory::Laggard ReceiveMemory::FindLaggard(Instant now) {
  if (turns_.empty()) return {};
  for (size_t left = std::min(granted_.size(), kLoansConsideredAtOnce); left > 0; --left) {
    const Loan& loan = *granted_.front();
    granted_.splice(granted_.end(), granted_, granted_.begin());
    const bool is_in_the_way = !OfNode().CanLend() || !borrowers_.at(loan.account_.account.get()).waiting.empty();
    if (!is_in_the_way) continue;
    const auto can_absorb = [&](Budget budget) {
      budget.lent.drawn = Excess(budget.lent.drawn, loan.drawn_);
      return loan.drawn_ == 0 || budget.level() != Level::kSpent;
    };
    const bool can_queue = can_absorb(OfNode()) && can_absorb(OfPeer(loan.tcb_));
    const bool overdue = now - loan.granted_at_ >= kLongestLoan;
    if (overdue || (can_queue && now - loan.drawn_at_ >= kLongestSilentLoan)) return {&loan.tcb_, !can_queue};
  }
  return {};
}

void ReceiveMemory::StopWaiting(Borrower& borrower, const Loan& loan) {
  borrower.waiting.erase(loan.place_);
  if (borrower.waiting.empty()) turns_.erase(borrower.turn);
}

ReceiveMemory::Loan::Loan(ReceiveMemory& memory, const Tcb& tcb) : memory_(memory), tcb_(tcb), account_(tcb.account) {
  Borrower& borrower = memory_.borrowers_[account_.account.get()];
  if (borrower.waiting.empty()) borrower.turn = memory_.turns_.insert(memory_.turns_.end(), &borrower);
  place_ = borrower.waiting.insert(borrower.waiting.end(), this);
}

ReceiveMemory::Loan::~Loan() {
  Borrower& borrower = memory_.borrowers_.at(account_.account.get());
  if (granted()) {
    memory_.granted_.erase(place_);
    for (Lent* lent : {&borrower.lent, &memory_.lent_}) {
      --lent->loans;
      lent->drawn -= drawn_;
    }
  } else {
    memory_.StopWaiting(borrower, *this);
  }
  if (borrower.waiting.empty() && borrower.lent.loans == 0) memory_.borrowers_.erase(account_.account.get());
}

void ReceiveMemory::Loan::Draw(size_t size, Instant now) {
  payload_ += size;
  drawn_at_ = now;
  for (size_t* drawn : {&drawn_, &memory_.lent_.drawn, &memory_.borrowers_.at(account_.account.get()).lent.drawn}) {
    *drawn += Charge(size);
  }
}

}  // namespace hitless::sctp
