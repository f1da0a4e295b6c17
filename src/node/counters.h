#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "log/counters.h"
#include "mailbox/counters.h"
#include "sctp/types/counters.h"

namespace hitless::node {

struct Histogram {
  static constexpr std::array<Duration, 14> kUpperBounds = {50us, 100us, 250us, 500us, 1ms,   2ms,   5ms,
                                                            10ms, 25ms,  50ms,  100ms, 250ms, 500ms, 1s};
  std::array<uint64_t, kUpperBounds.size() + 1> counts{};  // not cumulative; the last is for all that is longer
  Duration sum{};

  void Add(Duration sample) {
    ++counts[std::lower_bound(kUpperBounds.begin(), kUpperBounds.end(), sample) - kUpperBounds.begin()];
    sum += sample;
  }
};

struct Counters : log::Counters {
  sctp::Counters sctp;
  mailbox::Counters mailbox;
  Histogram commit;          // how long output waited in the gate
  Histogram takeover;        // from the last sign of the former primary to our first output
  Duration unprotected{};    // as primary
  Duration protected_for{};  // likewise, and without a break; a single gateway always counts

  uint64_t role_changes = 0;
  uint64_t takeovers = 0;
  uint64_t lease_lapses = 0;
  uint64_t packets_relayed = 0;
  uint64_t packets_sent_through_mate = 0;
  uint64_t packets_replayed = 0;
  uint64_t packets_shed = 0;
  uint64_t packets_deferred = 0;
  uint64_t packets_over_share = 0;
  uint64_t packets_rejected = 0;
  uint64_t heartbeats_answered = 0;
  uint64_t heartbeats_answered_by_mate = 0;
  uint64_t signs_of_life = 0;
  uint64_t probes_sent = 0;
  uint64_t malformed_from_mate = 0;

  static void Each(auto& self, auto&& visit) {
    visit("role_changes", "Changes of this node's role", self.role_changes);
    visit("takeovers", "Times that this node went from standby to primary", self.takeovers);
    visit("lease_lapses", "Times that the primary had to wait for its lease to be renewed", self.lease_lapses);
    visit("catch_ups", "Times that the mate had to catch up", self.catch_ups);
    visit("catch_ups_from_log", "Catch-ups that needed only the kept log", self.catch_ups_from_log);
    visit("deliveries_reused", "Deliveries that a rejoining mate already held", self.deliveries_reused);
    visit("sends_reused", "Queued sends that a rejoining mate already held", self.sends_reused);
    visit("chunks_reused", "Chunks in reassembly that a rejoining mate already held", self.chunks_reused);
    visit("ranges_differing", "Ranges that a rejoining mate held with other content", self.ranges_differing);
    visit("link_batches", "Batches of facts sent to the mate", self.link_batches);
    visit("link_bytes", "Bytes of facts sent to the mate", self.link_bytes);
    visit("link_resumptions", "Times that the log went on over a new connection", self.link_resumptions);
    visit("wal_bytes", "Bytes written to the WAL", self.wal_bytes);
    visit("wal_segments", "WAL segments begun", self.wal_segments);
    visit("wal_failures", "WAL writes that failed", self.wal_failures);
    visit("wal_give_ups", "Times that the primary went on without its bad or slow disk", self.wal_give_ups);
    visit("packets_sent_through_mate", "Packets that the primary had the standby send", self.packets_sent_through_mate);
    visit("packets_relayed", "Peers' packets relayed to the primary", self.packets_relayed);
    visit("packets_replayed", "Peers' packets kept as standby and processed at takeover", self.packets_replayed);
    visit("packets_shed", "Peers' packets dropped because the link or a queue was full", self.packets_shed);
    visit("packets_deferred", "Packets that waited because their sender had had its share", self.packets_deferred);
    visit("packets_over_share", "Packets dropped because too many were waiting so", self.packets_over_share);
    visit("standby_packets_rejected", "Packets dropped as standby for their checksum or form", self.packets_rejected);
    visit("standby_heartbeats_answered", "Peers' heartbeats answered as standby", self.heartbeats_answered);
    visit("heartbeats_answered_by_mate", "Heartbeats with news that the standby answered and relayed",
          self.heartbeats_answered_by_mate);
    visit("signs_of_life", "Answers to peers that did not wait while output was held up", self.signs_of_life);
    visit("probes_sent", "Heartbeats sent to peers to test this machine's way to them", self.probes_sent);
    visit("malformed_from_mate", "Heartbeats and link messages that made no sense", self.malformed_from_mate);
  }
};

}  // namespace hitless::node
