#pragma once

#include <set>
#include <tuple>

#include "cli/command.h"
#include "cli/output.h"

namespace hitless::cli {

// Which packets `capture` keeps.
//
// A packet shows its peer's address and both ports, so a choice by those also holds for associations that open later.
// Only the primary knows the rest, and it is asked once.
class CaptureChoice {
 public:
  enum class Fate : uint8_t { kKept, kLeftOut, kUndecided };

  // `chosen` and `all` are the primary's associations. The second is needed only unless IsShownByPackets.
  CaptureChoice(const host::Config& config, Selection selection, const Json& chosen, const Json& all);
  static bool IsShownByPackets(const Selection& selection);

  Fate Judge(ByteView ip_packet);

 private:
  using Flow = std::tuple<IpAddress, uint16_t, uint16_t>;  // the peer's address and SCTP port, and ours

  static std::set<Flow> FlowsOf(const Json& associations);
  bool IsPeer(const IpAddress& address) const;
  Fate JudgeUnlisted(const Flow& flow, ByteView sctp_packet, bool is_from_peer);

  const Selection selection_;
  std::vector<IpNetwork> peer_;
  std::set<IpAddress> own_;
  std::set<Flow> chosen_;
  const std::set<Flow> listed_;
};

}  // namespace hitless::cli
