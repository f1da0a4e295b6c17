#pragma once

#include <mutex>
#include <thread>

#include "host/config/config.h"
#include "host/system/secure_random.h"
#include "posix/sockets.h"
#include "proxy/instance.h"

namespace hitless::host {

struct PoolReport {
  std::string name;
  std::optional<proxy::Status> status;  // only on the primary
  proxy::Counters counters;
};

// Runs one pool's proxy. It reaches its own gateway by the Unix socket, and the mate with the pair's key, as any
// application might.
class PoolThread {
 public:
  static absl::StatusOr<std::unique_ptr<PoolThread>> Start(const Config& config, const proxy::PoolSettings& pool,
                                                           EventLog& log);
  ~PoolThread();

  // These are for any thread.
  void SetBesidePrimary(bool is_beside_primary);
  void SetFormat(FormatLevel format) { format_ = format; }
  void Reconfigure(const proxy::PoolSettings& pool);
  std::optional<std::string> Execute(const proxy::Command& command);  // It waits, and returns the objection.
  PoolReport report() const;                                          // It may be a tenth of a second old.

 private:
  PoolThread(const proxy::PoolSettings& pool, const client::Options& options, std::unique_ptr<client::Sockets> sockets,
             EventLog& log);
  void Post(std::function<void()> task);
  void Run();
  void Publish();

  std::unique_ptr<client::Sockets> sockets_;
  SecureRandom random_;
  proxy::Instance instance_;
  std::atomic<FormatLevel> format_ = kOldestFormat;
  std::atomic<bool> is_beside_primary_ = false;
  std::atomic<bool> is_stopping_ = false;
  mutable std::mutex mutex_;  // for the next two
  std::vector<std::function<void()>> tasks_;
  PoolReport report_;
  std::thread thread_;
};

}  // namespace hitless::host
