#pragma once

#include <pcap/pcap.h>

#include "cli/command.h"
#include "host/system/file_descriptor.h"

namespace hitless::cli {

// A second `hitless capture`, which the operator's command runs on the other machine. Its file comes through a pipe.
class MateCapture {
 public:
  // It returns once that is capturing, on an interface of the same kind.
  static absl::StatusOr<std::unique_ptr<MateCapture>> Start(const std::string& command, const Selection& selection,
                                                            int link);
  ~MateCapture();

  int descriptor() const { return pipe_.get(); }  // negative once it has ended
  // Call it when that is readable.
  void Read(const std::function<void(timeval, ByteView)>& take);

 private:
  host::FileDescriptor pipe_;
  pid_t child_ = 0;
  Bytes unread_;
};

}  // namespace hitless::cli
