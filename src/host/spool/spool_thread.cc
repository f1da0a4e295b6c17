#include "host/spool/spool_thread.h"

#include "host/spool/disk_folder.h"

namespace hitless::host {

SpoolThread::SpoolThread(std::filesystem::path folder, EventLog& log, std::function<void(spool::Report)> report)
    : folder_(std::make_shared<DiskFolder>(std::move(folder))),
      shelf_(folder_, log),
      report_(std::move(report)),
      courier_(log, [this](spool::Reply reply) { Push(std::move(reply)); }),
      worker_("spool", [this](std::span<Job> jobs) { Work(jobs); }) {}

// Answers do not wait for the write that follows them.
void SpoolThread::Work(std::span<Job> jobs) {
  bool had_orders = false;
  for (Job& job : jobs) {
    had_orders = had_orders || job;
    if (job) shelf_.Execute(*std::move(job));
  }
  if (had_orders) Report();
  if (!shelf_.wants_step()) return;
  shelf_.Step();
  Report();
  if (shelf_.wants_step()) worker_.Push(std::nullopt);
}

void SpoolThread::Report() {
  spool::Report report = shelf_.TakeReport();
  if (report.call) courier_.Call(*std::exchange(report.call, std::nullopt));
  report_(std::move(report));
}

}  // namespace hitless::host
