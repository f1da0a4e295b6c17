#pragma once

#include "flow/allowance.h"
#include "sctp/context/lateness.h"
#include "sctp/context/owed_deliveries.h"
#include "sctp/context/path_mtus.h"
#include "sctp/context/receive_memory.h"
#include "sctp/context/recent_shutdowns.h"
#include "sctp/context/work_pace.h"
#include "sctp/state/store.h"
#include "sctp/types/absent_applications.h"
#include "sctp/types/startup.h"

namespace hitless::sctp {

// What all of an engine's shards share. Only the loop changes it, and never while they are forked.
struct Common {
  const Config& config;
  const Store& store;
  Epoch epoch;
  Startup startup;
  Instant started;
  Instant now;
  uint32_t changes = 0;  // to the configuration and to the mate's service, which concern every association
  Instant mate_serves_since = kNever;  // while what is sent to the mate's address reaches us through the mate
  Instant mate_left_at = started;
  uint8_t mates_stays = 0;                    // how often it has begun to serve; wraps to 1
  bool mate_sends_sacks = false;              // see Engine::SetMateSendsSacks
  bool holds_mates_address = false;           // this machine has adopted it, or shadows it
  Instant mates_address_moved_at = kLongAgo;  // when it last came into use on either machine
  AssociationId first_id_since_move{};
  Instant unrivalled_until = kNever;  // see Engine::SetUnrivalledUntil
  flow::Allowance allowance{};
  Lateness lateness{};
  Duration extra_sack_delay{};
  Duration extra_send_delay{};
  Duration peers_slice = Duration::max();  // see Engine::SetPeersSlice
  bool has_blocked_address = false;        // An association has just confirmed one, so the PeerSweep is due.
  bool has_standby = false;
  PathMtus path_mtus{};
  WorkPaces paces{};
  OwedDeliveries owed_deliveries{};
  AbsentApplications absent{};
  AssociationId first_own_id = store.next_id();  // The associations before it are inherited.
  RecentShutdowns shutdowns{started};
  ReceiveMemory memory{config, store, startup.limits_may_have_fallen};
};

}  // namespace hitless::sctp
