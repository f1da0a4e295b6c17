#include "host/backup_heartbeats.h"

#include <sched.h>

#include "host/system/process.h"

namespace hitless::host {
namespace {

// A punctual loop has just sent its second heartbeat by then. At two intervals a thread would wake for every one.
Duration LateAfter(Duration heartbeat_interval) { return 2 * heartbeat_interval + heartbeat_interval / 8; }

// Two of the cores that we may use, if there are two. They start from wherever the scheduler has put us, so that the
// gateways of one machine spread out, and lie a quarter of the way round, where a sibling thread of the core seldom is.
std::vector<int> ChooseCores() {
  cpu_set_t allowed;
  HITLESS_ASSERT(sched_getaffinity(0, sizeof allowed, &allowed) == 0);
  const int here = std::max(sched_getcpu(), 0);
  std::vector<int> cores;
  for (int step = 0; step < CPU_SETSIZE; ++step) {
    if (const int core = (here + step) % CPU_SETSIZE; CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  if (cores.size() <= 2) return cores;
  return {cores[0], cores[std::max<size_t>(cores.size() / 4, 2)]};
}

void Bind(pthread_t thread, int core) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  pthread_setaffinity_np(thread, sizeof only, &only);  // If the core has just gone, any other will do.
}

}  // namespace

BackupHeartbeats::BackupHeartbeats(std::span<const std::unique_ptr<HeartbeatSocket>> sockets,
                                   Duration heartbeat_interval, int loop_priority) {
  if (sockets.empty()) return;
  const auto keep_watch = [sockets, heartbeat_interval](Instant now) {
    const Instant late_at = sockets.back()->sent_at() + LateAfter(heartbeat_interval);
    if (now < late_at) return late_at;
    for (const auto& socket : sockets) socket->Repeat();
    return now + heartbeat_interval;
  };
  for (const int core : ChooseCores()) {
    const pthread_t thread = threads_.emplace_back("heartbeat", std::vector<int>{}, keep_watch).thread();
    Bind(thread, core);
    // Above the loop, which may be spinning on the same core.
    if (loop_priority > 0) SetRealtimePriority(thread, std::min(loop_priority + 1, sched_get_priority_max(SCHED_FIFO)));
  }
}

}  // namespace hitless::host
