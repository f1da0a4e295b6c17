#pragma once

#include <absl/status/status.h>

#include "base/event_log.h"
#include "base/time.h"
#include "pair/record.h"

namespace hitless::host {

// A node repeats a failed request a hundred times a second. This logs one line for each spell of failures, and a
// reminder each minute while it lasts. A success does not end a spell: a full etcd answers reads and refuses swaps.
class ArbiterComplaints {
 public:
  explicit ArbiterComplaints(EventLog& log) : log_(log) {}

  void OnFailure(Instant now, const pair::ArbiterRequest& request, const absl::Status& why);

 private:
  EventLog& log_;
  Instant failed_at_ = kLongAgo;
  Instant logged_at_ = kLongAgo;
};

}  // namespace hitless::host
