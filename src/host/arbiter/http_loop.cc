#include "host/arbiter/http_loop.h"

#include <curl/curl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/assert.h"
#include "host/system/clock.h"

namespace hitless::host::arbiter {
namespace {

// More than can be under way. Busy connections count too, so under a lower limit stuck requests close the warm ones.
constexpr long kMaxConnections = 1024;
constexpr size_t kMaxResponse = 64 * kMiB;
constexpr Duration kLongestRequest = 30s;
constexpr long kKeepAliveAfterSeconds = 4;  // This finds a machine that has died with a request in hand.

long WholeMilliseconds(Duration duration) { return std::chrono::ceil<std::chrono::milliseconds>(duration).count(); }

}  // namespace

struct HttpLoop::Transfer {
  HttpRequest request;
  Done done;
  std::map<std::string, Instant>* opened_at = nullptr;
  CURL* handle = curl_easy_init();
  curl_slist* headers = nullptr;
  std::string received;
  std::array<char, CURL_ERROR_SIZE> error{};
  bool opened_socket = false;
  bool refused = false;
  Instant asked_at;

  ~Transfer() {
    curl_easy_cleanup(handle);
    curl_slist_free_all(headers);
  }

  static size_t OnBytes(char* bytes, size_t, size_t size, Transfer* self) {
    if (self->received.size() + size > kMaxResponse) return 0;
    self->received.append(bytes, size);
    return size;
  }

  static int OnNewSocket(Transfer* self, curl_socket_t socket, curlsocktype) {
    // However long a request may wait for a busy server, it does not wait long for a machine that is gone.
    const unsigned silence_ms = WholeMilliseconds(kGiveUpAfter);
    setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &silence_ms, sizeof silence_ms);
    self->opened_socket = true;
    self->refused = self->request.open_since.has_value();
    return self->refused ? CURL_SOCKOPT_ERROR : CURL_SOCKOPT_OK;
  }

  // Called last thing before the request is written, on a new connection or on one that another request has left.
  static int OnConnected(Transfer* self, char* remote, char* local, int remote_port, int local_port) {
    self->asked_at = Now();
    Instant& opened_at = (*self->opened_at)[fmt::format("{} {} {} {}", remote, remote_port, local, local_port)];
    if (self->opened_socket) opened_at = self->asked_at;
    self->refused = opened_at > self->request.open_since.value_or(opened_at);
    return self->refused ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
  }

  void Set(CURLoption option, auto value) { curl_easy_setopt(handle, option, value); }

  void Prepare(const Config& tls) {
    HITLESS_ASSERT(handle);
    headers = curl_slist_append(headers, "Expect:");  // no round trip to ask whether the body is welcome
    if (!request.authorization.empty()) {
      headers = curl_slist_append(headers, ("Authorization: " + request.authorization).c_str());
    }
    Set(CURLOPT_URL, request.url.c_str());
    Set(CURLOPT_POSTFIELDS, request.body.c_str());
    Set(CURLOPT_HTTPHEADER, headers);
    Set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});  // HTTP/2 would put a swap behind a lost segment
    Set(CURLOPT_PROXY, "");
    Set(CURLOPT_NOSIGNAL, 1L);
    Set(CURLOPT_QUICK_EXIT, 1L);  // a timeout does not wait for a name lookup that hangs
    Set(CURLOPT_TIMEOUT_MS, WholeMilliseconds(kLongestRequest));
    Set(CURLOPT_TCP_KEEPALIVE, 1L);
    Set(CURLOPT_TCP_KEEPIDLE, kKeepAliveAfterSeconds);
    Set(CURLOPT_TCP_KEEPINTVL, WholeMilliseconds(kGiveUpAfter) / 1000);
    Set(CURLOPT_ERRORBUFFER, error.data());
    Set(CURLOPT_WRITEFUNCTION, &OnBytes);
    Set(CURLOPT_WRITEDATA, this);
    Set(CURLOPT_SOCKOPTFUNCTION, &OnNewSocket);
    Set(CURLOPT_SOCKOPTDATA, this);
    Set(CURLOPT_PREREQFUNCTION, &OnConnected);
    Set(CURLOPT_PREREQDATA, this);
    if (!tls.ca_file.empty()) {
      Set(CURLOPT_CAINFO, tls.ca_file.c_str());
      Set(CURLOPT_CAPATH, nullptr);
    }
    if (!tls.certificate_file.empty()) Set(CURLOPT_SSLCERT, tls.certificate_file.c_str());
    if (!tls.private_key_file.empty()) Set(CURLOPT_SSLKEY, tls.private_key_file.c_str());
  }

  absl::StatusOr<HttpResponse> Result(CURLcode result) {
    if (refused) return absl::AbortedError("the connection closed");
    if (result != CURLE_OK) return absl::UnavailableError(error[0] ? error.data() : curl_easy_strerror(result));
    HttpResponse response{.body = std::move(received), .asked_at = asked_at};
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.code);
    return response;
  }
};

HttpLoop::HttpLoop(const Config& tls) : tls_(tls) {
  HITLESS_ASSERT(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  multi_ = curl_multi_init();
  HITLESS_ASSERT(multi_);
  curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxConnections);
  thread_ = std::thread([this] { Run(); });
}

HttpLoop::~HttpLoop() {
  stopping_ = true;
  curl_multi_wakeup(multi_);
  thread_.join();
  for (const auto& [handle, transfer] : transfers_) curl_multi_remove_handle(multi_, handle);
  transfers_.clear();
  curl_multi_cleanup(multi_);
}

void HttpLoop::After(Duration delay, std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.emplace(Now() + delay, std::move(task));
  curl_multi_wakeup(multi_);
}

void HttpLoop::Post(HttpRequest request, Done done) {
  auto transfer = std::make_unique<Transfer>();
  transfer->request = std::move(request);
  transfer->done = std::move(done);
  transfer->opened_at = &opened_at_;
  transfer->Prepare(tls_);
  HITLESS_ASSERT(curl_multi_add_handle(multi_, transfer->handle) == CURLM_OK);
  transfers_.emplace(transfer->handle, std::move(transfer));
}

void HttpLoop::Revoke(const std::string& authorization) {
  std::vector<void*> revoked;
  for (const auto& [handle, transfer] : transfers_) {
    if (transfer->request.authorization == authorization) revoked.push_back(handle);
  }
  for (void* handle : revoked) Finish(handle, absl::UnauthenticatedError("the token has been replaced"));
}

void HttpLoop::Run() {
  pthread_setname_np(pthread_self(), "arbiter");
  while (!stopping_) {
    const Instant next = RunDueTasks();
    int running = 0;
    curl_multi_perform(multi_, &running);
    if (FinishTransfers()) continue;
    curl_multi_poll(multi_, nullptr, 0, WholeMilliseconds(std::max<Duration>(next - Now(), 0s)), nullptr);
  }
}

Instant HttpLoop::RunDueTasks() {
  std::unique_lock lock(mutex_);
  while (!tasks_.empty() && tasks_.begin()->first <= Now()) {
    const auto task = tasks_.extract(tasks_.begin());
    lock.unlock();
    task.mapped()();
    lock.lock();
  }
  return tasks_.empty() ? Now() + 1min : tasks_.begin()->first;
}

bool HttpLoop::FinishTransfers() {
  bool any = false;
  for (int left = 0; const CURLMsg* message = curl_multi_info_read(multi_, &left); any = true) {
    Finish(message->easy_handle, transfers_.at(message->easy_handle)->Result(message->data.result));
  }
  return any;
}

void HttpLoop::Finish(void* handle, absl::StatusOr<HttpResponse> result) {
  const auto transfer = std::move(transfers_.extract(handle).mapped());
  curl_multi_remove_handle(multi_, handle);
  transfer->done(std::move(result));
}

}  // namespace hitless::host::arbiter
