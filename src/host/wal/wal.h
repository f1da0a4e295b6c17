#pragma once

#include <optional>
#include <variant>

#include "base/event_log.h"
#include "host/system/worker.h"
#include "host/wal/file_stock.h"
#include "host/wal/wal_folder.h"
#include "replication/wal_format.h"

namespace hitless::host {

// The WAL's files. node::Environment says what the operations mean; none of them waits for the disk.
// Whatever gathers during one sync shares the next.
class Wal {
 public:
  // Called on the WAL's threads.
  struct Reports {
    std::function<void(std::vector<uint64_t> tickets)> synced;
    std::function<void(uint64_t segment, std::string why)> failed;
    // Somebody has removed a file of that segment, so what was synced is gone too. `failed` follows, if this process
    // has written it.
    std::function<void(uint64_t segment)> lost = [](uint64_t) {};
  };

  // The folder must be ours alone.
  Wal(std::filesystem::path folder, EventLog& log, Reports reports);
  ~Wal() {
    stopping_ = true;
    writer_.Push(Vouching{.at_once = true});
  }

  // Hands over what an earlier process left, in order; zeros may follow a segment's last append. `on_unreadable`
  // follows the pieces of a segment that could not be read to its end, or whose sync has reported an error. That one
  // would otherwise pass for one that a crash had cut short. With `has_end`, its last bytes are known to be there.
  // A segment that the manifest names is handed over even if nothing is left of it.
  absl::Status Recover(
      const std::function<void(SegmentNumbers numbers, ByteView piece)>& take,
      const std::function<void(bool has_end, const replication::WalName& listed)>& on_unreadable,
      const std::function<void()>& on_revoked = [] {});

  void Append(uint64_t segment, replication::WalAppend append, uint64_t ticket);
  // Fits the stock of files to the free room, and to the room that a backlog will need. Call it now and then.
  void Restock(bool stopping = false, std::optional<size_t> for_backlog = {}) {
    keeper_.Push(Restocking{stopping, for_backlog});
    writer_.Push(Vouching{});
    writer_.Push(RetryingRemovals{});
  }
  // A sync sleeps several times, and would wait for a core after each. See journal/writer-in-real-time.md.
  void WriteInRealTime() { writer_.Push(TakingRealTime{}); }
  // The room that it has beyond the disk's free room. For any thread.
  size_t reserve() const { return stock_.bytes(); }
  void Remove(uint64_t first_segment, uint64_t end_segment);
  void Preserve(uint64_t segment) { writer_.Push(Preserving{segment}); }
  // Calls that once both threads have done all that was asked of them before.
  void WhenIdle(std::function<void()> call) { writer_.Push(Calling{std::move(call)}); }

 private:
  struct Appending {
    uint64_t segment;
    std::optional<replication::WalAppend> bytes;  // nothing if too much was waiting
    uint64_t ticket;
  };
  struct Removing {
    uint64_t first;
    uint64_t end;
    bool is_retry = false;
  };
  struct RetryingRemovals {};
  struct TakingRealTime {};
  struct Calling {
    std::function<void()> call;
  };
  struct Preserving {
    uint64_t segment;
  };
  struct Vouching {
    bool at_once = false;
  };
  using Operation = std::variant<Appending, Vouching, Removing, RetryingRemovals, Preserving, Calling, TakingRealTime>;

  struct Removal {
    SegmentFiles files;
    uint64_t segment = 0;
  };
  struct Recovered {
    std::map<uint64_t, SegmentFiles> segments;
  };
  struct FileBegun {
    uint64_t segment;
    std::filesystem::path path;
  };
  struct Restocking {
    bool stopping;
    std::optional<size_t> for_backlog;
  };
  struct Growing {};
  using Chore = std::variant<Removal, Recovered, FileBegun, Calling, Restocking, Growing>;

  void Perform(const Appending& appending);
  void Perform(const Removing& removing);
  void Perform(Preserving preserving);
  void Perform(Vouching vouching);
  void Perform(RetryingRemovals);
  static void Perform(TakingRealTime);
  void Perform(const Calling& calling) { keeper_.Push(calling); }
  absl::Status AdoptPlainSegments();
  absl::Status Write(const replication::WalAppend& append);
  absl::Status WritePiece(ByteView bytes);
  absl::Status BeginFile(PlaceInWal place, const std::optional<std::filesystem::path>& from_stock);
  void Sync();
  size_t UnusedOfPeak() const;
  absl::Status ListSegments() const;
  void Fail(const absl::Status& why);

  void AsKeeper(const Removal& removal);
  void AsKeeper(const FileBegun& begun) { written_[begun.segment].push_back(begun.path); }
  void LookForLostFiles();
  void AsKeeper(const Recovered& recovered) { recovered_ = recovered.segments; }
  static void AsKeeper(const Calling& calling) { calling.call(); }
  void AsKeeper(Restocking restocking);
  void AsKeeper(Growing);
  void GrowStock();
  void WarnOfRemoval(const absl::Status& failure);

  const std::filesystem::path folder_;
  EventLog& log_;
  const Reports reports_;
  FileStock stock_;
  std::atomic<size_t> waiting_bytes_ = 0;
  std::atomic<bool> growing_ = false;  // the keeper has a Growing in its queue
  std::atomic<bool> stopping_ = false;

  // The writer's own.
  std::map<uint64_t, SegmentFiles> segments_;
  std::deque<SegmentNumbers> unadopted_;
  std::vector<Removing> put_off_;  // until those are adopted
  std::optional<uint64_t> current_;
  std::optional<WalFile> file_;  // nothing once the current segment has failed
  std::vector<uint64_t> unsynced_tickets_;
  size_t unsynced_bytes_ = 0;
  replication::WalName name_;  // of the last append
  size_t size_at_peak_ = 0;    // likewise
  WalFile::Copy unsynced_copy_ = WalFile::Copy::kOneOfTwo;
  std::vector<FileBegun> unsynced_files_;  // They have their full size only from their first sync on.
  enum class LastSync : uint8_t { kVouchedFor, kNew, kQuiet } last_sync_ = LastSync::kVouchedFor;

  // The keeper's own.
  std::map<uint64_t, SegmentFiles> recovered_;  // and not yet removed. They may stand in for a spool.
  std::vector<Removal> unfinished_;             // They are tried again at each Restock.
  std::map<uint64_t, std::vector<std::filesystem::path>> written_;  // by this process, and still part of the WAL

  // The keeper renames, removes and fills files, all of which takes the kernel long enough to matter to a commit.
  Worker<Chore> keeper_;
  Worker<Operation> writer_;
};

}  // namespace hitless::host
