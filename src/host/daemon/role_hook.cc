#include "host/daemon/role_hook.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/codec.h"
#include "host/log.h"
#include "host/system/clock.h"
#include "host/system/command.h"
#include "host/system/errors.h"
#include "host/system/output_relay.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

constexpr char kStopped[] = "stopped";
constexpr Duration kRoleHookTimeout = 10s;
// The next process cannot start until this one has ended, and a lone primary's peers wait meanwhile.
constexpr Duration kRoleHookTimeoutAtExit = 1s;

struct ToldRole {
  std::string role = kStopped;
  std::string pair;
  std::string node;

  static void Fields(auto& self, auto&& visit) { visit(self.role, self.pair, self.node); }
};

// From the gateway to the runner, which answers with the command's failure, if any, and a line feed. If anything
// arrives before that, the gateway is ending.
struct RoleNotice {
  std::vector<std::string> hook;
  std::string note_file;
  ToldRole present;
  std::string former;
  bool logs_json = false;

  static void Fields(auto& self, auto&& visit) {
    visit(self.hook, self.note_file, self.present, self.former, self.logs_json);
  }
};

bool HasDatagram(int socket, Duration within) {
  pollfd watched = {socket, POLLIN};
  return poll(&watched, 1, static_cast<int>(within / 1ms)) == 1;
}

// One datagram, or all of a small file. It is empty at the end.
Bytes ReadAtOnce(int descriptor) {
  Bytes bytes(256 * kKiB);
  bytes.resize(std::max<ssize_t>(TEMP_FAILURE_RETRY(read(descriptor, bytes.data(), bytes.size())), 0));
  return bytes;
}

template <typename T>
std::optional<T> DecodedWhole(ByteView bytes) {
  T value;
  Decoder decoder(bytes);
  decoder(value);
  return decoder.ok() ? std::optional(value) : std::nullopt;
}

class RoleHookRunner {
 public:
  void Serve() {
    for (Bytes bytes; !(bytes = ReadAtOnce(STDIN_FILENO)).empty();) {
      const std::optional<RoleNotice> notice = DecodedWhole<RoleNotice>(bytes);
      if (!notice) continue;
      const std::string answer = std::string(Heed(*notice).message()) + '\n';
      send(STDIN_FILENO, answer.data(), answer.size(), MSG_NOSIGNAL);
    }
    TellOfStop().IgnoreError();
  }

 private:
  absl::Status Heed(const RoleNotice& notice) {
    hook_ = notice.hook;
    if (!output_) {
      log_.emplace(notice.logs_json ? LogFormat::kJson : LogFormat::kText,
                   notice.present.pair + "/" + notice.present.node);
      output_.emplace(*log_, "hook_output");
    }
    if (!note_.valid()) {
      note_ = FileDescriptor(open(notice.note_file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
      flock(note_.get(), LOCK_EX);  // The former runner has it until its last command has ended.
      told_ = DecodedWhole<ToldRole>(ReadAtOnce(note_.get())).value_or(told_);
    }
    if (notice.present.role == kStopped) return TellOfStop();
    absl::Status status = notice.former == kStopped ? TellOfStop() : absl::OkStatus();
    Note(notice.present);
    status.Update(Tell(notice.present, notice.former));
    return status;
  }

  // A supervisor may end the command along with the rest of the service. So one that fails is left to the next runner,
  // unless it has had all its time.
  absl::Status TellOfStop() {
    const ToldRole last = std::exchange(told_, {});
    const Instant began = Now();
    absl::Status status = Tell({kStopped, last.pair, last.node}, last.role);
    if (last.role != kStopped && (status.ok() || Now() >= began + kRoleHookTimeoutAtExit)) Note({});
    return status;
  }

  absl::Status Tell(const ToldRole& present, const std::string& former) const {
    if (hook_.empty() || present.role == former) return absl::OkStatus();
    std::vector<std::string> command = hook_;
    command.insert(command.end(), {present.role, former, present.pair, present.node});
    return RunCommand(command, output_->descriptor(), [&present] {
      return present.role == kStopped || HasDatagram(STDIN_FILENO, 0s) ? kRoleHookTimeoutAtExit : kRoleHookTimeout;
    });
  }

  // Without the note the hook is still told of every role, and of a kill that the runner survives.
  void Note(const ToldRole& told) {
    told_ = told;
    Bytes bytes;
    Encoder{bytes}(told_);
    std::ignore = pwrite(note_.get(), bytes.data(), bytes.size(), 0);
  }

  std::optional<Log> log_;  // Its own, since it outlives the gateway.
  std::optional<OutputRelay> output_;
  std::vector<std::string> hook_;
  FileDescriptor note_;
  ToldRole told_;
};

}  // namespace

void RoleHook::BeRunner() {
  prctl(PR_SET_NAME, kRunnersName.data());
  const FileDescriptor ignored = CatchSignals({SIGTERM, SIGINT, SIGHUP});  // Those are meant for the gateway.
  RoleHookRunner().Serve();
}

RoleHook::RoleHook(EventLog& log)
    : log_(log), worker_("role-hook", [this](std::span<Bytes> notices) {
        for (const Bytes& notice : notices) {
          const absl::Status status = Run(notice);
          if (!status.ok()) log_.Write(Severity::kWarning, "role_hook_failed", std::string(status.message()));
        }
      }) {}

void RoleHook::Tell(const Config& config, std::string_view role) {
  const std::string former(std::exchange(role_, role));
  exiting_ = role == kStopped;
  is_in_use_ = is_in_use_ || !config.on_role_change.empty();
  if (!is_in_use_) return;
  Bytes notice;
  Encoder{notice}(RoleNotice{config.on_role_change, config.run_dir / "role-hook",
                             ToldRole{std::string(role), config.pair, config.self().name}, former,
                             config.log_format == LogFormat::kJson});
  worker_.Push(std::move(notice));
}

absl::Status RoleHook::Run(const Bytes& notice) {
  if (!runner_ || HasDatagram(runner_->socket.get(), 0s)) {  // Unasked, it tells only of its death.
    if (absl::Status started = StartRunner(); !started.ok()) return started;
  }
  const int socket = runner_->socket.get();
  if (send(socket, notice.data(), notice.size(), MSG_NOSIGNAL) < 0) return SystemError("reach the hook's runner");
  while (!exiting_ && !HasDatagram(socket, 50ms)) continue;
  if (exiting_) send(socket, "!", 1, MSG_NOSIGNAL);
  const Bytes answer = ReadAtOnce(socket);
  if (answer.empty()) return absl::UnavailableError("the hook's runner has died");
  return answer.size() == 1 ? absl::OkStatus() : absl::UnavailableError(std::string(answer.begin(), answer.end() - 1));
}

absl::Status RoleHook::StartRunner() {
  runner_.reset();
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return SystemError("open a socket");
  const FileDescriptor its_end(ends[1]);
  auto runner = std::make_unique<Runner>();
  runner->socket = FileDescriptor(ends[0]);
  absl::Status status =
      Spawn("/proc/self/exe", {std::string(kRunnersName)}, its_end.get(), STDERR_FILENO, runner->process);
  if (status.ok()) runner_ = std::move(runner);
  return status;
}

RoleHook::Runner::~Runner() {
  socket = FileDescriptor();
  if (process > 0) TEMP_FAILURE_RETRY(waitpid(process, nullptr, 0));
}

}  // namespace hitless::host
