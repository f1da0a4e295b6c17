#include "sidecar/door.h"

#include <fcntl.h>
#include <sys/un.h>

#include <random>

namespace hitless::exec {
namespace {

constexpr size_t kMostSilent = 4096;

std::string RandomText() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

Descriptor Spare() { return Descriptor(open("/dev/null", O_RDONLY | O_CLOEXEC)); }

}  // namespace

Door::Door(Poller& poller, Handler handler)
    : poller_(poller),
      handler_(std::move(handler)),
      address_("hitless-exec/" + RandomText()),
      token_(RandomText()),
      listener_(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)),
      spare_(Spare()) {
  // An abstract address is still there for a program that has changed its root or its user.
  sockaddr_un address{.sun_family = AF_UNIX};
  address_.copy(address.sun_path + 1, address_.size());
  const socklen_t size = offsetof(sockaddr_un, sun_path) + 1 + address_.size();
  if (bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0) {
    listener_ = Descriptor();
  }
  poller_.Watch(listener_.get(), Poller::Source::kDoor);
}

void Door::OnKnock() {
  Descriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!connection && errno == EMFILE) {
    spare_ = Descriptor();
    Caller(Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC))).Finish(ENFILE);
    spare_ = Spare();
  }
  if (!connection || Hear(connection) || silent_.size() >= kMostSilent) return;
  poller_.Watch(connection.get(), Poller::Source::kCaller, connection.get());
  silent_.emplace(connection.get(), std::move(connection));
}

void Door::OnRequest(int connection) {
  auto waiting = silent_.extract(connection);
  if (!waiting) return;
  poller_.Forget(connection);
  Hear(waiting.mapped());
}

// Returns false if the request has not come yet.
bool Door::Hear(Descriptor& connection) {
  static std::array<uint8_t, kMaxArgument> argument;
  Request request;
  iovec pieces[] = {{&request, sizeof request}, {argument.data(), argument.size()}};
  msghdr message{.msg_iov = pieces, .msg_iovlen = 2};
  Enclosure enclosure;
  enclosure.Expect(message);
  const ssize_t size = recvmsg(connection.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0) return errno != EAGAIN;
  Descriptor enclosed(Enclosure::Of(message));
  if (static_cast<size_t>(size) < sizeof request || !std::ranges::equal(request.token, token_)) return true;
  if (request.version != kChannelVersion) {
    Log("The preloaded library is of another version. Restart the program, to finish the upgrade.");
    return true;
  }
  handler_({request,
            {argument.begin(), argument.begin() + (size - sizeof request)},
            std::move(enclosed),
            Caller(std::move(connection))});
  return true;
}

}  // namespace hitless::exec
