#pragma once

#include "mailbox/spool_releases.h"

// A spool may stem from a copy that lacks a lineage's last commits. The instances that made those still know of them.
// So each reports its own, by way of the next primary, to the one that reads the spool.
namespace hitless::client {

// How an ownership of a mailbox, or of a share of it, stood at its end.
struct Tenure {
  mailbox::InstanceId instance;  // zero if there was none
  uint64_t generation = 0;
  RequestNumber accepted;
  uint32_t workers = 0;     // zero for a sole owner
  bool has_state = false;   // Some commit had a checkpoint, or changed the table.
  bool is_deposed = false;  // Its last commits may have been dropped.

  auto order() const { return std::pair(generation, accepted); }
  static void Fields(auto& self, auto&& visit) {
    visit(self.instance, self.generation, self.accepted, self.workers, self.has_state, self.is_deposed);
  }
};

// That one sole owner has taken over from another. While no spool is on offer it is reported in place of a
// CommitReport, for a predecessor that has missed its deposition. It is shorter than any of those.
struct Succession {
  mailbox::InstanceId predecessor;
  RequestNumber last_request;  // of the predecessor, that was carried out
  Epoch epoch;                 // the latest that the successor has known

  friend bool operator==(const Succession&, const Succession&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.predecessor, self.last_request, self.epoch); }
};

// Of the table, by a commit that was not seen accepted.
struct OpenChanges {
  RequestNumber request;
  Bytes packed;
  static void Fields(auto& self, auto&& visit) { visit(self.request, self.packed); }
};

// What one instance has committed in one lineage. The gateway passes it on unread.
struct CommitReport {
  struct Checkpoint {
    uint64_t tags = 0;  // of its association
    Bytes bytes;
    static void Fields(auto& self, auto&& visit) { visit(self.tags, self.bytes); }
  };

  Tenure tenure;         // its last
  bool is_kept = false;  // The application gets Lost, and so keeps all that it has committed.
  Bytes checkpoint;
  std::vector<Checkpoint> association_checkpoints;
  std::vector<OpenChanges> changes;
  mailbox::ReleasedNames accepted;             // the messages of the commits that were
  mailbox::ReleasedNames written_off;          // at least those of the other commits
  std::vector<mailbox::SpoolDigest> returned;  // the sends that its library has given back to the application

  static void Fields(auto& self, auto&& visit) {
    visit(self.tenure, self.is_kept, self.checkpoint, self.association_checkpoints, self.changes, self.accepted,
          self.written_off, Appended(self.returned));
  }
};

}  // namespace hitless::client
