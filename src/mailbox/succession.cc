#include "mailbox/succession.h"

#include <algorithm>

namespace hitless::mailbox {
namespace {

constexpr int kPingsMissedWhileAttached = 10;
// After a takeover the owner may well have died with the primary, and every message waits for its twin.
constexpr int kPingsMissedAfterTakeover = 3;
constexpr Duration kTimeToAttach = 10ms;
// After a restart, an owner that is alive has first to dial again.
constexpr Duration kTimeToConnect = 250ms;

constexpr size_t kDeparturesRemembered = 64;

}  // namespace

void Succession::OnDeparted(InstanceId instance) {
  if (instance == InstanceId{}) return;
  if (departed_.size() == kDeparturesRemembered) departed_.pop_front();
  departed_.push_back(instance);
}

Instant Succession::GoneAt(const OwnerSigns& signs) const {
  if (signs.attached) return signs.last_heard + kPingsMissedWhileAttached * ping_interval_;
  if (signs.connected) {
    return std::max(signs.last_heard + kPingsMissedAfterTakeover * ping_interval_, term_began_ + kTimeToAttach);
  }
  if (std::find(departed_.begin(), departed_.end(), signs.owner) != departed_.end()) return kLongAgo;
  return term_began_ + kTimeToConnect;
}

}  // namespace hitless::mailbox
