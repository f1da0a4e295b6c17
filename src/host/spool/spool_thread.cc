#include "host/spool/spool_thread.h"

namespace hitless::host {

SpoolThread::SpoolThread(std::filesystem::path folder, EventLog& log, std::function<void(spool::Report)> report)
    : folder_(std::move(folder)),
      shelf_(folder_, log),
      report_(std::move(report)),
      worker_("spool", [this](std::span<Job> jobs) { Work(jobs); }) {}

void SpoolThread::Work(std::span<Job> jobs) {
  for (Job& job : jobs) {
    if (!job) continue;
    const bool adds_spools = std::holds_alternative<spool::Keep>(*job);
    shelf_.Execute(*std::move(job));
    if (adds_spools) report_(shelf_.TakeReport());  // Their first write may hang.
  }
  shelf_.Step();
  report_(shelf_.TakeReport());
  if (shelf_.wants_step()) worker_.Push(std::nullopt);
}

}  // namespace hitless::host
