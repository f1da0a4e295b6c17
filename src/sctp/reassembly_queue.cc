#include "sctp/reassembly_queue.h"

namespace hitless::sctp {

void ReassemblyQueue::Hold(Tsn tsn, const HeldChunk& chunk) {
  if (!chunks_.try_emplace(tsn, chunk).second) return;
  bytes_ += Charge(chunk.payload.size());
  if (chunk.beginning && !chunk.unordered) ordered_beginnings_.try_emplace(SequenceKey(chunk.stream, chunk.ssn), tsn);
  if (chunk.is_whole()) return;
  fragment_bytes_ += Charge(chunk.payload.size());
  if (chunk.beginning) first_fragments_.insert(tsn);
  if (chunk.ending) last_fragments_.insert(tsn);
}

void ReassemblyQueue::Unindex(Tsn tsn, const HeldChunk& chunk) {
  bytes_ -= Charge(chunk.payload.size());
  if (chunk.beginning && !chunk.unordered) ordered_beginnings_.erase(SequenceKey(chunk.stream, chunk.ssn));
  if (chunk.is_whole()) return;
  fragment_bytes_ -= Charge(chunk.payload.size());
  if (chunk.beginning) first_fragments_.erase(tsn);
  if (chunk.ending) last_fragments_.erase(tsn);
}

std::optional<Extent> ReassemblyQueue::ExtentAround(Tsn tsn) const {
  if (chunks_.at(tsn).is_whole()) return Extent{tsn, tsn};
  const auto after_first = first_fragments_.upper_bound(tsn);
  const auto last = last_fragments_.lower_bound(tsn);
  if (after_first == first_fragments_.begin() || last == last_fragments_.end()) return std::nullopt;
  return Extent{*std::prev(after_first), *last};
}

std::optional<Tsn> ReassemblyQueue::BeginningOf(uint16_t stream, Ssn ssn) const {
  const auto found = ordered_beginnings_.find(SequenceKey(stream, ssn));
  if (found == ordered_beginnings_.end()) return std::nullopt;
  return found->second;
}

std::optional<size_t> ReassemblyQueue::MessageSize(Extent extent) const {
  auto held = chunks_.find(extent.first);
  if (held == chunks_.end()) return std::nullopt;
  const HeldChunk& first = held->second;
  size_t size = 0;
  for (Tsn tsn = extent.first; held != chunks_.end() && held->first == tsn; tsn = tsn.next(), ++held) {
    const HeldChunk& chunk = held->second;
    const bool belongs = chunk.stream == first.stream && chunk.unordered == first.unordered &&
                         (chunk.unordered || chunk.ssn == first.ssn);
    if (!belongs || chunk.beginning != (tsn == extent.first) || chunk.ending != (tsn == extent.last)) break;
    size += chunk.payload.size();
    if (chunk.ending) return size;
  }
  return std::nullopt;
}

Message ReassemblyQueue::Take(Extent extent, size_t message_size) {
  const auto begin = chunks_.find(extent.first);
  const auto end = chunks_.upper_bound(extent.last);
  const HeldChunk& first = begin->second;
  Message message{first.payload, first.payload_protocol, first.stream, first.unordered};
  if (!first.is_whole()) {
    message.payload = Payload::Build(message_size, [&](std::span<uint8_t> whole) {
      auto to = whole.begin();
      for (auto held = begin; held != end; ++held) {
        const ByteView fragment = held->second.payload.view();
        to = std::copy(fragment.begin(), fragment.end(), to);
      }
    });
  }
  for (auto held = begin; held != end; ++held) Unindex(held->first, held->second);
  chunks_.erase(begin, end);
  return message;
}

}  // namespace hitless::sctp
