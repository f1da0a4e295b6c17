#pragma once

#include <optional>
#include <variant>

#include "base/event_log.h"
#include "host/system/worker.h"
#include "host/wal/prepared_segment.h"

namespace hitless::host {

// The WAL's files. node::Environment says what the operations mean; none of them waits for the disk.
// Whatever gathers during one sync shares the next.
class Wal {
 public:
  // Called on the WAL's threads.
  struct Reports {
    std::function<void(std::vector<uint64_t> tickets)> synced;
    std::function<void(uint64_t segment, std::string why)> failed;
  };

  // The folder must be ours alone.
  Wal(std::filesystem::path folder, int realtime_priority, EventLog& log, Reports reports);
  ~Wal() { stopping_ = true; }

  // Hands over what an earlier process left, in order. `on_unreadable` follows the pieces of a segment that could not
  // be read to its end, which would otherwise pass for one that a crash had cut short.
  absl::Status Recover(
      const std::function<void(uint64_t segment, ByteView piece)>& take, const std::function<void()>& on_unreadable,
      const std::function<void()>& on_revoked = [] {});

  void Append(uint64_t segment, ByteView bytes, uint64_t ticket);
  void Prepare(uint64_t segment) { writer_.Push(Preparing{segment}); }
  void Remove(uint64_t first_segment, uint64_t end_segment);
  void Revoke(uint64_t first_segment, uint64_t end_segment) { writer_.Push(Revoking{first_segment, end_segment}); }
  void SyncRemovals(uint64_t ticket) { writer_.Push(SyncingRemovals{ticket}); }

 private:
  struct Appending {
    uint64_t segment;
    std::optional<Bytes> bytes;  // nothing if too much was waiting
    uint64_t ticket;
  };
  struct Preparing {
    uint64_t segment;
  };
  struct Growing {};
  struct Removing {
    uint64_t first;
    uint64_t end;
  };
  struct Revoking {
    uint64_t first;
    uint64_t end;
  };
  struct Revocation {
    std::filesystem::path path;
  };
  struct SyncingRemovals {
    uint64_t ticket;
  };
  using Operation = std::variant<Appending, Preparing, Growing, Removing, Revoking, SyncingRemovals>;
  using Removal = std::variant<std::filesystem::path, Revocation, SyncingRemovals>;

  void Perform(const Appending& appending);
  void Perform(const Preparing& preparing);
  void Perform(Growing);
  void Perform(const Removing& removing);
  void Perform(const Revoking& revoking);
  void Perform(SyncingRemovals syncing) { remover_.Push(syncing); }
  void AsRemover(const std::filesystem::path& path);
  void AsRemover(const Revocation& revocation);
  void AsRemover(SyncingRemovals syncing);
  bool IsPrepared(uint64_t segment) const { return prepared_ && *segments_.rbegin() == segment; }
  void Sync();
  void Fail(const absl::Status& why);

  const std::filesystem::path folder_;
  EventLog& log_;
  const Reports reports_;
  std::atomic<size_t> waiting_bytes_ = 0;
  std::atomic<bool> stopping_ = false;

  // The writer's own.
  std::set<uint64_t> segments_;
  std::optional<uint64_t> current_;
  std::optional<SegmentFile> file_;          // nothing once the current segment has failed
  std::optional<PreparedSegment> prepared_;  // the last of `segments_`, until its first append
  std::vector<uint64_t> unsynced_tickets_;

  bool removal_failed_ = false;  // the remover's own

  // Freeing a large file takes the kernel long enough to matter to a commit.
  Worker<Removal> remover_;
  Worker<Operation> writer_;
};

}  // namespace hitless::host
