#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "host/arbiter/embedded_protocol.h"
#include "host/system/errors.h"
#include "host/system/poller.h"
#include "host/system/secure_random.h"

namespace hitless::host::arbiter {
namespace {

constexpr Duration kFirstResend = 10ms;
constexpr Duration kSlowestResend = 80ms;

class EmbeddedClient : public Store {
 public:
  EmbeddedClient(Config config, SocketAddress server, FileDescriptor socket)
      : config_(std::move(config)), server_(server), socket_(std::move(socket)) {}

  void Read(Done done) override { Ask({}, std::move(done)); }
  void CompareAndSwap(Swap swap, Done done) override { Ask({.swap = std::move(swap)}, std::move(done)); }

  void AskForBackup(const BackupRequest& request, BackupDone done) override {
    Send({.backup = request}, [done = std::move(done)](absl::StatusOr<Answer> answer) {
      if (answer.ok() && answer->backup) return done(*std::move(answer->backup));
      done(answer.ok() ? absl::UnimplementedError("the arbiter is too old to keep it") : answer.status());
    });
  }

  absl::StatusOr<std::vector<std::string>> History() override {
    std::vector<std::string> entries;
    for (uint32_t slot = 0; slot < kEpochsKept; ++slot) {
      const auto entry = Await<Stored>([&](Done done) { Ask({.history_slot = slot}, std::move(done)); });
      if (!entry.ok()) return entry.status();
      if (!entry->record.empty()) entries.push_back(entry->record);
    }
    return entries;
  }

 private:
  using Answered = std::function<void(absl::StatusOr<Answer>)>;

  struct Waiting {
    Question question;
    Answered done;
    Instant give_up_at;
    Instant send_at = kLongAgo;
    Duration backoff = kFirstResend;
  };

  void Ask(Question question, Done done) {
    Send(std::move(question), [done = std::move(done)](absl::StatusOr<Answer> answer) {
      answer.ok() ? done(std::move(answer->stored)) : done(answer.status());
    });
  }

  void Send(Question question, Answered done) {
    question.nonce = RandomNumber();
    question.pair = config_.pair;
    Waiting waiting{question, std::move(done), Now() + kGiveUpAfter};
    const std::lock_guard lock(mutex_);
    SendIfDue(waiting, Now());
    waiting_.emplace(question.nonce, std::move(waiting));
    poller_.Wake();
  }

  void SendIfDue(Waiting& waiting, Instant now) {
    if (now < waiting.send_at) return;
    for (const Bytes& key : config_.keys) {
      const Bytes datagram = Seal(waiting.question, key);
      sendto(socket_.get(), datagram.data(), datagram.size(), 0, server_.raw(), server_.size());
    }
    waiting.send_at = now + waiting.backoff;
    waiting.backoff = std::min(2 * waiting.backoff, kSlowestResend);
  }

  void Finish(uint64_t nonce, absl::StatusOr<Answer> result) {
    std::unique_lock lock(mutex_);
    auto waiting = waiting_.extract(nonce);
    lock.unlock();
    if (waiting) waiting.mapped().done(std::move(result));
  }

  void ReceiveOne() {
    std::array<uint8_t, kMaxDatagram> buffer;
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return;
    const ByteView datagram(buffer.data(), size);
    const auto signed_it = [&](const Bytes& key) { return IsSignedWith(datagram, key); };
    if (std::none_of(config_.keys.begin(), config_.keys.end(), signed_it)) return;
    if (const auto answer = Peek<Answer>(datagram)) Finish(answer->nonce, *answer);
  }

  Instant Step(Instant now) {
    ReceiveOne();
    Instant next = kNever;
    std::vector<uint64_t> overdue;
    std::unique_lock lock(mutex_);
    for (auto& [nonce, waiting] : waiting_) {
      if (now >= waiting.give_up_at) overdue.push_back(nonce);
      SendIfDue(waiting, now);
      next = std::min({next, waiting.send_at, waiting.give_up_at});
    }
    lock.unlock();
    for (const uint64_t nonce : overdue) {
      Finish(nonce, absl::UnavailableError(fmt::format(
                        "no answer from {} (UDP): is `hitless arbiter` running there, with this pair's key?",
                        config_.endpoints.front())));
    }
    return next;
  }

  const Config config_;
  SocketAddress server_;
  const FileDescriptor socket_;
  std::mutex mutex_;
  std::map<uint64_t, Waiting> waiting_;  // by nonce
  Poller poller_{"arbiter", {socket_.get()}, [this](Instant now) { return Step(now); }};
};

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> ConnectToEmbedded(const Config& config) {
  if (config.endpoints.size() != 1) return absl::InvalidArgumentError("the embedded arbiter has exactly one endpoint");
  const auto server = Resolve(config.endpoints.front());
  if (!server.ok()) return server.status();
  FileDescriptor socket(::socket(server->family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.valid()) return SystemError("open a socket to the arbiter");
  return std::make_unique<EmbeddedClient>(config, *server, std::move(socket));
}

}  // namespace hitless::host::arbiter
