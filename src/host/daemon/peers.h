#pragma once

#include "host/daemon/daemon.h"
#include "host/daemon/failover_method.h"

namespace hitless::host {

// The peers' accounts at one moment. They are copied on the loop's thread, and put into words on another.
struct PeerList {
  struct Peer {
    std::string name;  // or address
    std::vector<IpNetwork> addresses;
    bool named = false;
    bool blocked = false;  // as a whole
    size_t inbound_bytes = 0;
    sctp::PeerCounters counters;
  };

  static PeerList Of(Daemon& daemon);
  std::string ToJson(const Census& census, const std::vector<node::Offender>& offenders) const;

  std::vector<Peer> peers;
  size_t unlisted = 0;
  sctp::Blocks blocks;
};

// Carries out the command in `body`, and returns once it would survive the failure of this machine. Not for the loop.
AdminReply GiveDirective(Daemon& daemon, sctp::Directive directive, const std::string& body);

// Between the two machines. The first says all that this one knows of blocks, and the second asks the mate for that.
AdminReply TellBlocks(Daemon& daemon, const std::string& body);
AdminReply FetchBlocks(Daemon& daemon);

}  // namespace hitless::host
