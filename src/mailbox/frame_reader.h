#pragma once

#include "base/record_stream.h"
#include "base/shared_bytes.h"
#include "mailbox/protocol.h"

namespace hitless::mailbox {

// The sends of one or more frames, as the loop and the shards want them. It never changes once it has been read.
struct SendList {
  std::shared_ptr<const void> bytes;  // that the views of those frames point into
  std::vector<frame::Outgoing> all;
  std::vector<AssociationId> ids;  // of each of those
  bool are_sizes_valid = true;
};

// A frame from a library, decoded and ready to be carried out. It owns all that it refers to, so it may change threads.
//
// A commit's sends have been moved to `sends`. A Send stands for all there, which came in frames of consecutive
// numbers.
struct ReadFrame {
  uint64_t end = 0;  // how many bytes of the connection it takes to have this frame
  std::variant<frame::FromLibrary, frame::Refusal> content;
  std::shared_ptr<const SendList> sends;
  std::shared_ptr<const void> fields;  // that the content's views point into, if it has no `sends`
};

// Does all the work on a connection's bytes that needs no state of the node, so that the host may do it on any thread.
// See journal/cheap-mailbox.md.
class FrameReader {
 public:
  // Appends the frames that these bytes complete.
  void Read(ByteView bytes, std::vector<ReadFrame>& frames);

 private:
  void Gather(const frame::Send& send, std::vector<ReadFrame>& frames);
  void EndGathering(std::vector<ReadFrame>& frames);

  RecordStream records_{frame::kMaxHelloSize};
  uint64_t end_ = 0;  // of the last frame
  // Sends that have no ReadFrame yet. Their payloads are still in the input.
  std::vector<frame::Outgoing> gathered_;
  RequestNumber first_gathered_;
  size_t gathered_bytes_ = 0;
};

}  // namespace hitless::mailbox
