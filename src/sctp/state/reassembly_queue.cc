#include "sctp/state/reassembly_queue.h"

namespace hitless::sctp {
namespace {

// The fragments stay where they are. A copy would need fresh memory while the pages of the fragments are still pinned
// by those of other messages: when gigabytes of holes fill at once, 40% more. Only crumbs, which cost far more apart
// than the message is charged, are copied together.
Payload JoinFragments(ReassemblyQueue::Chunks::const_iterator begin, ReassemblyQueue::Chunks::const_iterator end) {
  constexpr size_t kCrumb = 512;
  const size_t count = std::prev(end)->first - begin->first + 1;
  std::vector<Payload> fragments;
  fragments.reserve(count);
  for (; begin != end; ++begin) fragments.push_back(begin->second.payload);
  const Payload joined = Payload::Join(std::move(fragments));
  return joined.size() > (count - 1) * kCrumb ? joined : joined.Flat();
}

}  // namespace

void ReassemblyQueue::Hold(Tsn tsn, const HeldChunk& chunk) {
  if (!chunks_.try_emplace(tsn, chunk).second) return;
  bytes_ += Charge(chunk.payload.size());
  if (!index_) index_ = std::make_unique<Index>();
  if (chunk.beginning && !chunk.unordered)
    index_->ordered_beginnings.try_emplace(SequenceKey(chunk.stream, chunk.ssn), tsn);
  if (chunk.is_whole()) return;
  fragment_bytes_ += Charge(chunk.payload.size());
  if (chunk.beginning) index_->first_fragments.insert(tsn);
  if (chunk.ending) index_->last_fragments.insert(tsn);
}

void ReassemblyQueue::Unindex(Tsn tsn, const HeldChunk& chunk) {
  bytes_ -= Charge(chunk.payload.size());
  if (chunk.beginning && !chunk.unordered) index_->ordered_beginnings.erase(SequenceKey(chunk.stream, chunk.ssn));
  if (chunk.is_whole()) return;
  fragment_bytes_ -= Charge(chunk.payload.size());
  if (chunk.beginning) index_->first_fragments.erase(tsn);
  if (chunk.ending) index_->last_fragments.erase(tsn);
}

std::optional<Extent> ReassemblyQueue::ExtentAround(Tsn tsn) const {
  if (chunks_.at(tsn).is_whole()) return Extent{tsn, tsn};
  if (!index_) return std::nullopt;
  const auto after_first = index_->first_fragments.upper_bound(tsn);
  const auto last = index_->last_fragments.lower_bound(tsn);
  if (after_first == index_->first_fragments.begin() || last == index_->last_fragments.end()) return std::nullopt;
  return Extent{*std::prev(after_first), *last};
}

std::optional<Tsn> ReassemblyQueue::BeginningOf(uint16_t stream, Ssn ssn) const {
  if (!index_) return std::nullopt;
  const auto found = index_->ordered_beginnings.find(SequenceKey(stream, ssn));
  if (found == index_->ordered_beginnings.end()) return std::nullopt;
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

Message ReassemblyQueue::MessageAt(Extent extent) const {
  const auto begin = chunks_.find(extent.first);
  const HeldChunk& first = begin->second;
  return {first.is_whole() ? first.payload : JoinFragments(begin, chunks_.upper_bound(extent.last)),
          first.payload_protocol, first.stream, first.unordered};
}

Message ReassemblyQueue::Take(Extent extent) {
  Message message = MessageAt(extent);
  const auto begin = chunks_.find(extent.first);
  const auto end = chunks_.upper_bound(extent.last);
  Erase(begin, end);
  return message;
}

void ReassemblyQueue::GiveAway(Extent range) {
  const auto keep = [](HeldChunk& fragment) { fragment.payload = Payload(fragment.payload.view()); };
  auto begin = chunks_.lower_bound(range.first);
  auto end = chunks_.upper_bound(range.last);
  for (; begin != end && !begin->second.beginning; ++begin) keep(begin->second);
  for (; begin != end && !std::prev(end)->second.ending; --end) keep(std::prev(end)->second);
  Erase(begin, end);
}

void ReassemblyQueue::Erase(Chunks::iterator begin, Chunks::iterator end) {
  for (auto held = begin; held != end; ++held) Unindex(held->first, held->second);
  chunks_.erase(begin, end);
}

}  // namespace hitless::sctp
