#include "sidecar/sequence_numbers.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "replay/protocol.h"

namespace hitless::exec {
namespace {

// An entry has the numbers of so many streams, in network order. One commit can then delete those of any association.
constexpr size_t kStreamsInBlock = 16;
constexpr uint8_t kKeyPrefix = 'S';

using Key = std::array<uint8_t, 3>;

Key KeyOf(size_t block) { return {kKeyPrefix, static_cast<uint8_t>(block >> 8), static_cast<uint8_t>(block)}; }

}  // namespace

void SequenceNumbers::Reach(size_t streams) {
  if (streams <= next_.size()) return;
  next_.resize(streams);
  committed_.resize(streams);
}

void SequenceNumbers::Inherit(const client::Entry& entry) {
  if (entry.key.size() != Key().size() || entry.key[0] != kKeyPrefix || !entry.value) return;
  const size_t first = NumberAt(entry.key, 1, 2) * kStreamsInBlock, count = entry.value->size() / 2;
  Reach(first + count);
  for (size_t i = 0; i < count; ++i) next_[first + i] = committed_[first + i] = NumberAt(*entry.value, 2 * i, 2);
}

uint16_t SequenceNumbers::Take(uint16_t stream, uint64_t event) {
  Reach(stream + 1);
  unconsumed_.push_back({event, stream});
  return next_[stream]++;
}

size_t SequenceNumbers::Plan(client::Association association, uint64_t through, client::Entries& entries) const {
  using Block = std::pair<size_t, std::array<uint16_t, kStreamsInBlock>>;  // with what each stream has gained
  absl::InlinedVector<Block, 1> blocks;
  for (const Taken& each : unconsumed_) {
    if (each.event > through) break;
    auto block = std::ranges::find(blocks, each.stream / kStreamsInBlock, &Block::first);
    if (block == blocks.end()) block = &blocks.emplace_back(Block{each.stream / kStreamsInBlock, {}});
    ++block->second[each.stream % kStreamsInBlock];
  }
  for (const auto& [block, gains] : blocks) {
    const size_t first = block * kStreamsInBlock, count = std::min(kStreamsInBlock, committed_.size() - first);
    std::array<uint8_t, 2 * kStreamsInBlock> value{};
    for (size_t i = 0; i < count; ++i) {
      const auto next = static_cast<uint16_t>(committed_[first + i] + gains[i]);
      value[2 * i] = static_cast<uint8_t>(next >> 8);
      value[2 * i + 1] = static_cast<uint8_t>(next);
    }
    entries.Put(association, KeyOf(block), std::span(value).first(2 * count));
  }
  return blocks.size();
}

size_t SequenceNumbers::PlanEnd(client::Association association, client::Entries& entries) const {
  const size_t blocks = (committed_.size() + kStreamsInBlock - 1) / kStreamsInBlock;
  for (size_t block = 0; block < blocks; ++block) entries.Delete(association, KeyOf(block));
  return blocks;
}

void SequenceNumbers::OnCommitted(uint64_t through) {
  for (; !unconsumed_.empty() && unconsumed_.front().event <= through; unconsumed_.pop_front())
    ++committed_[unconsumed_.front().stream];
}

}  // namespace hitless::exec
