#pragma once

#include "base/codec.h"

namespace hitless {

// Cuts a byte stream into records. It copies only a record that arrives in pieces.
class RecordStream {
 public:
  explicit RecordStream(size_t max_record_size) : max_record_size_(max_record_size) {}

  // `bytes` must stay valid until Next() has returned nothing.
  void Feed(ByteView bytes) { input_ = bytes; }
  // The record is valid until the next call.
  std::optional<RawRecord> Next();
  bool has_copied() const { return partial_returned_; }  // Otherwise the record lasts as long as the input.

  // An empty or oversized record was announced, so the stream has lost its framing for good.
  bool broken() const { return broken_; }
  void set_max_record_size(size_t size) { max_record_size_ = size; }

 private:
  // The size of the record that `bytes` begin, with its length field; only the size of that field until it is whole.
  size_t SizeAnnounced(ByteView bytes);

  size_t max_record_size_;
  ByteView input_;
  Bytes partial_;
  bool partial_returned_ = false;
  bool broken_ = false;
};

}  // namespace hitless
