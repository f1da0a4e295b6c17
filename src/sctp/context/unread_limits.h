#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "base/time.h"
#include "sctp/state/accounts.h"
#include "sctp/types/user.h"

namespace hitless::sctp {

// Keeps one peer from filling a slow application ahead of the others.
//
// An application reads all peers' messages in one order, so each waits for all that is unread. A peer may therefore
// have only as much unread as the application has read of its messages in the last half second. That does not hold for
// an application that reads nothing: none of its peers can then be served sooner, and they get their full windows.
class UnreadLimits {
 public:
  // How much more of `peer`'s messages may become unread.
  size_t Room(Instant now, const PeerAccount& peer) {
    if (peer.unread.bytes < kAlwaysAllowed / 2) return SIZE_MAX;
    const uint64_t read = ReadOf(peer);
    if (readings_.size() >= kMostPeers && !readings_.contains(&peer)) readings_.clear();
    Reading& reading = readings_[&peer];
    if (const Duration passed = now - reading.at; passed >= kInterval) {
      const uint64_t newly_read = passed < kForgottenAfter && read > reading.read ? read - reading.read : 0;
      const auto limit =
          static_cast<size_t>(static_cast<double>(newly_read) * Milliseconds(kLongestWait) / Milliseconds(passed));
      reading = {now, read, newly_read > 0 ? std::max(limit, kAlwaysAllowed) : SIZE_MAX};
    }
    return reading.limit - std::min(reading.limit, peer.unread.bytes);
  }

 private:
  static constexpr Duration kLongestWait = 500ms;
  static constexpr Duration kInterval = 250ms;
  static constexpr Duration kForgottenAfter = 5s;
  // A second of an ordinary peer's traffic.
  static constexpr size_t kAlwaysAllowed = 256 * kKiB;
  static constexpr size_t kMostPeers = 4096;

  struct Reading {
    Instant at = kLongAgo;
    uint64_t read = 0;
    size_t limit = SIZE_MAX;
  };

  // Only its changes mean anything, since a copy of the state counts from when it was begun.
  static uint64_t ReadOf(const PeerAccount& peer) {
    constexpr uint64_t kOrigin = uint64_t{1} << 62;
    return kOrigin + peer.counters.bytes_received + Charge(0) * peer.counters.messages_received - peer.unread.bytes;
  }

  absl::flat_hash_map<const PeerAccount*, Reading> readings_;
};

}  // namespace hitless::sctp
