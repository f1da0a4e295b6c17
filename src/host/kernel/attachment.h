#pragma once

#include "host/kernel/address_keeper.h"
#include "host/kernel/layout.h"
#include "host/kernel/mate_search.h"

namespace hitless::host::kernel {

// This machine's place on one signaling network: the interface, both sides' addresses there, and the search for the
// mate on that segment. Its calls wait for the kernel, so they are not for the loop's thread.
class Attachment {
 public:
  static absl::StatusOr<std::unique_ptr<Attachment>> Open(const Config& config, Layout layout, const Fence& fence,
                                                          EventLog& log);
  Attachment(const Config& config, Layout layout, const Fence& fence, Interface interface, Segment segment,
             MateSearch search, EventLog& log);

  // Sets the interface up for a takeover, and removes the addresses that an earlier process left.
  absl::Status Prepare();
  absl::Status RemoveAddresses();

  // Returns whether the interface has been made anew. It is then set up as the old one was, but for the fence.
  bool FollowInterface(EventLog& log);

  // Makes the addresses follow the fence's claims. Returns when to be called again.
  Instant KeepAddresses(Instant now, bool announce_again);

  void ProbeSegment() { search_.Ask(interface_); }
  bool PollSegmentAnswered() { return search_.PollAnswered(interface_); }

  const Interface& interface() const { return interface_; }
  int interface_index() const { return interface_.index(); }
  std::vector<int> descriptors() const { return search_.descriptors(); }

 private:
  const Config& config_;
  const Layout layout_;
  Interface interface_;
  Segment segment_;
  MateSearch search_;
  std::array<AddressKeeper, 2> keepers_;  // by Side
};

}  // namespace hitless::host::kernel
