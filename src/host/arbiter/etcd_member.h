#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "host/arbiter/etcd_login.h"

namespace hitless::host::arbiter {

// Transactions with one member of etcd, through its JSON gateway. It lives on the HttpLoop's thread.
class EtcdMember {
 public:
  using Done = std::function<void(absl::StatusOr<nlohmann::json>)>;

  EtcdMember(std::string url, EtcdLogin& login, HttpLoop& loop) : url_(std::move(url)), login_(login), loop_(loop) {}

  void Transact(std::string transaction, Done done);
  // Fails at once while an earlier one is unanswered. Piling up would open a connection for each, and TLS handshakes
  // are the last thing that a slow member needs.
  void Poll(std::string read, Done done);
  bool is_polling() const { return polling_; }
  // Only while it is. All who ask so share one read, which begins when the present one has ended.
  void PollNext(Done done) { awaiting_next_poll_.push_back(std::move(done)); }

  // Makes the transaction for the very cluster that will receive it. That is certain only on a connection that was
  // open when that cluster last answered, so if there is none, `read` goes first and opens one. So it does if the last
  // such is unanswered.
  using Make = std::function<std::string(uint64_t cluster_id)>;
  void TransactKnowingCluster(Make make, std::string read, Done done, int reads_left = 4);

 private:
  // A member that joins another cluster starts again, so no connection that was open at that time leads to a later one.
  struct KnownCluster {
    uint64_t id;
    Instant at;
  };

  void AwaitPoll(std::string read, std::function<void(absl::Status)> done);  // the one under way, or else a new one
  absl::Status Silence() const;
  absl::Status WithUrl(const absl::Status& failure) const;
  void PostLoggedIn(HttpRequest request, Done done, bool may_log_in = true);
  void DoubtToken(std::function<bool()> is_stuck, Duration after, bool was_overtaken);

  const std::string url_;
  EtcdLogin& login_;
  HttpLoop& loop_;
  std::optional<KnownCluster> cluster_;  // from the latest success
  bool doubting_ = false;                // A request without the token is under way.
  bool polling_ = false;
  std::function<void(absl::Status)> awaiting_poll_;
  std::vector<Done> awaiting_next_poll_;
  bool in_doubt_ = false;  // the latest swap has had no answer, and no read has been answered for its sake since
};

}  // namespace hitless::host::arbiter
