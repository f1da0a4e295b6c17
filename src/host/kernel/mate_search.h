#pragma once

#include "host/kernel/interface.h"
#include "host/kernel/segment.h"

namespace hitless::host::kernel {

// Asks one segment who has the mate's addresses. The two machines' files are changed one at a time, so the mate may
// have only some of the addresses that ours names, and an answer for any of them counts.
//
// The MAC for shadowing follows from the file too. So a machine that shadows also listens to whichever such MAC it
// hears named for those addresses, as the peers do.
class MateSearch {
 public:
  static absl::StatusOr<MateSearch> Open(int interface_index, const std::vector<IpAddress>& addresses, bool shadows);

  absl::Status MoveTo(int interface_index);
  // Where nobody can be asked, a carrier counts as the answer.
  void Ask(Interface& interface);
  // Asks now and then, if this machine shadows.
  void Step(Instant now, Interface& interface);
  bool PollAnswered(Interface& interface);

  std::vector<int> descriptors() const;

 private:
  enum class State { kIdle, kAsked, kAnswered };

  void SendProbes(const Mac& own);
  void Follow(const Mac& named);

  std::vector<Segment> segments_;  // one for each address
  bool shadows_ = false;
  std::vector<Mac> followed_;
  Instant probe_at_ = kLongAgo;
  State state_ = State::kIdle;
};

}  // namespace hitless::host::kernel
