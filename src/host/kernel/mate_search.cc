#include "host/kernel/mate_search.h"

#include <algorithm>

namespace hitless::host::kernel {

absl::StatusOr<MateSearch> MateSearch::Open(int interface_index, const std::vector<IpAddress>& addresses,
                                            bool shadows) {
  MateSearch search;
  search.shadows_ = shadows;
  for (const IpAddress& address : addresses) {
    auto segment = Segment::Open(interface_index, address);
    if (!segment.ok()) return segment.status();
    search.segments_.push_back(*std::move(segment));
  }
  return search;
}

absl::Status MateSearch::MoveTo(int interface_index) {
  followed_.clear();
  absl::Status status;
  for (Segment& segment : segments_) status.Update(segment.MoveTo(interface_index));
  return status;
}

void MateSearch::Ask(Interface& interface) {
  const std::optional<Mac> own = interface.EthernetAddress();
  if (own && !segments_.empty()) {
    if (state_ == State::kIdle) state_ = State::kAsked;
    SendProbes(*own);
  } else if (interface.HasCarrier()) {
    state_ = State::kAnswered;
  }
}

void MateSearch::Step(Instant now, Interface& interface) {
  constexpr Duration kBetweenProbes = 5s;
  if (!shadows_ || now < probe_at_) return;
  probe_at_ = now + kBetweenProbes;
  if (const std::optional<Mac> own = interface.EthernetAddress()) SendProbes(*own);
}

void MateSearch::SendProbes(const Mac& own) {
  for (Segment& segment : segments_) segment.Send(Probe(*segment.watched(), own));
}

// A switch may reflect our own announcements of the mate's address, and those prove nothing.
bool MateSearch::PollAnswered(Interface& interface) {
  for (Segment& segment : segments_) {
    while (const std::optional<Segment::Claim> claim = segment.NextClaim()) {
      if (shadows_) Follow(claim->named);
      if (state_ == State::kAsked && claim->sender != interface.EthernetAddress()) state_ = State::kAnswered;
    }
  }
  if (state_ != State::kAnswered) return false;
  state_ = State::kIdle;
  return true;
}

void MateSearch::Follow(const Mac& named) {
  constexpr size_t kMostFollowed = 8;  // A card's filter is small, and anybody on the segment can make a claim.
  if (!IsShadowMac(named) || followed_.size() == kMostFollowed || std::ranges::count(followed_, named) > 0) return;
  if (segments_.front().Join(named).ok()) followed_.push_back(named);
}

std::vector<int> MateSearch::descriptors() const {
  std::vector<int> descriptors(segments_.size());
  std::ranges::transform(segments_, descriptors.begin(), &Segment::descriptor);
  return descriptors;
}

}  // namespace hitless::host::kernel
