#pragma once

#include "host/spool/disk_folder.h"
#include "host/system/worker.h"
#include "spool/shelf.h"

namespace hitless::host {

// Runs the machine's spool::Shelf where it holds up no traffic. Before it is destroyed, it finishes writing.
class SpoolThread {
 public:
  // `report` is called on that thread.
  SpoolThread(std::filesystem::path folder, EventLog& log, std::function<void(spool::Report)> report);

  void Push(spool::Order order) { worker_.Push(std::move(order)); }

 private:
  using Job = std::optional<spool::Order>;  // nothing only asks for the next step

  void Work(std::span<Job> jobs);

  DiskFolder folder_;
  spool::Shelf shelf_;
  const std::function<void(spool::Report)> report_;
  Worker<Job> worker_;
};

}  // namespace hitless::host
