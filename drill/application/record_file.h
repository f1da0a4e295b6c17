#pragma once

#include <filesystem>
#include <vector>

#include "formats.h"

namespace hitless::drill {

// One tenure's record. What has been flushed survives a SIGKILL. Throws if it cannot write.
class RecordFile {
 public:
  explicit RecordFile(const std::filesystem::path& path);
  RecordFile(const RecordFile&) = delete;
  RecordFile& operator=(const RecordFile&) = delete;
  ~RecordFile();

  void Add(int64_t time_ns, const peer::Entry& entry) { buffer_.push_back({time_ns, entry}); }
  void Flush();
  // Takes back the last records, which must have been flushed: they announced a commit that was refused.
  void Withdraw(size_t count);

 private:
  int file_;
  size_t written_ = 0;
  std::vector<peer::Record> buffer_;
};

}  // namespace hitless::drill
