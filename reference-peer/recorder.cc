#include "recorder.h"

#include <fcntl.h>

#include "require.h"

namespace hitless::peer {

void Recorder::WriteTo(const std::string& path) {
  Flush();
  if (file_ >= 0) close(file_);
  file_ = Require(open(path.c_str(), O_WRONLY | O_CREAT, 0644), path);
  // A predecessor may have been killed in the middle of a record.
  const off_t size = lseek(file_, 0, SEEK_END);
  if (size > 0) Require(lseek(file_, size - size % static_cast<off_t>(sizeof(Record)), SEEK_SET), path);
}

void Recorder::Add(Kind kind, Entry entry, Time time) {
  entry.kind = kind;
  ++counts_[static_cast<uint8_t>(kind)];
  if (entry.flags & (kCorrupt | kMisrouted)) ++corrupt_;
  pending_.push_back({time.count(), entry});
  if (pending_.size() == kMostPending) Flush();
}

void Recorder::FlushIfDue(Time now) {
  if (pending_.empty()) return;
  if (flush_interval_ == 0ns || std::chrono::abs(now - Time(pending_.front().time_ns)) >= flush_interval_) Flush();
}

void Recorder::Flush() {
  for (auto bytes = std::as_bytes(std::span(pending_)); !bytes.empty();) {
    bytes = bytes.subspan(Require(write(file_, bytes.data(), bytes.size()), "record"));
  }
  pending_.clear();
}

}  // namespace hitless::peer
