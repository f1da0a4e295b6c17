#pragma once

#include "pair/context.h"

namespace hitless::pair {

// Keeps the two machines from acting on different arbiters, each of which would make its own primary.
//
// A node that is given another store goes on asking the former one until its mate has been given the same. To both the
// new one then looks like a reset. If they do come to differ, the node whose store lacks the record waits for its mate
// however long that is silent, because the record may live on in the other store.
class ArbiterMove {
 public:
  explicit ArbiterMove(const Context& context) : context_(context) {}

  // The host can ask `store`, and does so once PollSwitch says.
  void Offer(uint64_t store) { offered_ = store; }
  bool PollSwitch();
  // The last process on this machine found the record in `store`: `elsewhere`, if at other endpoints than ours.
  void Recall(uint64_t store, bool elsewhere);
  // No process on this machine is known to have found the record anywhere, so a store that lacks it shows nothing.
  void RecallNothing() { lacks_past_ = true; }
  void Step();

  // For the heartbeat: the store that this node asks or is ready to, unless that is where the record is. Else zero.
  uint64_t other_store() const;
  bool awaits_mate() const { return offered_.has_value(); }
  // Both nodes ask one store, for all that this one knows, and it has the record.
  bool settled() const;
  // This node may be asking another store than its mate, which may yet find the record in its own.
  bool must_hear_mate() const;
  // The store holds something that is no valid record, and this machine has never seen one. It may be the restored
  // record of a living pair of the same name, which is about to write it again.
  bool NamesakeMayRestore() const;
  // While our store has been reset.
  bool MateMayAskAnother() const;

 private:
  bool HasShownRecord() const;
  bool MateHasComeTo(uint64_t store) const;

  const Context context_;
  std::optional<uint64_t> offered_;
  std::optional<uint64_t> moved_to_;  // It has yet to show the record.
  std::optional<uint64_t> recalled_;
  std::optional<uint64_t> former_;  // That one, if we have left it before we knew the record.
  bool lacks_past_ = false;
  Instant moved_at_ = kLongAgo;
  Duration contradicted_for_{};  // The mate has been saying that its store is sound, while ours is reset.
  AwakeTime stepped_at_ = context_.watch.awake();
};

}  // namespace hitless::pair
