#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace hitless::sctp {

// For a structure of nothing but counters.
template <typename T>
void AddCounters(T& sum, const T& more) {
  using Values = std::array<uint64_t, sizeof(T) / sizeof(uint64_t)>;
  auto values = std::bit_cast<Values>(sum);
  const auto added = std::bit_cast<Values>(more);
  for (size_t index = 0; index < values.size(); ++index) values[index] += added[index];
  sum = std::bit_cast<T>(values);
}

struct Counters {
  uint64_t packets_received = 0;
  uint64_t packets_sent = 0;
  uint64_t bad_checksums = 0;
  uint64_t malformed_packets = 0;
  uint64_t wrong_tags = 0;
  uint64_t out_of_the_blue = 0;
  uint64_t unrecognized_chunks = 0;
  uint64_t authentication_failures = 0;
  uint64_t inits_answered = 0;
  uint64_t inits_refused = 0;
  uint64_t cookies_refused = 0;
  uint64_t dials = 0;
  uint64_t associations_opened = 0;
  uint64_t associations_shut_down = 0;
  uint64_t associations_failed = 0;
  uint64_t peer_restarts = 0;
  uint64_t protocol_violations = 0;
  uint64_t associations_resumed = 0;
  uint64_t messages_received = 0;
  uint64_t messages_sent = 0;
  uint64_t duplicate_chunks = 0;
  uint64_t refused_chunks = 0;
  uint64_t window_probes_accepted = 0;
  uint64_t neglected_holes = 0;
  uint64_t stubborn_holes = 0;
  uint64_t retransmitted_chunks = 0;
  uint64_t fast_retransmits = 0;
  uint64_t retransmission_timeouts = 0;
  uint64_t path_failures = 0;
  uint64_t narrow_paths = 0;
  uint64_t set_primary_requests = 0;
  uint64_t invitations = 0;

  // Calls visit(name, help, value) for each.
  static void Each(auto& self, auto&& visit) {
    visit("packets_received", "SCTP packets received", self.packets_received);
    visit("packets_sent", "SCTP packets sent", self.packets_sent);
    visit("bad_checksums", "Packets dropped for a wrong checksum", self.bad_checksums);
    visit("malformed_packets", "Packets dropped, wholly or in part, as malformed", self.malformed_packets);
    visit("wrong_tags", "Packets dropped for a wrong verification tag or source address", self.wrong_tags);
    visit("out_of_the_blue", "Packets that belonged to no association", self.out_of_the_blue);
    visit("unrecognized_chunks", "Chunks of a type that we do not speak", self.unrecognized_chunks);
    visit("authentication_failures", "Chunks dropped for a missing or wrong AUTH", self.authentication_failures);
    visit("inits_answered", "INITs answered with a cookie", self.inits_answered);
    visit("inits_refused", "INITs answered with an ABORT", self.inits_refused);
    visit("cookies_refused", "Cookies that were forged, stale or already used", self.cookies_refused);
    visit("dials", "Attempts to open an association", self.dials);
    visit("associations_opened", "Associations established", self.associations_opened);
    visit("associations_shut_down", "Associations closed gracefully", self.associations_shut_down);
    visit("associations_failed", "Associations ended in any other way", self.associations_failed);
    visit("peer_restarts", "Associations ended by the peer's restart", self.peer_restarts);
    visit("protocol_violations", "Associations aborted because the peer broke the protocol", self.protocol_violations);
    visit("associations_resumed", "Associations continued from an earlier primary", self.associations_resumed);
    visit("messages_received", "Messages passed to the application", self.messages_received);
    visit("messages_sent", "Messages accepted from the application", self.messages_sent);
    visit("duplicate_chunks", "DATA chunks received more than once", self.duplicate_chunks);
    visit("refused_chunks", "DATA chunks dropped for want of room", self.refused_chunks);
    visit("window_probes_accepted", "Packets of DATA taken into the reserve behind a closed window",
          self.window_probes_accepted);
    visit("neglected_holes", "SACKs sent to make a peer retransmit what it seemed to have forgotten",
          self.neglected_holes);
    visit("stubborn_holes", "Holes that stayed open for many round trips while later DATA arrived",
          self.stubborn_holes);
    visit("retransmitted_chunks", "DATA chunks sent again", self.retransmitted_chunks);
    visit("fast_retransmits", "Losses found from SACKs", self.fast_retransmits);
    visit("retransmission_timeouts", "Losses found by the retransmission timer", self.retransmission_timeouts);
    visit("path_failures", "Peer addresses found unreachable", self.path_failures);
    visit("narrow_paths", "Paths found to drop packets that `path_mtu` allows", self.narrow_paths);
    visit("set_primary_requests", "Peers asked to change their primary path", self.set_primary_requests);
    visit("invitations", "Requests that a peer probe the standby's address", self.invitations);
  }
};

}  // namespace hitless::sctp
