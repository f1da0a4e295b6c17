#pragma once

#include "host/spare/repertoire.h"
#include "host/spool/spool_thread.h"
#include "host/system/poller.h"

namespace hitless::host {

// Hands a machine's spools to the primaries of the pairs that it does not serve, and removes each once its pair has
// read it. The gateway that the machine runs, if any, sees to its own.
class SpoolDispatch {
 public:
  SpoolDispatch(const Repertoire& repertoire, EventLog& log) : repertoire_(repertoire), log_(log) {}

  // Once this returns, it leaves that pair's folder alone. It does nothing before the first call.
  void SetServed(std::optional<size_t> pair);
  // While the roll may wait for this machine, it tells the primary even that it has nothing.
  void OnReading(size_t pair, const pair::Reading& reading);

 private:
  Instant Step(Instant now);

  const Repertoire& repertoire_;
  EventLog& log_;
  std::mutex mutex_;  // for the next three
  std::optional<size_t> served_;
  std::set<size_t> awaited_by_;
  std::map<size_t, SpoolThread> shelves_;  // by pair, while it has spools
  std::optional<Poller> poller_;
};

}  // namespace hitless::host
