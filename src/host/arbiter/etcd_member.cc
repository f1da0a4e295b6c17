#include "host/arbiter/etcd_member.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "host/system/clock.h"

namespace hitless::host::arbiter {
namespace {

using Json = nlohmann::json;

constexpr char kTransactPath[] = "/v3/kv/txn";
// Longer than an election, after which a whole fleet logging in at once would swamp etcd.
constexpr Duration kDoubtTokenAfter = 4s;

absl::StatusOr<Json> Interpret(const absl::StatusOr<HttpResponse>& response) {
  if (!response.ok()) return response.status();
  Json json = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->code == 200 && NumberAt(json, "/header/cluster_id") != 0) return json;

  std::string why = TextAt(json, "/message");
  if (why.empty()) why = fmt::format("HTTP {}: {:.200}", response->code, response->body);
  if (response->code == 404) why += "; it takes etcd 3.4 or later, with `enable-grpc-gateway: true`";
  // A signed token goes stale when any user or role changes. etcd reports that, and a missing one, as a bad argument.
  if (response->code == 401 || absl::StrContains(why, " is old") || absl::EndsWith(why, "user name is empty")) {
    return absl::UnauthenticatedError(why);
  }
  return response->code == 403 ? absl::PermissionDeniedError(why) : absl::UnavailableError(why);
}

}  // namespace

std::string TextAt(const Json& object, const char* path) {
  const Json::json_pointer pointer(path);
  return object.contains(pointer) && object[pointer].is_string() ? object[pointer].get<std::string>() : "";
}

uint64_t NumberAt(const Json& object, const char* path) {
  uint64_t number = 0;
  return absl::SimpleAtoi(TextAt(object, path), &number) ? number : 0;
}

void EtcdMember::Transact(std::string transaction, Done done) {
  PostLoggedIn({url_ + kTransactPath, transaction}, [this, transaction, done](absl::StatusOr<Json> result) {
    // An election fails the reads that were waiting for it, at the very moment when they could be answered.
    absl::EndsWith(result.status().message(), "leader changed") ? Transact(transaction, done) : done(std::move(result));
  });
}

void EtcdMember::Poll(std::string read, Done done) {
  if (std::exchange(polling_, true)) return done(Silence());
  Transact(read, [this, read, done = std::move(done)](absl::StatusOr<Json> result) {
    polling_ = false;
    auto later = std::exchange(awaiting_next_poll_, {});
    if (awaiting_poll_) std::exchange(awaiting_poll_, nullptr)(result.status());
    if (!later.empty()) {
      const Done answer_all = [later = std::move(later)](const absl::StatusOr<Json>& next) {
        for (const Done& each : later) each(next);
      };
      polling_ ? PollNext(answer_all) : Poll(read, answer_all);
    }
    done(std::move(result));
  });
}

// Only the latest caller waits, so that an election does not end in a burst of swaps that say the same.
void EtcdMember::AwaitPoll(std::string read, std::function<void(absl::Status)> done) {
  if (!polling_) Poll(std::move(read), [](absl::StatusOr<Json>) {});
  if (const auto earlier = std::exchange(awaiting_poll_, std::move(done))) earlier(Silence());
}

absl::Status EtcdMember::Silence() const { return absl::UnavailableError(url_ + ": no answer yet"); }

void EtcdMember::TransactKnowingCluster(Make make, std::string read, Done done, int reads_left) {
  // It may take more than one read, since another request can be quicker to the connection that a read has opened.
  const auto read_and_retry = [this, make, read, done, reads_left] {
    if (reads_left == 0) return done(absl::UnavailableError(url_ + ": it keeps no connection open"));
    AwaitPoll(read, [this, make, read, done, reads_left](absl::Status status) {
      if (!status.ok()) return done(status);
      in_doubt_ = false;
      TransactKnowingCluster(make, read, done, reads_left - 1);
    });
  };
  // A member that has left one unanswered may have no leader. A read finds out when it has, at no cost in connections.
  if (!cluster_ || in_doubt_) return read_and_retry();
  in_doubt_ = true;
  PostLoggedIn({.url = url_ + kTransactPath, .body = make(cluster_->id), .open_since = cluster_->at},
               [this, read_and_retry, done](absl::StatusOr<Json> result) {
                 if (result.ok()) in_doubt_ = false;
                 absl::IsAborted(result.status()) ? read_and_retry() : done(std::move(result));
               });
}

void EtcdMember::PostLoggedIn(HttpRequest request, Done done) {
  if (login_.user.empty()) return Post(std::move(request), std::move(done));
  const auto log_in_then_post = [this, request, done] {
    LogIn([this, request = request, done](absl::Status status) mutable {
      request.authorization = login_.token.value_or("");
      status.ok() ? Post(request, done) : done(status);
    });
  };
  if (!login_.token) return log_in_then_post();
  request.authorization = *login_.token;
  Post(std::move(request), [this, log_in_then_post, done](absl::StatusOr<Json> result) {
    if (absl::IsUnauthenticated(result.status())) return log_in_then_post();
    if (!result.ok()) DoubtToken();
    done(std::move(result));
  });
}

// A token names a place in etcd's log. A restored cluster, whose log starts again, does not refuse one from before: it
// waits to reach that place. The old token stays in use until there is another, so no swap waits for this.
void EtcdMember::DoubtToken() {
  if (Now() < std::max(login_.answered_at, doubted_at_) + kDoubtTokenAfter) return;
  doubted_at_ = Now();
  LogIn([](absl::Status) {});
}

void EtcdMember::LogIn(std::function<void(absl::Status)> done) {
  awaiting_login_.push_back(std::move(done));
  if (awaiting_login_.size() > 1) return;
  const Json credentials = {{"name", login_.user}, {"password", login_.password}};
  Post({url_ + "/v3/auth/authenticate", credentials.dump(-1, ' ', false, Json::error_handler_t::replace)},
       [this](absl::StatusOr<Json> result) {
         // etcd's own client also carries on without a token then.
         if (absl::EndsWith(result.status().message(), "authentication is not enabled")) result = Json::object();
         if (result.ok()) login_.token = TextAt(*result, "/token");
         for (const auto& waiter : std::exchange(awaiting_login_, {})) waiter(result.status());
       });
}

void EtcdMember::Post(HttpRequest request, Done done) {
  loop_.Post(std::move(request), [this, done = std::move(done)](absl::StatusOr<HttpResponse> response) {
    absl::StatusOr<Json> result = Interpret(response);
    if (result.ok()) {
      login_.answered_at = Now();
      cluster_ = {NumberAt(*result, "/header/cluster_id"), response->asked_at};
      return done(std::move(result));
    }
    done(absl::Status(result.status().code(), fmt::format("{}: {}", url_, std::string(result.status().message()))));
  });
}

}  // namespace hitless::host::arbiter
