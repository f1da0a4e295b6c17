#include "mailbox/fragment_joiner.h"

#include "sctp/types/config.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kMostFragmentBytes = 32 * sctp::kMaxMessageSize;

}  // namespace

std::optional<SpooledMessage> FragmentJoiner::Add(const Lineage& lineage, const SpoolBlock& block) {
  const Association association(lineage.number(), block.association.tags());
  MakeRoomFor(association);
  sctp::ReassemblyQueue& held = held_[association];
  bytes_ -= held.bytes();
  for (const SpooledFragment& fragment : block.fragments) held.Hold(fragment.tsn, fragment.chunk);
  bytes_ += held.bytes();

  const std::optional<sctp::Extent> extent = held.ExtentAround(block.fragments.front().tsn);
  if (!extent || held.MessageSize(*extent).value_or(SIZE_MAX) > sctp::kMaxMessageSize) return std::nullopt;
  SpooledMessage joined{.tsns = *extent, .message = held.MessageAt(*extent)};
  joined.message.payload = joined.message.payload.Flat();
  return joined;
}

// The association that is being read is the last to lose its fragments.
void FragmentJoiner::MakeRoomFor(const Association& association) {
  if (bytes_ <= kMostFragmentBytes) return;
  std::erase_if(held_, [&](const auto& entry) {
    return entry.first != association || entry.second.bytes() > kMostFragmentBytes;
  });
  bytes_ = held_.empty() ? 0 : held_.begin()->second.bytes();
}

}  // namespace hitless::mailbox
