#pragma once

#include <map>
#include <vector>

#include "sidecar/association.h"

namespace hitless::exec {

// The order in which a successor is offered the associations: the oldest first, but for those whose replay only sets
// what an earlier one has set. They come last.
//
// A signaling gateway announces each destination that becomes available to every ASP that is active by then (RFC 4666,
// 4.5.1). With 200 servers of 10 ASPs, that makes 200,000 announcements by age, and 20,000 in this order.
std::vector<AssociationRef> InReplayOrder(const std::map<client::Association, AssociationRef>& associations);

}  // namespace hitless::exec
