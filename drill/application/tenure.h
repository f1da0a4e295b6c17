#pragma once

#include "application/directory.h"
#include "application/names.h"
#include "application/outbox.h"
#include "application/record_file.h"
#include "application/share.h"
#include "hitless/client.h"

namespace hitless::drill {

int64_t NowNs();

// What the drill has told this process. It outlasts a tenure.
struct Orders {
  std::optional<int64_t> origin_ns;
  bool awake = false;
  bool reading = true;
  bool keeps_names = false;  // It costs a write for each commit, and only a spool needs it.
};

struct Counts {
  uint64_t sent = 0;
  uint64_t received = 0;
  uint64_t not_offered = 0;
  uint64_t dropped = 0;
  uint64_t send_failed = 0;
  uint64_t lost = 0;
  uint64_t corrupt = 0;
};

// The application's work for as long as it owns the mailbox, or one share of it. Every send is part of a commit whose
// checkpoint holds the place in the schedule, so whoever comes next sends each message once, whenever this process
// dies.
class Tenure {
 public:
  struct Surroundings {
    client::Client& client;
    Directory& directory;
    Outbox& outbox;
    const Orders& orders;
    std::filesystem::path records;
  };

  Tenure(const Surroundings& surroundings, const client::Resumed& resumed);
  Tenure(const Tenure&) = delete;
  Tenure& operator=(const Tenure&) = delete;

  // Whether this is the lineage after one that it has lost, with nobody else's work in it.
  bool GoesOnWith(const client::Resumed& resumed);
  void OnEvent(const client::Event& event, int64_t now_ns);
  void OnUnrecordedEvent() { uncommitted_ = true; }
  void AfterEvent(const client::Event& event, int64_t now_ns) {
    if (share_) share_->OnEvent(event, now_ns);
  }
  // Sends what is due and commits what was received. Returns when to call again, or nothing if it has been deposed.
  std::optional<int64_t> Work();
  // A call to the library has returned. If it was slow, the messages that it delayed are not late by our own doing.
  void AfterLibraryCall(int64_t began_ns);
  void End(bool deposed);

  const Counts& counts() const { return checkpoint_.counts; }
  bool settled() const { return !uncommitted_ && unconfirmed_.empty() && !spool_; }
  bool must_commit() const { return share_ && share_->is_full(); }
  uint64_t generation() const { return generation_; }
  bool between_lineages() const { return between_lineages_; }

 private:
  // The outbox's bookmark follows it.
  struct Checkpoint {
    uint64_t tenure;
    uint64_t commit;
    uint64_t first_id;  // added to the schedule's
    Counts counts;
  };
  struct Unconfirmed {
    client::Ticket ticket;
    uint64_t commit;
    size_t bytes;
  };
  struct Spool {
    bool late = false;
    uint64_t covered_by = 0;  // The commit that what has been read waits for, to be released.
  };

  Checkpoint NoteCheckpoint(std::span<const uint8_t> bytes, peer::Kind kind, int64_t now_ns);
  void Inherit(std::span<const uint8_t> checkpoint, int64_t now_ns);
  void InheritShare(const client::Resumed& resumed, int64_t now_ns);
  void Renumber(int64_t now_ns);
  uint64_t FirstIdAfter(int64_t time_ns) const;
  void OnMessage(const client::Message& message, uint8_t flags, int64_t now_ns);
  void OnSendFailed(const client::SendFailed& failed, int64_t now_ns);
  void OnDown(const client::Down& down, int64_t now_ns);
  void Note(peer::Entry message, peer::Kind kind, int64_t now_ns);
  peer::Entry WithAbsoluteTime(peer::Entry message) const;

  void OnLost(int64_t now_ns);
  void OnSpooled(const client::Spooled& spooled, int64_t now_ns);
  void ReadSpool(int64_t now_ns);
  bool IsNew(const client::MessageName& name);  // and notes it

  bool CollectConfirmations();
  bool HasRoom() const;
  bool MaySend(int64_t now_ns) const { return orders_.origin_ns && now_ns >= no_room_until_ns_; }
  const peer::Entry* NextToQueue() const { return !share_ && outbox_.bookmark_is_full() ? nullptr : outbox_.Next(); }
  bool IsFarBehind(int64_t now_ns) const;
  bool QueueWhatIsDue(int64_t now_ns);
  client::Status Commit();
  client::Result CommitShare();
  size_t PrepareSends(int64_t now_ns);
  void PrepareCheckpoint();
  int64_t NextWork(int64_t now_ns) const;

  client::Client& client_;
  Directory& directory_;
  Outbox& outbox_;
  const Orders& orders_;
  uint64_t generation_;
  int64_t workers_;
  std::optional<Share> share_;  // Only a worker has one.
  Checkpoint checkpoint_;
  RecordFile record_;
  std::optional<Names> names_;
  bool between_lineages_ = false;
  std::optional<Spool> spool_;
  uint64_t confirmed_ = 0;

  bool uncommitted_ = true;
  std::deque<Unconfirmed> unconfirmed_;
  size_t unconfirmed_bytes_ = 0;
  size_t width_ = Outbox::kMostQueuesInBookmark;  // Of the next batch, in associations.
  int64_t resting_until_ns_ = 0;
  int64_t no_room_until_ns_ = 0;  // For any send.
  int64_t held_until_ns_;         // What fell due before this was not late by this program's own doing.
  int64_t next_unblock_ns_ = 0;

  // The commit in hand.
  std::vector<Outbox::Position> batch_;
  std::vector<client::Outgoing> sends_;
  std::vector<uint8_t> payloads_;
  Outbox::Bookmark bookmark_;
  std::vector<uint8_t> checkpoint_bytes_;
};

}  // namespace hitless::drill
