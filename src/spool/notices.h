#pragma once

#include "spool/disposal.h"

namespace hitless::spool {

// A spool of which nothing can be read does not say whose it was. So every application gets a *notice* of it: a spool
// that is empty and damaged, of a lineage that never was. That is copied, read and released like any other.
//
// The file itself stays for the operator, since the disk may yet give it up.
class Notices {
 public:
  Notices(Collection& collection, Disposal& disposal) : collection_(collection), disposal_(disposal) {}

  void Give(const std::set<std::string>& applications);
  // Of those whose spools have turned up after all.
  void Withdraw();

 private:
  bool WasRead(SpoolId id) const;

  Collection& collection_;
  Disposal& disposal_;
  std::set<SpoolId> given_;  // by this process. The log knows those that were released.
};

}  // namespace hitless::spool
