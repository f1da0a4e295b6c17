#include "mailbox/succession.h"

#include <algorithm>

#include "mailbox/protocol.h"

namespace hitless::mailbox {
namespace {

constexpr Duration kTimeToAttach = 10ms;
// After a restart, an owner that is alive has first to dial again.
constexpr Duration kTimeToConnect = 250ms;
// A library that takes our hanging up for a refusal dials again after a second.
constexpr Duration kTimeToReturn = 1s + kTimeToConnect;

constexpr size_t kDeparturesRemembered = 1024;  // A change of key closes every worker's connection at once.

}  // namespace

void Succession::OnHungUp(Instant now, InstanceId instance) { NoteDeparture({instance, now + kTimeToReturn}); }

void Succession::NoteDeparture(Departure departure) {
  if (departure.instance == InstanceId{}) return;
  if (departures_.size() == kDeparturesRemembered) departures_.pop_back();
  departures_.push_front(departure);
}

Instant Succession::GoneAt(const OwnerSigns& signs) const {
  if (signs.attached) return signs.last_heard + frame::kPingsMissedByAnOwner * ping_interval_;
  const auto departure = std::ranges::find(departures_, signs.owner, &Departure::instance);
  const bool has_departed = departure != departures_.end();
  if (!signs.connected) return has_departed ? departure->gone_at : term_began_ + kTimeToConnect;
  return std::max({signs.last_heard + frame::kPingsMissedAfterTakeover * ping_interval_, term_began_ + kTimeToAttach,
                   has_departed ? departure->gone_at : kLongAgo});
}

}  // namespace hitless::mailbox
