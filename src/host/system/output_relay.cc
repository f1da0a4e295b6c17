#include "host/system/output_relay.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <utility>

#include "base/bytes.h"

namespace hitless::host {
namespace {

constexpr size_t kPipeCapacity = 64 * kKiB;
constexpr size_t kLongestRelayedLine = 1000;

}  // namespace

OutputRelay::OutputRelay(EventLog& log, std::string event) : log_(log), event_(std::move(event)) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  fcntl(read_end_.get(), F_SETFL, O_NONBLOCK);
  poller_.emplace("hook-output", std::vector{read_end_.get()}, [this](Instant) {
    Read();
    return kNever;
  });
}

OutputRelay::~OutputRelay() {
  poller_.reset();
  Read();
  if (!line_.empty()) log_.Write(Severity::kInfo, event_, line_);
}

void OutputRelay::Read() {
  std::string text(kPipeCapacity, '\0');
  text.resize(std::max<ssize_t>(read(read_end_.get(), text.data(), text.size()), 0));
  for (const char letter : text) {
    if (letter != '\n') line_ += letter;
    const bool is_whole = letter == '\n' || line_.size() == kLongestRelayedLine;
    if (is_whole && !line_.empty()) log_.Write(Severity::kInfo, event_, std::exchange(line_, {}));
  }
}

}  // namespace hitless::host
