#pragma once

#include "base/address.h"
#include "base/time.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::kernel {

// Finds out whether a router takes this machine's route to one of its mate's addresses, on which adoption depends.
//
// BGP does not acknowledge a route, and a router uses only its best. So the route is made the best for a moment, until
// the router answers a ping from that address. It must first answer one from our own, or the trial could not end.
class RouteTrial {
 public:
  RouteTrial(std::string interface, const IpAddress& router, const IpAddress& own, const IpAddress& mates)
      : interface_(std::move(interface)), router_(router), own_(own), mates_(mates) {}

  // While the machine has both addresses. Returns when the next is due.
  Instant Step(Instant now);
  // Begins anew, if it is over. The last proof stands for as long as a router may take.
  void Repeat(Instant now);

  const IpAddress& address() const { return mates_; }
  bool draws(Instant now) const;
  // The router may be sending us what is for the mate. It takes as long to give the address back as it took to move it.
  bool diverts(Instant now) const { return now < diverts_until_; }
  bool proven(Instant now) const { return now < proven_until_; }
  Instant proven_at() const { return proven_at_; }  // when the router last answered a ping from the mate's address

 private:
  enum class Stage { kGreeting, kTrying, kGivingBack, kProven };

  void OnAnswer(Instant now);
  void Ping(const IpAddress& from);
  bool IsAnswered();

  std::string interface_;
  IpAddress router_, own_, mates_;
  Stage stage_ = Stage::kGreeting;
  FileDescriptor socket_;  // bound to the address of this stage
  Instant began_at_ = kLongAgo;
  Instant diverts_until_ = kLongAgo;
  Instant proven_until_ = kLongAgo;
  Instant proven_at_ = kLongAgo;
  Instant ping_at_ = kLongAgo;
};

}  // namespace hitless::host::kernel
