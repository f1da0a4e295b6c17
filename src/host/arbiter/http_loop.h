#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/time.h"
#include "host/arbiter/arbiter.h"

namespace hitless::host::arbiter {

struct HttpRequest {
  std::string url;
  std::string body;
  std::string authorization;
  // Fails with kAborted, sending nothing, rather than use a connection that was not yet open at this time.
  std::optional<Instant> open_since;
};

struct HttpResponse {
  long code = 0;
  std::string body;
  Instant asked_at;  // when the request left, on a connection that was open
};

// A thread that runs timers and any number of POSTs at once. Each has a connection to itself while it runs, and
// leaves it open for the next.
//
// A request that is given up takes its connection along, so the next one costs the server a TLS handshake, and a fleet
// that does so keeps a slow server slow for ever. So a request waits long, unless the server's machine is gone.
class HttpLoop {
 public:
  using Done = std::function<void(absl::StatusOr<HttpResponse>)>;

  explicit HttpLoop(const Config& tls);
  ~HttpLoop();  // drops whatever is unfinished

  void After(Duration delay, std::function<void()> task);  // from any thread
  void Post(HttpRequest request, Done done);               // only from a task or a callback
  void Revoke(const std::string& authorization);           // Likewise. Its requests end with kUnauthenticated.

 private:
  struct Transfer;

  void Run();
  Instant RunDueTasks();
  bool FinishTransfers();
  void Finish(void* handle, absl::StatusOr<HttpResponse> result);

  const Config tls_;
  void* multi_;
  std::map<void*, std::unique_ptr<Transfer>> transfers_;
  std::map<std::string, Instant> opened_at_;  // by a connection's two ends, so the ephemeral ports bound it
  std::mutex mutex_;
  std::multimap<Instant, std::function<void()>> tasks_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace hitless::host::arbiter
