#pragma once

#include <optional>
#include <variant>

#include "base/event_log.h"
#include "host/journal/segment_file.h"
#include "host/system/worker.h"

namespace hitless::host {

// The journal's files. node::Environment says what the operations mean; none of them waits for the disk.
// Whatever gathers during one sync shares the next.
class Journal {
 public:
  // Called on the journal's thread.
  struct Reports {
    std::function<void(std::vector<uint64_t> tickets)> synced;
    std::function<void(uint64_t segment, std::string why)> failed;
  };

  // The folder must be ours alone.
  Journal(std::filesystem::path folder, int realtime_priority, EventLog& log, Reports reports);

  // Hands over what an earlier process left, in order. `on_unreadable` follows the pieces of a segment that could not
  // be read to its end, which would otherwise pass for one that a crash had cut short.
  absl::Status Recover(const std::function<void(uint64_t segment, ByteView piece)>& take,
                       const std::function<void()>& on_unreadable);

  void Append(uint64_t segment, ByteView bytes, uint64_t ticket);
  void Remove(uint64_t first_segment, uint64_t end_segment);

 private:
  struct Appending {
    uint64_t segment;
    std::optional<Bytes> bytes;  // nothing if too much was waiting
    uint64_t ticket;
  };
  struct Removing {
    uint64_t first;
    uint64_t end;
  };
  using Operation = std::variant<Appending, Removing>;

  void Perform(const Appending& appending);
  void Perform(const Removing& removing);
  void Sync();
  void Fail(const absl::Status& why);

  const std::filesystem::path folder_;
  EventLog& log_;
  const Reports reports_;
  std::atomic<size_t> waiting_bytes_ = 0;

  // The writer's own.
  std::set<uint64_t> segments_;
  std::optional<uint64_t> current_;
  std::optional<SegmentFile> file_;  // nothing once the current segment has failed
  std::vector<uint64_t> unsynced_tickets_;

  // Freeing a large file takes the kernel long enough to matter to a commit.
  Worker<std::filesystem::path> remover_;
  Worker<Operation> writer_;
};

}  // namespace hitless::host
