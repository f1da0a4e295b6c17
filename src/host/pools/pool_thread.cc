#include "host/pools/pool_thread.h"

#include <future>

#include "host/system/clock.h"
#include "host/system/socket.h"

namespace hitless::host {

absl::StatusOr<std::unique_ptr<PoolThread>> PoolThread::Start(const Config& config, const proxy::PoolSettings& pool,
                                                              EventLog& log) {
  client::Options options{.application = pool.name,
                          .endpoints = {absolute(config.application_socket()).string()},
                          .key_file = config.key_file,
                          .pair = config.pair};
  if (!config.node.pair.single)
    options.endpoints.push_back(SocketAddress(config.mate().management, config.ports.application).ToString());
  std::string error;
  std::unique_ptr<client::Sockets> sockets = client::Sockets::Open(options, error);
  if (!sockets) return absl::FailedPreconditionError(fmt::format("the pool {} cannot start: {}", pool.name, error));
  return std::unique_ptr<PoolThread>(new PoolThread(pool, options, std::move(sockets), log));
}

PoolThread::PoolThread(const proxy::PoolSettings& pool, const client::Options& options,
                       std::unique_ptr<client::Sockets> sockets, EventLog& log)
    : sockets_(std::move(sockets)),
      instance_(pool, options, *sockets_, random_, log),
      report_{pool.name},
      thread_([this] { Run(); }) {}

PoolThread::~PoolThread() {
  is_stopping_ = true;
  sockets_->Wake();
  thread_.join();
}

void PoolThread::SetBesidePrimary(bool is_beside_primary) {
  is_beside_primary_ = is_beside_primary;
  sockets_->Wake();
}

void PoolThread::Post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  sockets_->Wake();
}

void PoolThread::Reconfigure(const proxy::PoolSettings& pool) {
  Post([this, pool] { instance_.Reconfigure(pool); });
}

std::optional<std::string> PoolThread::Execute(const proxy::Command& command) {
  constexpr Duration kTimeout = 3s;
  const auto answer = std::make_shared<std::promise<std::optional<std::string>>>();
  auto objection = answer->get_future();
  Post([this, command, answer] {
    instance_.Execute(command, [this, answer](std::optional<std::string> result) {
      Publish();
      answer->set_value(std::move(result));
    });
  });
  if (objection.wait_for(kTimeout) == std::future_status::ready) return objection.get();
  return "the pair has not confirmed the command yet, so it may or may not take effect";
}

PoolReport PoolThread::report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

void PoolThread::Publish() {
  std::optional<proxy::Status> status = instance_.status();
  const std::lock_guard lock(mutex_);
  report_.status.swap(status);
  report_.counters = instance_.counters();
}

void PoolThread::Run() {
  constexpr Duration kPublishEvery = 100ms;
  pthread_setname_np(pthread_self(), "proxy");
  std::vector<std::function<void()>> tasks;
  for (Instant published_at = kLongAgo; !is_stopping_; tasks.clear()) {
    {
      const std::lock_guard lock(mutex_);
      tasks.swap(tasks_);
    }
    for (const auto& task : tasks) task();
    sockets_->Serve(Now(), instance_.core());
    const Instant now = Now();
    const Instant due = instance_.Turn(now, time(nullptr), is_beside_primary_, format_);
    const client::Sockets::Streams streams = sockets_->streams();
    client::Sockets::Push(streams);
    if (now >= published_at + kPublishEvery) {
      Publish();
      published_at = now;
    }
    sockets_->Wait(streams, std::min(due, now + kPublishEvery) - Now());
  }
}

}  // namespace hitless::host
