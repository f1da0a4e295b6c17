#include "sctp/receiving/receiver.h"

#include "sctp/receiving/reassembler.h"

namespace hitless::sctp {
namespace {

constexpr size_t kMaxDuplicatesReported = 16;
// RFC 9260, 7.2.4: the peer retransmits after three SACKs that show the hole.
constexpr uint8_t kGapSacksPerTurn = 3;
// More than one full packet. A bulk sender needs a SACK for every second one, to open its congestion window.
constexpr size_t kBytesPerSack = 2000;

// A probe that is kept or parked lies outside the budgets. The peer may use jumbo frames though we do not.
bool IsSmallEnoughToKeep(const Tcb& tcb, const wire::Data& data) {
  constexpr size_t kJumboFrame = 9216;
  return data.payload.size() <= std::max<size_t>(tcb.group.path_mtu, kJumboFrame);
}

}  // namespace

Outcome Receiver::OnData(const wire::Data& data, const Incoming& incoming, Bundler& bundler) {
  sack_due_ = true;
  peer_waits_ = peer_waits_ || data.immediate || incoming.replayed();
  const ReceivedTsns& received = tcb_.inbound.received;
  const Tsn tsn = Unwrap(data.tsn, received.cumulative());
  if (tsn <= received.highest()) {
    hole_watch_.OnOutOfOrder(tsn, received.Contains(tsn));
    recovery_exit_.OnDisorder();
    peer_waits_ = true;
  }

  const bool duplicate = received.Contains(tsn);
  const uint8_t last_came_to = reply_path_.came_to();
  reply_path_.OnData(paths_, incoming, duplicate, context_.now);
  if (duplicate) {
    if (incoming.may_be_a_copy()) return std::nullopt;  // The peer sent it only once.
    if (parked_ && parked_->tsn() == tsn) OnCopyOfParkedProbe();
    ++context_.counters.duplicate_chunks;
    ++context_.CountersOf(tcb_).duplicate_chunks;
    if (!duplicates_) duplicates_ = std::make_unique<std::vector<wire::Tsn>>();
    if (duplicates_->size() < kMaxDuplicatesReported) duplicates_->push_back(data.tsn);
    return std::nullopt;
  }
  if (data.stream >= tcb_.inbound.next_ssn.size() && received.CanAdd(tsn)) {  // RFC 9260, 6.5
    context_.work += work::kChunkTaken;
    context_.recorder.Record(ChunkDiscarded{tcb_.id, tsn});
    const uint8_t stream[] = {static_cast<uint8_t>(data.stream >> 8), static_cast<uint8_t>(data.stream), 0, 0};
    bundler.AddCause(paths_.RouteOf(reply_path()), wire::ChunkType::kError, wire::CauseCode::kInvalidStream, stream);
    return std::nullopt;
  }
  if (tsn > received.highest()) window_.OnImmediateBit(data.immediate);
  // A peer sends its copies to our addresses in turn.
  const size_t addresses = tcb_.local_addresses.size();
  const bool sees_all = addresses == 1 || (addresses == 2 && reply_path_.came_to() != last_came_to);
  return Take(tsn, data, !sees_all);
}

bool Receiver::TakeIfNextMessage(const wire::Data& data) {
  const auto& [received, next_ssn] = tcb_.inbound;
  const Tsn tsn = received.cumulative().next();
  const bool is_next = data.tsn == Wrap(tsn) && received.ranges().empty() && tcb_.held.empty() &&
                       data.stream < next_ssn.size() && (data.unordered || data.ssn == next_ssn[data.stream]);
  if (!is_next || !data.beginning || !data.ending || !window_.SpendCredit(data.payload.size())) return false;
  sack_due_ = true;
  peer_waits_ |= data.immediate;
  window_.OnImmediateBit(data.immediate);
  bytes_since_sack_ += data.payload.size();
  context_.work += work::kChunkTaken;
  Reassembler(context_, tcb_).AcceptMessage(tsn, data);
  return true;
}

Outcome Receiver::Take(Tsn tsn, const wire::Data& data, bool may_have_missed_a_copy) {
  const ReceivedTsns& received = tcb_.inbound.received;
  if (received.CanAdd(tsn) &&
      (window_.Admit(tsn, data.payload.size(), may_have_missed_a_copy) || TakesToPark(tsn, data))) {
    bytes_since_sack_ += data.payload.size();
    context_.work += work::kChunkTaken;
    if (Outcome outcome = Reassembler(context_, tcb_).Accept(tsn, data)) return outcome;
    if (window_.IsClogged()) {  // What is owed cannot wait any longer.
      if (Outcome outcome = Reassembler(context_, tcb_).DeliverAllThatIsReady()) return outcome;
    }
    window_.OnTaken();
    if (!window_.IsClogged()) return std::nullopt;
    return Ending{CloseReason::kProtocolViolation, "too many chunks make no message",
                  Objection{wire::CauseCode::kOutOfResource}};
  }
  ++context_.counters.refused_chunks;
  ++context_.CountersOf(tcb_).refused_chunks;
  if (tsn == received.cumulative().next() && IsSmallEnoughToKeep(tcb_, data)) {
    kept_probe_ = std::make_unique<KeptProbe>(KeptProbe{data, Payload(data.payload), context_.now});
  }
  return std::nullopt;
}

void Receiver::InheritOwed() { Reassembler(context_, tcb_).InheritOwed(); }

Outcome Receiver::Deliver(const OwedDeliveries::Owed& owed) {
  const Outcome outcome = Reassembler(context_, tcb_).Deliver(owed);
  window_.OnTaken();
  return outcome;
}

// Only usrsctp is known to outlast many refusals, thanks to Reassurance. Linux may give up after ten.
bool Receiver::IsProbeTheLast() const {
  return window_.HasNoRoomForProbes() || (!tcb_.steering.is_usrsctp && window_.IsStarved());
}

bool Receiver::TakesToPark(Tsn tsn, const wire::Data& data) {
  const ReceivedTsns& received = tcb_.inbound.received;
  if (parked_) return false;
  if (tsn != received.cumulative().next() || !IsSmallEnoughToKeep(tcb_, data)) return false;
  const bool is_copy = kept_probe_ && kept_probe_->data.tsn == data.tsn;
  const Duration between_copies = is_copy ? context_.now - kept_probe_->came_at : ParkedProbe::kLongTimeout;
  if (between_copies < ParkedProbe::kLeastTimeout) return false;
  if (is_copy) may_have_long_timeout_ = between_copies >= ParkedProbe::kLongTimeout;

  // One that fills a hole, or has few sends left, is acknowledged so that the next can be parked.
  const bool can_park = received.ranges().empty() && !window_.has_refused_probe_often();
  // A peer that sets the I bit may be waiting to close, and cannot wait long.
  const bool serves_successor = tcb_.steering.is_usrsctp && may_have_long_timeout_ && can_park && !data.immediate;
  const bool is_wanted = serves_successor || (is_copy && IsProbeTheLast());
  if (!is_wanted || !window_.AdmitLastProbe(data.payload.size())) return false;
  if (can_park) parked_ = std::make_unique<ParkedProbe>(tsn, context_.now, between_copies);
  return true;
}

void Receiver::OnCopyOfParkedProbe() {
  may_have_long_timeout_ = parked_->OnCopy(context_.now) >= ParkedProbe::kLongTimeout;
  window_.OnProbeLeftUnacknowledged();
}

Outcome Receiver::TakeKeptProbe() {
  if (!kept_probe_ || !(window_.DeservesUpdate() || window_.has_loan())) return std::nullopt;
  const std::unique_ptr<KeptProbe> probe = std::move(kept_probe_);
  const Tsn next = tcb_.inbound.received.cumulative().next();
  if (probe->data.tsn != Wrap(next)) return std::nullopt;
  probe->data.payload = probe->bytes.view();
  sack_due_ = true;
  hole_watch_.OnOutOfOrder(next, /*is_duplicate=*/false);
  return Take(next, probe->data, /*may_have_missed_a_copy=*/false);
}

void Receiver::OnPacketEnd(Bundler& bundler) {
  delay_.OnDataPacket(context_.now);
  if (BrakesSack()) return;
  if (!tcb_.inbound.received.ranges().empty() && gap_sacks_this_turn_ < kGapSacksPerTurn) {
    ++gap_sacks_this_turn_;
    WriteSack(bundler);
  } else if (bytes_since_sack_ >= kBytesPerSack) {
    WriteSack(bundler);
  }
}

void Receiver::Flush(Bundler& bundler, bool data_follows) {
  gap_sacks_this_turn_ = 0;
  if (data_follows) delay_.OnDataSent(context_.now);
  if (hole_watch_.Check(tcb_, context_.now)) {
    context_.counters.neglected_holes += hole_watch_.hides_gaps();
    sack_due_ = true;
  }
  if (parked_ && parked_->deadline() <= context_.now) return WriteSack(bundler);
  if (BrakesSack()) return;
  if (sack_due_ && !data_follows && DelaysSack()) return;
  if (sack_due_ || window_.DeservesUpdate()) WriteSack(bundler, SavingOfSack(data_follows));
}

ReplyPath::Saving Receiver::SavingOfSack(bool data_follows) const {
  using enum ReplyPath::Saving;
  if (data_follows) return kWithData;
  return context_.common.mate_sends_sacks && IsSackRoutine() ? kByMate : kNone;
}

bool Receiver::DelaysSack() {
  const bool may_wait = IsSackRoutine() || (delay_.postponed() && LetsPeerGoOn());
  return may_wait && delay_.Holds(context_.now, bytes_since_sack_, context_.common.extra_sack_delay);
}

bool Receiver::BrakesSack() {
  braking_ = brake_ && sack_due_ && context_.now < brake_->NextSackAt(tcb_.inbound.received);
  return braking_;
}

void Receiver::CountReportOfHole(const Path& path) {
  const Tsn cumulative = tcb_.inbound.received.cumulative();
  if (!brake_ || brake_->before_hole() != cumulative) brake_ = std::make_unique<HoleBrake>(cumulative, context_.now);
  const Duration round_trip = paths_.DestinationOf(path).rto.smoothed_round_trip();
  context_.counters.stubborn_holes += brake_->OnReported(context_.now, round_trip);
}

bool Receiver::CanSkipFlush() { return LetsPeerGoOn() && (!sack_due_ || DelaysSack()); }

wire::Sack Receiver::MakeSack() {
  const ReceivedTsns& received = tcb_.inbound.received;
  wire::Sack sack{.cumulative = Wrap(received.cumulative()), .window = window_.Advertise(bytes_since_sack_)};
  const auto has_room = [&] { return sack.size() + wire::Sack::kEntrySize <= tcb_.max_fragment_size(); };
  const auto offset = [&](Tsn tsn) { return static_cast<uint16_t>(tsn - received.cumulative()); };
  for (auto [first, last] : received.ranges()) {
    if (last == received.highest() && HidesNewestChunk()) last = Previous(last);
    if (has_room() && !hole_watch_.hides_gaps() && first <= last) sack.gaps.push_back({offset(first), offset(last)});
  }
  for (const wire::Tsn duplicate : duplicates_ ? *duplicates_ : std::span<wire::Tsn>()) {
    if (has_room()) sack.duplicates.push_back(duplicate);
  }
  return sack;
}

void Receiver::WriteSack(Bundler& bundler, ReplyPath::Saving saving) {
  const ReceivedTsns& received = tcb_.inbound.received;
  const wire::Sack sack = MakeSack();
  const Path& path = reply_path_.Take(paths_, context_.now, saving);
  if (parked_ && !StaysParked(sack.window)) parked_.reset();
  parked_ ? WriteWithParkedProbe(bundler, paths_.RouteOf(path), sack)
          : WritePlainly(bundler, paths_.RouteOf(path), sack);
  received.ranges().empty() ? brake_.reset() : CountReportOfHole(path);
  delay_.OnSackSent();
  duplicates_.reset();
  bytes_since_sack_ = 0;
  sack_due_ = peer_waits_ = braking_ = false;
}

void Receiver::WritePlainly(Bundler& bundler, const Route& route, const wire::Sack& sack) {
  const auto write = [&](const wire::Sack& each) {
    each.Write(bundler.Add(route, wire::ChunkType::kSack, each.size(), IsSackRoutine()));
  };
  if (recovery_exit_.Poll(tcb_.inbound.received)) write(RecoveryExit::ForerunnerOf(sack));
  write(sack);
}

bool Receiver::StaysParked(uint32_t window) const {
  const bool is_last = IsProbeTheLast();
  const bool is_of_use = tcb_.steering.is_usrsctp ? !parked_->IsWornOut(is_last) : is_last;
  return is_of_use && window == 0 && parked_->tsn() == tcb_.inbound.received.highest();
}

// The two must share a packet, or the peer would send its next probe between them.
void Receiver::WriteWithParkedProbe(Bundler& bundler, const Route& route, wire::Sack sack) {
  sack.cumulative = Wrap(acknowledged());
  const wire::Sack with_probe{.cumulative = sack.cumulative, .gaps = {{1, 1}}};
  wire::Writer& writer = bundler.Add(route, wire::ChunkType::kSack, with_probe.size() + sack.size());
  if (parked_->PollRestart(context_.now, IsProbeTheLast())) with_probe.Write(writer);
  sack.Write(writer);
}

// A needless timeout moves the peer's chunks to another address of ours, so none of those may be dead.
bool Receiver::HidesNewestChunk() const {
  return hole_watch_.hides_newest() && tcb_.steering.is_usrsctp &&
         (context_.MatesAddressIsUsable() || tcb_.local_addresses.size() == 1);
}

// It is for less than a packet of DATA that came in order, from a peer with plenty of room to go on.
bool Receiver::IsSackRoutine() const {
  return !peer_waits_ && bytes_since_sack_ > 0 && bytes_since_sack_ < tcb_.max_fragment_size() && LetsPeerGoOn();
}

bool Receiver::LetsPeerGoOn() const {
  return tcb_.inbound.received.ranges().empty() && !window_.narrow() && tcb_.state == State::kEstablished;
}

}  // namespace hitless::sctp
