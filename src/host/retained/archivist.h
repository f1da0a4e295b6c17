#pragma once

#include "base/event_log.h"
#include "host/retained/archive_calls.h"
#include "host/retained/hand_in.h"
#include "host/spool/disk_folder.h"
#include "host/system/worker.h"
#include "node/node.h"

namespace hitless::host {

// Moves the surplus of the retained reads into the Archives of both machines.
//
// The primary writes each parcel to its own disk. Each machine keeps asking its mate what that has, and fetches the
// files that it lacks, so one that was away or has a new disk catches up too. The primary tells the RetainedReads how
// many disks have each parcel, and those decide when it leaves the state. The pair is not protected while a machine has
// reads that neither the state nor its mate is known to have. A file counts only once it has been checked, and a
// damaged one is fetched again.
//
// The state names a sample of the *sole files*, which only one disk is known to have. If that disk is lost, an export
// so knows that it lacks some. The sample has the oldest, which is fetched last.
class Archivist {
 public:
  struct Figures {
    struct InMemory {
      size_t bytes = 0;
      bool is_full = false;  // so its program is given no messages
    };

    std::map<std::string, InMemory> applications;  // on the primary
    bool is_disk_filling = false;
  };

  Archivist(const Config& config, EventLog& log);

  // For the loop's thread.
  void Step(Instant now, node::Node& node, const Config& config);
  Figures Measure(node::Node& node) const;

  // For the admin's threads.
  AdminReply Answer(const AdminRequest& request);
  Archive& archive() { return archive_; }

  // For the spools' thread, on the primary.
  ArchiveOfferReply TakeOffer(ArchiveOffer offer);

 private:
  using Chore = std::function<void()>;
  // What the loop has last seen.
  struct Sight {
    std::vector<Key> accepted_keys;
    std::vector<Archive::Release> at_work;
    size_t wal_room = 0;  // Only its slack, since a parcel that leaves the state lowers its need by more than it takes.
    std::optional<std::vector<Archive::File>> sole_files;  // on the primary
  };
  struct Saved {
    std::string application;
    uint64_t parcel = 0;
    mailbox::RetainedReads::Disks disks = mailbox::RetainedReads::Disks::kOwn;
  };
  struct Surplus {
    std::string application;
    uint64_t id = 0;
    mailbox::RetainedReads::Parcel parcel;
    bool is_first = false;  // None has left this lineage's state yet.
  };

  struct Revision {
    std::vector<Archive::File> before;
    std::vector<Archive::File> after;
  };

  static void DoAll(std::span<Chore> chores);
  Sight sight() const;
  std::optional<Surplus> StepPrimary(Instant now, node::Node& node, std::span<const Saved> saved, bool can_write,
                                     Sight& sight);
  void Write(const Surplus& surplus);
  absl::Status AddUnshared(const Archive::File& file, ByteView contents, uint64_t parcel);
  void NoteShared(const auto& needs_no_more_copies);
  void Tidy();
  void Expect(std::span<const Archive::File> offered = {});
  void ReviseSoleFiles(const std::vector<Archive::File>& before);
  void Check();
  void FollowMate(const Config& config);
  std::shared_ptr<const Archive::Inventory> mates() const;
  std::vector<Archive::File> ListSoleFiles() const;
  void Fetch(const AdminClient& mate, const Key& key, const Archive::File& file);
  void Store(const Archive::File& file, ByteView contents);  // of another machine
  void Warn(const absl::Status& failure);

  EventLog& log_;
  DiskFolder folder_;
  Archive archive_{folder_};
  std::atomic<bool> is_open_ = false;
  std::atomic<bool> has_files_ = false;
  std::atomic<bool> is_filling_ = false;
  std::atomic<Instant> write_at_ = kLongAgo;
  std::atomic<Instant> changed_at_ = kLongAgo;  // either machine's files
  std::atomic<Instant> follow_at_ = kLongAgo;
  std::atomic<Instant> check_at_ = kLongAgo;
  std::atomic<Instant> warned_at_ = kLongAgo;
  // The mate's word counts only if it was asked for after the last moment at which that may have lost or missed a file.
  std::atomic<Instant> all_shared_at_ = kLongAgo;
  Instant doubted_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;
  bool is_retaining_ = false;
  Instant step_at_ = kLongAgo;
  Instant tidy_at_ = kLongAgo;
  Instant look_at_verdict_at_ = kLongAgo;

  mutable Mutex mutex_;  // for these six
  Sight sight_;
  std::vector<Saved> saved_;                    // news for the loop
  std::map<Archive::File, uint64_t> unshared_;  // the parcels in the state that only this disk is known to have
  std::set<Archive::File> offered_;             // by other machines, and lacking here
  std::optional<Revision> revision_;            // of the sole files, for the loop
  std::shared_ptr<const Archive::Inventory> mates_ = std::make_shared<Archive::Inventory>();

  Instant warned_of_filling_at_ = kLongAgo;  // for the writer's thread
  size_t damaged_ = 0;                       // for the checker's thread
  std::set<Archive::File> unreadable_;       // for the follower's thread; the mate's
  Worker<Chore> writer_{"retained", DoAll};
  Worker<Chore> follower_{"retained-mate", DoAll};
  Worker<Chore> checker_{"retained-check", DoAll};
};

}  // namespace hitless::host
