#include "peer/receiver.h"

namespace hitless::sim {

constexpr size_t kFurthestAhead = 4096;  // as in usrsctp and Linux
constexpr size_t kMostGapBlocks = 16;

PeerReceiver::PeerReceiver(Run& run, Witness& witness, const PeerProfile& profile, Conversation conversation,
                           PeerTsn first)
    : run_(run), witness_(witness), profile_(profile), conversation_(conversation), first_(first) {}

bool PeerReceiver::OnData(const Chunk& chunk) {
  Reader reader(chunk.value);
  const PeerTsn tsn{reader.U32()};
  Fragment fragment{chunk.flags, reader.U16(), reader.U16(), reader.U32()};
  run_.Require(reader.ok() && !reader.rest().empty() && fragment.stream < profile_.streams,
               "a peer must ABORT: malformed DATA");
  if (tsn < first_) {
    run_.Require(reader.rest().size() == 1 && tsn + kFurthestAhead < first_, "a message has a TSN before the first");
    run_.Count("peer: was asked for its position");
    return true;
  }

  const size_t index = tsn - first_;
  const uint32_t checksum = Crc32c(chunk.value, chunk.flags & (kFirstFragment | kLastFragment | kUnordered));
  if (index < checksums_.size() && checksums_[index]) {
    run_.Require(checksums_[index] == checksum, "TSN {} came again with other contents", tsn.value);
    run_.Count("peer: got a duplicate TSN");
    if (duplicates_.size() < 4) duplicates_.push_back(tsn.value);
    return true;
  }
  if (!HasRoomFor(index)) {
    run_.Count("peer: refused DATA for want of room");
    return true;
  }

  const Duration waited = run_.now() - std::exchange(taken_at_, run_.now());
  if (reading_ && window() < reader.rest().size()) witness_.OnProbeTaken(conversation_, waited);

  const bool had_gaps = checksums_.size() > cumulative_count_;
  if (index >= checksums_.size()) checksums_.resize(index + 1);
  checksums_[index] = checksum;
  while (cumulative_count_ < checksums_.size() && checksums_[cumulative_count_]) ++cumulative_count_;
  Append(fragment.payload, reader.rest());
  Keep(index, std::move(fragment));
  return (chunk.flags & kSackImmediately) || had_gaps || checksums_.size() > cumulative_count_;
}

// A reader takes the next chunk even beyond the window, as partial delivery would allow.
bool PeerReceiver::HasRoomFor(size_t index) const {
  if (index >= cumulative_count_ + kFurthestAhead) return false;
  return window() > 0 || index < checksums_.size() || (reading_ && index == cumulative_count_);
}

void PeerReceiver::Keep(size_t index, Fragment fragment) {
  const auto ahead = static_cast<int16_t>(fragment.sequence - next_sequence_[fragment.stream]);
  run_.Require((fragment.flags & kUnordered) || ahead >= 0,
               "a peer must ABORT: a new TSN has an old stream sequence number");
  held_bytes_ += fragment.payload.size();
  held_.emplace(index, std::move(fragment));
  for (auto first = held_.begin(); first != held_.end();) first = DeliverFrom(first) ? held_.begin() : ++first;
}

bool PeerReceiver::DeliverFrom(Fragments::iterator first) {
  const Fragment& head = first->second;
  const bool unordered = head.flags & kUnordered;
  if (!(head.flags & kFirstFragment) || (!unordered && head.sequence != next_sequence_[head.stream])) return false;
  auto last = first;
  while (!(last->second.flags & kLastFragment)) {
    const auto next = std::next(last);
    if (next == held_.end() || next->first != last->first + 1) return false;
    run_.Require(!(next->second.flags & kFirstFragment) && next->second.stream == head.stream &&
                     (unordered || next->second.sequence == head.sequence),
                 "a peer must ABORT: the fragments of two messages are mixed");
    last = next;
  }

  const auto end = std::next(last);
  Bytes payload;
  for (auto fragment = first; fragment != end; ++fragment) Append(payload, fragment->second.payload);
  if (first != last) run_.Count("peer: reassembled a message");
  if (!unordered) ++next_sequence_[head.stream];
  held_bytes_ -= payload.size();
  if (!reading_) unread_bytes_ += payload.size();
  witness_.OnReachedPeer(conversation_, {payload, head.protocol, head.stream, unordered});
  held_.erase(first, end);
  return true;
}

Chunk PeerReceiver::MakeSack() {
  Writer blocks;
  for (size_t index = cumulative_count_; index < checksums_.size() && blocks.bytes.size() < 4 * kMostGapBlocks;) {
    while (!checksums_[index]) ++index;
    blocks.U16(index - cumulative_count_ + 1);
    while (index < checksums_.size() && checksums_[index]) ++index;
    blocks.U16(index - cumulative_count_);
  }
  Writer sack;
  sack.U32(cumulative().value).U32(window()).U16(blocks.bytes.size() / 4).U16(duplicates_.size());
  Append(sack.bytes, blocks.bytes);
  for (const uint32_t duplicate : std::exchange(duplicates_, {})) sack.U32(duplicate);
  return {ChunkType::kSack, 0, std::move(sack.bytes)};
}

void PeerReceiver::SetReading(bool reading) {
  reading_ = reading;
  if (reading) unread_bytes_ = 0;
}

size_t PeerReceiver::window() const {
  return profile_.window - std::min<size_t>(profile_.window, held_bytes_ + unread_bytes_);
}

}  // namespace hitless::sim
