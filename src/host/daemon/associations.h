#pragma once

#include <mutex>

#include "host/daemon/failover_method.h"
#include "host/daemon/report.h"

namespace hitless::host {

// Walks a primary's associations for the operator. The loop is asked for one small page at a time, so that no number of
// them holds it up. For any thread but the loop's; a result is missing if the loop does not respond.
class Associations {
 public:
  explicit Associations(Daemon& daemon) : daemon_(daemon), pair_(daemon.config().node.pair) {}

  // A JSON array, empty after the last.
  std::optional<std::string> PageAsJson(const Report& report, AssociationId after);
  // It may be a second old, if the role and the number of associations have stayed the same.
  std::optional<Census> TakeCensus(const Report& report);

  static std::string ToJson(const Report& report, const Census& census);

 private:
  std::optional<std::vector<sctp::AssociationStatus>> Page(AssociationId after);

  Daemon& daemon_;
  const pair::Config pair_;
  std::mutex mutex_;
  Census census_;
  std::pair<uint64_t, size_t> census_of_;  // changes of role, and associations
  Instant census_at_ = kLongAgo;
};

}  // namespace hitless::host
