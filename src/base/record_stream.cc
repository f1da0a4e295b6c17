#include "base/record_stream.h"

namespace hitless {

std::optional<RawRecord> RecordStream::Next() {
  if (std::exchange(partial_returned_, false)) partial_.clear();
  if (partial_.empty() && SizeAnnounced(input_) <= input_.size() && !broken_) return TakeRecord(input_);

  while (!broken_ && !input_.empty()) {
    const size_t wanted = std::min(SizeAnnounced(partial_) - partial_.size(), input_.size());
    Append(partial_, input_.first(wanted));
    input_ = input_.subspan(wanted);
    if (SizeAnnounced(partial_) == partial_.size() && !broken_) {
      partial_returned_ = true;
      ByteView whole = partial_;
      return TakeRecord(whole);
    }
  }
  return std::nullopt;
}

size_t RecordStream::SizeAnnounced(ByteView bytes) {
  uint32_t length = 0;
  if (bytes.size() < sizeof length) return sizeof length;
  std::memcpy(&length, bytes.data(), sizeof length);
  broken_ = broken_ || length == 0 || length > max_record_size_;
  return sizeof length + length;
}

}  // namespace hitless
