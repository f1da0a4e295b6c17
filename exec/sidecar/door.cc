#include "sidecar/door.h"

#include <fcntl.h>
#include <sys/un.h>

#include <random>

#include "host/system/impatience.h"

namespace hitless::exec {
namespace {

constexpr size_t kMostSilent = 4096;
constexpr size_t kMostSilentStrangers = 64;

std::string RandomText() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

Descriptor Spare() { return Descriptor(open("/dev/null", O_RDONLY | O_CLOEXEC)); }

ucred WhoIs(const Descriptor& connection) {
  ucred caller{.uid = static_cast<uid_t>(-1)};
  socklen_t size = sizeof caller;
  getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &caller, &size);
  return caller;
}

uid_t UserOf(const Descriptor& connection) { return WhoIs(connection).uid; }

Descriptor Accept(int listener) { return Descriptor(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)); }

void CloseWithoutWaiting(Descriptor connection) {
  const host::Impatience impatience;
  connection = Descriptor();
}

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
  poller_.Watch(listener_.get(), Poller::Source::kDoor, listener_.get());
  OpenPrivately();
}

// Without a folder to begin in, the abstract address must do.
void Door::OpenPrivately() {
  for (std::string folder : {"/dev/shm/hitless-XXXXXX", "/tmp/hitless-XXXXXX"}) {
    if (private_name_ || !mkdtemp(folder.data())) continue;
    sockaddr_un address{.sun_family = AF_UNIX};
    (folder + "/door").copy(address.sun_path, sizeof address.sun_path - 1);
    private_listener_ = Descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (bind(private_listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 &&
        listen(private_listener_.get(), SOMAXCONN) == 0) {
      private_name_ = Descriptor(open(address.sun_path, O_PATH | O_CLOEXEC));
      poller_.Watch(private_listener_.get(), Poller::Source::kDoor, private_listener_.get());
    }
    unlink(address.sun_path);
    rmdir(folder.c_str());
  }
}

std::map<std::string, std::string> Door::environment() const {
  return {{kAddressVariable, address_},
          {kTokenVariable, token_},
          {kPathVariable, private_name_ ? fmt::format("/proc/{}/fd/{}", getpid(), private_name_.get()) : ""}};
}

Door::~Door() {
  CloseWithoutWaiting(std::move(listener_));
  for (auto& [number, silent] : silent_) CloseWithoutWaiting(std::move(silent.connection));
}

bool Door::OnKnock(int listener) {
  errno = 0;
  Descriptor connection = Accept(listener);
  if (!connection && errno == EMFILE) {
    spare_ = Descriptor();
    Descriptor unlucky = Accept(listener);
    users_.contains(UserOf(unlucky)) ? Caller(std::move(unlucky)).Finish(ENFILE)
                                     : CloseWithoutWaiting(std::move(unlucky));
    spare_ = Spare();
  }
  if (!connection) return false;
  const pid_t process = WhoIs(connection).pid;
  Admit(std::move(connection), process);
  return true;
}

// Strangers can knock without end at the abstract address, so that is left to the poller.
void Door::HearAll() {
  for (int left = SOMAXCONN; left > 0 && private_name_ && OnKnock(private_listener_.get());) --left;
}

void Door::Admit(Descriptor connection, pid_t process) {
  if (Hear(connection, process)) return;
  const int number = connection.get();
  const uid_t user = UserOf(connection);
  poller_.Watch(number, Poller::Source::kCaller, number);
  silent_.emplace(number, Silent{std::move(connection), user, process, ++arrivals_});
  if (!users_.contains(user) || silent_.size() > kMostSilent) MakeRoom();
}

// The oldest goes of the user who has the most. A program that has just changed its user is a stranger for one call.
void Door::MakeRoom() {
  const bool is_full = silent_.size() > kMostSilent;
  std::map<uid_t, size_t> counts;
  size_t rivals = 0;
  for (const auto& [number, silent] : silent_) {
    if (is_full || !users_.contains(silent.user)) ++counts[silent.user], ++rivals;
  }
  if (rivals <= kMostSilentStrangers) return;
  const auto rank = [&](const auto& entry) { return std::pair(counts[entry.second.user], ~entry.second.number); };
  auto evicted = silent_.extract(std::ranges::max_element(silent_, {}, rank));
  poller_.Forget(evicted.key());
  CloseWithoutWaiting(std::move(evicted.mapped().connection));
}

void Door::OnRequest(int connection) {
  auto waiting = silent_.extract(connection);
  if (!waiting) return;
  poller_.Forget(connection);
  if (!Hear(waiting.mapped().connection, waiting.mapped().process))
    CloseWithoutWaiting(std::move(waiting.mapped().connection));
}

// Returns false if the request has not come yet.
bool Door::Hear(Descriptor& connection, pid_t process) {
  static std::array<uint8_t, kMaxArgument> argument;
  Request request;
  // Nothing that a stranger encloses may become ours.
  const ssize_t seen = recv(connection.get(), &request, sizeof request, MSG_DONTWAIT | MSG_PEEK);
  if (seen < 0 && errno == EAGAIN) return false;
  if (seen < static_cast<ssize_t>(sizeof request) || !std::ranges::equal(request.token, token_)) {
    CloseWithoutWaiting(std::move(connection));
    return true;
  }
  users_.insert(UserOf(connection));
  iovec pieces[] = {{&request, sizeof request}, {argument.data(), argument.size()}};
  msghdr message{.msg_iov = pieces, .msg_iovlen = 2};
  Enclosure enclosure;
  enclosure.Expect(message);
  const ssize_t size = recvmsg(connection.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0) return true;
  Descriptor programs_end(Enclosure::Of(message)), enclosed(Enclosure::Of(message, 1));
  if (request.version != kChannelVersion) {
    Log("The preloaded library is of another version. Restart the program, to finish the upgrade.");
    return true;
  }
  handler_({request,
            {argument.begin(), argument.begin() + (size - sizeof request)},
            std::move(programs_end),
            std::move(enclosed),
            Caller(std::move(connection)),
            process});
  return true;
}

}  // namespace hitless::exec
