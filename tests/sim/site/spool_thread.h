#pragma once

#include "spool/shelf.h"
#include "world/disk.h"

namespace hitless::sim {

// The thread of a gateway that runs the real shelf, at the pace of the disk.
class SpoolThread final : private EventLog {
 public:
  SpoolThread(Run& run, Disk& disk, std::string name, std::function<void(spool::Report)> report)
      : run_(run), disk_(disk), name_(std::move(name)), report_(std::move(report)) {}

  void Push(spool::Order order);
  void Kill();

  // Notes the copies in an order that is on its way here.
  void Expect(const spool::Order& order);
  // Those that are still in memory.
  std::vector<spool::Copy> copies() const;

 private:
  void WorkLater();
  void Write(Severity severity, std::string_view event, std::string_view message) override;

  Run& run_;
  Disk& disk_;
  std::string name_;
  std::function<void(spool::Report)> report_;
  std::optional<spool::Shelf> shelf_{std::in_place, disk_.spools, static_cast<EventLog&>(*this)};
  std::vector<spool::Order> orders_;
  std::vector<std::pair<std::weak_ptr<const void>, spool::Copy>> copies_;  // which own nothing
  bool busy_ = false;
};

}  // namespace hitless::sim
