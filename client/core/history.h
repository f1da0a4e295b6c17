#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "core/link.h"

namespace hitless::client {

using mailbox::DeliveryNumber;

enum class Worth {
  kGenuine,
  kDoubtful,  // made up at salvage, from a tail that was never replicated, or behind a hole that may yet be filled
  kRepeated,  // doubtful, and read from this copy before
};

// What the application has been given of one lineage, and so what is still news in any copy of it.
//
// Both machines may come back with a copy of a lost lineage, in either order and at any time. What they have in common
// is read once, from wherever we have got to. To pass on a message that may lie behind a hole is to give up the hole.
// So it is taken only from the copy that has the *last word*, and its association then takes none from any other.
class History {
 public:
  // Whether the node's copy lacks deliveries that we have not had.
  // What may have been committed elsewhere is as good as missing.
  bool FacesHole(const frame::Role& role) const { return reached_ < role.holes.through || IsInDoubt(role); }
  // A node offers a copy. It may tell where the mailbox stood in the end.
  void Hear(const frame::Role& role);

  // Begins to read the copy at `link`, and returns the number to read on from.
  DeliveryNumber Open(const Link& link);
  // Decides from what every node says whether that copy has the last word. `owned_in` is the latest epoch that has
  // answered an Attach: one that was only announced may have left no state.
  void Compare(Instant now, std::span<const Link> links, Epoch owned_in);
  // The copy's mailbox is ours.
  void OnOwned();
  // The copy's mailbox is committed up to here. Returns whether that takes in deliveries that we were never given.
  bool OnCommitted(DeliveryNumber committed);

  // Each delivery comes to Weigh, and a message then to Admits.
  Worth Weigh(DeliveryNumber number);
  bool Admits(DeliveryNumber number, Worth worth, AssociationId association);

  // Whether an earlier instance may have committed this delivery, or its like, on the primary that left the copy
  // behind.
  bool IsSpent(DeliveryNumber number) const;
  // The association has ended, and its last messages may have skipped one.
  void OnEndedWithHole(AssociationId association);

  bool rewound() const { return rewound_; }

 private:
  using Copy = std::tuple<const Link*, Epoch, std::optional<DeliveryNumber>>;

  Copy copy() const { return {link_, role_.epoch, role_.last_genuine}; }
  bool salvaged() const { return role_.salvaged(); }
  // Whether the copy has deliveries of which we cannot tell whether an earlier instance has committed them.
  bool IsInDoubt(const frame::Role& role) const { return role.holes.spent && !last_commit_; }
  bool MaySkip(DeliveryNumber number) const;
  void Reach(DeliveryNumber number);

  DeliveryNumber reached_;                // the last genuine delivery given, or committed by another instance
  Epoch latest_epoch_;                    // known to have made one of those
  DeliveryNumber last_settled_;           // of those on which every copy agrees
  std::optional<Epoch> unsettled_epoch_;  // of the store that the later ones came from
  DeliveryNumber last_served_;            // the last that a serving node gave us
  Epoch served_in_;
  // Once a copy that was not outrun has shown it: the last commit that is not our own.
  std::optional<DeliveryNumber> last_commit_;
  bool rewound_ = false;  // so that anything may now come again
  absl::flat_hash_map<AssociationId, Copy> skipped_by_;
  std::set<AssociationId> ended_with_hole_;  // the latest
  // By copy, of which an epoch has two at most.
  std::map<Copy, DeliveryNumber> last_doubtful_;
  std::set<Copy> passed_over_;  // read without the last word, which it is then too late to give

  // The copy that is being read.
  const Link* link_ = nullptr;
  frame::Role role_;
  bool behind_hole_ = false;
  bool last_word_ = false;
};

// Whether every node has shown what it holds: a copy of some lineage, which is the only one that it has.
bool AllHaveShown(Instant now, std::span<const Link> links);

// Orders the copies of one lineage by how much of it they hold.
inline auto Extent(const frame::Role& role) {
  return std::tuple(role.epoch, role.last_genuine.value_or(DeliveryNumber{UINT64_MAX}), role.holes.skipping);
}

}  // namespace hitless::client
