#pragma once

#include <gtest/gtest.h>

#include "../sim/world/spool_folder.h"
#include "base/record_stream.h"
#include "small_pair.h"
#include "spool/shelf.h"

namespace hitless::node {

class NodesWithShelves : public ::testing::Test, private EventLog {
 protected:
  NodesWithShelves() {
    pair.on_spool_order = [this](Side side, spool::Order order) {
      if (auto* const view = std::get_if<spool::View>(&order)) {
        alter_view(*view);
        views_[Index(side)] = *view;
      }
      shelves_[Index(side)]->Execute(std::move(order));
    };
    for (const Side side : kSides) shelves_[Index(side)].emplace(folder(side), static_cast<EventLog&>(*this));
  }

  void RunFor(Duration duration) {
    for (Duration passed{}; passed < duration; passed += 10ms) {
      for (const Side side : kSides) RunShelf(side);
      pair.RunFor(10ms);
    }
  }

  // For a node that is about to start.
  void ResetShelf(Side side) {
    shelves_[Index(side)].emplace(folder(side), static_cast<EventLog&>(*this));
    seen_[Index(side)] = {};
  }

  void RestartShelf(Side side) {
    spool::Shelf& shelf = shelves_[Index(side)].emplace(folder(side), static_cast<EventLog&>(*this));
    shelf.Execute(spool::Inspect{});
    shelf.Execute(views_[Index(side)]);
  }

  // What a new instance of "echo" is given of the spool that the primary offers it.
  size_t ReadMessagesOfSpool() {
    spool::Shelf& shelf = *shelves_[Index(primary())];
    const Lineage lineage = shelf.TakeReport().decisions.offers.at("echo");
    shelf.Execute(spool::Request{{1}, "echo", mailbox::frame::OpenSpool{.instance = {99}, .lineage = lineage}});
    size_t messages = 0;
    for (bool has_ended = false; !has_ended; shelf.Step()) {
      for (const spool::Report::Answer& answer : shelf.TakeReport().answers) {
        RecordStream records(answer.bytes.size());
        records.Feed(answer.bytes);
        const auto frame = DecodeRecord<mailbox::frame::FromGateway>(records.Next().value()).value();
        if (const auto* const read = std::get_if<mailbox::frame::SpoolBlocks>(&frame)) {
          for (const mailbox::SpoolBlock& block : read->blocks) messages += block.messages.size();
          has_ended = read->is_last;
        }
        if (!has_ended) shelf.Execute(spool::Request{{1}, "echo", mailbox::frame::ReadSpool{}});
      }
    }
    return messages;
  }

  Side primary() const { return pair.node(Side::kA).role() == Role::kPrimary ? Side::kA : Side::kB; }
  sim::SpoolFolder& folder(Side side) { return folders_[Index(side)]; }

  fuzz::SmallPair pair;
  bool calls_get_through = true;
  std::function<void(spool::View&)> alter_view = [](spool::View&) {};
  std::array<bool, 2> has_offered{};  // a spool to any application
  bool has_told_of_damage = false;
  bool has_late_spool = false;

 private:
  void RunShelf(Side side) {
    if (pair.paused == side || !pair.is_running(side)) return;
    spool::Shelf& shelf = *shelves_[Index(side)];
    shelf.Step();
    spool::Report report = shelf.TakeReport();
    report.seen = seen_[Index(side)] = std::max(report.seen, seen_[Index(side)]);
    has_offered[Index(side)] |= !report.decisions.offers.empty();
    has_told_of_damage |= std::ranges::any_of(report.spools, &spool::Status::damaged);
    has_late_spool |= std::ranges::any_of(report.spools, &spool::Status::is_late);
    pair.OnSpoolReport(side, report);
    for (const spool::Report::Answer& reply : report.replies)
      shelves_[Index(Other(side))]->Execute(spool::Reply{reply.bytes});
    if (!report.call) return;
    calls_get_through ? pair.OnSpoolCall(Other(side), {{}, *report.call}) : shelf.Execute(spool::Reply{});
  }
  void Write(Severity, std::string_view, std::string_view) override {}

  std::array<sim::SpoolFolder, 2> folders_;
  std::array<spool::View, 2> views_;  // These two outlast a shelf, as its node does.
  std::array<spool::Consignment, 2> seen_;
  std::array<std::optional<spool::Shelf>, 2> shelves_;
};

}  // namespace hitless::node
