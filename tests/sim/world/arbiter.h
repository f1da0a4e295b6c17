#pragma once

#include "pair/record.h"
#include "world/fabric.h"

namespace hitless::sim {

// One linearizable record, behind a network that loses and delays requests and answers.
class Arbiter {
 public:
  using Answer = std::function<void(const pair::ArbiterReply&)>;

  Arbiter(Run& run, Fabric& fabric, Action on_swap);

  void Ask(Place asker, const pair::ArbiterRequest& request, Answer answer);

  const pair::Reading& reading() const { return history_.back(); }
  const std::vector<pair::Reading>& history() const { return history_; }
  // Whether that side is a lone primary by the record that was last written, which a wipe or a restore does not alter.
  bool IsAlone(Side side) const {
    return last_written_ && !last_written_->standby && last_written_->primary.side == side;
  }
  // When a record of another lineage first followed one of this lineage, if one has.
  std::optional<Instant> EndOf(const Lineage& lineage) const;

  // Both give it a new identity, as the runbook does.
  void Wipe();
  void RestoreBackup();
  // With the identity that it had then.
  void PutBack(const pair::Reading& reading) { history_.push_back(reading); }
  // Its writer is told that the request has failed. `on_landing` is called before that arrives.
  void LoseAnswerToNextSwap(Action on_landing) { on_landing_ = std::move(on_landing); }
  // That machine can still read. Its trials fail too.
  void RefuseWritesOf(std::optional<Place> place) { read_only_ = place; }

 private:
  void Serve(const pair::ArbiterRequest& request);
  void NoteLineage(const Lineage& lineage);

  Run& run_;
  Fabric& fabric_;
  Action on_swap_;
  Action on_landing_;
  std::optional<Place> read_only_;
  std::vector<pair::Reading> history_;
  std::optional<pair::Record> last_written_;
  std::vector<std::pair<Lineage, std::optional<Instant>>> lineages_;  // each with its end
};

}  // namespace hitless::sim
