#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "host/arbiter/http_loop.h"

namespace hitless::host::arbiter {

// One member honours the token that another gave, and each costs etcd a bcrypt, so all share it.
struct EtcdLogin {
  std::string user;  // empty for none
  std::string password;
  std::optional<std::string> token;  // empty while the cluster has its authentication off
  Instant answered_at = kLongAgo;    // by any member
};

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
  void PostLoggedIn(HttpRequest request, Done done);
  void DoubtToken();
  void LogIn(std::function<void(absl::Status)> done);
  void Post(HttpRequest request, Done done);

  const std::string url_;
  EtcdLogin& login_;
  HttpLoop& loop_;
  std::optional<KnownCluster> cluster_;  // from the latest success
  std::vector<std::function<void(absl::Status)>> awaiting_login_;
  Instant doubted_at_ = kLongAgo;
  bool polling_ = false;
  std::function<void(absl::Status)> awaiting_poll_;
  std::vector<Done> awaiting_next_poll_;
  bool in_doubt_ = false;  // the latest swap has had no answer, and no read has been answered for its sake since
};

// The gateway writes a 64-bit number as a string, and leaves it out if it is zero.
uint64_t NumberAt(const nlohmann::json& object, const char* path);
std::string TextAt(const nlohmann::json& object, const char* path);

}  // namespace hitless::host::arbiter
