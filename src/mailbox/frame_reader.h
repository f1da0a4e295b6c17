#pragma once

#include <absl/container/inlined_vector.h>

#include "base/record_stream.h"
#include "mailbox/protocol.h"

namespace hitless::mailbox {

// A frame from a library, decoded and ready to be carried out. It owns all that it refers to, so it may change threads.
struct ReadFrame {
  // Asks the cache for what the server will read. That is no byte of any payload.
  void Prefetch() const;

  uint64_t end = 0;  // how many bytes of the connection it takes to have this frame
  std::variant<frame::FromLibrary, frame::Refusal> content;
  absl::InlinedVector<Payload, 1> payloads;  // one for each of its sends
  Bytes fields;                              // that the content's views point into
};

// Does all the work on a connection's bytes that needs no state of the node, so that the host may do it on any thread.
// See journal/cheap-mailbox.md.
class FrameReader {
 public:
  // Appends the frames that these bytes complete.
  void Read(ByteView bytes, std::vector<ReadFrame>& frames);

 private:
  RecordStream records_{frame::kMaxHelloSize};
  uint64_t end_ = 0;  // of the last frame
};

}  // namespace hitless::mailbox
