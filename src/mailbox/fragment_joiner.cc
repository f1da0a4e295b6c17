#include "mailbox/fragment_joiner.h"

#include "sctp/types/config.h"

namespace hitless::mailbox {

bool FragmentJoiner::Add(const SpoolBlock& block) {
  if (tags_ != block.association.tags()) *this = {};
  bool begins = false;
  for (const SpooledFragment& fragment : block.fragments) {
    if (first_ && first_->tsn <= fragment.tsn && fragment.tsn <= last_) continue;
    if (!IsContinuedBy(fragment)) {
      *this = {};
      if (!fragment.chunk.beginning) continue;
      begins = true;
      tags_ = block.association.tags();
      first_ = fragment;
    }
    last_ = fragment.tsn;
    Append(payload_, fragment.chunk.payload.view());
    if (!fragment.chunk.ending) continue;
    const sctp::HeldChunk& first = first_->chunk;
    message_ = {.tsns = {first_->tsn, last_},
                .message = {Payload(ByteView(payload_)), first.payload_protocol, first.stream, first.unordered}};
  }
  return begins;
}

// RFC 9260, 6.9.
bool FragmentJoiner::IsContinuedBy(const SpooledFragment& fragment) const {
  if (!first_ || message_ || fragment.tsn != last_.next()) return false;
  const sctp::HeldChunk &first = first_->chunk, &chunk = fragment.chunk;
  return !chunk.beginning && chunk.stream == first.stream && chunk.unordered == first.unordered &&
         (chunk.unordered || chunk.ssn == first.ssn) && payload_.size() + chunk.payload.size() <= sctp::kMaxMessageSize;
}

}  // namespace hitless::mailbox
