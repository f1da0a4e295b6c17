#pragma once

#include "sctp/containers/id_set.h"
#include "sctp/state/reuse.h"
#include "sctp/state/store.h"

namespace hitless::sctp {

// Brings one follower from nothing to a copy of the store, while every live fact keeps flowing to it. Images go first
// and payloads behind them, and whatever a live fact needs jumps the queue.
class Snapshot {
 public:
  // The payloads that an association had when its image was taken, less those restated since.
  struct Owed {
    Tsn sends_before;
    Extent held;
    absl::btree_set<Tsn> completed;  // messages that have jumped the queue, by their first fragments
  };

  // The images that one task of a fork has restated, until Join.
  struct Part {
    IdSet restated;
    std::vector<std::pair<AssociationId, Owed>> owed;
    Fact image = ImageRestated{};  // used again and again, which saves a takeover thousands of allocations
  };

  // `out` only encodes; it does not apply.
  Snapshot(const Store& store, Recorder& out, Reuser* reuser = nullptr);

  // Called before `live` is logged and applied.
  void Before(const Fact& live);
  // Before that call for its end, which would restate the whole send queue. This restates only a step of it, and
  // returns how many of the oldest sends the follower still lacks. The caller owes it those.
  size_t LeaveOutSends(const Tcb& tcb);
  // In a fork this takes the place of Before, for any fact of the association but its end. It changes only `part`.
  // It returns false, having done nothing, if the follower lacks held chunks, which only Before restates in time.
  bool Prepare(const Tcb& tcb, Part& part, Recorder& out) const {
    if (!LacksImage(tcb.id) || part.restated.contains(tcb.id)) return tcb.held.empty() || !owed_.contains(tcb.id);
    if (!tcb.held.empty() || !tcb.is_up()) return false;
    RestateImage(tcb, part, out);
    return true;
  }
  void Join(Part& part);
  // Called before the facts go out. A spool can hold only whole messages, so a follower that is given the last missing
  // fragment of a message gets the others with it.
  void CompleteMessages();

  // Each restates a little, and returns false when nothing is left.
  bool StepControl();
  bool StepPayloads();

  // These jump the queue, and do nothing about what is gone.
  void HurryImage(AssociationId id);
  void HurryChunk(AssociationId id, Tsn tsn);
  void HurryNewestSends(AssociationId id, size_t bytes);

 private:
  bool LacksImage(AssociationId id) const {
    return id > walked_ && id < first_unborn_ && !restated_early_.contains(id);
  }
  void EnsureImage(AssociationId id);
  void RestateImage(const Tcb& tcb, Part& part, Recorder& out) const;
  void HurryHeld(const Tcb& tcb, const Owed& owed, Extent extent);
  // Each stops once it has restated `budget` bytes, and returns whether it got to the end.
  bool RestateSends(const Tcb& tcb, Owed& owed, size_t budget);
  bool RestateChunks(const Tcb& tcb, Extent& extent, size_t budget);
  // Returns where the range begins, if the follower holds one that ends at `last`.
  std::optional<Tsn> Reuse(QueueName::Kind kind, const Tcb& tcb, Tsn last);

  const Store& store_;
  Recorder& out_;
  Reuser* const reuser_;
  const AssociationId first_unborn_;  // the follower sees this one and all later ones open
  AssociationId walked_;
  IdSet restated_early_;  // ahead of the walk
  absl::btree_map<AssociationId, Owed> owed_;
  std::vector<std::pair<AssociationId, Tsn>> new_fragments_;
  Part own_;  // for what the loop restates
};

}  // namespace hitless::sctp
