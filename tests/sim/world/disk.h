#pragma once

#include <deque>

#include "base/bytes.h"
#include "world/run.h"
#include "world/spool_folder.h"

namespace hitless::sim {

// A machine's disk, and the thread that writes its WAL.
class Disk {
 public:
  struct File {
    Bytes bytes;
    size_t synced = 0;
    bool failed = false;
    size_t prepared = 0;  // The host writes into files that it has filled beforehand, which read as zeros.

    size_t zeros_at_end() const { return prepared - std::min(prepared, bytes.size()); }
  };
  using Files = std::map<uint64_t, File>;  // by segment

  struct Writer {
    std::function<void(uint64_t ticket)> on_synced;
    std::function<void(uint64_t segment)> on_failed;
  };

  Disk(Run& run, Writer writer) : run_(run), writer_(std::move(writer)) {}

  void Append(uint64_t segment, ByteView bytes, uint64_t ticket);
  void Remove(uint64_t first_segment, uint64_t end_segment);
  const Files& files() const { return files_; }
  bool IsBeingRemoved(uint64_t segment) const;

  // As the host does before it reads a WAL, which a process that crashed may have left in the page cache.
  void SyncAll() {
    for (auto& [segment, file] : files_) file.synced = file.bytes.size();
  }
  // Some of what the process had queued reaches the page cache.
  void OnProcessDied();
  // Of what was not synced, any prefix stays, perhaps with zeros or rubbish after it. Or any of its sectors do.
  void OnPowerLost();

  void SetLatency(Duration latency) { latency_ = latency; }
  void SetFull(bool full) { full_ = spools.full = full; }
  Instant sync_ends_at() const { return sync_ends_at_; }  // the last of those that have begun
  bool full() const { return full_; }
  Duration DrawLatency() {
    const Duration latency = run_.dice.Between(latency_ / 2, latency_);
    sync_ends_at_ = std::max(sync_ends_at_, run_.now() + latency);
    return latency;
  }
  void Replace(Files files) { files_ = std::move(files); }

  SpoolFolder spools;

 private:
  struct Operation {
    uint64_t segment = 0;
    Bytes bytes;
    uint64_t ticket = 0;
    bool removal = false;
    uint64_t end_segment = 0;  // of a removal
  };

  void Queue(Operation operation);
  void SyncLater();
  void Complete(const Operation& operation);
  File& Open(uint64_t segment);
  void LoseSomeSectors(File& file);
  void Write(File& file, ByteView bytes, size_t count);

  Run& run_;
  Writer writer_;
  Files files_;
  std::deque<Operation> queue_;
  uint64_t processes_died_ = 0;
  Duration latency_ = 1ms;
  Instant sync_ends_at_;
  bool full_ = false;
};

}  // namespace hitless::sim
