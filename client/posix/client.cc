#include "hitless/client.h"

#include <signal.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <cstdlib>
#include <exception>
#include <mutex>
#include <random>
#include <thread>

#include "core/request_checks.h"
#include "posix/at_exit.h"
#include "posix/bell.h"
#include "posix/sockets.h"

namespace hitless::client {
namespace {

using SteadyClock = std::chrono::steady_clock;

// A request is written by its caller's thread, which saves a wake-up. Those that follow it within this time are left
// for the library's thread, which writes many at once.
constexpr Duration kBurst = 50us;

// A caller that has just received this many events is busy, and will be back soon. For a while the library's thread
// then only reads and decrypts, and Receive decodes. So each message, and the state that it touches, stays on one core.
constexpr size_t kBusyBatch = 48;
constexpr Duration kCallerDecodesFor = 5ms;

Instant Now() { return Instant(SteadyClock::now().time_since_epoch()); }

SteadyClock::time_point After(Duration timeout) {
  constexpr Duration kCentury = 100 * 365 * 24h;  // kForever would overflow
  return SteadyClock::now() + std::min(timeout, kCentury);
}

// A key file that `hitless init` has written begins with a line that names its pair.
Options WithItsPair(Options options) {
  if (options.pair.empty()) options.pair = PairOfKeyFile(options.key_file);
  if (const char* const named = secure_getenv("HITLESS_PAIR"); named != nullptr && options.pair.empty())
    options.pair = named;
  return options;
}

class SystemRandom : public Random {
 public:
  uint64_t Next() override { return std::uniform_int_distribution<uint64_t>()(device_); }

 private:
  std::random_device device_;
};

// The core under a lock, with a thread to read for it and to keep its timers.
class ThreadedClient : public Client {
 public:
  ThreadedClient(const Options& options, std::unique_ptr<Sockets> sockets, Descriptor bell)
      : pair_(options.pair), sockets_(std::move(sockets)), core_(options, *sockets_, random_), bell_(std::move(bell)) {
    // Signals are the application's business.
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    thread_ = std::thread([this] { Run(); });
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  ~ThreadedClient() override {
    std::unique_lock lock(mutex_);
    stopping_ = true;
    sockets_->Wake();
    core_.OnClosing(/*is_failing=*/std::uncaught_exceptions() > 0);
    Flush(lock);
    thread_.join();
  }

  // A large table takes long to compact and to free. Under the lock, that would hold up the signs of life.
  bool Receive(std::vector<Event>& events, Duration timeout, size_t limit) override {
    const auto for_each_table = [&](auto&& act) {
      for (size_t index = 0; has_table_ && index < events.size(); ++index) {
        if (auto* const resumed = std::get_if<Resumed>(&events[index].what)) act(resumed->table);
      }
    };
    for_each_table([](Entries& table) { table = {}; });
    const bool has_any = ReceiveFromCore(events, timeout, limit);
    for_each_table([](Entries& table) { table.Compact(); });
    return has_any;
  }

  bool ReceiveFromCore(std::vector<Event>& events, Duration timeout, size_t limit) {
    const auto deadline = After(timeout);
    std::unique_lock lock(mutex_);
    core_.Recycle(events);
    for (events.clear();;) {
      const bool decodes = left_to_caller_;
      if (decodes) Decode();
      core_.WatchSilence(Now());
      core_.Receive(events, std::max<size_t>(limit, 1));
      ownership_ = core_.ownership();
      if (core_.has_table()) has_table_ = true;
      if (events.size() >= kBusyBatch) caller_decodes_until_ = Now() + kCallerDecodesFor;
      if (decodes && core_.readable()) readable_.notify_one();
      Flush(lock);
      if (decodes) progress_.notify_all();
      if (!events.empty() || timeout <= 0s) return !events.empty();
      lock.lock();
      ++receivers_waiting_;
      const bool ready = readable_.wait_until(lock, deadline, [&] { return core_.readable() || left_to_caller_; });
      --receivers_waiting_;
      if (!ready) return false;
    }
  }

  int descriptor() const override {
    const int descriptor = bell_.Share();
    if (!bell_shared_.exchange(true)) sockets_->Wake();
    return descriptor;
  }

  Result Send(const Outgoing& message, Duration timeout) override { return SendWithin(ownership(), message, timeout); }
  Result Commit(std::span<const Outgoing> sends, std::optional<ByteView> checkpoint, Duration timeout,
                const Entries& changes) override {
    return CommitWithin(ownership(), sends, checkpoint, timeout, changes);
  }
  Result CommitProgress(std::span<const Progress> progress, std::span<const Outgoing> sends,
                        std::optional<ByteView> checkpoint, Duration timeout, const Entries& changes) override {
    return CommitProgressWithin(ownership(), progress, sends, checkpoint, timeout, changes);
  }
  OwnershipNumber ownership() override { return ownership_; }
  Result SendWithin(OwnershipNumber ownership, const Outgoing& message, Duration timeout) override {
    return Request(ownership, timeout, [&] { return core_.Send(message); });
  }
  Result CommitWithin(OwnershipNumber ownership, std::span<const Outgoing> sends, std::optional<ByteView> checkpoint,
                      Duration timeout, const Entries& changes) override {
    return Request(ownership, timeout, [&] { return core_.Commit(sends, checkpoint, changes.packed()); });
  }
  Result CommitProgressWithin(OwnershipNumber ownership, std::span<const Progress> progress,
                              std::span<const Outgoing> sends, std::optional<ByteView> checkpoint, Duration timeout,
                              const Entries& changes) override {
    return Request(ownership, timeout,
                   [&] { return core_.CommitProgress(progress, sends, checkpoint, changes.packed()); });
  }
  bool HasRoom(Association association) override {
    const std::lock_guard lock(mutex_);
    return core_.HasRoom(association);
  }
  size_t SendBufferOf(Association association) override {
    const std::lock_guard lock(mutex_);
    return core_.SendBufferOf(association);
  }
  size_t SendQueueOf(Association association) override {
    const std::lock_guard lock(mutex_);
    return core_.SendQueueOf(association);
  }
  std::string pair() const override { return pair_; }
  std::optional<PrimaryClock> ReadPrimaryClock() override {
    const std::lock_guard lock(mutex_);
    return core_.ReadPrimaryClock(Now());
  }
  void OpenReserve() override {
    const std::lock_guard lock(mutex_);
    core_.SetReserve(true);
  }
  void CloseReserve() override {
    const std::lock_guard lock(mutex_);
    core_.SetReserve(false);
  }
  Result Shutdown(Association association) override {
    return Request(ownership(), 0s, [&] { return core_.Close(association, /*abort=*/false); });
  }
  Result Abort(Association association) override {
    return Request(ownership(), 0s, [&] { return core_.Close(association, /*abort=*/true); });
  }
  uint64_t SetAside(std::span<const uint8_t> change) override {
    std::unique_lock lock(mutex_);
    const uint64_t number = core_.SetAside(change);
    Flush(lock);
    return number;
  }
  Status SetAsideOutcome(uint64_t number) override {
    const std::lock_guard lock(mutex_);
    return core_.SetAsideOutcome(number);
  }
  Status Inspect(Association association, Figures& figures, Duration timeout) override {
    std::unique_lock lock(mutex_);
    Status status = core_.Inspect(association, figures);
    if (status != Status::kTimedOut) return status;
    Flush(lock);
    lock.lock();
    AwaitProgress(lock, timeout, [&] { return (status = core_.Inspect(association, figures)) != Status::kTimedOut; });
    return status;
  }
  Result Listen(uint16_t port, uint64_t context, const Tuning& tuning) override {
    return Place(ToOrder(sctp::Order::Kind::kListen, context, port, {}, tuning));
  }
  Result StopListening(uint16_t port) override { return Place(ToOrder(sctp::Order::Kind::kStopListening, 0, port)); }
  Result Connect(const Peer& peer, uint64_t context, uint16_t local_port, const Tuning& tuning) override {
    if (Result check = CheckAddresses(peer); !check) return check;
    return Place(ToOrder(sctp::Order::Kind::kConnect, context, local_port, peer, tuning));
  }
  Result HoldDial(const std::string& address, uint16_t port, bool held, uint64_t context) override {
    using enum sctp::Order::Kind;
    if (Result check = CheckAddresses({{address}}); !check) return check;
    return Place(ToOrder(held ? kHoldDial : kReleaseDial, context, 0, {{address}, port}));
  }

  Status AwaitAcceptance(Ticket ticket, Duration timeout) override {
    std::unique_lock lock(mutex_);
    if (timeout > 0s) {
      if (core_.Acceptance(ticket) == Status::kTimedOut) core_.Hurry();
      Flush(lock);
      lock.lock();
      AwaitProgress(lock, timeout, [&] { return core_.Acceptance(ticket) != Status::kTimedOut; });
    }
    return core_.Acceptance(ticket);
  }

  void Hurry() override {
    const std::lock_guard lock(mutex_);
    core_.Hurry();
  }

  Result Mark(Duration timeout) override {
    return Request(ownership(), timeout, [&] { return core_.Mark(); });
  }

  Status Finish(Duration timeout) override {
    const auto deadline = After(timeout);
    const Result last = Mark(timeout);
    const Status status = last ? AwaitAcceptance(last.ticket, deadline - SteadyClock::now()) : last.status;
    std::unique_lock lock(mutex_);
    AwaitProgress(lock, deadline - SteadyClock::now(), [&] { return core_.are_parked_copies_settled(); });
    core_.OnFinished();
    Flush(lock);
    return status;
  }

  Status ReadSpool(std::vector<Event>& events, Duration timeout, size_t limit) override {
    events.clear();
    return Await(timeout, [&] {
      core_.WatchSilence(Now());
      return core_.ReadSpool(events, std::max<size_t>(limit, 1));
    });
  }

  Status ReleaseSpool(Duration timeout) override {
    const Status status = Await(0s, [&] { return core_.ReleaseSpool(); });
    return status == Status::kOk ? Await(timeout, [&] { return core_.SpoolRelease(); }) : status;
  }

 private:
  // Repeats `attempt` for as long as it gives kTimedOut, and writes whatever it asks for.
  Status Await(Duration timeout, auto&& attempt) {
    std::unique_lock lock(mutex_);
    Status status = Status::kTimedOut;
    AwaitProgress(lock, timeout, [&] {
      status = attempt();
      if (core_.has_spool_work()) sockets_->Wake();
      return status != Status::kTimedOut;
    });
    SetBell();
    return status;
  }

  // A caller that waits here does not decode.
  void AwaitProgress(std::unique_lock<std::mutex>& lock, Duration timeout, auto&& done) {
    if (timeout > 0s && caller_decodes_until_.exchange(kLongAgo) > Now()) sockets_->Wake();
    progress_.wait_until(lock, After(timeout), done);
  }

  Result Place(const sctp::Order& order) {
    return Request(ownership(), 0s, [&] { return core_.Order(order); });
  }

  Result Request(OwnershipNumber ownership, Duration timeout, auto&& request) {
    const auto attempt = [&] { return core_.Within(ownership, request); };
    std::unique_lock lock(mutex_);
    Result result = attempt();
    if (result.status == Status::kQueueFull && timeout > 0s) {
      AwaitProgress(lock, timeout, [&] { return (result = attempt()).status != Status::kQueueFull; });
    }
    if (!result) return result;
    if (const Instant now = Now(); now - last_request_.exchange(now) < kBurst) {
      sockets_->Wake();
    } else {
      Flush(lock);
      last_request_ = Now();
    }
    return result;
  }

  // Gives up the lock before it writes.
  void Flush(std::unique_lock<std::mutex>& lock) {
    if (FlushCore() < wakes_at_) sockets_->Wake();
    const Sockets::Streams streams = sockets_->streams();
    lock.unlock();
    Sockets::Push(streams);
  }

  // The library's thread tells the gateway.
  void OnExit() {
    exit_ = Exit::kBegun;
    sockets_->Wake();
    for (const auto deadline = After(200ms); exit_ != Exit::kTold && SteadyClock::now() < deadline;)
      std::this_thread::sleep_for(100us);
  }

  void Decode() {
    left_to_caller_ = false;
    sockets_->Serve(Now(), core_);
  }

  Instant FlushCore() {
    const Instant deadline = core_.Flush(Now());
    SetBell();
    return deadline;
  }

  void SetBell() {
    bell_.RingIf([&] { return core_.readable() || core_.spool_readable() || left_to_caller_; });
  }

  void Run() {
    pthread_setname_np(pthread_self(), "hitless-client");
    for (std::unique_lock lock(mutex_); !stopping_; lock.lock()) {
      Decode();
      const bool exits = exit_ == Exit::kBegun;
      if (exits) core_.OnClosing();
      const Instant deadline = wakes_at_ = FlushCore();
      const bool readable = core_.readable();
      const Sockets::Streams streams = sockets_->streams();
      lock.unlock();
      if (readable) readable_.notify_one();
      progress_.notify_all();
      Sockets::Push(streams);
      if (exits) exit_ = Exit::kTold;
      ReadUntilNeeded(streams, deadline);
    }
  }

  // For as long as a busy caller decodes, it keeps the core's timers too.
  void ReadUntilNeeded(const Sockets::Streams& streams, Instant deadline) {
    for (;;) {
      const Sockets::Found found = sockets_->Wait(streams, deadline - Now());
      deadline = caller_decodes_until_;
      if (found.woken || deadline <= Now()) return;
      if (found.news) LeaveToCaller();
    }
  }

  void LeaveToCaller() {
    left_to_caller_ = true;
    bell_.RingIf([] { return true; });
    if (receivers_waiting_ == 0) return;
    const std::lock_guard lock(mutex_);  // or one might be between its test and its sleep
    readable_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable readable_;
  std::condition_variable progress_;
  SystemRandom random_;
  const std::string pair_;
  std::unique_ptr<Sockets> sockets_;
  Core core_;
  Instant wakes_at_ = kLongAgo;  // the thread's
  std::atomic<Instant> last_request_ = kLongAgo;
  std::atomic<Instant> caller_decodes_until_ = kLongAgo;
  std::atomic<bool> left_to_caller_ = false;  // bytes have been read, and not decoded
  std::atomic<int> receivers_waiting_ = 0;
  std::atomic<OwnershipNumber> ownership_ = 0;
  std::atomic<bool> has_table_ = false;
  mutable Bell bell_;
  mutable std::atomic<bool> bell_shared_ = false;
  bool stopping_ = false;
  enum class Exit : uint8_t { kNo, kBegun, kTold };
  std::atomic<Exit> exit_ = Exit::kNo;
  std::thread thread_;
  AtExit at_exit_{[this] { OnExit(); }};
};

}  // namespace

std::unique_ptr<Client> Client::Open(const Options& options, std::string& error) {
  const auto fail = [&](const char* reason) {
    error = reason;
    return nullptr;
  };
  if (options.application.empty() || options.application.size() > mailbox::kMaxApplicationName) {
    return fail("the application needs a name of 1 to 255 bytes");
  }
  if (options.endpoints.empty()) return fail("at least one endpoint is needed");
  if (options.silence_timeout < 2 * frame::kRoleInterval) return fail("the silence timeout must be at least 100 ms");
  std::unique_ptr<Sockets> sockets = Sockets::Open(options, error);
  if (!sockets) return nullptr;
  const Options named = WithItsPair(options);
  if (named.pair.empty()) {
    return fail(
        "the application must name its pair: give the option `pair`, begin the key file with the line `pair NAME`, or "
        "set HITLESS_PAIR");
  }
  Descriptor bell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell) return fail("there are too many open files");
  return std::make_unique<ThreadedClient>(named, std::move(sockets), std::move(bell));
}

const char* Describe(Status status) {
  switch (status) {
    case Status::kOk:
      return "done";
    case Status::kQueueFull:
      return "the send queue is full";
    case Status::kNoAssociation:
      return "the association has ended or is shutting down";
    case Status::kInvalid:
      return "the request is invalid";
    case Status::kNotOwner:
      return "this instance does not own the mailbox, or that association";
    case Status::kStateLost:
      return "the gateway lost its state first";
    case Status::kTimedOut:
      return "timed out";
    case Status::kNoSpool:
      return "no spool is open";
    case Status::kEndOfSpool:
      return "the spool has been read to its end";
    case Status::kSpoolDamaged:
      return "the spool has been read to its end, but some of it is damaged";
    case Status::kTableFull:
      return "the table is full; delete entries, or raise table_memory";
  }
  return "unknown status";
}

}  // namespace hitless::client
