#include "peer/sender.h"

namespace hitless::sim {

PeerSender::PeerSender(Run& run, Witness& witness, const PeerProfile& profile, std::vector<PeerPath>& paths,
                       PeerTsn first, uint32_t window)
    : run_(run), witness_(witness), profile_(profile), paths_(paths), cumulative_(first - 1), window_(window) {}

void PeerSender::Queue(const Letter& letter) {
  Queue(letter.number, {letter.Payload(), letter.protocol(), letter.stream, letter.unordered});
}

void PeerSender::Queue(uint32_t letter, const Arrival& message) {
  const auto& [payload, protocol, stream, unordered] = message;
  const uint16_t sequence = unordered ? 0 : next_sequence_[stream]++;
  for (size_t offset = 0; offset < payload.size(); offset += profile_.fragment_size) {
    const size_t size = std::min(profile_.fragment_size, payload.size() - offset);
    const uint8_t flags = (offset == 0 ? kFirstFragment : 0) | (offset + size == payload.size() ? kLastFragment : 0) |
                          (unordered ? kUnordered : 0);
    Writer writer;
    writer.bytes.reserve(12 + size);
    writer.U32((cumulative_ + (fragments_.size() + 1)).value).U16(stream).U16(sequence).U32(protocol);
    Append(writer.bytes, payload.subspan(offset, size));
    fragments_.push_back({.chunk = {ChunkType::kData, flags, std::move(writer.bytes)}, .letter = letter});
    ++unacknowledged_[letter];
  }
}

void PeerSender::OnSack(ByteView value) {
  Reader reader(value);
  const PeerTsn cumulative{reader.U32()};
  const uint32_t window = reader.U32();
  const size_t blocks = reader.U16();
  const size_t duplicates = reader.U16();
  run_.Require(reader.ok() && reader.rest().size() == 4 * (blocks + duplicates), "a peer got a malformed SACK");
  if (cumulative < cumulative_) return;

  OnCumulativeAck(cumulative);
  ApplyGapBlocks(reader, blocks);
  if (window == 0 && window_ != 0) run_.Count("peer: gateway's window closed");
  window_ = window;
  last_sack_ = run_.now();
}

void PeerSender::OnCumulativeAck(PeerTsn cumulative) {
  run_.Require(cumulative <= cumulative_ + sent_, "a peer must ABORT: TSN {} is acknowledged but was never sent",
               cumulative.value);
  for (; cumulative_ < cumulative; cumulative_ = cumulative_.next(), --sent_) {
    Acknowledge(fragments_.front());
    fragments_.pop_front();
  }
}

void PeerSender::ApplyGapBlocks(Reader& reader, size_t blocks) {
  for (size_t index = 0; index < sent_; ++index) fragments_[index].in_gap_block = false;
  size_t highest = 0;
  for (size_t block = 0; block < blocks; ++block) {
    const size_t first = reader.U16();
    const size_t last = reader.U16();
    run_.Require(first > highest && first <= last && last <= sent_, "a gap block covers what was never sent");
    for (size_t offset = first; offset <= last; ++offset) {
      fragments_[offset - 1].in_gap_block = true;
      Acknowledge(fragments_[offset - 1]);
    }
    highest = last;
  }
  if (blocks > 0) run_.Count("peer: got a gap block");
  for (size_t index = 0; index < highest; ++index) {
    Fragment& fragment = fragments_[index];
    if (profile_.resends_as_usrsctp && fragment.has_changed_paths) continue;
    if (fragment.in_flight && ++fragment.misses == 3) fragment.in_flight = false;  // fast retransmit, 7.2.4
  }
}

void PeerSender::Acknowledge(Fragment& fragment) {
  fragment.in_flight = false;
  if (std::exchange(fragment.ever_acknowledged, true)) return;
  if (fragment.transmissions == 1) {
    paths_[fragment.path].errors = 0;
    if (profile_.resends_as_usrsctp) paths_[fragment.path].OnRoundTrip(run_.now() - fragment.sent);
  }
  if (--unacknowledged_[fragment.letter] > 0) return;
  unacknowledged_.erase(fragment.letter);
  witness_.OnAcknowledged(fragment.letter);
}

void PeerSender::ExpireTimers() {
  for (size_t index = 0; index < sent_; ++index) {
    const Fragment& fragment = fragments_[index];
    PeerPath& path = paths_[fragment.path];
    if (!fragment.in_flight || run_.now() < fragment.sent + path.Timeout(profile_)) continue;
    const bool answered_probe = window_ < fragment.chunk.size() && last_sack_ > fragment.sent;
    if (!answered_probe) ++path.errors;
    for (size_t other = 0; other < sent_; ++other) {
      Fragment& lost = fragments_[other];
      if (lost.path != fragment.path) continue;
      if (other != index && lost.in_flight && run_.now() < lost.sent + path.estimate()) {
        lost.sent = run_.now();  // It waits for the next timeout.
      } else {
        lost.timed_out |= std::exchange(lost.in_flight, false);
      }
    }
  }
}

std::optional<PeerSender::Outgoing> PeerSender::NextChunk() {
  size_t chunks = 0;
  size_t bytes = 0;
  size_t next = sent_;
  for (size_t index = sent_; index-- > 0;) {
    const Fragment& fragment = fragments_[index];
    if (fragment.in_flight) {
      ++chunks;
      bytes += fragment.chunk.size();
    } else if (!fragment.in_gap_block) {
      next = index;
    }
  }
  if (next == fragments_.size() || chunks >= profile_.chunks_in_flight) return std::nullopt;
  Fragment& fragment = fragments_[next];
  if (chunks > 0 && bytes + fragment.chunk.size() > window_) return std::nullopt;  // but for one probe, 6.1 A

  sent_ = std::max(sent_, next + 1);
  const bool timed_out = std::exchange(fragment.timed_out, false);
  const size_t path = timed_out ? PathAfterTimeout(paths_, profile_, fragment.path) : ActivePath(paths_, profile_);
  fragment.has_changed_paths |= std::exchange(fragment.path, path) != path && fragment.transmissions > 0;
  if (!profile_.quick_failover && timed_out) run_.Count("peer: resent without quick failover");
  fragment.sent = run_.now();
  fragment.in_flight = true;
  ++fragment.transmissions;
  return Outgoing{fragment.chunk, fragment.path, next == 0};
}

Instant PeerSender::deadline() const {
  Instant deadline = kNever;
  for (size_t index = 0; index < sent_; ++index) {
    const Fragment& fragment = fragments_[index];
    if (fragment.in_flight) deadline = std::min(deadline, fragment.sent + paths_[fragment.path].Timeout(profile_));
  }
  return deadline;
}

}  // namespace hitless::sim
