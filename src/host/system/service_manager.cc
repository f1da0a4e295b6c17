#include "host/system/service_manager.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "host/system/file_descriptor.h"

namespace hitless::host {
namespace {

void Notify(const std::string& message) {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  const std::string_view path = variable ? variable : "";
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof address.sun_path) return;
  path.copy(address.sun_path, path.size());
  if (path.front() == '@') address.sun_path[0] = '\0';
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sendto(sender.get(), message.data(), message.size(), MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + path.size());
}

}  // namespace

void TellReady() { Notify("READY=1"); }

bool IsRunAsService() { return std::getenv("NOTIFY_SOCKET") != nullptr; }

void AskForTime(Duration time) { Notify(fmt::format("EXTEND_TIMEOUT_USEC={}", time / 1us)); }

}  // namespace hitless::host
