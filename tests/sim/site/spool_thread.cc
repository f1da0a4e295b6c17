#include "site/spool_thread.h"

#include "site/copies.h"
#include "site/courier.h"
#include "site/gateway.h"

namespace hitless::sim {

void SpoolThread::Push(spool::Order order) {
  orders_.push_back(std::move(order));
  WorkLater();
}

void SpoolThread::Kill() {
  orders_.clear();
  copies_.clear();
  shelf_.reset();
}

void SpoolThread::WorkLater() {
  if (std::exchange(busy_, true)) return;
  run_.After(disk_.DrawLatency(), [this] {
    if (!shelf_) return;
    busy_ = false;
    const bool had_orders = !orders_.empty();
    for (spool::Order& order : std::exchange(orders_, {})) shelf_->Execute(std::move(order));
    if (!had_orders || run_.dice.Percent(50)) shelf_->Step();
    spool::Report report = shelf_->TakeReport();
    const Gateway* const gateway = machine_.gateway();
    if (std::exchange(has_removed_, false) && (gateway == nullptr || gateway->role() == node::Role::kJoining))
      machine_.around.copies.OnSpareRelieved(machine_);
    if (report.call) {
      if (machine_.idle()) run_.Count("spool: call from a spare");
      CallPrimary(machine_, *std::exchange(report.call, std::nullopt), [this](Bytes reply) {
        run_.Trace(name_, "has a reply of {} bytes to its call about spools", reply.size());
        if (shelf_) Push(spool::Reply{std::move(reply)});
      });
    }
    if (std::exchange(pieces_fetched_, report.pieces_fetched) < pieces_fetched_) run_.Count("spool: piece fetched");
    if (!report.decisions.releases.empty()) run_.Count("spool: releases passed on");
    if (!report.decisions.seals.empty()) run_.Count("spool: seal");
    if (!report.decisions.awaited.empty()) run_.Count("spool: waits for a machine");
    for (const spool::Report::Answer& answer : report.answers) {
      ByteView bytes = answer.bytes;
      const auto opened = DecodeRecordAs<mailbox::frame::SpoolOpened>(TakeRecord(bytes).value());
      if (opened && opened->is_fork) run_.Count("spool: fork");
    }
    report_(std::move(report));
    if (shelf_->wants_step()) WorkLater();
  });
}

void SpoolThread::Expect(const spool::Order& order) {
  const auto* const keep = std::get_if<spool::Keep>(&order);
  if (!keep) return;
  for (spool::Copy copy : keep->copies) {
    const std::weak_ptr<const void> owner = std::exchange(copy.owner, nullptr);
    copies_.emplace_back(owner, copy);
  }
}

std::vector<spool::Copy> SpoolThread::copies() const {
  std::vector<spool::Copy> alive;
  for (const auto& [owner, copy] : copies_) {
    if (!owner.expired()) alive.push_back(copy);
  }
  return alive;
}

void SpoolThread::Write(Severity, std::string_view event, std::string_view message) {
  run_.Trace(name_, "{}: {}", event, message);
  run_.Count(fmt::format("event: {}", event));
  has_removed_ = has_removed_ || event == "spool_released";
}

}  // namespace hitless::sim
