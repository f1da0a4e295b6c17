#include "association.h"

#include <algorithm>

namespace hitless::lean {
namespace {

using peer::Kind;

constexpr uint16_t kStateCookie = 7;
constexpr uint16_t kHeartbeatInformation = 1;
constexpr size_t kInitValue = 16;
constexpr size_t kMostGaps = 64;
constexpr uint8_t kMissesToResend = 3;
// Messages that did not have to wait share a packet only if they fell due within one such slot. So the player's slow
// rounds do not make the load easier than a prompt peer's.
constexpr Nanoseconds kBundlingSlot = 250'000;
constexpr Nanoseconds kRedialAfter = 100 * kMillisecond;

struct Information {
  Nanoseconds sent_at;
  uint64_t path;
};

}  // namespace

Association::Association(Host& host, uint32_t index, uint16_t local_port, uint16_t remote_port,
                         std::vector<in_addr_t> remotes)
    : host_(host), index_(index), local_port_(local_port), remote_port_(remote_port) {
  for (const in_addr_t address : remotes) paths_.push_back({address});
}

// The handshake.

void Association::Dial() {
  for (Path& path : paths_) path = {path.address, host_.settings.rto_initial_ms * kMillisecond};
  state_ = State::kCookieWait;
  tag_ = host_.random() | 1;
  peer_tag_ = errors_ = 0;
  first_outstanding_ = recovery_until_ = host_.random();
  next_sent_.assign(host_.settings.streams, 0);
  next_received_ = next_sent_;
  host_.Record(Kind::kDialed, {.association = index_});
  SendHandshake();
}

void Association::SendHandshake() {
  const Port::Heading heading = HeadingTo(paths_.front().address);
  host_.port.EndPacket();
  if (state_ == State::kCookieEchoed) {
    std::copy(cookie_.begin(), cookie_.end(), host_.port.AddChunk(heading, kCookieEcho, 0, cookie_.size()));
  } else {
    uint8_t* const value = host_.port.AddChunk(heading, kInit, 0, kInitValue);
    Put32(value, tag_);
    Put32(value + 4, host_.settings.receive_window);
    Put16(value + 8, host_.settings.streams);
    Put16(value + 10, host_.settings.streams);
    Put32(value + 12, first_outstanding_);
  }
  host_.port.EndPacket();
  retransmit_at_ = host_.now + paths_.front().rto;
}

void Association::OnInitAck(Bytes chunk) {
  if (state_ != State::kCookieWait || chunk.size() < 4 + kInitValue) return;
  peer_tag_ = Get32(chunk, 4);
  threshold_ = peer_window_ = Get32(chunk, 8);
  cumulative_ = Get32(chunk, 16) - 1;
  ForEachItem(chunk.subspan(4 + kInitValue), [&](Bytes parameter) {
    if (Get16(parameter, 0) == kStateCookie) cookie_.assign(parameter.begin() + 4, parameter.end());
  });
  state_ = State::kCookieEchoed;
  SendHandshake();
}

void Association::OnCookieAck() {
  if (state_ != State::kCookieEchoed) return;
  state_ = State::kEstablished;
  retransmit_at_ = kNever;
  errors_ = paths_.front().errors = 0;
  congestion_window_ = 3 * kLargestPacket;
  paths_.front().confirmed = true;
  paths_.front().heartbeat_at = host_.now + host_.settings.heartbeat_ms * kMillisecond;
  host_.Record(Kind::kUp, {.association = index_, .size = host_.settings.streams, .stream = host_.settings.streams});
}

void Association::Fail() {
  for (const peer::Entry& message : waiting_) host_.Record(Kind::kDropped, message);
  host_.Record(is_up() ? Kind::kLost : Kind::kDialFailed, {.association = index_});
  if (!is_up()) std::rotate(paths_.begin(), paths_.begin() + 1, paths_.end());
  state_ = State::kClosed;
  waiting_.clear();
  outstanding_.clear();
  early_.clear();
  lost_ = flight_ = 0;
  sack_at_ = kNever;
  retransmit_at_ = host_.now + kRedialAfter;
}

// Input and timers.

void Association::OnPacket(in_addr_t from, Bytes packet) {
  const uint32_t tag = Get32(packet, 4);
  const bool second_packet = sack_at_ != kNever;
  ForEachItem(packet.subspan(kCommonHeader), [&](Bytes chunk) {
    const bool reflected = chunk[0] == kAbort && (chunk[1] & 1) != 0;
    if (state_ == State::kClosed || tag != (reflected ? peer_tag_ : tag_)) return;
    if (chunk[0] == kInitAck) return OnInitAck(chunk);
    if (chunk[0] == kCookieAck) return OnCookieAck();
    if (chunk[0] == kAbort) return Fail();
    if (!is_up()) return;
    if (chunk[0] == kSack) return OnSack(chunk);
    if (chunk[0] == kHeartbeatAck) return OnHeartbeatAck(chunk);
    if (chunk[0] == kHeartbeat) {
      std::copy(chunk.begin() + 4, chunk.end(),
                host_.port.AddChunk(HeadingTo(from), kHeartbeatAck, 0, chunk.size() - 4));
    } else if (chunk[0] == kData && chunk.size() > kDataHeader) {
      sack_to_ = from;
      sack_at_ = std::min(sack_at_, host_.now + (second_packet ? 0 : host_.settings.sack_delay_ms * kMillisecond));
      OnData(chunk);
    }
  });
}

Nanoseconds Association::next_timer() const {
  Nanoseconds next = std::min(retransmit_at_, sack_at_);
  for (const Path& path : paths_) next = std::min(next, is_up() ? path.heartbeat_at : kNever);
  return next;
}

void Association::ExpireTimers() {
  if (retransmit_at_ <= host_.now) {
    if (state_ == State::kClosed) return Dial();
    if (is_up()) {
      OnRetransmissionTimeout();
    } else {
      OnSilence(paths_.front());
      SendHandshake();
    }
  }
  for (Path& path : paths_) {
    if (is_up() && path.heartbeat_at <= host_.now) Probe(path);
  }
  if (state_ != State::kClosed && errors_ > host_.settings.association_max_retrans) Fail();
}

void Association::Flush() {
  if (!is_up()) return;
  if (sack_at_ <= host_.now || (sack_at_ != kNever && !waiting_.empty() && flight_ < congestion_window_)) SendSack();
  for (size_t offset = 0; lost_ > 0 && flight_ < congestion_window_; ++offset) {
    if (outstanding_[offset].fate == Outstanding::kLost) Transmit(offset, ChoosePath(outstanding_[offset].path + 1));
  }
  const auto fits = [&](const peer::Entry& message) { return flight_ == 0 || flight_ + message.size <= peer_window_; };
  std::optional<Nanoseconds> slot;
  for (; !waiting_.empty() && flight_ < congestion_window_ && fits(waiting_.front()); waiting_.pop_front()) {
    if ((waiting_.front().flags & peer::kWaited) == 0) {
      if (slot && slot != waiting_.front().due_ns / kBundlingSlot) host_.port.EndPacket();
      slot = waiting_.front().due_ns / kBundlingSlot;
    }
    host_.Record(Kind::kSent, waiting_.front());
    outstanding_.push_back({waiting_.front(), host_.now, next_sent_[waiting_.front().stream]++});
    ++lost_;
    Transmit(outstanding_.size() - 1, ChoosePath(0));
  }
  for (auto held = waiting_.rbegin(); held != waiting_.rend() && (held->flags & peer::kWaited) == 0; ++held) {
    held->flags |= peer::kWaited;
  }
}

// Paths.

bool Association::IsUsable(const Path& path) const {
  return path.confirmed && path.errors <= (host_.settings.quick_failover ? 0 : host_.settings.path_max_retrans);
}

size_t Association::ChoosePath(size_t first) const {
  for (size_t step = 0; step < paths_.size(); ++step) {
    if (IsUsable(paths_[(first + step) % paths_.size()])) return (first + step) % paths_.size();
  }
  return paths_[first % paths_.size()].confirmed ? first % paths_.size() : 0;
}

// RFC 9260, 6.3.1.
void Association::Measure(Path& path, Nanoseconds round_trip) const {
  const bool first = path.smoothed == 0;
  path.variation = first ? round_trip / 2 : (3 * path.variation + std::abs(path.smoothed - round_trip)) / 4;
  path.smoothed = first ? round_trip : (7 * path.smoothed + round_trip) / 8;
  path.rto = std::clamp(path.smoothed + 4 * path.variation, host_.settings.rto_min_ms * kMillisecond,
                        host_.settings.rto_max_ms * kMillisecond);
}

void Association::OnSilence(Path& path) {
  errors_ += !is_up() || &path == &paths_[ChoosePath(0)];
  ++path.errors;
  path.rto = std::min(2 * path.rto, host_.settings.rto_max_ms * kMillisecond);
}

// RFC 9260, 8.3. A path that is unconfirmed, or potentially failed (RFC 7829), is probed at every timeout.
void Association::Probe(Path& path) {
  if (std::exchange(path.probing, true)) OnSilence(path);
  const Information information{host_.now, static_cast<uint64_t>(&path - paths_.data())};
  uint8_t* const value = host_.port.AddChunk(HeadingTo(path.address), kHeartbeat, 0, 4 + sizeof information);
  Put16(value, kHeartbeatInformation);
  Put16(value + 2, 4 + sizeof information);
  std::memcpy(value + 4, &information, sizeof information);
  const bool urgent = !IsUsable(path) && path.errors <= host_.settings.path_max_retrans;
  path.heartbeat_at = host_.now + path.rto + (urgent ? 0 : host_.settings.heartbeat_ms * kMillisecond);
}

void Association::OnHeartbeatAck(Bytes chunk) {
  Information information;
  if (chunk.size() != 8 + sizeof information) return;
  std::memcpy(&information, chunk.data() + 8, sizeof information);
  Path& path = paths_.at(information.path);
  Measure(path, host_.now - information.sent_at);
  errors_ = path.errors = 0;
  path.confirmed = true;
  path.probing = false;
  path.heartbeat_at = host_.now + path.rto + host_.settings.heartbeat_ms * kMillisecond;
}

// Receiving.

void Association::OnData(Bytes chunk) {
  const uint32_t tsn = Get32(chunk, 4);
  if (tsn != cumulative_ + 1 || !early_.empty() || (chunk[1] & kSackAtOnce) != 0) sack_at_ = host_.now;
  if (!IsBefore(cumulative_, tsn)) return;

  const Bytes payload = chunk.subspan(kDataHeader);
  Arrival arrival{{.association = index_,
                   .size = static_cast<uint32_t>(payload.size()),
                   .protocol = Get32(chunk, 12),
                   .stream = Get16(chunk, 8),
                   .flags = peer::kCorrupt},
                  Get16(chunk, 10)};
  if (const auto header = peer::CheckPayload(payload); header && (chunk[1] & ~kSackAtOnce) == kWholeMessage) {
    arrival.message.id = header->id;
    arrival.message.due_ns = header->due_ns;
    const bool is_ours = header->association == index_ && header->stream == arrival.message.stream;
    arrival.message.flags = is_ours ? 0 : peer::kMisrouted;
  }
  if (tsn != cumulative_ + 1) return void(early_.emplace(tsn, arrival));
  Deliver(arrival);
  while (!early_.empty() && early_.begin()->first == cumulative_ + 1) Deliver(early_.extract(early_.begin()).mapped());
}

// A real stack would wait for ever for a sequence number that is skipped, so one that is out of turn counts as corrupt.
void Association::Deliver(Arrival arrival) {
  ++cumulative_;
  const size_t stream = arrival.message.stream;
  if (stream >= next_received_.size() || arrival.sequence != next_received_[stream]++) {
    arrival.message.flags |= peer::kCorrupt;
  }
  host_.Record(Kind::kReceived, arrival.message);
}

void Association::SendSack() {
  std::vector<std::pair<uint32_t, uint32_t>> gaps;
  for (const auto& [tsn, arrival] : early_) {
    const uint32_t offset = tsn - cumulative_;
    const bool continues = !gaps.empty() && gaps.back().second + 1 == offset;
    if (offset > UINT16_MAX || (!continues && gaps.size() == kMostGaps)) break;
    continues ? void(gaps.back().second = offset) : void(gaps.emplace_back(offset, offset));
  }
  uint8_t* const value = host_.port.AddChunk(HeadingTo(sack_to_), kSack, 0, 12 + 4 * gaps.size());
  Put32(value, cumulative_);
  Put32(value + 4, host_.settings.receive_window);
  Put32(value + 8, gaps.size() << 16);
  for (size_t gap = 0; gap < gaps.size(); ++gap) Put32(value + 12 + 4 * gap, gaps[gap].first << 16 | gaps[gap].second);
  sack_at_ = kNever;
}

// Sending.

void Association::Offer(const peer::Entry& message) {
  is_up() ? waiting_.push_back(message) : host_.Record(Kind::kNotOffered, message);
}

void Association::Transmit(size_t offset, size_t path) {
  Outstanding& chunk = outstanding_[offset];
  Settle(chunk, Outstanding::kInFlight);
  chunk.path = path;
  uint8_t* const value =
      host_.port.AddChunk(HeadingTo(paths_[path].address), kData, kWholeMessage, kDataHeader - 4 + chunk.message.size);
  Put32(value, first_outstanding_ + offset);
  Put16(value + 4, chunk.message.stream);
  Put16(value + 6, chunk.sequence);
  Put32(value + 8, chunk.message.protocol);
  peer::WritePayload(chunk.message, value + 12);
  retransmit_at_ = std::min(retransmit_at_, host_.now + paths_[path].rto);
}

void Association::Settle(Outstanding& chunk, Outstanding::Fate fate) {
  if (chunk.fate == Outstanding::kInFlight) flight_ -= chunk.message.size;
  if (chunk.fate == Outstanding::kLost) --lost_;
  chunk.fate = fate;
  if (fate == Outstanding::kInFlight) flight_ += chunk.message.size;
  if (fate == Outstanding::kLost) {
    ++lost_;
    chunk.sent_at = 0;
  }
}

// Only a full window grows. A real stack fills it again after each SACK, and this one only at the end of its round.
bool Association::WouldFillWindow(size_t flight) const {
  for (const peer::Entry& message : waiting_) {
    if (flight >= congestion_window_ || flight + message.size > peer_window_) break;
    flight += message.size;
  }
  return flight >= congestion_window_;
}

// RFC 9260, 6.2.1 and 7.2.
void Association::OnSack(Bytes chunk) {
  if (chunk.size() < 16 || chunk.size() < 16 + 4U * Get16(chunk, 12)) return;
  const uint32_t newly = Get32(chunk, 4) + 1 - first_outstanding_;
  if (IsBefore(newly, 0)) return;
  if (newly > outstanding_.size()) return Fail();  // It acknowledges what was never sent.
  peer_window_ = Get32(chunk, 8);
  errors_ = 0;
  if (newly > 0) {
    const Outstanding& last = outstanding_[newly - 1];
    paths_[last.path].errors = 0;
    if (last.sent_at != 0) Measure(paths_[last.path], host_.now - last.sent_at);
    const size_t flight_before = flight_;
    for (uint32_t count = 0; count < newly; ++count, outstanding_.pop_front()) {
      Settle(outstanding_.front(), Outstanding::kGapAcknowledged);
    }
    first_outstanding_ += newly;
    const size_t acknowledged = flight_before - flight_;
    if (WouldFillWindow(flight_before)) {
      congestion_window_ += congestion_window_ <= threshold_ ? std::min(acknowledged, kLargestPacket)
                                                             : kLargestPacket * acknowledged / congestion_window_;
    }
    retransmit_at_ = outstanding_.empty() ? kNever : host_.now + paths_[outstanding_.front().path].rto;
  }
  OnGaps(chunk.subspan(16, 4U * Get16(chunk, 12)));
}

// RFC 9260, 7.2.4. The gateway never reneges, so a chunk that a gap block has covered is not sent again.
void Association::OnGaps(Bytes gaps) {
  size_t offset = 0;
  for (; !gaps.empty(); gaps = gaps.subspan(4)) {
    for (; offset < std::min<size_t>(Get16(gaps, 2), outstanding_.size()); ++offset) {
      Outstanding& chunk = outstanding_[offset];
      if (offset + 1 >= Get16(gaps, 0)) {
        Settle(chunk, Outstanding::kGapAcknowledged);
      } else if (chunk.fate == Outstanding::kInFlight && chunk.sent_at != 0 && ++chunk.misses == kMissesToResend) {
        Settle(chunk, Outstanding::kLost);
        if (IsBefore(first_outstanding_ + offset, recovery_until_)) continue;
        congestion_window_ = threshold_ = std::max(congestion_window_ / 2, 4 * kLargestPacket);
        recovery_until_ = first_outstanding_ + outstanding_.size();
        Transmit(offset, ChoosePath(0));  // at once, whatever the window says
      }
    }
  }
}

// RFC 9260, 6.3.3.
void Association::OnRetransmissionTimeout() {
  retransmit_at_ = kNever;
  Path& path = paths_[outstanding_.front().path];
  OnSilence(path);
  if (!IsUsable(path)) path.heartbeat_at = std::min(path.heartbeat_at, host_.now + path.rto);
  threshold_ = std::max(congestion_window_ / 2, 4 * kLargestPacket);
  congestion_window_ = kLargestPacket;
  for (Outstanding& chunk : outstanding_) {
    if (chunk.fate == Outstanding::kInFlight || &chunk == &outstanding_.front()) Settle(chunk, Outstanding::kLost);
  }
}

}  // namespace hitless::lean
