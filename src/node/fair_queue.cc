#include "node/fair_queue.h"

#include <fmt/core.h>

#include "wire/packet.h"

namespace hitless::node {
namespace {

// Half as much again as the rated load, so that no peer of a pair within its rating is ever held to it.
constexpr Share::Rate kPeerRate = {.percent = 25, .saved_for = 50ms};
constexpr Share::Rate kWastersRate = {.percent = 5, .saved_for = kPeerRate.saved_for};
// Some 4,000 handshakes a second, and as many at once.
constexpr Share::Rate kSourceRate = {.percent = 10, .saved_for = 1s};
constexpr Share::Rate kStrangersRate = {.percent = 25, .saved_for = 200ms};
// Some 1,200 a second, so that even lasting overload keeps no peer out for good.
constexpr Share::Rate kInitsRateIfBehind = {.percent = 1, .saved_for = 50ms};
// The answers to one address then leave together, which costs the sending threads much less.
constexpr size_t kStrangersPacketsInARow = 8;
// An application reads all peers' messages in one order. With so many of one peer's unread, others wait behind them.
constexpr size_t kCrowdingUnread = 4096;

constexpr size_t kMostWaitingOfOne = 4 * kMiB;
constexpr size_t kMostWaitingOfAKind = 64 * kMiB;  // an avalanche of 200,000 INITs
constexpr size_t kLeftToCookies = 1 * kMiB;        // of either
constexpr size_t kMostSources = 1024;
constexpr IpAddress kAllOtherSources{};

constexpr Duration kOffenceAfter = 250ms;
constexpr Duration kNameAgainAfter = 10s;
constexpr Duration kOffenceRemembered = 1min;
constexpr Duration kIdleAfter = kSourceRate.saved_for;
constexpr Duration kRatePoll = 1ms;

bool IsInit(const sctp::Datagram& datagram) { return wire::SeemsToBeginWith(wire::ChunkType::kInit, datagram.packet); }

}  // namespace

FairQueue::FairQueue(const sctp::Store& store, Counters& counters, EventLog& log, Process process, int threads)
    : store_(store),
      counters_(counters),
      log_(log),
      process_(std::move(process)),
      threads_(threads),
      all_strangers_(kStrangersRate, kStrangersSlice),
      all_inits_(kInitsRateIfBehind) {}

void FairQueue::Offer(Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  Flow& flow = FlowOf(datagram);
  flow.used_at = now;
  // Strangers have one slice between them. If newcomers could take it, those that wait would get only what is left.
  const bool others_wait = !flow.account && strangers_bytes_ > 0;
  !others_wait&& MayGo(flow, now, datagram) ? Run(flow, now, datagram, arrival) : Defer(flow, now, datagram, arrival);
  TellShards(flow, now);
}

void FairQueue::Collect(Instant now, const std::shared_ptr<sctp::PeerAccount>& debtor) {
  Flow& flow = FlowOf(debtor);
  flow.used_at = now;
  ChargePeer(flow, now, std::exchange(debtor->unpaid_work, {}));
  TellShards(flow, now);
}

// They next take packets in the next turn. If that says no in vain, the first packet that they leave corrects it.
void FairQueue::TellShards(const Flow& flow, Instant now) const {
  if (!flow.account) return;
  const bool is_held_back = flow.waiting || !flow.share.HasSlice(turn_ + 1) || !HasRate(flow, now);
  if (flow.account->is_held_back != is_held_back) flow.account->is_held_back = is_held_back;  // All shards read it.
}

void FairQueue::OfferOnce(Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  Flow& flow = FlowOf(datagram);
  flow.used_at = now;
  if (MayGo(flow, now, datagram)) Run(flow, now, datagram, arrival);
}

bool FairQueue::MayGo(const Flow& flow, Instant now, const sctp::Datagram& datagram) const {
  if (flow.waiting || !HasSlice(flow) || !HasRate(flow, now)) return false;
  return flow.account || !IsInit(datagram) || TakesInits(now);
}

bool FairQueue::IsReady(const Flow& flow, Instant now) const {
  return HasRate(flow, now) && (!flow.waiting->others.empty() || TakesInits(now));
}

FairQueue::InitName FairQueue::NameOfInit(const sctp::Datagram& init) {
  constexpr size_t kChecksumAt = 8;
  return {uint64_t{wire::Load32(init.packet, 0)} << 32 | wire::Load32(init.packet, kChecksumAt), init.route.local};
}

FairQueue::Flow& FairQueue::FlowOf(const std::shared_ptr<sctp::PeerAccount>& account) {
  if (const auto known = peers_.find(account.get()); known != peers_.end()) return known->second;
  return peers_.emplace(account.get(), Flow{.share = Share(kPeerRate), .account = account}).first->second;
}

FairQueue::Flow& FairQueue::FlowOf(const sctp::Datagram& datagram) {
  if (const sctp::Tcb* const tcb = sctp::AddresseeOf(store_, datagram)) return FlowOf(tcb->account.account);
  IpAddress source = datagram.route.remote;
  if (strangers_.size() >= kMostSources && !strangers_.contains(source)) source = kAllOtherSources;
  return strangers_.try_emplace(source, Flow{.share = Share(kSourceRate), .source = source}).first->second;
}

// The only peer has nobody to be fair to.
bool FairQueue::IsAlone(const Flow& flow) const {
  return flow.account && flow.account->associations > 0 && has_one_peer();
}

bool FairQueue::HasSlice(const Flow& flow) const {
  return flow.share.HasSlice(turn_) && (flow.account || all_strangers_.HasSlice(turn_));
}

bool FairQueue::HasRate(const Flow& flow, Instant now) const {
  if (!flow.account) return flow.share.HasRate(now) && (!congested_ || all_strangers_.HasRate(now));
  const bool crowds_others = congested_ || flow.account->unread.messages > kCrowdingUnread;
  return !(crowds_others || flow.waste.wasteful()) || flow.share.HasRate(now);
}

void FairQueue::Run(Flow& flow, Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  const Duration work = process_(datagram, arrival);
  if (flow.account) return ChargePeer(flow, now, work);
  flow.share.Charge(work, turn_, now);
  if (IsInit(datagram)) all_inits_.Charge(work, turn_, now);
  all_strangers_.Charge(work, turn_, now);
}

// The loop takes the packets of a peer that has been held back. If those weighed more, it would never catch up.
void FairQueue::ChargePeer(Flow& flow, Instant now, Duration work) {
  if (!IsAlone(flow)) flow.share.Charge(flow.waste.wasteful() ? work : work / threads_, turn_, now);
  flow.waste.Note(work, *flow.account);
  flow.share.set_rate(flow.waste.wasteful() ? kWastersRate : kPeerRate);
}

void FairQueue::Defer(Flow& flow, Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  size_t& of_its_kind = BytesWaitingLike(flow);
  const size_t own = flow.waiting ? flow.waiting->bytes() : 0;
  const bool is_init = !flow.account && IsInit(datagram);
  const size_t left_free = is_init ? kLeftToCookies : 0;
  if (own + left_free >= kMostWaitingOfOne || of_its_kind + left_free >= kMostWaitingOfAKind) {
    ++counters_.packets_over_share;
    if (flow.account) ++flow.account->counters.dropped_packets;
    return Report(flow, now);
  }
  if (!flow.waiting) {
    flow.waiting = std::make_unique<Waiting>();
    flow.waiting_since = now;
    round_.push_back(&flow);
  }
  if (is_init && !flow.waiting->init_names.insert(NameOfInit(datagram)).second) return;
  (is_init ? flow.waiting->inits : flow.waiting->others)
      .Push(kNeverAwake, datagram, arrival);  // Nothing here is dropped for its age.
  of_its_kind += flow.waiting->bytes() - own;
  ++counters_.packets_deferred;
  if (flow.account) ++flow.account->counters.deferred_packets;
  if (now - flow.waiting_since >= kOffenceAfter) Report(flow, now);
}

bool FairQueue::ServeOne(Instant now) {
  for (size_t left = round_.size(); left > 0; --left) {
    Flow& flow = *round_.front();
    round_.pop_front();
    if (!HasSlice(flow) || !IsReady(flow, now)) {
      round_.push_back(&flow);
      continue;
    }
    Waiting& waiting = *flow.waiting;
    const PacketQueue::Entry& entry = waiting.next().front();
    Run(flow, now, {entry.route, entry.packet}, entry.arrival);
    if (waiting.others.empty()) waiting.init_names.erase(NameOfInit({entry.route, entry.packet}));
    BytesWaitingLike(flow) -= waiting.bytes();
    waiting.next().Pop();
    BytesWaitingLike(flow) += waiting.bytes();
    if (waiting.next().empty()) {
      flow.waiting.reset();
    } else if (!flow.account && ++waiting.served % kStrangersPacketsInARow != 0) {
      round_.push_front(&flow);
    } else {
      round_.push_back(&flow);
    }
    TellShards(flow, now);
    return true;
  }
  return false;
}

Instant FairQueue::EndTurn(Instant now, bool congested) {
  ++turn_;
  congested_ = congested;
  if (now - forgot_at_ >= kIdleAfter) ForgetIdle(now);
  if (round_.empty()) return kNever;
  const bool ready = std::any_of(round_.begin(), round_.end(), [&](const Flow* flow) { return IsReady(*flow, now); });
  return ready ? now : now + kRatePoll;
}

void FairQueue::ForgetIdle(Instant now) {
  forgot_at_ = now;
  const auto is_idle = [&](const auto& entry) {
    const Flow& flow = entry.second;
    return !flow.waiting && now - flow.used_at >= kIdleAfter && now - flow.named_at >= kOffenceRemembered;
  };
  absl::erase_if(peers_, is_idle);
  absl::erase_if(strangers_, is_idle);
}

Offender FairQueue::Flow::Name() const {
  if (account) return {account->peer.ToString(), /*stranger=*/false};
  return {source == kAllOtherSources ? "many addresses" : source.ToString(), /*stranger=*/true};
}

void FairQueue::Report(Flow& flow, Instant now) {
  if (now - flow.named_at < kNameAgainAfter) return;
  flow.named_at = now;
  const Offender offender = flow.Name();
  log_.Write(
      Severity::kWarning, offender.stranger ? "stranger_throttled" : "peer_throttled",
      offender.stranger
          ? fmt::format("Packets of no association are pouring in from {}. They wait or are dropped.", offender.name)
          : fmt::format("Peer {} causes more than its share of work. Its packets wait or are dropped.", offender.name));
}

std::vector<Offender> FairQueue::offenders() const {
  std::vector<Offender> offenders;
  const auto add = [&](const auto& flows) {
    for (const auto& [key, flow] : flows) {
      if (forgot_at_ - flow.named_at < kOffenceRemembered && flow.named_at != kLongAgo)
        offenders.push_back(flow.Name());
    }
  };
  add(peers_);
  add(strangers_);
  std::sort(offenders.begin(), offenders.end());
  return offenders;
}

}  // namespace hitless::node
