#pragma once

#include <absl/container/btree_set.h>

#include "application/directory.h"
#include "application/outbox.h"

namespace hitless::drill {

// A worker's associations. Each one's checkpoint holds its own place in the schedule, so whichever worker gets it next
// sends each of its messages once.
class Share {
 public:
  struct Checkpoint {
    uint64_t tenure = 0;
    uint64_t commit = 0;
    int64_t opened_ns = 0;  // What fell due before this was another association's to send, or nobody's.
    Outbox::Position next = 0;
    uint32_t sent = 0;
    uint32_t received = 0;
    uint32_t send_failed = 0;
  };

  // The directory must have the associations already.
  Share(const Directory& directory, const client::Resumed& resumed);

  Checkpoint& operator[](uint32_t index) { return checkpoints_[index]; }
  std::span<const Checkpoint> checkpoints() const { return checkpoints_; }
  Outbox::Position FindFirstPosition() const;
  bool Plays(const peer::Entry& message, Outbox::Position position, int64_t origin_ns) const;

  // After the directory has been told of it.
  void OnEvent(const client::Event& event, int64_t now_ns);
  void Touch(client::Association association) { touched_.insert(association); }
  // Any more might not fit in one commit.
  bool is_full() const {
    return touched_.size() >= client::kMaxSendsInCommit / 2 || events_ >= client::kMaxUncommittedEvents / 2;
  }
  // For all that has been touched. It is valid until the next call.
  std::span<const client::Progress> Prepare(uint64_t tenure, uint64_t commit, const Outbox& outbox);
  void OnCommitted();

 private:
  const Directory& directory_;
  std::vector<Checkpoint> checkpoints_;  // By index.
  absl::btree_set<client::Association> touched_;
  size_t events_ = 0;
  uint32_t anchor_ = 0;
  std::vector<Checkpoint> prepared_;
  std::vector<client::Progress> progress_;
};

}  // namespace hitless::drill
