#pragma once

#include <array>
#include <string>
#include <vector>

#include "clock.h"
#include "formats.h"

namespace hitless::peer {

// Appends records to a file, and counts them.
class Recorder {
 public:
  Recorder(const Clock& clock, Time flush_interval) : clock_(clock), flush_interval_(flush_interval) {}

  void WriteTo(const std::string& path);

  void Add(Kind kind, const Entry& entry) { Add(kind, entry, clock_.Now()); }
  void Add(Kind kind, Entry entry, Time time);

  // Flushes, unless the oldest record is younger than the flush interval.
  void FlushIfDue(Time now);
  void Flush();

  uint64_t count(Kind kind) const { return counts_[static_cast<uint8_t>(kind)]; }
  uint64_t corrupt() const { return corrupt_; }

 private:
  static constexpr size_t kMostPending = 4096;

  const Clock& clock_;
  const Time flush_interval_;
  int file_ = -1;
  std::vector<Record> pending_;
  std::array<uint64_t, 256> counts_{};
  uint64_t corrupt_ = 0;
};

}  // namespace hitless::peer
