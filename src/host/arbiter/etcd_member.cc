#include "host/arbiter/etcd_member.h"

#include <absl/strings/match.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "host/arbiter/etcd_reply.h"
#include "host/system/clock.h"

namespace hitless::host::arbiter {
namespace {

using Json = nlohmann::json;

constexpr char kTransactPath[] = "/v3/kv/txn";
constexpr Duration kDoubtEvery = 1s;

}  // namespace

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

// Without a token it asks all the same. The refusal shows that this member is alive, and how busy.
void EtcdMember::PostLoggedIn(HttpRequest request, Done done, bool may_log_in) {
  request.authorization = login_.token();
  const auto has_ended = std::make_shared<bool>();
  const auto is_stuck = [this, has_ended, posted_at = Now()] {
    return !*has_ended && login_.accepted_at() < posted_at;
  };
  if (!login_.token().empty()) DoubtToken(is_stuck, kGiveUpAfter, false);
  loop_.Post(request, [this, request, done = std::move(done), may_log_in,
                       has_ended](const absl::StatusOr<HttpResponse>& response) {
    *has_ended = true;
    absl::StatusOr<Json> result = InterpretReply(response);
    if (result.ok()) {
      login_.OnAccepted();
      cluster_ = {NumberAt(*result, "/header/cluster_id"), response->asked_at};
      return done(std::move(result));
    }
    if (!absl::IsUnauthenticated(result.status()) || !login_.has_user() || !may_log_in) {
      return done(WithUrl(result.status()));
    }
    const auto post_again = [this, request, done](const absl::Status& renewal) {
      renewal.ok() ? PostLoggedIn(request, done, /*may_log_in=*/false) : done(WithUrl(renewal));
    };
    if (request.authorization != login_.token()) return post_again(absl::OkStatus());
    login_.Renew(url_, Now() - response->asked_at, post_again);
  });
}

// A token names a place in etcd's log. A restored cluster, whose log starts again, does not refuse one from before: it
// waits to reach that place. That looks like an outage, after which the token would still be good. So the token is
// blamed only if a request with it goes on waiting while the member answers two later ones without it.
void EtcdMember::DoubtToken(std::function<bool()> is_stuck, Duration after, bool was_overtaken) {
  const auto judge = [this, is_stuck, was_overtaken](const absl::StatusOr<HttpResponse>& response) {
    doubting_ = false;
    const absl::Status status = InterpretReply(response).status();
    if (!status.ok() && !absl::IsUnauthenticated(status)) return DoubtToken(is_stuck, kGiveUpAfter, false);
    const Duration took = Now() - response->asked_at;
    if (was_overtaken && is_stuck()) login_.Renew(url_, took, [](const absl::Status&) {});
    DoubtToken(is_stuck, kDoubtEvery + 2 * took, true);  // The slower the member is, the more it reorders.
  };
  loop_.After(after, [this, is_stuck, judge] {
    if (!is_stuck()) return;
    if (std::exchange(doubting_, true)) return DoubtToken(is_stuck, kGiveUpAfter, false);
    loop_.Post({url_ + "/v3/kv/range", R"({"key": "AA=="})"}, judge);
  });
}

absl::Status EtcdMember::WithUrl(const absl::Status& failure) const {
  return {failure.code(), fmt::format("{}: {}", url_, std::string(failure.message()))};
}

}  // namespace hitless::host::arbiter
