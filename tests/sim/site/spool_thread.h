#pragma once

#include "site/machine.h"
#include "spool/shelf.h"

namespace hitless::sim {

// The thread of a gateway or a spare that runs the real shelf, at the pace of the disk.
class SpoolThread final : private EventLog {
 public:
  SpoolThread(Machine& machine, std::function<void(spool::Report)> report)
      : machine_(machine), report_(std::move(report)) {}

  void Push(spool::Order order);
  void Kill();

  // Notes the copies in an order that is on its way here.
  void Expect(const spool::Order& order);
  // Those that are still in memory.
  std::vector<spool::Copy> copies() const;

 private:
  void WorkLater();
  void Write(Severity severity, std::string_view event, std::string_view message) override;

  Machine& machine_;
  Run& run_ = machine_.around.run;
  Disk& disk_ = machine_.disk;
  std::string name_{Name(machine_.place)};
  std::function<void(spool::Report)> report_;
  std::optional<spool::Shelf> shelf_{std::in_place, disk_.spools, static_cast<EventLog&>(*this)};
  std::vector<spool::Order> orders_;
  std::vector<std::pair<std::weak_ptr<const void>, spool::Copy>> copies_;  // which own nothing
  uint64_t pieces_fetched_ = 0;
  bool has_removed_ = false;  // a spool, since the last report
  bool busy_ = false;
};

}  // namespace hitless::sim
