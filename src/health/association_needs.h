#pragma once

#include "health/context.h"
#include "sctp/state/store.h"

namespace hitless::health {

// What the associations need of this machine. They outlive the configuration that they were opened under, and the
// mate's may be another, so the file cannot tell. It walks the table all the time, a little in each step.
class AssociationNeeds {
 public:
  explicit AssociationNeeds(const Context& context) : context_(context) {}

  void Step(const sctp::TcbTable& table);

  // Some association runs directly over IP.
  bool bare_ip() const { return last_pass_.bare_ip || this_pass_.bare_ip; }
  // Some association has none of this machine's addresses, but one that this machine does not know.
  bool unknown_address() const { return last_pass_.unknown_address || this_pass_.unknown_address; }
  // The addresses that any association names and this machine does not know, as in pair::Equipment.
  uint64_t unknown_addresses() const { return last_pass_.unknown_addresses | this_pass_.unknown_addresses; }

 private:
  struct Found {
    bool bare_ip = false;
    bool unknown_address = false;
    uint64_t unknown_addresses = 0;
  };

  const Context& context_;
  Found last_pass_;
  Found this_pass_;
  size_t next_place_ = 0;
  AwakeTime stepped_at_ = kLongAgoAwake;
};

}  // namespace hitless::health
