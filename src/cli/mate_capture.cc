#include "cli/mate_capture.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <csignal>

#include "host/system/command.h"

namespace hitless::cli {

absl::StatusOr<std::unique_ptr<MateCapture>> MateCapture::Start(const std::string& command, const Selection& selection,
                                                                int link) {
  std::array<int, 2> ends{-1, -1};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
  auto mate = std::make_unique<MateCapture>();
  mate->pipe_ = host::FileDescriptor(ends[0]);
  std::string script = fmt::format("exec >&0 </dev/null; {} capture --write -", command);
  if (!selection.peer.empty()) script += " --peer " + selection.peer;  // It is a name or a network.
  if (selection.port != 0) script += fmt::format(" --port {}", selection.port);
  const absl::Status spawned =
      host::Spawn("sh", {"sh", "-c", script}, host::FileDescriptor(ends[1]).get(), STDERR_FILENO, mate->child_);
  if (!spawned.ok()) return spawned;
  pcap_file_header header{};
  if (recv(ends[0], &header, sizeof header, MSG_WAITALL) == sizeof header && std::cmp_equal(header.linktype, link))
    return mate;
  return absl::UnavailableError(fmt::format("`{} capture` gives no packets like this machine's", command));
}

MateCapture::~MateCapture() {
  if (child_ > 0) kill(-child_, SIGTERM);
}

// Each frame follows its time and its two sizes: see pcap-savefile(5).
void MateCapture::Read(const std::function<void(timeval, ByteView)>& take) {
  std::array<uint8_t, 64 * kKiB> buffer{};
  const ssize_t size = read(pipe_.get(), buffer.data(), buffer.size());
  if (size <= 0) return void(pipe_ = {});
  Append(unread_, std::span(buffer).first(size));
  ByteView rest = unread_;
  for (std::array<uint32_t, 4> head{}; rest.size() >= sizeof head; rest = rest.subspan(sizeof head + head[2])) {
    std::memcpy(head.data(), rest.data(), sizeof head);
    if (rest.size() < sizeof head + head[2]) break;
    take({head[0], head[1]}, rest.subspan(sizeof head, head[2]));
  }
  unread_.erase(unread_.begin(), unread_.end() - std::ssize(rest));
}

}  // namespace hitless::cli
