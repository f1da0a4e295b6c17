#include "world/disk.h"

namespace hitless::sim {

void Disk::Append(uint64_t segment, ByteView bytes, uint64_t ticket) {
  Queue({.segment = segment, .bytes = Bytes(bytes.begin(), bytes.end()), .ticket = ticket});
}

void Disk::Remove(uint64_t first_segment, uint64_t end_segment) {
  run_.Trace("disk", "is to remove the WAL's segments from {} to before {}", first_segment, end_segment);
  Queue({.segment = first_segment, .removal = true, .end_segment = end_segment});
}

bool Disk::IsBeingRemoved(uint64_t segment) const {
  return std::ranges::any_of(queue_, [&](const Operation& operation) {
    return operation.removal && operation.segment <= segment && segment < operation.end_segment;
  });
}

void Disk::Queue(Operation operation) {
  queue_.push_back(std::move(operation));
  if (queue_.size() == 1) SyncLater();
}

// One sync covers what is queued when it begins.
void Disk::SyncLater() {
  run_.After(DrawLatency(), [this, covered = queue_.size(), process = processes_died_] {
    if (process != processes_died_) return;
    for (size_t done = 0; done < covered; ++done) {
      Complete(queue_.front());
      queue_.pop_front();
    }
    if (!queue_.empty()) SyncLater();
  });
}

void Disk::Complete(const Operation& operation) {
  if (operation.removal) {
    files_.erase(files_.lower_bound(operation.segment), files_.lower_bound(operation.end_segment));
    return;
  }
  File& file = Open(operation.segment);
  if (file.failed) return;
  if (full_) {
    Write(file, operation.bytes, run_.dice.Between(0, operation.bytes.size()));
    file.failed = true;
    return writer_.on_failed(operation.segment);
  }
  Write(file, operation.bytes, operation.bytes.size());
  file.synced = file.bytes.size();
  writer_.on_synced(operation.ticket);
}

Disk::File& Disk::Open(uint64_t segment) {
  constexpr size_t kSomeSize = 7919;
  return files_.try_emplace(segment, File{.prepared = segment % 4 * kSomeSize}).first->second;
}

void Disk::Write(File& file, ByteView bytes, size_t count) { hitless::Append(file.bytes, bytes.first(count)); }

void Disk::OnProcessDied() {
  ++processes_died_;
  for (const Operation& operation : queue_) {
    if (operation.removal || full_ || run_.dice.Percent(30)) break;
    File& file = Open(operation.segment);
    if (file.failed) continue;
    const bool torn = run_.dice.Percent(30);
    Write(file, operation.bytes, torn ? run_.dice.Between(0, operation.bytes.size()) : operation.bytes.size());
    if (torn) break;
  }
  queue_.clear();
}

// A disk may reorder whatever it has not been told to flush. These sectors are small, since so are the batches.
void Disk::LoseSomeSectors(File& file) {
  constexpr size_t kSector = 64;
  run_.Count("disk: unsynced writes reordered");
  for (size_t at = file.synced; at < file.bytes.size(); at = (at / kSector + 1) * kSector) {
    const size_t end = std::min(file.bytes.size(), (at / kSector + 1) * kSector);
    if (run_.dice.Percent(30)) std::fill(file.bytes.data() + at, file.bytes.data() + end, 0);
  }
  file.synced = file.bytes.size();
}

void Disk::OnPowerLost() {
  for (auto& [segment, file] : files_) {
    const size_t written = file.bytes.size();
    if (written == file.synced) continue;
    if (written % 2 == 0) {
      LoseSomeSectors(file);
      continue;
    }
    run_.Count("disk: unsynced tail torn");
    file.bytes.resize(run_.dice.Between(file.synced, written));
    if (run_.dice.Percent(50)) {
      const bool zeros = run_.dice.Percent(50);
      while (file.bytes.size() < written) file.bytes.push_back(zeros ? 0 : run_.dice.Next());
    }
    file.synced = file.bytes.size();
  }
}

}  // namespace hitless::sim
